// The steps of the loop for a store with `staging`.
import { type RequestOptions, waitForTimeout } from "../client/abort.js";
import type { Client } from "../client/client.js";
import type { RoundRange } from "../client/follow.js";
import type { Header, SubmissionId } from "../protocol/index.js";
import { type Checkpoint, getLastRound } from "./checkpoint.js";
import { runConcurrently } from "./concurrent.js";
import { PayoutError } from "./errors.js";
import type { PayoutStore, Staging } from "./store.js";
import { isLabelBeforeStart, isLabelUnrecorded } from "./unread.js";

/** The number of charges that expire in one commit after a staged round. */
export const MAX_EXPIRY_COUNT = 10_000;
const MAX_CONCURRENT_RANGES = 4;
/** The wait after `store_busy`, which can come without any wait. */
const BUSY_RETRY_DELAY_MS = 100;

/** Yields the ranges of a round, and throws unless the round is valid. */
export type RangeSource = (signal: AbortSignal | undefined) => AsyncGenerator<RoundRange, void>;

/**
 * Reports whether the round after `checkpoint` may be paid before any charge is looked at for expiry.
 * It may not if the last round has inputs that the store does not know, because those can stop the loop.
 */
export function canStageNextRound(store: PayoutStore, checkpoint: Checkpoint): boolean {
  const { network_id: networkId = "" } = checkpoint;
  const round = getLastRound(checkpoint, networkId);
  const hasUnknownInputs =
    isLabelBeforeStart(checkpoint, networkId, round) || isLabelUnrecorded(checkpoint, networkId, round);
  return store.staging !== undefined && !hasUnknownInputs;
}

/**
 * Resolves once the round is both valid and staged. With `needsIds`,
 * `unchargedIds` are the inputs that have no pending charge. Otherwise it is empty.
 */
export async function stageRanges(
  client: Client, staging: Staging, header: Header, streamRanges: RangeSource, signal: AbortSignal | undefined,
  needsIds: boolean,
): Promise<{ stagingId: string; unchargedIds: SubmissionId[] }> {
  const stagingId = crypto.randomUUID();
  const unchargedIds: SubmissionId[] = [];
  let ranges: AsyncGenerator<RoundRange, void> | undefined;
  await runConcurrently(MAX_CONCURRENT_RANGES, async (failure) => {
    const taskSignal = signal ? AbortSignal.any([signal, failure]) : failure;
    ranges ??= streamRanges(taskSignal);
    // Unlike `for await`, this reports a failure without waiting for the verdict that another task is reading.
    for (let next = await ranges.next(); !next.done; next = await ranges.next()) {
      const range = { ...next.value, stagingId };
      const ids = await retryWhileBusy(client, taskSignal, () => staging.stageRange(header, range));
      if (needsIds) unchargedIds.push(...ids);
    }
  }).finally(() => ranges?.return());
  return { stagingId, unchargedIds };
}

/** It needs no operator. */
export async function recordInputs(client: Client, { staging }: PayoutStore, options: RequestOptions): Promise<void> {
  if (staging) await retryWhileBusy(client, options.signal, () => staging.recordInputs());
}

async function retryWhileBusy<T>(client: Client, signal: AbortSignal | undefined, call: () => Promise<T>): Promise<T> {
  for (;;) {
    signal?.throwIfAborted();
    try {
      return await call();
    } catch (error) {
      await waitIfBusy(client, error, signal);
    }
  }
}

/** Rethrows any error but `store_busy`. */
export async function waitIfBusy(client: Client, error: unknown, signal: AbortSignal | undefined): Promise<void> {
  if (!(error instanceof PayoutError && error.code === "store_busy")) throw error;
  client.reportRetry(error);
  await waitForTimeout(BUSY_RETRY_DELAY_MS, signal);
}
