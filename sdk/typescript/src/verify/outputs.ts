// The last check of a transcript.

import { check, checkEqual, computeMerkleRoot, type Header, PAYLOAD_SIZE } from "../protocol/index.js";
import { checkFileSize, iterateRows, type TranscriptFile } from "./files.js";

/** Check 28, or 24 in format 1. Sorts `payloads` in place. */
export function verifyOutputs(header: Header, payloads: Uint8Array[], file: TranscriptFile): void {
  payloads.sort(Buffer.compare);
  checkFileSize(file, PAYLOAD_SIZE * payloads.length);
  let index = 0;
  for (const output of iterateRows(file, PAYLOAD_SIZE)) {
    check(Buffer.compare(output, payloads[index]) === 0, `output ${index} is not the decrypted payload`);
    index++;
  }
  checkEqual("the root of the outputs", computeMerkleRoot(payloads), header.output_root);
}
