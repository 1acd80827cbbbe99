// The rounds up to the option `after`, which a store has not consumed.
import type { RequestOptions } from "../client/abort.js";
import type { Client } from "../client/client.js";
import { checkHeaderLink } from "../client/follow.js";
import { getLabel, type Header, type Hex, type SubmissionId } from "../protocol/index.js";
import { type Checkpoint, getLastRound } from "./checkpoint.js";
import { PayoutError } from "./errors.js";
import type { Settlement } from "./store.js";

/** Holds the unread round that published a submission, or 0 if none did. */
export type EarlierRounds = Map<SubmissionId, number>;

/** Reports whether a round up to `after` can have published a submission with `label`. Without a charge, its outcome is then not known. */
export function isLabelBeforeStart(checkpoint: Checkpoint | undefined, networkId: Hex, label: number): boolean {
  return checkpoint !== undefined && Math.max(label, 1) <= (checkpoint.started_after?.[networkId] ?? inferUnreadRoundCount(checkpoint, networkId));
}

/** Release 0.3.0 did not store `started_after`. Each of its commits consumed a round or abandoned a network, so the other rounds are unread. */
function inferUnreadRoundCount(checkpoint: Checkpoint, networkId: Hex): number {
  let count = (checkpoint.header?.round ?? 0) - checkpoint.sequence;
  for (const closure of Object.values(checkpoint.closed ?? {})) {
    if (closure?.successor === networkId) return 0;
    count += (closure?.last_round ?? 0) + (closure?.is_abandoned ? 1 : 0);
  }
  for (const round of Object.values(checkpoint.started_after ?? {})) count -= round ?? 0;
  return Math.min(count, checkpoint.closed?.[networkId]?.last_round ?? getLastRound(checkpoint, networkId));
}

/** Aborts a commit with charges that cannot expire before searchUnreadRounds has looked for them. */
export class UncheckedCharges extends Error {
  constructor(readonly ids: SubmissionId[]) {
    super(`${ids.length} charges can be inputs of unread rounds`);
  }
}

/** Keeps a charge in `expired` only if no unread round of the checkpoint `previous` has published it. */
export function excludeEarlierInputs(settlement: Settlement, previous: Checkpoint, earlierRounds: EarlierRounds, allowEarlierInputs = false): Settlement {
  const unchecked = settlement.expired.filter(({ networkId, id }) => !earlierRounds.has(id) && isLabelBeforeStart(previous, networkId, getLabel(id)));
  if (unchecked.length > 0) throw new UncheckedCharges(unchecked.map(({ id }) => id));
  const earlier = settlement.expired.map(({ networkId, id }) => ({ networkId, id, round: earlierRounds.get(id) ?? 0 })).filter(({ round }) => round > 0);
  if (earlier.length > 0 && !allowEarlierInputs) {
    const finding = `${earlier.length} pending charges were published before the store's first round, such as ${earlier[0].id} in round ${earlier[0].round}`;
    throw new PayoutError("earlier_input", `${finding}; if the earlier program has paid those rounds, set allowEarlierInputs, and otherwise lower after`);
  }
  return { ...settlement, expired: settlement.expired.filter(({ id }) => !earlierRounds.get(id)), otherPublications: [...settlement.otherPublications, ...earlier] };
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
