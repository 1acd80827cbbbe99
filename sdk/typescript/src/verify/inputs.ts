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

interface BatchRecord extends Batch {
  hash: Hex;
  /** The offset of the IDs in batches.bin. */
  idOffset: number;
}

function* iterateBatches(network: Network, file: TranscriptFile): Generator<BatchRecord> {
  for (let offset = 0; offset < file.size; ) {
    const batch = decodeBatchHeader(readBytes(file, offset, BATCH_HEADER_SIZE));
    checkBatchHeader(network, batch);
    yield { ...batch, hash: computeBatchHash(batch), idOffset: offset + BATCH_HEADER_SIZE };
    offset += BATCH_HEADER_SIZE + SUBMISSION_ID_SIZE * batch.count;
  }
}

/** Returns the batch records by batch hash. The signed tips bound their number before any is kept. */
function readBatches(network: Network, file: TranscriptFile, tipHashes: Hex[]): Map<Hex, BatchRecord> {
  const unseenTips = new Set(tipHashes);
  let [recordCount, maxRecordCount] = [0, 0];
  for (const { hash, sequence } of iterateBatches(network, file)) {
    recordCount++;
    if (unseenTips.delete(hash)) maxRecordCount += Number(sequence) + 1;
  }
  check(recordCount <= maxRecordCount, `${file.name} has ${recordCount} batches, of which at most ${maxRecordCount} lead to a decided one`);
  const batches = new Map<Hex, BatchRecord>();
  for (const batch of iterateBatches(network, file)) {
    check(!batches.has(batch.hash), `batch ${batch.hash} appears twice`);
    batches.set(batch.hash, batch);
  }
  return batches;
}

function readBatchIds(file: TranscriptFile, { hash, idOffset, count, label, root }: BatchRecord): Hex[] {
  const ids = splitBytes(readBytes(file, idOffset, SUBMISSION_ID_SIZE * count), SUBMISSION_ID_SIZE).map(decodeId);
  check(ids.every((id) => decodeLabel(id) === label), `batch ${hash} has an ID whose label is not ${label}`);
  checkEqual(`the root of the IDs in batch ${hash}`, computeMerkleRoot(ids), root);
  return ids;
}

function isContinuation(child: Batch, parent: Batch): boolean {
  const isSameLane = child.label === parent.label && child.source === parent.source && child.lane === parent.lane;
  return isSameLane && BigInt(child.sequence) === BigInt(parent.sequence) + 1n;
}

/** Check 11. Returns the IDs in the decided batches. */
export function readDecidedIds(
  network: Network, decision: Decision, previous: Decision | undefined, file: TranscriptFile, isKeyLost = false,
): Hex[] {
  const carriedTips = previous?.value.seals.flatMap((seal) => seal.tips.filter(({ label }) => label === previous.round)) ?? [];
  const tips = isKeyLost ? [] : [...decision.value.seals.flatMap((seal) => seal.tips), ...carriedTips];
  const batches = readBatches(network, file, tips.map(({ hash }) => hash));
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
  return [...batches.values()].flatMap((batch) => readBatchIds(file, batch));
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
