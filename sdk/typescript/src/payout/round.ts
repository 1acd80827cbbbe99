import type { Client } from "../client/client.js";
import { type Output, RANGE_SIZE, type RoundRange } from "../client/follow.js";
import type { Header, SubmissionId } from "../protocol/index.js";
import { AuditError } from "../verify/audit-error.js";
import { addException, type Checkpoint, STAGED_CHECKPOINT_VERSION } from "./checkpoint.js";
import { PayoutError } from "./errors.js";
import type { PayoutOptions } from "./options.js";
import { packOutputs, unpackOutputs } from "./ranges.js";
import { type RangeSource, stageRanges } from "./staging.js";
import { type Charge, classifyCharges, type Publication, type Settlement, type Staging } from "./store.js";

/** What a worker has downloaded of one round. */
interface RoundContent {
  header: Header;
  /** The store holds the round's ranges. `outputs` is then empty, and `inputIds` has only the uncharged inputs. */
  isStaged?: boolean;
  stagingId?: string;
  inputIds: SubmissionId[];
  outputs: Output[];
  /** If it is set, only the header's signatures vouch for `outputs`. */
  prunedError?: AuditError;
  /** The inputs of earlier rounds that backfillRounds has read. */
  backfill?: Publication[];
}

/** Verifies a round, and either passes it to `staging` or returns its lists. */
export async function fetchRound(
  source: Client, header: Header, staging: Staging | undefined, options: PayoutOptions,
): Promise<RoundContent> {
  const { verifyRound, signal, skipRounds, payPrunedRounds } = options;
  const retryRequest = <T>(sendRequest: () => Promise<T>): Promise<T> => source.retryDuringOutage(sendRequest, options);
  try {
    const streamRanges: RangeSource = (signal) => streamVerifiedRanges(source, header, verifyRound, signal);
    if (!staging) return await retryRequest(() => collectRanges(header, streamRanges(signal)));
    // With tokens no input has a charge, and only a skipped round needs them all.
    const needsIds = !options.usesTokens || skipRounds?.includes(header.round) === true;
    const staged = await retryRequest(() => stageRanges(source, staging, header, streamRanges, signal, needsIds));
    return { header, isStaged: true, stagingId: staged.stagingId, inputIds: staged.unchargedIds, outputs: [] };
  } catch (error) {
    if (!(error instanceof AuditError && error.failureClass === "pruned")) throw error;
    const advice = "or list it in payPrunedRounds to pay it without its proofs";
    const prunedError = new AuditError("pruned", `${error.message}, ${advice}`);
    if (!payPrunedRounds?.includes(header.round) && !skipRounds?.includes(header.round)) throw prunedError;
    return { ...(await collectRanges(header, streamSignedRanges(source, header, signal))), prunedError };
  }
}

async function* streamVerifiedRanges(
  source: Client, header: Header, verifyRound: PayoutOptions["verifyRound"], signal: AbortSignal | undefined,
): AsyncGenerator<RoundRange, void> {
  if (header.input_count === 0) return;
  if (verifyRound !== "signatures-only") {
    if (verifyRound.streamRanges) return yield* verifyRound.streamRanges(source, header, { signal });
    await verifyRound(source, header, { signal });
  }
  yield* streamSignedRanges(source, header, signal);
}

/** Holds both lists in memory, and checks only their Merkle roots. */
async function* streamSignedRanges(
  source: Client, header: Header, signal: AbortSignal | undefined,
): AsyncGenerator<RoundRange, void> {
  const [outputs, inputIds] = await source.retryDuringOutage(
    () => Promise.all([source.getOutputs(header, { signal }), source.getInputIds(header, { signal })]), { signal },
  );
  for (const range of packOutputs(outputs)) {
    yield { ...range, inputIds: inputIds.slice(range.firstIndex, range.firstIndex + RANGE_SIZE) };
  }
}

async function collectRanges(header: Header, ranges: AsyncIterable<RoundRange>): Promise<RoundContent> {
  const content: RoundContent = { header, inputIds: [], outputs: [] };
  for await (const range of ranges) {
    content.inputIds.push(...range.inputIds);
    content.outputs.push(...unpackOutputs(header, range));
  }
  return content;
}

/** Returns the settlement of a round, or throws the reason why `options` do not allow one. */
export function settleRound(
  { header, isStaged, stagingId, inputIds, outputs, prunedError, backfill = [] }: RoundContent,
  checkpoint: Checkpoint, pending: Charge[], options: PayoutOptions,
): Settlement {
  const { network_id: networkId, round } = header;
  const unchargedIds = new Set(inputIds);
  const { published, expired } = classifyCharges(isStaged ? [] : pending, checkpoint, unchargedIds);
  for (const { id } of published) unchargedIds.delete(id);
  const hasNoCharge = unchargedIds.size === header.input_count;
  if (isStaged) checkpoint = { ...checkpoint, version: STAGED_CHECKPOINT_VERSION };
  const settlement = { header, published, expired, allowsSetAside: options.setAsideRounds?.includes(round), closesNetwork: checkpoint.network_id !== networkId };
  if (unchargedIds.size > 0 && hasNoCharge && options.skipRounds?.includes(round)) {
    const skippedInputs = Array.from(unchargedIds, (id) => ({ networkId, id }));
    return { ...settlement, outputs: [], otherPublications: backfill, skippedInputs, checkpoint: addException(checkpoint, header, "skipped") };
  }
  if (prunedError) {
    if (!options.payPrunedRounds?.includes(round)) throw prunedError;
    checkpoint = addException(checkpoint, header, "paid_pruned");
  }
  if (options.usesTokens) unchargedIds.clear();
  if (unchargedIds.size > 0 && !options.allowUnchargedInputs) {
    if (!options.payUnchargedRounds?.includes(round)) {
      const finding = `${unchargedIds.size} of the ${header.input_count} inputs of round ${round} have no charge in this store`;
      const skipAdvice = hasNoCharge ? "to pay none of them, as for a trial, list the round in skipRounds; " : "";
      throw new PayoutError("uncharged_input", `${finding}; ${skipAdvice}to pay the whole round anyway, list it in payUnchargedRounds`);
    }
    checkpoint = addException(checkpoint, header, "paid_uncharged");
  }
  return { ...settlement, isStaged, stagingId, outputs, otherPublications: backfill.concat(Array.from(unchargedIds, (id) => ({ networkId, id, round }))), checkpoint };
}
