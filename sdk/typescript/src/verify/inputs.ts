// The files of batches and input IDs: checks 11 to 13. An ID is its 40 bytes in hexadecimal.

import {
  type Batch, check, checkBatchHeader, checkEqual, computeBatchHash, computeMerkleRoot, type Header, type Hex, isStrictlyAscending, type Network,
  splitBytes, SUBMISSION_ID_SIZE,
} from "../protocol/index.js";
import type { Decision } from "./decision.js";
import { checkFileSize, iterateRows, readBytes, type TranscriptFile } from "./files.js";

const BATCH_HEADER_SIZE = 136;

function decodeId(bytes: Uint8Array): Hex {
  return Buffer.from(bytes).toString("hex");
}

export function decodeLabel(id: Hex): number {
  return Number.parseInt(id.slice(0, 16), 16);
}

function decodeBatchHeader(bytes: Buffer): Batch {
  return {
    label: Number(bytes.readBigUInt64BE(0)),
    source: Number(bytes.readBigUInt64BE(8)),
    lane: bytes.readBigUInt64BE(16).toString(),
    sequence: bytes.readBigUInt64BE(24).toString(),
    parent: bytes.toString("hex", 32, 64),
    count: Number(bytes.readBigUInt64BE(64)),
    root: bytes.toString("hex", 72, 104),
    body: bytes.toString("hex", 104, 136),
  };
}

/** Returns the batch records of batches.bin by batch hash. */
function readBatches(network: Network, file: TranscriptFile): Map<Hex, Batch & { ids: Hex[] }> {
  const batches = new Map<Hex, Batch & { ids: Hex[] }>();
  for (let offset = 0; offset < file.size; ) {
    const batch = decodeBatchHeader(readBytes(file, offset, BATCH_HEADER_SIZE));
    checkBatchHeader(network, batch);
    const idBytes = readBytes(file, offset + BATCH_HEADER_SIZE, SUBMISSION_ID_SIZE * batch.count);
    offset += BATCH_HEADER_SIZE + idBytes.length;
    const ids = splitBytes(idBytes, SUBMISSION_ID_SIZE).map(decodeId);
    const hash = computeBatchHash(batch);
    check(ids.every((id) => decodeLabel(id) === batch.label), `batch ${hash} has an ID whose label is not ${batch.label}`);
    checkEqual(`the root of the IDs in batch ${hash}`, computeMerkleRoot(ids), batch.root);
    check(!batches.has(hash), `batch ${hash} appears twice`);
    batches.set(hash, { ...batch, ids });
  }
  return batches;
}

function isContinuation(child: Batch, parent: Batch): boolean {
  const isSameLane = child.label === parent.label && child.source === parent.source && child.lane === parent.lane;
  return isSameLane && BigInt(child.sequence) === BigInt(parent.sequence) + 1n;
}

/** Check 11. Returns the IDs in the decided batches. */
export function readDecidedIds(network: Network, decision: Decision, previous: Decision | undefined, file: TranscriptFile): Hex[] {
  const batches = readBatches(network, file);
  const carriedTips = previous?.value.seals.flatMap((seal) => seal.tips.filter(({ label }) => label === previous.round)) ?? [];
  const tips = [...decision.value.seals.flatMap((seal) => seal.tips), ...carriedTips];
  for (const { label, hash } of tips) check(batches.get(hash)?.label === label, `the decided batch ${hash} with label ${label} is missing`);
  const referencedHashes = new Set(tips.map(({ hash }) => hash));
  for (const [hash, batch] of batches) {
    if (batch.sequence === "0") continue;
    const parent = batches.get(batch.parent);
    check(parent !== undefined, `the parent of batch ${hash} is missing`);
    check(isContinuation(batch, parent), `batch ${hash} does not continue its parent`);
    referencedHashes.add(batch.parent);
  }
  // A child has a higher sequence than its parent. So if every batch is a tip or a parent, each leads to a tip.
  for (const hash of batches.keys()) check(referencedHashes.has(hash), `batch ${hash} was not decided`);
  return [...batches.values()].flatMap(({ ids }) => ids);
}

/** Reads the IDs in `file`, and requires ascending order and the `input_count` and `input_root` of `header`. Without a header there are none. */
export function readInputIds(file: TranscriptFile, header: Header | undefined): Hex[] {
  checkFileSize(file, SUBMISSION_ID_SIZE * (header?.input_count ?? 0));
  const ids = Array.from(iterateRows(file, SUBMISSION_ID_SIZE), decodeId);
  if (header !== undefined) checkEqual(`the root of ${file.name}`, computeMerkleRoot(ids), header.input_root);
  check(isStrictlyAscending(ids), `the IDs in ${file.name} are not strictly ascending`);
  return ids;
}

/** Check 13. */
export function verifyInputSet(header: Header, inputSet: readonly Hex[], file: TranscriptFile): void {
  checkEqual("the header's input_count", header.input_count, inputSet.length);
  readInputIds(file, header).forEach((id, index) => checkEqual(`input ${index}`, id, inputSet[index]));
}
