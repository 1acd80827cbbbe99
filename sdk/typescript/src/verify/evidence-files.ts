// What the kinds of evidence that come with files share.

import { check, checkEqual, type Hex } from "../protocol/index.js";
import { isAccepted } from "./failure.js";
import { findFile, hashFile, type TranscriptFile } from "./files.js";

/** Call this outside `requireFailure`: a file that is missing or has another hash proves nothing. */
export function findContent(directory: string, hash: Hex): TranscriptFile {
  const file = findFile(directory, hash);
  checkEqual("the content hash of an evidence file", hashFile(file), hash);
  return file;
}

/** Requires a check in `verifySubject` to fail. */
export async function requireFailure(subject: string, verifySubject: () => unknown): Promise<void> {
  check(!(await isAccepted(verifySubject)), `${subject} is valid`);
}
