// "Cascade records" in docs/spec-format-1.md: checks 16 to 21.

import {
  check, checkEqual, checkRange, CIPHERTEXT_SIZE, hashMessage, type Hex, MAX_ROW_COUNT, type Network, signatureSchema, u64, verifySignature,
  ZERO_HASH,
} from "../../protocol/index.js";
import * as json from "../../protocol/json.js";
import { checkMembers, runCheck } from "../failure.js";
import { computeContentHash, type TranscriptFile } from "../files.js";
import { getInputColumns, readColumn } from "../lists.js";
import { type CheckedRound, verifyChain } from "../mix.js";

const stageSchema = json.object({
  round: json.int,
  input_root: json.hex32,
  row_count: json.int,
  position: json.int,
  operator: json.int,
  parent: json.hex32,
  input_list: json.hex32,
  output_list: json.hex32,
});
export type Stage = json.Parsed<typeof stageSchema>;

export const shuffleSchema = json.object({ stage: stageSchema, proof: json.hex32, signature: signatureSchema });
export type Shuffle = json.Parsed<typeof shuffleSchema>;

export const shareSchema = json.object({
  round: json.int,
  input_root: json.hex32,
  row_count: json.int,
  operator: json.int,
  stage: json.hex32,
  list: json.hex32,
  file: json.hex32,
  signature: signatureSchema,
});
export type Share = json.Parsed<typeof shareSchema>;

/** The part of a transcript that leads from the inputs to the outputs. */
export interface Cascade extends CheckedRound {
  shuffles: Shuffle[];
  shares: Share[];
}

export const getListName = (position: number): string => `shuffle-${position}-list.bin`;
export const getProofName = (position: number): string => `shuffle-${position}-proof.bin`;
export const getShareName = (operator: number): string => `share-${operator}.bin`;

function computeStageId({ round, input_root, row_count, position, operator, parent, input_list, output_list }: Stage): Hex {
  return hashMessage("stage", u64(round), input_root, u64(row_count), u64(position), u64(operator), parent, input_list, output_list);
}

export async function verifyCascadeRecords(cascade: Cascade): Promise<void> {
  const { network, publisher, header, shuffles, shares } = cascade;
  if (header.input_count === 0) {
    // Check 16.
    await runCheck({ class: "shuffle_record", operator: publisher }, () => checkEqual("the number of shuffles", shuffles.length, 0));
    await runCheck({ class: "share_record", operator: publisher }, () => checkEqual("the number of shares", shares.length, 0));
    return;
  }
  // Checks 17 to 19.
  const shufflers = shuffles.map(({ stage }) => stage.operator);
  await verifyChain(cascade, shufflers, (position) => verifyShuffleElement(cascade, position), (position) => verifyChainLink(cascade, position));
  // Check 20.
  await runCheck({ class: "share_record", operator: publisher }, () => checkEqual("the number of shares", shares.length, network.threshold));
  // Check 21.
  for (const [index, { operator }] of shares.entries()) {
    await runCheck({ class: "share_record", operator }, () => verifyShareElement(cascade, index));
  }
}

export function verifyShuffleRecord(network: Network, { stage, proof, signature }: Shuffle): void {
  checkRange("row_count", stage.row_count, 1, MAX_ROW_COUNT);
  checkRange("position", stage.position, 1, network.operators.length);
  check((stage.parent === ZERO_HASH) === (stage.position === 1), `the stage at position ${stage.position} has the parent ${stage.parent}`);
  checkEqual("the signer", signature.operator, stage.operator);
  const digest = hashMessage("shuffle-record", computeStageId(stage), proof);
  verifySignature(network, { type: "shuffle", round: stage.round, slot: stage.position, digest }, signature);
}

export function verifyShareRecord(network: Network, { round, input_root, row_count, operator, stage, list, file, signature }: Share): void {
  checkRange("row_count", row_count, 1, MAX_ROW_COUNT);
  checkEqual("the signer", signature.operator, operator);
  const digest = hashMessage("share-record", u64(round), input_root, u64(row_count), u64(operator), stage, list, file);
  verifySignature(network, { type: "share", round, slot: 0, digest }, signature);
}

function verifyShuffleElement({ network, shuffles, files }: Cascade, position: number): void {
  const { stage, proof } = shuffles[position - 1];
  verifyShuffleRecord(network, shuffles[position - 1]);
  checkEqual("output_list", stage.output_list, files[getListName(position)].hash);
  checkEqual("proof", proof, files[getProofName(position)].hash);
}

function hashInputList(submissions: TranscriptFile, rowCount: number): Hex {
  // A chunk of the content hash is exactly 576 ciphertexts, each of which starts at its point in column 0.
  return computeContentHash(CIPHERTEXT_SIZE * rowCount, ({ start, end }) =>
    readColumn(getInputColumns(submissions)[0], { start: start / CIPHERTEXT_SIZE, end: end / CIPHERTEXT_SIZE }, CIPHERTEXT_SIZE),
  );
}

function verifyChainLink({ header, shuffles, files }: Cascade, position: number): void {
  const previous = position === 1 ? undefined : shuffles[position - 2].stage;
  checkMembers(shuffles[position - 1].stage, {
    round: header.round,
    input_root: header.input_root,
    row_count: header.input_count,
    position,
    parent: previous ? computeStageId(previous) : ZERO_HASH,
    input_list: previous ? previous.output_list : hashInputList(files["submissions.bin"], header.input_count),
  });
}

function verifyShareElement({ network, shuffles, shares, files }: Cascade, index: number): void {
  const { operator } = shares[index];
  verifyShareRecord(network, shares[index]);
  check(index === 0 || shares[index - 1].operator < operator, "the shares are not strictly ascending by operator");
  const lastStage = shuffles[shuffles.length - 1].stage;
  checkMembers(shares[index], {
    round: lastStage.round,
    input_root: lastStage.input_root,
    row_count: lastStage.row_count,
    stage: computeStageId(lastStage),
    list: lastStage.output_list,
    file: files[getShareName(operator)].hash,
  });
}
