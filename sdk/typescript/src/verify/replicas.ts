// One address can lead to several mirrors, which hold different valid transcripts of a round.

import { MissingFileError, OperatorError } from "../client/errors.js";
import { isUrl, joinLocation } from "../client/http.js";
import { type Network, VerificationError } from "../protocol/index.js";
import { copyFile, getMaxCopySize, readContent } from "./download.js";
import { TranscriptError } from "./failure.js";
import { findManifestRoster, MAX_MANIFEST_SIZE, readManifest, verifyContent } from "./manifest.js";
import type { TranscriptCopy } from "./scratch.js";

/** These requests miss the second of two replicas that are chosen at random once in 30,000 times. */
const PROBE_COUNT = 16;
/** These requests miss one of four such replicas once in a million times. */
const MAX_ATTEMPT_COUNT = 48;

/** Reports whether `error` can come from mixing replicas: `location` must answer with different manifests, or with and without one. */
export async function isExplainedByReplicas(error: unknown, location: string, signal: AbortSignal): Promise<boolean> {
  if (!isUrl(location) || !(error instanceof TranscriptError) || !["manifest", "file_content"].includes(error.failure.class)) return false;
  const manifests = new Set<string>();
  for (let count = 0; count < PROBE_COUNT && manifests.size < 2; count++) {
    try {
      manifests.add(Buffer.from(await readContent(joinLocation(location, "manifest.json"), MAX_MANIFEST_SIZE, signal)).toString("hex"));
    } catch (cause) {
      if (!(cause instanceof MissingFileError)) return false;
      manifests.add("");
    }
  }
  return manifests.size > 1;
}

/** Downloads each file of `copy` again until it matches the manifest. A mismatch that persists is an outage, because it shows no fault of the transcript. */
export async function completeFromReplicas(network: Network, url: string, copy: TranscriptCopy, signal: AbortSignal): Promise<void> {
  async function downloadUntilValid<T>(name: string, size: number, checkFile: () => T | Promise<T>): Promise<T> {
    for (let count = 0; count < MAX_ATTEMPT_COUNT; count++) {
      try {
        if (count > 0) await copyFile(url, name, copy, { signal, maxSize: size, isMirror: true });
        return await checkFile();
      } catch (error) {
        if (![MissingFileError, TranscriptError, VerificationError].some((type) => error instanceof type)) throw error;
      }
    }
    throw new OperatorError("unreachable", `the address leads to several replicas, and none has served a matching ${name}`);
  }
  const manifest = await downloadUntilValid("manifest.json", MAX_MANIFEST_SIZE, () => readManifest(network, copy.files));
  network = findManifestRoster(network, manifest);
  let totalSize = 0;
  for (const entry of manifest.files.sort((a, b) => Number(b.name === "header.json") - Number(a.name === "header.json"))) {
    totalSize += entry.size;
    if (totalSize > getMaxCopySize(network, copy)) return; // The verifier refuses the transcript.
    await downloadUntilValid(entry.name, entry.size, () => verifyContent(copy.files, entry));
  }
}
