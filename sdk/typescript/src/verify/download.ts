// Reads documents and transcripts from a URL or a path. A download is only limited in size here; verifyTranscript checks its content.

import { appendFileSync, createReadStream, mkdirSync, mkdtempSync, rmSync, truncateSync, writeFileSync } from "node:fs";
import { stat } from "node:fs/promises";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { throwIfAborted, waitForPromise } from "../client/abort.js";
import { LocalError, MissingFileError, OperatorError, OversizeError } from "../client/errors.js";
import { fetchBody, joinLocation } from "../client/http.js";
import { findMirrorPart } from "../client/mirror.js";
import { check, checkRange, type Header, type Network, VerificationError, verifyHeader } from "../protocol/index.js";
import { parseText } from "../protocol/json.js";
import { runCheck } from "./failure.js";
import { type Manifest, readManifest } from "./manifest.js";
import { accessScratchFiles } from "./scratch.js";

const MAX_DOCUMENT_SIZE = 65_536;
export const MAX_NETWORK_FILE_SIZE = 16 << 20;
/** A transcript has at most this many bytes for each input and operator, plus MAX_OVERHEAD_SIZE. */
const MAX_ROW_SIZE = 2 ** 10;
const MAX_OVERHEAD_SIZE = 2 ** 31;

export function isUrl(location: string): boolean {
  return /^https?:\/\//i.test(location);
}

/** Reports whether the source says that it has no such file. */
export function isMissingFile(error: unknown): boolean {
  return error instanceof MissingFileError || (error instanceof OperatorError && error.code === "not_found");
}

/** Gives the read of a path the errors of a request. The signal ends it even on a stalled file system. */
async function waitForRead<T>(read: Promise<T>, signal: AbortSignal): Promise<T> {
  return waitForPromise(read, signal).catch((cause: NodeJS.ErrnoException) => {
    throwIfAborted(signal);
    if (cause instanceof OperatorError || cause instanceof LocalError) throw cause;
    throw cause.code === "ENOENT" || cause.code === "ENOTDIR" ? new MissingFileError("not_found", cause.message) : new OperatorError("unreachable", cause.message);
  });
}

/** Returns the bytes at a URL or a path. */
export async function readContent(location: string, maxSize: number, signal: AbortSignal): Promise<Uint8Array> {
  const bytes = isUrl(location) ? await fetchBody(location, { signal, maxSize }) : await waitForRead(buffer(createReadStream(location, { end: maxSize })), signal);
  check(bytes.length <= maxSize, `the size is above the limit of ${maxSize} bytes`);
  return bytes;
}

/** Reads UTF-8, or with `allowsUtf16` also UTF-16 that has a byte order mark. */
export async function readText(location: string, maxSize: number, signal: AbortSignal, allowsUtf16 = false): Promise<string> {
  const bytes = await readContent(location, maxSize, signal);
  const encoding = (allowsUtf16 && { "255,254": "utf-16le", "254,255": "utf-16be" }[bytes.subarray(0, 2).join()]) || "utf-8";
  try {
    return new TextDecoder(encoding, { fatal: true }).decode(bytes);
  } catch {
    throw new VerificationError(`the text is not valid ${encoding}`);
  }
}

export async function readHeader(network: Network, location: string, signal: AbortSignal): Promise<Header> {
  return verifyHeader(network, parseText(await readText(location, MAX_DOCUMENT_SIZE, signal), "the header"));
}

/** Returns the part of `mirror` that holds `network`, or else `mirror`. */
export async function locateNetworkInMirror(network: Network, mirror: string, signal: AbortSignal): Promise<string> {
  let outage: OperatorError | undefined;
  const part = await findMirrorPart(mirror, network.network_id, (location) => readText(location, MAX_NETWORK_FILE_SIZE, signal).catch((error: unknown) => {
    if (error instanceof OperatorError && !error.isFinal) outage = error;
    throw error;
  }));
  if (outage) throw outage; // The top directory may hold the rounds of another network.
  return part ?? mirror;
}

class IrregularFileError extends OperatorError {}

async function streamLocalFile(path: string, maxSize: number, writeChunk: (chunk: Uint8Array) => void, signal: AbortSignal): Promise<void> {
  const stats = await stat(path);
  if (!stats.isFile()) throw new IrregularFileError("invalid_response", `${path} is not a regular file`);
  if (stats.size > maxSize) throw new OversizeError("invalid_response", `${path} exceeds ${maxSize} bytes`);
  for await (const chunk of createReadStream(path, { end: maxSize, signal })) writeChunk(chunk);
}

/** The copy of a file above `maxSize` is one byte too long, and that of a special file is a directory, so that the verifier gives it the verdict of the original. */
async function copyFile(location: string, path: string, maxSize: number, signal: AbortSignal): Promise<void> {
  const writeChunk = (chunk: Uint8Array): void => accessScratchFiles(() => appendFileSync(path, chunk));
  accessScratchFiles(() => writeFileSync(path, ""));
  try {
    await (isUrl(location) ? fetchBody(location, { signal, maxSize, writeChunk }) : waitForRead(streamLocalFile(location, maxSize, writeChunk, signal), signal));
  } catch (error) {
    if (error instanceof OversizeError) return accessScratchFiles(() => truncateSync(path, maxSize + 1));
    rmSync(path, { force: true });
    if (error instanceof IrregularFileError) return accessScratchFiles(() => mkdirSync(path));
    throw error;
  }
}

function getMaxTranscriptSize(network: Network, inputCount: number): number {
  return inputCount * (network.operators.length + 1) * MAX_ROW_SIZE + MAX_OVERHEAD_SIZE;
}

/** Copies an operator's transcript into a new subdirectory of `parentDirectory`, and returns that subdirectory. `checkOffer` can refuse the manifest. */
export async function downloadTranscript(
  network: Network, url: string, inputCount: number, parentDirectory: string, signal: AbortSignal, checkOffer?: (manifest: Manifest) => void,
): Promise<string> {
  const directory = accessScratchFiles(() => mkdtempSync(join(parentDirectory, "transcript-")));
  await copyFile(joinLocation(url, "manifest.json"), join(directory, "manifest.json"), MAX_DOCUMENT_SIZE, signal);
  const manifest = await readManifest(network, directory); // It refuses a file name that could leave the directory.
  const totalSize = manifest.files.reduce((sum, { size }) => sum + size, 0);
  await runCheck({ class: "manifest" }, () => checkRange("the size of the transcript", totalSize, 0, getMaxTranscriptSize(network, inputCount)));
  checkOffer?.(manifest);
  for (const { name, size } of manifest.files) await copyFile(joinLocation(url, name), join(directory, name), size, signal);
  return directory;
}

/** Copies the transcript in a directory or under a URL into `directory`, where nobody else changes it. The verifier reports a file that is missing, or too large to download. */
export async function copyTranscript(network: Network, location: string, directory: string, signal: AbortSignal): Promise<void> {
  const copyIfPresent = (name: string, maxSize: number): Promise<boolean> =>
    copyFile(joinLocation(location, name), join(directory, name), maxSize, signal).then(() => true, (error: unknown) => {
      if (!isMissingFile(error)) throw error;
      return false;
    });
  const [hasManifest, hasHeader] = [await copyIfPresent("manifest.json", MAX_DOCUMENT_SIZE), await copyIfPresent("header.json", MAX_DOCUMENT_SIZE)];
  if (!hasManifest && !hasHeader && (isUrl(location) || !(await waitForRead(stat(location), signal)).isDirectory())) {
    throw new MissingFileError("not_found", "the location has no transcript");
  }
  const manifest = await readManifest(network, directory);
  const header = await readHeader(network, join(directory, "header.json"), signal).catch(() => undefined);
  let remainingSize = isUrl(location) ? getMaxTranscriptSize(network, header?.input_count ?? 0) : Infinity;
  // The verifier refuses an invalid header before it reads any file but records.json.
  for (const { name, size } of manifest.files.filter(({ name }) => (header ? name !== "header.json" : name === "records.json")).sort((a, b) => a.size - b.size)) {
    remainingSize -= size;
    if (remainingSize >= 0) await copyIfPresent(name, size);
  }
}
