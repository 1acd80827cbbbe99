import { checkEqual, VerificationError } from "../protocol/index.js";

/** The class of a failed check and whom it names, as in "Verifying a transcript" in docs/spec.md. */
export interface Failure {
  class:
    | "manifest" | "wrong_network" | "file_set" | "file_content" | "format"
    | "header" | "previous_header" | "decision" | "configuration" | "unknown_marker" | "key"
    | "batches" | "previous_inputs" | "input_set" | "submission_list" | "submission_proof" | "submission_issuer"
    | "shuffle_record" | "chain_link" | "shuffler_count" | "proof_record" | "projection_link" | "tiling" | "share_record" | "mix_file"
    | "shuffle_proof" | "plaintexts" | "share_proof" | "outputs";
  position?: number;
  operator?: number;
}

/** A transcript is invalid. */
export class TranscriptError extends Error {
  override name = "TranscriptError";

  constructor(readonly failure: Failure, message: string) {
    super(message);
    if (failure.operator === 0) delete failure.operator;
  }
}

/** The network has a marker of a later release, so this release cannot tell whether the transcript of `round` is valid. */
export class UnknownMarkerError extends TranscriptError {
  constructor(readonly round: number, marker: number, publisher: number) {
    super({ class: "unknown_marker", operator: publisher }, `round ${round} has marker ${marker}, whose rules this release does not know: upgrade petrel-sdk`);
  }
}

/** Runs `action`, and turns its VerificationError into a TranscriptError with `failure`. Other errors pass through. */
export async function runCheck<T>(failure: Failure, action: () => T | Promise<T>): Promise<T> {
  try {
    return await action();
  } catch (error) {
    throw error instanceof VerificationError ? new TranscriptError(failure, error.message) : error;
  }
}

export function checkMembers<K extends string>(record: Record<NoInfer<K>, string | number>, expected: Record<K, string | number>): void {
  for (const name of Object.keys(expected) as K[]) checkEqual(name, record[name], expected[name]);
}

/** Reports whether all checks in `action` pass. */
export async function isAccepted(action: () => unknown): Promise<boolean> {
  try {
    await action();
    return true;
  } catch (error) {
    if (error instanceof VerificationError || error instanceof TranscriptError) return false;
    throw error;
  }
}
