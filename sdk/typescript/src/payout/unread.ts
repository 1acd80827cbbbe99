// The rounds up to the option `after`, which a store has not consumed.
import type { RequestOptions } from "../client/abort.js";
import type { Client } from "../client/client.js";
import { checkHeaderLink } from "../client/follow.js";
import { AMENDMENT_DELAY, getLabel, type Header, type Hex, type SubmissionId, ZERO_HASH } from "../protocol/index.js";
import { type Checkpoint, getLastConsumedRound } from "./checkpoint.js";
import { PayoutError } from "./errors.js";
import type { Settlement } from "./store.js";

/** The `started_after` of an abandoned network that can precede the one of `after`. */
export const ALL_ROUNDS_UNREAD = Number.MAX_SAFE_INTEGER;

/** Holds the unread round that published a submission, or 0 if none did. */
export type EarlierRounds = Map<SubmissionId, number>;

/** Reports whether a round up to `after` can have published a submission with `label`. Without a charge, its outcome is then not known. */
export function isLabelBeforeStart(checkpoint: Checkpoint | undefined, networkId: Hex, label: number): boolean {
  return checkpoint !== undefined && Math.max(label, 1) <= getUnreadRoundCount(checkpoint, networkId);
}

/** Reports whether the store has started with `after`, and has followed neither a network nor its predecessor. */
export function mayPrecedeStart(checkpoint: Checkpoint, networkId: Hex, predecessorId: Hex = networkId, genesisTime = -Infinity): boolean {
  if (genesisTime > getStartCutoffBound(checkpoint)) return false;
  const starts = checkpoint.started_after ?? {};
  const isFollowed = (id: Hex): boolean => (id in starts && starts[id] !== ALL_ROUNDS_UNREAD) || id === checkpoint.network_id || getLastConsumedRound(checkpoint, id) > 0;
  return Object.values(starts).some(Boolean) && !isFollowed(networkId) && !isFollowed(predecessorId);
}

/** Returns a time that is not before the cutoff of `after`. `no_handover` starts at the last consumed cutoff, so the result is exact if only one network has consumed rounds. */
function getStartCutoffBound(checkpoint: Checkpoint): number {
  const { no_handover: period, closed = {}, network_id = "", started_after: starts = {} } = checkpoint;
  if (!period) return Infinity;
  const networkIds = [...Object.keys(closed), network_id].filter((id) => getLastConsumedRound(checkpoint, id) > 0);
  const startRound = networkIds.length === 1 && Object.keys(starts).length === 1 && starts[networkIds[0]];
  const roundCount = startRound ? getLastConsumedRound(checkpoint, networkIds[0]) - startRound : 0;
  return period.start - roundCount * ((period.end - period.start) / AMENDMENT_DELAY);
}

/** Throws `earlier_input` if the network of `source`, which the store has not followed, leads to that of a recorded `after`. */
export async function checkNotBeforeStart(source: Client, stored: Checkpoint, { signal }: RequestOptions): Promise<void> {
  for (const [startId, round] of Object.entries(stored.started_after ?? {})) {
    if (!round || round === ALL_ROUNDS_UNREAD) continue;
    await source.refreshConfiguration({ signal });
    const { successor } = source.configuration.getSettings(Infinity);
    // The outage of a later network must not stop the payments of this one.
    if (successor === startId || (successor !== ZERO_HASH && (await source.findNetwork(startId, { signal }).catch(() => undefined)))) {
      throw new PayoutError("earlier_input", `network ${source.network.network_id} precedes network ${startId}, in which the store started with the option after`);
    }
  }
}

/**
 * Reports whether a consumed round that is not in `recorded` can have published a submission with `label`.
 * Without a charge, its outcome is then not known until a worker has read that round again.
 */
export function isLabelUnrecorded(checkpoint: Checkpoint | undefined, networkId: Hex, label: number): boolean {
  const { first, last } = checkpoint?.recorded?.[networkId] ?? { first: 0, last: 0 };
  return checkpoint !== undefined && [label, label + 1].some(
    (round) => (round < first || round > last) && round > getUnreadRoundCount(checkpoint, networkId) && round <= getLastConsumedRound(checkpoint, networkId),
  );
}

/** Returns the round after which the store started in a network. */
export function getUnreadRoundCount(checkpoint: Checkpoint, networkId: Hex): number {
  return checkpoint.started_after?.[networkId] ?? Math.max(0, inferUnreadRoundCount(checkpoint, networkId));
}

/** Release 0.3.0 did not store `started_after`. Each of its commits consumed a round or abandoned a network, so the other rounds are unread. */
function inferUnreadRoundCount(checkpoint: Checkpoint, networkId: Hex): number {
  let count = (checkpoint.header?.round ?? 0) - checkpoint.sequence;
  for (const closure of Object.values(checkpoint.closed ?? {})) {
    if (closure?.successor === networkId) return 0;
    count += (closure?.last_round ?? 0) + (closure?.is_abandoned ? 1 : 0);
  }
  for (const [startedId, round] of Object.entries(checkpoint.started_after ?? {})) count -= Math.min(round ?? 0, getLastConsumedRound(checkpoint, startedId));
  return Math.min(count, getLastConsumedRound(checkpoint, networkId));
}

/** Aborts a commit with charges that cannot expire before searchUnreadRounds has looked for them. */
export class UncheckedCharges extends Error {
  constructor(readonly ids: SubmissionId[]) {
    super(`${ids.length} charges can be inputs of unread rounds`);
  }
}

/** Keeps a charge in `expired` only if no unread or unrecorded round of the checkpoint `previous` has published it. */
export function excludeEarlierInputs(settlement: Settlement, previous: Checkpoint, earlierRounds: EarlierRounds, allowEarlierInputs = false): Settlement {
  const canBeEarlier = (networkId: Hex, label: number): boolean =>
    networkId === previous.network_id && (isLabelBeforeStart(previous, networkId, label) || isLabelUnrecorded(previous, networkId, label));
  const unchecked = settlement.expired.filter(({ networkId, id }) => !earlierRounds.has(id) && canBeEarlier(networkId, getLabel(id)));
  if (unchecked.length > 0) throw new UncheckedCharges(unchecked.map(({ id }) => id));
  const found = settlement.expired.map(({ networkId, id }) => ({ networkId, id, round: earlierRounds.get(id) ?? 0 })).filter(({ round }) => round > 0);
  const earlier = found.filter(({ networkId, round }) => isLabelBeforeStart(previous, networkId, round)); // This store has paid every later round.
  if (earlier.length > 0 && !allowEarlierInputs) {
    const finding = `${earlier.length} pending charges were published before the store's first round, such as ${earlier[0].id} in round ${earlier[0].round}`;
    throw new PayoutError("earlier_input", `${finding}; if the earlier program has paid those rounds, set allowEarlierInputs, and otherwise lower after`);
  }
  const otherPublications = [...new Map([...settlement.otherPublications, ...found].map((publication) => [publication.id, publication])).values()];
  return { ...settlement, expired: settlement.expired.filter(({ id }) => !earlierRounds.get(id)), otherPublications };
}

/** Adds `ids` to `earlierRounds`. It follows the chain of headers backward from `header`. */
export async function searchUnreadRounds(source: Client, header: Header, ids: SubmissionId[], earlierRounds: EarlierRounds, { signal }: RequestOptions): Promise<void> {
  const labels = new Set(ids.map(getLabel));
  const lowestRound = Math.max(1, Math.min(...labels));
  for (const id of ids) earlierRounds.set(id, 0);
  for (;;) {
    if (header.input_count > 0 && (labels.has(header.round) || labels.has(header.round - 1))) {
      const inputIds = await source.retryDuringOutage(() => source.getInputIds(header, { signal }), { signal });
      for (const id of inputIds) if (earlierRounds.has(id)) earlierRounds.set(id, header.round);
    }
    if (header.round <= lowestRound) return;
    const previous = await source.retryDuringOutage(() => source.waitForRound(header.round - 1, { signal }), { signal });
    checkHeaderLink(previous, header);
    header = previous;
  }
}
