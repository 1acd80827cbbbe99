import type { Client } from "../client/client.js";
import type { Output } from "../client/follow.js";
import type { Header, SubmissionId } from "../protocol/index.js";
import { AuditError } from "../verify/audit-error.js";
import { addException, type Checkpoint } from "./checkpoint.js";
import { PayoutError } from "./errors.js";
import type { PayoutOptions } from "./options.js";
import { type Charge, classifyCharges, type Publication, type Settlement } from "./store.js";

/** What a worker has downloaded of one round. */
interface RoundContent {
  header: Header;
  inputIds: SubmissionId[];
  outputs: Output[];
  /** If it is set, only the header's signatures vouch for `outputs`. */
  prunedError?: AuditError;
  /** The inputs of earlier rounds that backfillRounds has read. */
  backfill?: Publication[];
}

export async function fetchRound(source: Client, header: Header, { verifyRound, signal, skipRounds, payPrunedRounds }: PayoutOptions): Promise<RoundContent> {
  if (header.input_count === 0) return { header, inputIds: [], outputs: [] };
  let prunedError: AuditError | undefined;
  try {
    if (verifyRound !== "signatures-only") await source.retryDuringOutage(() => verifyRound(source, header, { signal }), { signal });
  } catch (error) {
    if (!(error instanceof AuditError && error.failureClass === "pruned")) throw error;
    prunedError = new AuditError("pruned", `${error.message}, or list it in payPrunedRounds to pay it without its proofs`);
    if (!payPrunedRounds?.includes(header.round) && !skipRounds?.includes(header.round)) throw prunedError;
  }
  const [outputs, inputIds] = await source.retryDuringOutage(() => Promise.all([source.getOutputs(header, { signal }), source.getInputIds(header, { signal })]), { signal });
  return { header, inputIds, outputs, prunedError };
}

/** Returns the settlement of a round, or throws the reason why `options` do not allow one. */
export function settleRound({ header, inputIds, outputs, prunedError, backfill = [] }: RoundContent, checkpoint: Checkpoint, pending: Charge[], options: PayoutOptions): Settlement {
  const { network_id: networkId, round } = header;
  const unchargedIds = new Set(inputIds);
  const { published, expired } = classifyCharges(pending, checkpoint, unchargedIds);
  for (const { id } of published) unchargedIds.delete(id);
  const settlement = { header, published, expired, allowsSetAside: options.setAsideRounds?.includes(round), closesNetwork: checkpoint.network_id !== networkId };
  if (unchargedIds.size > 0 && published.length === 0 && options.skipRounds?.includes(round)) {
    const skippedInputs = Array.from(unchargedIds, (id) => ({ networkId, id }));
    return { ...settlement, outputs: [], otherPublications: backfill, skippedInputs, checkpoint: addException(checkpoint, header, "skipped") };
  }
  if (prunedError) {
    if (!options.payPrunedRounds?.includes(round)) throw prunedError;
    checkpoint = addException(checkpoint, header, "paid_pruned");
  }
  if (unchargedIds.size > 0 && !options.allowUnchargedInputs) {
    if (!options.payUnchargedRounds?.includes(round)) {
      const finding = `${unchargedIds.size} of the ${header.input_count} inputs of round ${round} have no charge in this store`;
      const skipAdvice = published.length === 0 ? "to pay none of them, as for a trial, list the round in skipRounds; " : "";
      throw new PayoutError("uncharged_input", `${finding}; ${skipAdvice}to pay the whole round anyway, list it in payUnchargedRounds`);
    }
    checkpoint = addException(checkpoint, header, "paid_uncharged");
  }
  return { ...settlement, outputs, otherPublications: backfill.concat(Array.from(unchargedIds, (id) => ({ networkId, id, round }))), checkpoint };
}
