// The rounds that release 0.3.0 consumed. It recorded no input without a charge, although it could pay one.
import type { RequestOptions } from "../client/abort.js";
import type { Client } from "../client/client.js";
import { getCutoffTime } from "../protocol/index.js";
import type { Checkpoint, RecordedRounds } from "./checkpoint.js";
import type { Publication } from "./store.js";
import { getUnreadRoundCount } from "./unread.js";

// One settlement adds earlier rounds to `recorded` until it reaches one of these limits.
const BACKFILL_TIMEOUT_MS = 5000;
const MAX_BACKFILL_INPUT_COUNT = 50_000;
/** A download that outlasts BACKFILL_TIMEOUT_MS is aborted at this limit or at the next round's cutoff. */
const MAX_BACKFILL_DURATION_MS = 60_000;

/** Extends the `recorded` rounds of `next` backward, and returns the inputs of the added rounds. It only reports an error, because no payment depends on them. */
export async function backfillRounds(source: Client, next: Checkpoint, options: RequestOptions): Promise<{ checkpoint: Checkpoint; publications: Publication[] }> {
  const networkId = source.network.network_id;
  const start = next.recorded?.[networkId] as RecordedRounds;
  const firstConsumedRound = getUnreadRoundCount(next, networkId) + 1;
  const publications: Publication[] = [];
  if (start.first <= firstConsumedRound) return { checkpoint: next, publications };
  const deadline = performance.now() + BACKFILL_TIMEOUT_MS;
  const timeToCutoffMs = getCutoffTime(source.network, start.last + 1) - Date.now();
  const timeout = AbortSignal.timeout(Math.max(BACKFILL_TIMEOUT_MS, Math.min(timeToCutoffMs, MAX_BACKFILL_DURATION_MS)));
  const signal = options.signal ? AbortSignal.any([timeout, options.signal]) : timeout;
  let rounds = start;
  try {
    while (rounds.first > firstConsumedRound && publications.length < MAX_BACKFILL_INPUT_COUNT && performance.now() < deadline) {
      const round = rounds.first - 1;
      const header = await source.waitForRound(round, { signal });
      if (header.header_hash !== rounds.previous_hash) throw new Error("the served header is not in the chain of the checkpoint");
      const isSkipped = next.exceptions?.some((exception) => exception.network_id === networkId && exception.round === round && exception.kind === "skipped");
      if (header.input_count > 0 && !isSkipped) for (const id of await source.getInputIds(header, { signal })) publications.push({ networkId, id, round });
      rounds = { ...rounds, first: round, previous_hash: header.previous_header_hash };
    }
  } catch (cause) {
    options.signal?.throwIfAborted();
    if (!timeout.aborted || rounds === start) source.reportRetry(new Error(`cannot record the inputs of round ${rounds.first - 1}, which an earlier release has paid: ${cause}`, { cause }));
  }
  return { checkpoint: { ...next, recorded: { ...next.recorded, [networkId]: rounds } }, publications };
}
