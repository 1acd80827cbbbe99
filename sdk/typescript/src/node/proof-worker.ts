// The task of ThreadedIssuer's worker threads.
import { type Hex, splitSubmission, VerificationError, verifySubmissionProof } from "../protocol/index.js";
import { SODIUM_GROUP } from "./sodium-group.js";

export interface ProofTask {
  networkId: Hex;
  submission: Uint8Array;
}

/** Returns the message of the check that fails, if any. An error would lose its class between threads. */
export default function findProofFailure({ networkId, submission }: ProofTask): string | undefined {
  try {
    verifySubmissionProof({ network_id: networkId }, splitSubmission(submission), SODIUM_GROUP);
    return undefined;
  } catch (error) {
    if (error instanceof VerificationError) return error.message;
    throw error;
  }
}
