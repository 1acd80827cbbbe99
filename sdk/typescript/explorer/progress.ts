// How far a round has come, and why it is late.

import { getCutoffTime, getOpenRound } from "../src/protocol/index.js";
import { getTime, type PublishedRound, type RoundProgress, type Snapshot } from "./api.js";
import { createBadge } from "./dom.js";
import { formatConstant, formatDuration } from "./format.js";

/** A network that has a quorum publishes a round within this time from its cutoff. */
const PUBLICATION_TIMEOUT_MILLISECONDS = 180_000;

export function getPublicationDeadline({ network }: Snapshot, round: number): number {
  return getCutoffTime(network, round) + PUBLICATION_TIMEOUT_MILLISECONDS;
}

/** Returns the newest round whose cutoff has passed, published or not. One empty round follows the final round. */
export function getLastClosedRound(snapshot: Snapshot): number {
  const { network, status, finalRound, isStale } = snapshot;
  const openRound = isStale ? getOpenRound(network, getTime(snapshot)) : status.open_round;
  return Math.max(status.latest_round, status.rounds.at(-1)?.round ?? 0, Math.min(openRound - 1, finalRound + 1));
}

/** An unpublished round is overdue after its deadline, or from its cutoff if this operator cannot work on it. */
export function isOverdue(snapshot: Snapshot, round: number): boolean {
  if (snapshot.isStale || round <= snapshot.status.latest_round || round > getLastClosedRound(snapshot)) return false;
  return snapshot.status.state !== "ready" || getTime(snapshot) > getPublicationDeadline(snapshot, round);
}

export function describeDelay({ network, status }: Snapshot): string {
  if (status.state === "no_quorum") {
    return `This operator reaches fewer than the ${network.threshold} ready operators that a round needs. Rounds resume when enough are back.`;
  }
  if (status.state === "recovering") return "This operator is catching up, and another may already have the round.";
  if (status.state === "halted") return `This operator cannot finish rounds (${status.detail ?? "halted"}), and another may already have the round.`;
  return `Round ${status.latest_round + 1} has missed its deadline, and rounds are published in order.`;
}

export function createPhaseBadge(snapshot: Snapshot, { round, phase, timeline }: RoundProgress): HTMLElement {
  if (snapshot.isStale) return createBadge("warning", "Unknown");
  if (isOverdue(snapshot, round)) return createBadge("bad", "Overdue");
  // The API counts the release wait as shuffling, or in an empty round as agreeing.
  const lastStep = timeline.findLast(({ name }) => ["shuffle_started", "shuffled", "chain_verified", "gate_opened"].includes(name));
  const isChainWaiting = phase === "shuffling" && lastStep?.name === "chain_verified";
  const isEmptyRoundWaiting = phase === "agreeing" && timeline.findLast(({ name }) => name === "decided" || name === "released")?.name === "decided";
  return createBadge("warning", isChainWaiting || isEmptyRoundWaiting ? "Release wait" : formatConstant(phase));
}

/** Reports whether this operator followed the round as it ran. Otherwise its `published_at` is the time at which it caught up. */
export function wasPresent({ usage, timeline }: PublishedRound): boolean {
  if (timeline.some(({ name }) => name === "resumed")) return false;
  return usage !== undefined && timeline.find(({ name }) => name === "decided" || name === "header_certified")?.name === "decided";
}

/** Returns the milliseconds from the cutoff until this operator had the round. */
export function getPublicationDelay({ network }: Snapshot, round: PublishedRound): number {
  return Date.parse(round.published_at) - getCutoffTime(network, round.round);
}

export function formatPublicationDelay(snapshot: Snapshot, round: PublishedRound): string {
  return wasPresent(round) ? formatDuration(getPublicationDelay(snapshot, round)) : "Not recorded";
}
