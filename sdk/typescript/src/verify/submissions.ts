// Check 15, for a range of submissions.

import sodium from "libsodium-wrappers-sumo";
import { SODIUM_GROUP } from "../node/sodium-group.js";
import {
  checkEqual, computeSubmissionId, encodeSubmissionId, type Hex, isValidEd25519, type Network, splitSubmission, SUBMISSION_ID_SIZE,
  SUBMISSION_SIZE, verifySubmissionIssuer, verifySubmissionProof, VerificationError,
} from "../protocol/index.js";
import { type Failure, TranscriptError } from "./failure.js";
import { type Range, readRows, type TranscriptFile } from "./files.js";

/** libsodium accepts only signatures that ZIP-215 accepts, but not all of them. So the slower ZIP-215 check decides after a rejection. */
export function isValidIssuerSignature(publicKey: Hex, message: Uint8Array, signature: Uint8Array): boolean {
  return sodium.crypto_sign_verify_detached(signature, message, sodium.from_hex(publicKey)) || isValidEd25519(publicKey, message, signature);
}

export interface SubmissionList {
  network: Network;
  publisher: number;
  /** The issuers at each of the two labels that the round's inputs can have. */
  issuersByLabel: Record<number, Hex[]>;
  inputs: TranscriptFile;
  submissions: TranscriptFile;
}

export function verifySubmissions({ network, publisher, issuersByLabel, inputs, submissions }: SubmissionList, range: Range): void {
  for (let index = range.start; index < range.end; index++) {
    const row = { start: index, end: index + 1 };
    const submission = splitSubmission(readRows(submissions, SUBMISSION_SIZE, row));
    const inputId = readRows(inputs, SUBMISSION_ID_SIZE, row).toString("hex");
    let failureClass: Failure["class"] = "submission_list";
    try {
      checkEqual("its ID", encodeSubmissionId(computeSubmissionId(network, submission)), inputId);
      failureClass = "submission_proof";
      verifySubmissionProof(network, submission, SODIUM_GROUP);
      failureClass = "submission_issuer";
      verifySubmissionIssuer(network, issuersByLabel[submission.label], submission, isValidIssuerSignature);
    } catch (error) {
      if (!(error instanceof VerificationError)) throw error;
      throw new TranscriptError({ class: failureClass, operator: publisher }, `submission ${index}: ${error.message}`);
    }
  }
}
