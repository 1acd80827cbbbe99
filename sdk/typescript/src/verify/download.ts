// Reads documents and transcripts from a URL or a path. A download is only limited in size here; verifyTranscript checks its content.

import { appendFileSync, createReadStream, mkdtempSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { fetchBody, joinLocation } from "../client/http.js";
import { check, checkRange, type Header, type Network, verifyHeader } from "../protocol/index.js";
import { parseText } from "../protocol/json.js";
import { readManifest } from "./manifest.js";
import { accessScratchFiles } from "./scratch.js";

const MAX_DOCUMENT_SIZE = 65_536;
const MAX_NETWORK_FILE_SIZE = 16 << 20;
const MAX_SUCCESSOR_COUNT = 100;
/** A transcript has at most this many bytes for each input and operator, plus MAX_OVERHEAD_SIZE. */
const MAX_ROW_SIZE = 2 ** 10;
const MAX_OVERHEAD_SIZE = 2 ** 31;

export function isUrl(location: string): boolean {
  return /^https?:\/\//i.test(location);
}

/** Returns the bytes at a URL or a path. */
export async function readContent(location: string, maxSize: number, signal: AbortSignal): Promise<Uint8Array> {
  const bytes = isUrl(location) ? await fetchBody(location, { signal, maxSize }) : await buffer(createReadStream(location, { end: maxSize }));
  check(bytes.length <= maxSize, `the size is above the limit of ${maxSize} bytes`);
  return bytes;
}

export async function readText(location: string, maxSize: number, signal: AbortSignal): Promise<string> {
  return new TextDecoder("utf-8", { fatal: true }).decode(await readContent(location, maxSize, signal));
}

export async function readHeader(network: Network, location: string, signal: AbortSignal): Promise<Header> {
  return verifyHeader(network, parseText(await readText(location, MAX_DOCUMENT_SIZE, signal), "the header"));
}

/** Returns the part of `mirror` that holds `network`. Each successor is in a subdirectory of its predecessor. */
export async function locateNetworkInMirror(network: Network, mirror: string, signal: AbortSignal): Promise<string> {
  for (let depth = 0, location = mirror; depth < MAX_SUCCESSOR_COUNT; depth++, location = joinLocation(location, "successor")) {
    const file = await readText(joinLocation(location, "network.json"), MAX_NETWORK_FILE_SIZE, signal).then(JSON.parse).catch(() => undefined);
    if (!file) break;
    if (file.network_id === network.network_id) return location;
  }
  return mirror;
}

/** Copies the transcript under `url` into a new subdirectory of `parentDirectory`, and returns that subdirectory. */
export async function downloadTranscript(network: Network, url: string, inputCount: number, parentDirectory: string, signal: AbortSignal): Promise<string> {
  const directory = accessScratchFiles(() => mkdtempSync(join(parentDirectory, "transcript-")));
  const downloadFile = async (name: string, maxSize: number): Promise<void> => {
    const path = join(directory, name);
    accessScratchFiles(() => writeFileSync(path, ""));
    await fetchBody(joinLocation(url, name), { signal, maxSize, writeChunk: (chunk) => accessScratchFiles(() => appendFileSync(path, chunk)) });
  };
  await downloadFile("manifest.json", MAX_DOCUMENT_SIZE);
  const { files } = await readManifest(network, directory); // It refuses a file name that could leave the directory.
  const maxSize = inputCount * (network.operators.length + 1) * MAX_ROW_SIZE + MAX_OVERHEAD_SIZE;
  checkRange("the size of the transcript", files.reduce((sum, { size }) => sum + size, 0), 0, maxSize);
  for (const { name, size } of files) await downloadFile(name, size);
  return directory;
}
