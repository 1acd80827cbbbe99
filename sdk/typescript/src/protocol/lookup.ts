// "Lookup proofs" in docs/spec.md.

import { adoptedAmendmentsSchema } from "./amendment.js";
import { matchConfiguration } from "./configuration.js";
import { check, checkEqual, checkRange } from "./errors.js";
import { type Header, headerSchema, verifyHeader } from "./header.js";
import * as json from "./json.js";
import { verifyMerklePath } from "./merkle.js";
import type { Network } from "./network.js";
import { encodeSubmissionId, getLabel, parseSubmissionId, type SubmissionId, submissionIdSchema } from "./submission-id.js";

const roundProofSchema = json.object({
  header: headerSchema,
  leaves: json.optionalArray(json.object({ index: json.int, submission_id: submissionIdSchema, path: json.array(json.hex32) })),
});

export const lookupProofSchema = json.object({ rounds: json.array(roundProofSchema), amendments: adoptedAmendmentsSchema });
export type LookupProof = json.Parsed<typeof lookupProofSchema>;

/** What a valid lookup proof shows. */
export type ProvenStatus =
  | { status: "published"; round: number; header: Header; proof: LookupProof }
  /** `headers` are those of the rounds that omit the submission. */
  | { status: "expired"; headers: Header[]; proof: LookupProof };

function verifyRoundProof(network: Network, id: SubmissionId, { header, leaves }: LookupProof["rounds"][number]): "inclusion" | "absence" {
  verifyHeader(network, header);
  checkRange("the number of leaves", leaves.length, 0, 2);
  const target = encodeSubmissionId(id);
  let below = -1;
  let above = header.input_count;
  for (const { index, submission_id, path } of leaves) {
    const leaf = encodeSubmissionId(submission_id);
    verifyMerklePath(leaf, index, header.input_count, path, header.input_root);
    if (leaf < target) below = Math.max(below, index);
    if (leaf > target) above = Math.min(above, index);
  }
  if (leaves.some((leaf) => leaf.submission_id === id)) return "inclusion";
  check(above === below + 1, `the proof for round ${header.round} omits the inputs between indexes ${below} and ${above}`);
  return "absence";
}

/** Verifies a lookup proof for `submissionId`, given as the result of JSON.parse. Throws a VerificationError. */
export function verifyLookupProof(network: Network, submissionId: string, value: unknown): ProvenStatus {
  const id = parseSubmissionId(submissionId);
  const label = getLabel(id);
  const proof = lookupProofSchema.parse(value, "proof");
  checkRange("the number of round proofs", proof.rounds.length, 1, 2);
  const isIncluded = proof.rounds.map((roundProof) => verifyRoundProof(network, id, roundProof)).includes("inclusion");
  const [first, second] = proof.rounds.map(({ header }) => header);
  if (isIncluded) {
    checkEqual("the number of round proofs for an inclusion", proof.rounds.length, 1);
    checkRange("the publishing round", first.round, label, label + 1);
    return { status: "published", round: first.round, header: first, proof };
  }
  if (proof.rounds.length === 2) {
    checkEqual("the first round of the expiry proof", first.round, label);
    checkEqual("the second round of the expiry proof", second.round, label + 1);
    checkEqual(`previous_header_hash of round ${second.round}`, second.previous_header_hash, first.header_hash);
  } else {
    const { final_round } = matchConfiguration(network, first, proof.amendments).getSettings(Infinity);
    check(final_round !== 0 && final_round < label, `absence from one round needs a final_round below the label ${label}`);
  }
  return { status: "expired", headers: proof.rounds.map(({ header }) => header), proof };
}
