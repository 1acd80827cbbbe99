// "Batches and receipts" in docs/spec.md.

import { hashMessage, type Hex, MAX_INTEGER, u64, ZERO_HASH } from "./bytes.js";
import { check, checkEqual, checkRange, VerificationError } from "./errors.js";
import * as json from "./json.js";
import { verifyMerklePath } from "./merkle.js";
import { isSupermajority, type Network } from "./network.js";
import { selectRoster } from "./roster.js";
import { signatureSchema, verifyQuorum } from "./signatures.js";
import { encodeSubmissionId, getLabel, submissionIdSchema } from "./submission-id.js";

export const batchSchema = json.object({
  label: json.int,
  source: json.int,
  lane: json.decimal,
  sequence: json.decimal,
  parent: json.hex32,
  count: json.int,
  root: json.hex32,
  body: json.hex32,
});
export type Batch = json.Parsed<typeof batchSchema>;

export const receiptSchema = json.object({
  version: json.int,
  submission_id: submissionIdSchema,
  round: json.int,
  batch: batchSchema,
  index: json.int,
  path: json.array(json.hex32),
  signatures: json.array(signatureSchema),
});
export type Receipt = json.Parsed<typeof receiptSchema>;

export function computeBatchHash({ label, source, lane, sequence, parent, count, root, body }: Batch): Hex {
  return hashMessage("batch", u64(label), u64(source), u64(BigInt(lane)), u64(BigInt(sequence)), parent, u64(count), root, body);
}

/** Requires a well-formed batch header. */
export function checkBatchHeader(network: Network, batch: Batch): void {
  checkRange("the batch label", batch.label, 1, MAX_INTEGER);
  checkRange("the batch source", batch.source, 1, network.operators.length);
  checkRange("the batch count", batch.count, 1, 4096);
  check((batch.parent === ZERO_HASH) === (batch.sequence === "0"), `a batch with sequence ${batch.sequence} has the parent ${batch.parent}`);
}

/**
 * Verifies a receipt, given as the result of JSON.parse. Throws a VerificationError.
 * The caller must compare `submission_id` with the ID of the bytes that it sent.
 */
export function verifyReceipt(network: Network, value: unknown): Receipt {
  const receipt = receiptSchema.parse(value, "receipt");
  const { batch, round, submission_id } = receipt;
  checkEqual("the receipt version", receipt.version, 1);
  checkEqual("the batch label", batch.label, round);
  checkEqual("the label of submission_id", getLabel(submission_id), round);
  const signers = selectRoster(network, round);
  checkBatchHeader(signers, batch);
  verifyMerklePath(encodeSubmissionId(submission_id), receipt.index, batch.count, receipt.path, batch.root);
  verifyAcks(signers, receipt);
  return receipt;
}

/** Requires a quorum of acks with slot 0 or, with a supermajority, with slot 1. */
function verifyAcks(network: Network, { round, batch, signatures }: Receipt): void {
  const statement = { type: "ack", round, slot: 0, digest: computeBatchHash(batch) } as const;
  try {
    verifyQuorum(network, statement, signatures);
  } catch (error) {
    if (!(error instanceof VerificationError && isSupermajority(network))) throw error;
    verifyQuorum(network, { ...statement, slot: 1 }, signatures);
  }
}
