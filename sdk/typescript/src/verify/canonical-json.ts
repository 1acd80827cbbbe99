import { check, checkRange } from "../protocol/index.js";
import * as json from "../protocol/json.js";
import { readBytes, type TranscriptFile } from "./files.js";

const [OPEN_BRACE, OPEN_BRACKET, COMMA] = Buffer.from("{[,");

/** Parses a file of a version up to `latestVersion` in the "Canonical JSON" of docs/spec.md. */
export function readCanonicalJson<T extends { version: number }>(
  file: TranscriptFile, schema: json.Schema<T>, maxSize: number, latestVersion: number,
): T {
  checkRange(`the size of ${file.name}`, file.size, 0, maxSize);
  return parseCanonicalJson(file.name, readBytes(file, 0, file.size), schema, latestVersion);
}

/** Like readCanonicalJson, for the content of the file `name`. */
export function parseCanonicalJson<T extends { version: number }>(name: string, bytes: Buffer, schema: json.Schema<T>, latestVersion: number): T {
  // Without this limit, JSON.parse could allocate an object for every byte.
  checkRange(`the number of values in ${name}`, countValues(bytes), 0, 4096 + Math.floor(bytes.length / 16));
  const value = schema.parse(json.parseText(bytes.toString(), name), name.replace(".json", ""));
  const text = JSON.stringify(schema.serialize(value));
  const canonicalBytes = Buffer.from(`${text.replace(/[<>&]/g, (character) => `\\u00${character.charCodeAt(0).toString(16)}`)}\n`);
  const hasOtherEscape = text.includes("\\") && text.replace(/\\["\\]/g, "").includes("\\");
  check(canonicalBytes.equals(bytes) && !hasOtherEscape, `${name} is not in canonical form`);
  checkRange(`the version of ${name}`, value.version, 1, latestVersion);
  return value;
}

function countValues(bytes: Uint8Array): number {
  let count = 0;
  for (let index = 0; index < bytes.length; index++) {
    if (bytes[index] === OPEN_BRACE || bytes[index] === OPEN_BRACKET || bytes[index] === COMMA) count++;
  }
  return count;
}
