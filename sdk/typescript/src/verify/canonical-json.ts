import { check, checkRange } from "../protocol/index.js";
import * as json from "../protocol/json.js";
import { readBytes, type TranscriptFile } from "./files.js";

const [OPEN_BRACE, OPEN_BRACKET, COMMA] = Buffer.from("{[,");

/** Parses a file of a version up to `latestVersion` in the "Canonical JSON" of docs/spec.md. */
export function readCanonicalJson<T extends { version: number }>(
  file: TranscriptFile, schema: json.Schema<T>, maxSize: number, latestVersion: number,
): T {
  checkRange(`the size of ${file.name}`, file.size, 0, maxSize);
  const bytes = readBytes(file, 0, file.size);
  // Without this limit, JSON.parse could allocate an object for every byte.
  checkRange(`the number of values in ${file.name}`, countValues(bytes), 0, 4096 + Math.floor(file.size / 16));
  const value = schema.parse(json.parseText(bytes.toString(), file.name), file.name.replace(".json", ""));
  const canonicalBytes = Buffer.from(`${JSON.stringify(schema.serialize(value))}\n`);
  check(canonicalBytes.equals(bytes) && !bytes.includes("\\"), `${file.name} is not in canonical form`);
  checkRange(`the version of ${file.name}`, value.version, 1, latestVersion);
  return value;
}

function countValues(bytes: Uint8Array): number {
  let count = 0;
  for (let index = 0; index < bytes.length; index++) {
    if (bytes[index] === OPEN_BRACE || bytes[index] === OPEN_BRACKET || bytes[index] === COMMA) count++;
  }
  return count;
}
