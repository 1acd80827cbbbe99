// Reads documents and transcripts from a URL or a path. A download is only limited in size here; verifyTranscript checks its content.

import { createReadStream } from "node:fs";
import { stat } from "node:fs/promises";
import { buffer } from "node:stream/consumers";
import { throwIfAborted, waitForPromise } from "../client/abort.js";
import { MAX_AMENDMENTS_SIZE } from "../client/endpoints.js";
import { ForbiddenError, LocalError, MissingFileError, OperatorError, OversizeError } from "../client/errors.js";
import { fetchBody, type HttpRequest, isUrl, joinLocation } from "../client/http.js";
import { findMirrorPart } from "../client/mirror.js";
import { check, checkRange, extendRosters, type Header, headerSchema, type Network, VerificationError, verifyHeader } from "../protocol/index.js";
import { parseText } from "../protocol/json.js";
import { parseCanonicalJson, readCanonicalJson } from "./canonical-json.js";
import { runCheck } from "./failure.js";
import { findFile } from "./files.js";
import { findManifestRoster, type Manifest, MAX_MANIFEST_SIZE, readManifest } from "./manifest.js";
import type { TranscriptCopy } from "./scratch.js";

const MAX_DOCUMENT_SIZE = 65_536;
export const MAX_NETWORK_FILE_SIZE = 16 << 20;
/** A transcript has at most this many bytes for each input and operator, plus MAX_OVERHEAD_SIZE. */
const MAX_ROW_SIZE = 2 ** 10;
const MAX_OVERHEAD_SIZE = 2 ** 31;

/** Reports whether the source can have answered for a file that does not exist. */
export function isMissingFile(error: unknown): boolean {
  return error instanceof MissingFileError || error instanceof ForbiddenError || (error instanceof OperatorError && error.code === "not_found");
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
  const bytes = isUrl(location) ? await fetchBody(location, { signal, maxSize, isMirror: true }) : await waitForRead(buffer(createReadStream(location, { end: maxSize })), signal);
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

/** Returns the verified latest.json of `mirror`. */
export async function readLatestHeader(network: Network, mirror: string, signal: AbortSignal): Promise<Header> {
  const bytes = await readContent(joinLocation(mirror, "latest.json"), MAX_DOCUMENT_SIZE, signal).catch((error: unknown) => {
    throw error instanceof OversizeError ? new VerificationError(`latest.json exceeds ${MAX_DOCUMENT_SIZE} bytes`) : error;
  });
  const header = parseCanonicalJson("latest.json", Buffer.from(bytes), headerSchema, 1);
  return verifyHeader(header.roster_id ? await readRosters(network, joinLocation(mirror, "amendments.json"), signal) : network, header);
}

/** Returns `network` with the roster changes in the manifest or the amendments at a URL or a path. */
export async function readRosters(network: Network, location: string, signal: AbortSignal): Promise<Network> {
  return extendRosters(network, Object(parseText(await readText(location, MAX_AMENDMENTS_SIZE, signal), "the document")).rosters);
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

async function streamLocalFile(path: string, maxSize: number, writeChunk: (chunk: Uint8Array) => void, signal: AbortSignal): Promise<void> {
  const stats = await stat(path);
  if (!stats.isFile()) throw new MissingFileError("not_found", `${path} is not a regular file`);
  if (stats.size > maxSize) throw new OversizeError("invalid_response", `${path} exceeds ${maxSize} bytes`);
  for await (const chunk of createReadStream(path, { end: maxSize, signal })) writeChunk(chunk);
}

type FileRequest = HttpRequest & { maxSize: number };

/** Passes the bytes at a URL or a path to `writeChunk`. */
async function streamContent(location: string, request: FileRequest, writeChunk: (chunk: Uint8Array) => void): Promise<void> {
  const { maxSize, signal } = request;
  await (isUrl(location) ? fetchBody(location, { ...request, writeChunk }) : waitForRead(streamLocalFile(location, maxSize, writeChunk, signal), signal));
}

/** The copy of a file above `maxSize` is one byte too long, so that the verifier gives it the verdict of the original. */
export function copyFile(location: string, name: string, copy: TranscriptCopy, request: FileRequest): Promise<void> {
  return copy.addFile(name, (writeChunk) => streamContent(joinLocation(location, name), request, writeChunk).then(() => undefined, (error: unknown) => {
    if (!(error instanceof OversizeError)) throw error;
    return request.maxSize + 1;
  }));
}

function getMaxTranscriptSize(network: Network, inputCount: number): number {
  return inputCount * (network.operators.length + 1) * MAX_ROW_SIZE + MAX_OVERHEAD_SIZE;
}

/** Adds an operator's transcript to `copy`. `checkOffer` can refuse the manifest. */
export async function downloadTranscript(
  network: Network, url: string, inputCount: number, copy: TranscriptCopy, signal: AbortSignal, checkOffer?: (manifest: Manifest) => void,
): Promise<void> {
  await copyFile(url, "manifest.json", copy, { signal, maxSize: MAX_MANIFEST_SIZE });
  const manifest = await readManifest(network, copy.files); // It refuses a file name that could leave the directory.
  const totalSize = manifest.files.reduce((sum, { size }) => sum + size, 0);
  await runCheck({ class: "manifest" }, () => checkRange("the size of the transcript", totalSize, 0, getMaxTranscriptSize(findManifestRoster(network, manifest), inputCount)));
  checkOffer?.(manifest);
  for (const { name, size } of manifest.files) await copyFile(url, name, copy, { signal, maxSize: size });
}

/** Returns undefined unless `copy` has a valid header. */
function findCopiedHeader(network: Network, { files }: TranscriptCopy): Header | undefined {
  try {
    return verifyHeader(network, readCanonicalJson(findFile(files, "header.json"), headerSchema, MAX_DOCUMENT_SIZE, 1));
  } catch (error) {
    if (!(error instanceof VerificationError)) throw error;
    return undefined;
  }
}

/** Returns the size limit of the transcript whose header is in `copy`. */
export function getMaxCopySize(network: Network, copy: TranscriptCopy): number {
  return getMaxTranscriptSize(network, findCopiedHeader(network, copy)?.input_count ?? 0);
}

/** Adds the transcript in a directory or under a URL to `copy`, where nobody else changes it. The verifier reports a file that is missing, or too large to download. */
export async function copyTranscript(network: Network, location: string, copy: TranscriptCopy, signal: AbortSignal): Promise<void> {
  const copyIfPresent = (name: string, maxSize: number): Promise<boolean> =>
    copyFile(location, name, copy, { signal, maxSize, isMirror: true }).then(() => true, (error: unknown) => {
      if (!(error instanceof MissingFileError)) throw error;
      return false;
    });
  const [hasManifest, hasHeader] = [await copyIfPresent("manifest.json", MAX_MANIFEST_SIZE), await copyIfPresent("header.json", MAX_DOCUMENT_SIZE)];
  if (!hasManifest && !hasHeader && (isUrl(location) || !(await waitForRead(stat(location), signal)).isDirectory())) {
    throw new MissingFileError("not_found", "the location has no transcript");
  }
  const manifest = await readManifest(network, copy.files);
  network = findManifestRoster(network, manifest);
  // The first copy has the limit of a header, which a false manifest can exceed.
  const listedHeaderSize = manifest.files.find(({ name }) => name === "header.json")?.size ?? 0;
  const header = findCopiedHeader(network, copy);
  let remainingSize = isUrl(location) ? getMaxCopySize(network, copy) : Infinity;
  // The verifier refuses an invalid header before it reads any file but records.json.
  const isNeeded = (name: string): boolean => (name === "header.json" ? listedHeaderSize > MAX_DOCUMENT_SIZE : header !== undefined || name === "records.json");
  for (const { name, size } of manifest.files.filter(({ name }) => isNeeded(name)).sort((a, b) => a.size - b.size)) {
    remainingSize -= size;
    if (remainingSize >= 0) await copyIfPresent(name, size);
    else copy.files.delete(name);
  }
}
