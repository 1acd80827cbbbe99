import type { Client } from "../client/client.js";
import { checkHeaderLink } from "../client/follow.js";
import { AMENDMENT_DELAY, checkRange, type Configuration, getCutoffTime, type Header, type Hex, ZERO_HASH } from "../protocol/index.js";
import { PayoutError } from "./errors.js";

const FIRST_CHECKPOINT_VERSION = 1;
/**
 * A checkpoint gets this version with its first staged round, and keeps it. Workers of release 0.4.0
 * refuse it. They would refund the paid charges that `recordInputs` has not reached.
 */
export const STAGED_CHECKPOINT_VERSION = 2;

/** Says which rounds a store has consumed. Store it as JSON, which has the same form in the Go package. */
export interface Checkpoint {
  version: number;
  /** Counts the commits, except those that only change `started_after`. */
  sequence: number;
  /** The network of the next round, once one is chosen. */
  network_id?: Hex;
  /** The last consumed round of that network. */
  header?: Header;
  /** The networks of which no further round is ever consumed. */
  closed?: Record<Hex, Closure | undefined>;
  /** The round of the option `after`, or 0, for each network that no handover led to. */
  started_after?: Record<Hex, number | undefined>;
  /** The rounds that were consumed only because an option named them. */
  exceptions?: Exception[];
  /** A half-open interval, in milliseconds since the Unix epoch, in which the consumed rounds rule out a submission to a successor of `network_id`. */
  no_handover?: { start: number; end: number };
  /** The consumed rounds of each network whose paid inputs the store knows. */
  recorded?: Record<Hex, RecordedRounds | undefined>;
}

/** A closed interval of rounds of which every paid input was in a settlement's `published` or `otherPublications`. */
export interface RecordedRounds {
  first: number;
  last: number;
  /** The hash of the header before `first`. */
  previous_hash: Hex;
}

/** Records how a round was consumed that would otherwise have stopped the loop. */
export interface Exception {
  network_id: Hex;
  round: number;
  kind: "skipped" | "paid_uncharged" | "paid_pruned";
}

export interface Closure {
  /** The last consumed round, or 0. */
  last_round: number;
  is_abandoned?: boolean;
  successor?: Hex;
}

/**
 * Reports whether no other process has consumed a round or closed a network since `checkpoint`, which can have the
 * header of the option `after`. The sequence alone does not show that, because a restored store counts it a second time.
 */
export function isCheckpointCurrent(checkpoint: Checkpoint, stored: Checkpoint | undefined): boolean {
  const { sequence, header, closed = {} } = restoreCheckpoint(stored);
  return (
    sequence === checkpoint.sequence &&
    Object.keys(closed).every((networkId) => checkpoint.closed?.[networkId]) &&
    (!header || header.header_hash === checkpoint.header?.header_hash)
  );
}

/** Returns `stored` after checking its version, or else the checkpoint before the first commit. */
export function restoreCheckpoint(stored: Checkpoint | undefined): Checkpoint {
  if (stored) checkRange("the checkpoint's version", stored.version, 1, STAGED_CHECKPOINT_VERSION);
  return stored ?? { version: FIRST_CHECKPOINT_VERSION, sequence: 0 };
}

/** Returns the last consumed round of a network that is not closed, or 0. */
export function getLastRound(checkpoint: Checkpoint, networkId: Hex): number {
  return checkpoint.header?.network_id === networkId ? checkpoint.header.round : 0;
}

/** Like getLastRound, for a network that can be closed. */
export function getLastConsumedRound(checkpoint: Checkpoint, networkId: Hex): number {
  return checkpoint.closed?.[networkId]?.last_round ?? getLastRound(checkpoint, networkId);
}

/** Reports whether no later settlement can publish a submission with `label`. Only the rounds `label` and `label + 1` can. */
export function isLabelDecided(checkpoint: Checkpoint | undefined, networkId: Hex, label: number): boolean {
  return checkpoint !== undefined && (checkpoint.closed?.[networkId] !== undefined || label < getLastRound(checkpoint, networkId));
}

/** Returns a text if a network that takes submissions at `time` is neither the checkpoint's nor a successor of it, so that no worker settles its charges. */
export function describeUnreachableNetwork(checkpoint: Checkpoint | undefined, networkId: Hex, time: number): string | undefined {
  const period = checkpoint?.header && checkpoint.no_handover;
  if (!period || networkId === checkpoint.network_id || time < period.start || time >= period.end) return undefined;
  return `the store follows network ${checkpoint.network_id}, which has not handed over to ${networkId}`;
}

/** Chooses the network of a checkpoint that has none, and drops any other pending start. */
export function startNetwork(checkpoint: Checkpoint, networkId: Hex, after?: Header): Checkpoint {
  const closedStarts = Object.entries(checkpoint.started_after ?? {}).filter(([id]) => checkpoint.closed?.[id]);
  return { ...checkpoint, network_id: networkId, header: after, started_after: { ...Object.fromEntries(closedStarts), [networkId]: after?.round ?? 0 } };
}

/** Returns the recorded option `after` if the store has consumed no round since. */
export function getPendingStart({ network_id, started_after = {}, closed }: Checkpoint): { networkId: Hex; round: number } | undefined {
  const starts = Object.entries(started_after).map(([networkId, round = 0]) => ({ networkId, round }));
  return starts.find(({ networkId, round }) => !network_id && round > 0 && !closed?.[networkId]);
}

export function addException(checkpoint: Checkpoint, { network_id, round }: Header, kind: Exception["kind"]): Checkpoint {
  return { ...checkpoint, exceptions: [...(checkpoint.exceptions ?? []), { network_id, round, kind }] };
}

/** Starts a new interval if a worker of release 0.3.0 has consumed the round before `header`. */
function recordRound(checkpoint: Checkpoint, { network_id, round, previous_header_hash }: Header): Checkpoint {
  const stored = checkpoint.recorded?.[network_id];
  const rounds = stored?.last === round - 1 ? stored : { first: round, previous_hash: previous_header_hash };
  return { ...checkpoint, recorded: { ...checkpoint.recorded, [network_id]: { ...rounds, last: round } } };
}

/** Reports whether `round` is the empty one that follows the network's final round. */
export function isLastRound(configuration: Configuration, round: number): boolean {
  const { final_round } = configuration.getSettings(round);
  return final_round !== 0 && round > final_round;
}

/** Returns the checkpoint of the commit that closes a network. */
export function closeNetwork(checkpoint: Checkpoint, networkId: Hex, closure: Closure): Checkpoint {
  const next = { ...checkpoint, sequence: checkpoint.sequence + 1, closed: { ...checkpoint.closed, [networkId]: closure } };
  return networkId === checkpoint.network_id ? { ...next, network_id: closure.successor, header: undefined } : next;
}

/** Returns the checkpoint after `header`, which must continue the chain. `configuration` holds at least the amendments up to that round. */
export function appendRound(checkpoint: Checkpoint, header: Header, { network, configuration }: Client): Checkpoint {
  const { network_id, round } = header;
  checkHeaderLink(checkpoint.header, header);
  if (configuration.computeHash(round) !== header.configuration_hash) {
    throw new PayoutError("conflicting_amendments", "fork: a quorum signed amendments that are not those of the consumed rounds");
  }
  checkpoint = recordRound(checkpoint, header);
  const { successor } = configuration.getSettings(round + AMENDMENT_DELAY);
  if (!isLastRound(configuration, round)) {
    // A later amendment has a final round after this period, and a label is signed at most one round early.
    const period = { start: getCutoffTime(network, round), end: getCutoffTime(network, round + AMENDMENT_DELAY) };
    return { ...checkpoint, sequence: checkpoint.sequence + 1, network_id, header, no_handover: successor === ZERO_HASH ? period : undefined };
  }
  // The rounds of a closed network are paid or refunded already.
  const hasSuccessor = successor !== ZERO_HASH && successor !== network_id && !checkpoint.closed?.[successor];
  return closeNetwork({ ...checkpoint, network_id }, network_id, { last_round: round, ...(hasSuccessor && { successor }) });
}

/** Returns the network that a worker with the network file of `fileId` follows next, or undefined if it and its successors have all ended. */
export function selectNetwork(checkpoint: Checkpoint, fileId: Hex | undefined): Hex | undefined {
  const closure = fileId && checkpoint.closed?.[fileId];
  if (closure) {
    if (closure.is_abandoned) throw new PayoutError("abandoned", `network ${fileId} was given up after round ${closure.last_round}, so pass the file of another network`);
    return selectNetwork(checkpoint, closure.successor);
  }
  if (checkpoint.network_id && checkpoint.network_id !== fileId) {
    throw new PayoutError("wrong_network", `the checkpoint is in network ${checkpoint.network_id}, so pass that network's file`);
  }
  return fileId;
}
