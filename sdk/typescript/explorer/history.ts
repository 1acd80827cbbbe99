// The times and sizes of the rounds of the last day.

import { getCutoffTime } from "../src/protocol/index.js";
import { type Delay, fetchJson, type PublishedRound, type Snapshot } from "./api.js";
import { getLastClosedRound, getPublicationDelay, isOverdue, wasPresent } from "./progress.js";

const SECONDS_PER_DAY = 86_400;
/** Each round costs one request. This covers a day of rounds of 1 min. */
const MAX_ROUND_COUNT = 1440;
/** Leaves the browser connections for the status and for lookups. */
const CONCURRENT_REQUEST_COUNT = 3;

export interface RoundSample {
  round: number;
  /** In a round that the operator `missed`, `milliseconds` ends when it caught up. In an unpublished one, it ends now. */
  state: "published" | "missed" | "running" | "overdue" | "unloaded";
  milliseconds: number;
  inputCount: number;
  longestDelay?: Delay | undefined;
}

export class RoundHistory {
  readonly #samples = new Map<number, RoundSample>();
  #isLoading = false;

  /** Returns a sample for every closed round of the period, in ascending order. */
  listSamples(snapshot: Snapshot): RoundSample[] {
    const { network, status } = snapshot;
    return listRounds(snapshot).map((round) => {
      const unloaded: RoundSample = { round, state: "unloaded", milliseconds: 0, inputCount: 0 };
      if (round <= status.latest_round || snapshot.isStale) return this.#samples.get(round) ?? unloaded;
      return {
        round,
        state: isOverdue(snapshot, round) ? "overdue" : "running",
        milliseconds: Math.max(0, Date.parse(status.time) - getCutoffTime(network, round)),
        inputCount: status.rounds.find((progress) => progress.round === round)?.input_count ?? 0,
      };
    });
  }

  /** Fetches the missing rounds, the newest first. A failed request ends its loop, and the next call repeats it. */
  async loadSamples(snapshot: Snapshot): Promise<void> {
    if (this.#isLoading || snapshot.isStale) return;
    this.#isLoading = true;
    const rounds = listRounds(snapshot);
    for (const round of this.#samples.keys()) if (round < rounds[0]) this.#samples.delete(round);
    const missingRounds = rounds.filter((round) => round <= snapshot.status.latest_round && !this.#samples.has(round));
    const iterator = missingRounds.reverse().values();
    await Promise.allSettled(Array.from({ length: CONCURRENT_REQUEST_COUNT }, async () => {
      for (const round of iterator) this.#samples.set(round, await fetchSample(snapshot, round));
    }));
    this.#isLoading = false;
  }
}

function listRounds(snapshot: Snapshot): number[] {
  const lastRound = getLastClosedRound(snapshot);
  const count = Math.min(lastRound, MAX_ROUND_COUNT, Math.ceil(SECONDS_PER_DAY / snapshot.network.round_duration_seconds));
  return Array.from({ length: count }, (_, index) => lastRound - count + 1 + index);
}

async function fetchSample(snapshot: Snapshot, round: number): Promise<RoundSample> {
  const published = await fetchJson<PublishedRound>(`v1/rounds/${round}`);
  return {
    round,
    state: wasPresent(published) ? "published" : "missed",
    milliseconds: Math.max(0, getPublicationDelay(snapshot, published)),
    inputCount: published.input_count,
    longestDelay: published.delays?.[0],
  };
}
