// "Verifying a transcript" in docs/spec.md: checks 16 to 27.

import { check, checkEqual, checkRange, CIPHERTEXT_SIZE, ELEMENT_SIZE, type Hex, KEY_COUNT } from "../../protocol/index.js";
import { checkMembers, type Failure, runCheck } from "../failure.js";
import { checkFileSize } from "../files.js";
import { type Column, getColumnMajorColumns, getInputColumns, hashColumns } from "../lists.js";
import { type CheckedRound, type Mix, verifyChain } from "../mix.js";
import { type CheckRowPool, verifySlice } from "./decryption.js";
import { checkProofChain, checkStageLink, isEmptyMix, type MixRecords, verifyCheckShareRecord, verifyProofRecord, verifySignedStage } from "./records.js";
import { getProofSize, type Shuffle, type ShufflePool, verifyShuffleProofs } from "./shuffle-proof.js";

export const ROWS_PER_TASK = 256;

const LIST_NAME = "list.bin";
const PROJECTION_COLUMNS = ["a", "b"] as const;
const getProofName = (position: number): string => `proof-${position}.bin`;
const getProjectionName = (position: number, column: string): string => `projection-${position}-${column}.bin`;
const getPlaintextsName = (sliceIndex: number): string => `plaintexts-${sliceIndex + 1}.bin`;

export function openMix(mix: MixRecords): Mix<ShufflePool & CheckRowPool> {
  const shufflers = mix.stages.map(({ stage }) => stage.operator);
  return {
    shufflers,
    decrypters: [...new Set(mix.slices.flatMap(({ shares }) => shares.map(({ operator }) => operator)))].sort((left, right) => left - right),
    listFileAuthors: (publisher) => new Map(listMixFiles(mix, publisher).map(({ name, author }) => [name, author])),
    async verify(round, pool, rowsPerTask = ROWS_PER_TASK) {
      if (round.header.input_count === 0) {
        // Check 16.
        await runCheck({ class: "shuffle_record", operator: round.publisher }, () => check(isEmptyMix(mix), "an empty round has mix records"));
        return [];
      }
      // Checks 17 to 19.
      const verifyStage = (position: number): void => verifySignedStage(round.network, mix.stages[position - 1]);
      await verifyChain(round, shufflers, verifyStage, (position) => verifyChainLink(round, mix, position));
      await verifyProofRecords(round, mix);
      await verifySliceRecords(round, mix);
      await verifyMixFiles(round, mix);
      round.onProgress?.(`checking ${mix.proofs.length} shuffle proofs`);
      await verifyShuffleProofs(round.network, listShuffles(round, mix), pool, rowsPerTask);
      round.onProgress?.(`checking the decryption of ${mix.slices.length} slices`);
      return verifySlices(round, mix, pool, rowsPerTask);
    },
  };
}

interface MixFile {
  name: string;
  size: number;
  hash: Hex;
  author: Omit<Failure, "class">;
}

/** The table of mix files in "Transcripts". */
function listMixFiles({ stages, proofs, slices }: MixRecords, publisher: number): MixFile[] {
  if (stages.length === 0) return [];
  const { row_count, output_list, operator } = stages[stages.length - 1].stage;
  const files: MixFile[] = [{ name: LIST_NAME, size: CIPHERTEXT_SIZE * row_count, hash: output_list, author: { position: stages.length, operator } }];
  proofs.forEach(({ operator, output, proof }, index) => {
    const author = { position: index + 1, operator };
    files.push({ name: getProofName(author.position), size: getProofSize(row_count), hash: proof, author });
    for (const column of author.position < proofs.length ? PROJECTION_COLUMNS : []) {
      files.push({ name: getProjectionName(author.position, column), size: ELEMENT_SIZE * row_count, hash: output[column], author });
    }
  });
  slices.forEach(({ slice: { start, end }, plaintexts }, index) => {
    files.push({ name: getPlaintextsName(index), size: KEY_COUNT * ELEMENT_SIZE * (end - start), hash: plaintexts, author: { operator: publisher } });
  });
  return files;
}

function verifyChainLink({ header, files }: CheckedRound, { stages }: MixRecords, position: number): void {
  if (position > 1) return checkStageLink(stages[position - 2].stage, stages[position - 1].stage);
  const { round, input_root, input_count: row_count } = header;
  checkMembers(stages[0].stage, { round, input_root, row_count, position, input_list: hashColumns(getInputColumns(files["submissions.bin"]), row_count) });
}

/** Checks 20 to 22. */
async function verifyProofRecords({ network, publisher }: CheckedRound, { stages, proofs }: MixRecords): Promise<void> {
  await runCheck({ class: "proof_record", operator: publisher }, () => checkEqual("the number of proofs", proofs.length, stages.length));
  const authors = proofs.map(({ operator }, index) => ({ position: index + 1, operator }));
  for (const [index, record] of proofs.entries()) await runCheck({ class: "proof_record", ...authors[index] }, () => verifyProofRecord(network, record));
  for (const [index, record] of proofs.entries()) {
    await runCheck({ class: "proof_record", ...authors[index] }, () => {
      checkEqual("position", record.position, index + 1);
      checkProofChain(stages.map(({ stage }) => stage), record);
    });
    if (index > 0) await runCheck({ class: "projection_link", ...authors[index] }, () => checkMembers(record.input, proofs[index - 1].output));
  }
}

/** Checks 23 and 24. */
async function verifySliceRecords({ network, publisher, header }: CheckedRound, { stages, slices }: MixRecords): Promise<void> {
  await runCheck({ class: "tiling", operator: publisher }, () => {
    checkRange("the number of slices", slices.length, 1, network.operators.length);
    let previousEnd = 0;
    for (const { slice } of slices) {
      checkEqual("the start of a slice", slice.start, previousEnd);
      checkRange("the end of a slice", slice.end, slice.start + 1, header.input_count);
      previousEnd = slice.end;
    }
    checkEqual("the end of the last slice", previousEnd, header.input_count);
  });
  for (const { slice, plaintexts, shares } of slices) {
    await runCheck({ class: "share_record", operator: publisher }, () => checkEqual("the number of check shares", shares.length, network.threshold));
    for (const [index, share] of shares.entries()) {
      await runCheck({ class: "share_record", operator: share.operator }, () => {
        verifyCheckShareRecord(network, stages[stages.length - 1].stage, share);
        check(index === 0 || shares[index - 1].operator < share.operator, "the check shares are not strictly ascending by operator");
        checkMembers({ ...share, ...share.slice }, { ...slice, plaintexts });
      });
    }
  }
}

/** Check 25. The manifest's order is that of the names. */
async function verifyMixFiles({ publisher, files }: CheckedRound, mix: MixRecords): Promise<void> {
  for (const { name, size, hash, author } of listMixFiles(mix, publisher).sort((left, right) => (left.name < right.name ? -1 : 1))) {
    await runCheck({ class: "mix_file", ...author }, () => {
      checkFileSize(files[name], size);
      checkEqual(`the content hash of ${name}`, files[name].hash, hash);
    });
  }
}

function listShuffles({ files }: CheckedRound, { stages, proofs }: MixRecords): Shuffle[] {
  const lastStage = stages[stages.length - 1].stage;
  const getColumns = (position: number): Column[] => {
    if (position === 0) return getInputColumns(files["submissions.bin"]);
    if (position === lastStage.position) return getColumnMajorColumns(files[LIST_NAME], lastStage.row_count);
    return PROJECTION_COLUMNS.flatMap((column) => getColumnMajorColumns(files[getProjectionName(position, column)], lastStage.row_count, 1));
  };
  return proofs.map((record, index) => ({ lastStage, record, input: getColumns(index), output: getColumns(index + 1), file: files[getProofName(index + 1)] }));
}

/** Check 27. */
async function verifySlices(round: CheckedRound, { stages, slices }: MixRecords, pool: CheckRowPool, rowsPerTask: number): Promise<Uint8Array[]> {
  const lastStage = stages[stages.length - 1].stage;
  const list = getColumnMajorColumns(round.files[LIST_NAME], lastStage.row_count);
  const payloads: Uint8Array[][] = [];
  for (const [index, slice] of slices.entries()) {
    payloads.push(await verifySlice(round, { ...slice, lastStage, list, file: round.files[getPlaintextsName(index)] }, pool, rowsPerTask));
  }
  return payloads.flat();
}
