// "Evidence" in docs/spec.md.

import {
  applyKey, type Batch, batchSchema, check, checkBatchHeader, checkEqual, checkRange, computeBatchHash, computeMerkleRoot,
  computeSubmissionId, Configuration, extendRosters, headerSchema, jointKeySchema, listRosterChanges, selectRoster,
  encodeSubmissionId, isUnsigned, lookupProofSchema, type Network, receiptSchema, signatureSchema, splitSubmission, type Statement, STATEMENT_TYPES,
  SUBMISSION_SIZE, verifyLookupProof, verifyQuorum, verifyReceipt, verifySignature, verifySubmissionIssuer, verifySubmissionProof,
} from "../protocol/index.js";
import * as json from "../protocol/json.js";
import { findContent, requireFailure } from "./evidence-files.js";
import { checkMembers } from "./failure.js";
import { checkFileSize, iterateRows, type TranscriptFile } from "./files.js";
import { shareSchema, shuffleSchema } from "./format-1/cascade.js";
import { verifyBadShare, verifyBadShuffle } from "./format-1/evidence.js";
import {
  mixEvidenceMembers, verifyBadCheckShare, verifyBadList, verifyBadProjection, verifyBadShuffleProof, verifyBadSliceShare,
} from "./format-2/evidence.js";
import { proveKeyId } from "./round-keys.js";

const EXCLUSIVE_TYPES: readonly Statement["type"][] = ["seal", "proposal", "vote", "commit", "confirmation", "header", "early commit"];

const statementSchema = json.object({ type: json.int, round: json.int, slot: json.int, digest: json.hex32 });

const evidenceSchema = json.object({
  version: json.int,
  kind: json.string,
  round: json.int,
  operator: json.int,
  statements: json.optionalArray(json.object({ statement: statementSchema, signature: signatureSchema })),
  certificates: json.optionalArray(json.object({ statement: statementSchema, signatures: json.array(signatureSchema) })),
  batches: json.optionalArray(json.object({ header: batchSchema, signature: signatureSchema })),
  receipt: json.optional(receiptSchema, undefined),
  expiry: json.optional(lookupProofSchema, undefined),
  shuffle: json.optional(shuffleSchema, undefined),
  share: json.optional(shareSchema, undefined),
  ...mixEvidenceMembers,
  key_header: json.optional(headerSchema, undefined),
  key: json.optional(jointKeySchema, undefined),
});
export type Evidence = json.Parsed<typeof evidenceSchema>;

type VerifyKind = (network: Network, evidence: Evidence, directory: string) => void | Promise<void>;

const kinds = new Map<string, [version: number, verifyKind: VerifyKind]>([
  ["double_signature", [1, verifyDoubleSignature]],
  ["two_decisions", [1, verifyTwoDecisions]],
  ["forked_lane", [1, verifyForkedLane]],
  ["lost_receipt", [1, verifyLostReceipt]],
  ["invalid_batch", [1, verifyInvalidBatch]],
  ["bad_shuffle", [1, verifyBadShuffle]],
  ["bad_share", [1, verifyBadShare]],
  ["bad_list", [2, verifyBadList]],
  ["bad_shuffle_proof", [2, verifyBadShuffleProof]],
  ["bad_input_projection", [2, verifyBadProjection.bind(undefined, "input")]],
  ["bad_output_projection", [2, verifyBadProjection.bind(undefined, "output")]],
  ["bad_slice_share", [2, verifyBadSliceShare]],
  ["bad_check_share", [2, verifyBadCheckShare]],
]);

/**
 * Verifies evidence, given as the result of JSON.parse, whose files are in `directory`. Runs in the calling thread.
 * Rejects with a VerificationError unless it proves misbehaviour. An accusation of a batch, a shuffle proof or a share
 * after round 16 is refused without its `key_header` or the `configuration` of a refreshed Client, which prove its key.
 * After a roster change, every item needs that `configuration`.
 */
export async function verifyEvidence(
  network: Network, value: unknown, directory: string, configuration = new Configuration(network),
): Promise<Evidence> {
  const evidence = evidenceSchema.parse(value, "evidence");
  const kind = kinds.get(evidence.kind);
  check(kind !== undefined, `the evidence has the unknown kind ${json.quoteText(evidence.kind)}`);
  const [version, verifyKind] = kind;
  checkEqual("the evidence version", evidence.version, version);
  network = selectRoster(extendRosters(network, listRosterChanges(configuration.network)), evidence.round);
  if (version === 2) network = applyKey(network, proveKeyId(network, configuration, evidence), evidence.key);
  if (evidence.kind === "invalid_batch") network = { ...network, key_id: proveKeyId(network, configuration, evidence) };
  await verifyKind(network, evidence, directory);
  return evidence;
}

function decodeStatement(statement: json.Parsed<typeof statementSchema>): Statement {
  checkRange("the statement type", statement.type, 1, STATEMENT_TYPES.length);
  return { ...statement, type: STATEMENT_TYPES[statement.type - 1] };
}

function verifyDoubleSignature(network: Network, { round, operator, statements }: Evidence): void {
  checkEqual("the number of statements", statements.length, 2);
  const [first, second] = statements.map(({ statement }) => decodeStatement(statement));
  check(EXCLUSIVE_TYPES.includes(first.type), `the statement type ${first.type} is not exclusive`);
  check(first.digest !== second.digest, "the statements have the same digest");
  [first, second].forEach((statement, index) => {
    const { signature } = statements[index];
    checkMembers({ ...statement, ...signature }, { type: first.type, round, slot: first.slot, operator });
    verifySignature(network, statement, signature);
  });
}

function verifyTwoDecisions(network: Network, { round, operator, certificates }: Evidence): void {
  checkEqual("the number of certificates", certificates.length, 2);
  checkEqual("operator", operator, 0);
  check(certificates[0].statement.digest !== certificates[1].statement.digest, "the certificates have the same digest");
  for (const certificate of certificates) {
    const statement = decodeStatement(certificate.statement);
    check(statement.type === "commit" || statement.type === "early commit", `a ${statement.type} certificate is no decision`);
    checkMembers(statement, { round });
    verifyQuorum(network, statement, certificate.signatures);
  }
}

function verifyLostReceipt(network: Network, { round, operator, receipt, expiry }: Evidence): void {
  checkEqual("operator", operator, 0);
  const { submission_id, round: label } = verifyReceipt(network, receipt);
  checkEqual("round", round, label);
  // A valid lookup proof with two rounds shows absence from both.
  checkEqual("the number of round proofs", verifyLookupProof(network, submission_id, expiry).proof.rounds.length, 2);
}

function verifyBatches(network: Network, { round, operator, batches }: Evidence, expectedCount: number): Batch[] {
  checkEqual("the number of batches", batches.length, expectedCount);
  return batches.map(({ header, signature }) => {
    checkBatchHeader(network, header);
    checkMembers({ ...header, ...signature }, { label: round, source: operator, operator });
    verifySignature(network, { type: "batch", round, slot: 0, digest: computeBatchHash(header) }, signature);
    return header;
  });
}

function verifyForkedLane(network: Network, evidence: Evidence): void {
  const [first, second] = verifyBatches(network, evidence, 2);
  checkMembers(second, { lane: first.lane, sequence: first.sequence });
  check(computeBatchHash(first) !== computeBatchHash(second), "the batches are equal");
}

async function verifyInvalidBatch(network: Network, evidence: Evidence, directory: string): Promise<void> {
  const [batch] = verifyBatches(network, evidence, 1);
  const body = findContent(directory, batch.body);
  await requireFailure("the batch", () => verifyBatchBody(network, batch, body));
}

function verifyBatchBody(network: Network, batch: Batch, body: TranscriptFile): void {
  checkFileSize(body, SUBMISSION_SIZE * batch.count);
  const submissions = Array.from(iterateRows(body, SUBMISSION_SIZE), splitSubmission);
  const ids = submissions.map((submission) => encodeSubmissionId(computeSubmissionId(network, submission)));
  checkEqual("the batch root", batch.root, computeMerkleRoot(ids));
  for (const submission of submissions) {
    checkEqual("the submission label", submission.label, batch.label);
    verifySubmissionProof(network, submission);
    // An amendment may have added an issuer with any ID, so only a missing signature counts.
    if (isUnsigned(submission)) verifySubmissionIssuer(network, network.issuers, submission);
  }
}
