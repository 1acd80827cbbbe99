// Reads ranges of transcript files, so that no list, proof or share is ever in memory as a whole.

import { closeSync, fstatSync, openSync, readSync, type Stats, statSync } from "node:fs";
import { join } from "node:path";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { check, checkEqual, type Hex, splitBytes, u64 } from "../protocol/index.js";

const CHUNK_SIZE = 184_320;

export interface TranscriptFile {
  name: string;
  size: number;
  /** A regular file in the state in which it was first seen, or a part of a private copy. Threads share descriptors. */
  location: { path: string; revision: string } | { descriptor: number; offset: number };
}

/** The path of a directory, or the files of a private copy by name. */
export type FileSource = string | ReadonlyMap<string, TranscriptFile>;

/** The indexes from `start` up to but excluding `end`. */
export interface Range {
  start: number;
  end: number;
}

export function* splitRange(count: number, maxLength: number): Generator<Range> {
  for (let start = 0; start < count; start += maxLength) yield { start, end: Math.min(start + maxLength, count) };
}

function getRevision({ ino, size, ctimeMs }: Stats): string {
  return `${ino} ${size} ${ctimeMs}`;
}

export function findFile(directory: FileSource, name: string): TranscriptFile {
  if (typeof directory !== "string") {
    const file = directory.get(name);
    check(file !== undefined, `${name} is missing, or is not a regular file`);
    return file;
  }
  const path = join(directory, name);
  const stats = statSync(path, { throwIfNoEntry: false });
  check(stats !== undefined, `${name} is missing`);
  check(stats.isFile(), `${name} is not a regular file`);
  return { name, size: stats.size, location: { path, revision: getRevision(stats) } };
}

export function checkFileSize(file: TranscriptFile, expectedSize: number): void {
  checkEqual(`the size of ${file.name}`, file.size, expectedSize);
}

/** A file is read once for its hash and again for its proofs, so every read requires that it has not changed. */
export function readBytes(file: TranscriptFile, offset: number, size: number): Buffer {
  check(offset + size <= file.size, `${file.name} has ${file.size} bytes, expected at least ${offset + size}`);
  const bytes = Buffer.alloc(size);
  const { location } = file;
  if ("descriptor" in location) {
    if (readSync(location.descriptor, bytes, 0, size, location.offset + offset) !== size) throw new Error(`the copy of ${file.name} is truncated`);
    return bytes;
  }
  const descriptor = openSync(location.path, "r");
  try {
    const readSize = readSync(descriptor, bytes, 0, size, offset);
    // Not a VerificationError, because it is no operator's fault.
    if (readSize !== size || getRevision(fstatSync(descriptor)) !== location.revision) throw new Error(`${location.path} changed during verification`);
    return bytes;
  } finally {
    closeSync(descriptor);
  }
}

/** Reads `range` of the `rowSize`-byte rows that begin at byte `offset`. */
export function readRows(file: TranscriptFile, rowSize: number, { start, end }: Range, offset = 0): Buffer {
  return readBytes(file, offset + rowSize * start, rowSize * (end - start));
}

export function* iterateRows(file: TranscriptFile, rowSize: number): Generator<Uint8Array> {
  for (const range of splitRange(file.size / rowSize, 4096)) yield* splitBytes(readRows(file, rowSize, range), rowSize);
}

/** `ContentHash` of `size` bytes, of which `readChunk` returns a range. */
export function computeContentHash(size: number, readChunk: (range: Range) => Uint8Array): Hex {
  const hash = sha256.create().update(utf8ToBytes("petrel/v1/content")).update(u64(size));
  for (const range of splitRange(size, CHUNK_SIZE)) hash.update(sha256(readChunk(range)));
  return bytesToHex(hash.digest());
}

export function hashFile(file: TranscriptFile, offset = 0, size = file.size): Hex {
  return computeContentHash(size, (range) => readRows(file, 1, range, offset));
}
