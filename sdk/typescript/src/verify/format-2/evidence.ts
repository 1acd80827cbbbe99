// The kinds with version 2 of "Evidence" in docs/spec.md.

import { check, checkEqual, checkRange, ELEMENT_SIZE, type Hex, type Network } from "../../protocol/index.js";
import * as json from "../../protocol/json.js";
import { findContent, requireFailure } from "../evidence-files.js";
import { checkMembers } from "../failure.js";
import { checkListEncoding, type Column, getColumnMajorColumns } from "../lists.js";
import { WorkerPool } from "../worker-pool.js";
import { computeCheckPoint, verifyCheckShare, verifySliceShare } from "./decryption.js";
import { ROWS_PER_TASK } from "./mix.js";
import { deriveProjectionWeights, hashProjection } from "./projection.js";
import {
  checkProofChain, checkShareSchema, checkStageLink, checkWellFormedStage, type Projection, type ProofRecord, proofRecordSchema, signedStageSchema,
  sliceShareSchema, type Stage, stageSchema, verifyCheckShareRecord, verifyProofRecord, verifySignedStage, verifySliceShareRecord,
} from "./records.js";
import { verifyShuffleProof } from "./shuffle-proof.js";

export const mixEvidenceMembers = {
  stage: json.optional(signedStageSchema, undefined),
  stages: json.optionalArray(stageSchema),
  proof: json.optional(proofRecordSchema, undefined),
  slice_share: json.optional(sliceShareSchema, undefined),
  check_share: json.optional(checkShareSchema, undefined),
};
type Accusation = Record<"round" | "operator", number>;
type Evidence = Accusation & { [Name in keyof typeof mixEvidenceMembers]: json.Parsed<(typeof mixEvidenceMembers)[Name]> };

/** Returns the columns of files that were found, or throws if they are invalid. Only that failure counts against the accused. */
type ColumnDecoder = () => Column[];

function findList(directory: string, hash: Hex, rowCount: number): ColumnDecoder {
  const file = findContent(directory, hash);
  return () => {
    checkListEncoding(file, rowCount);
    return getColumnMajorColumns(file, rowCount);
  };
}

function findProjection(directory: string, { a, b }: Projection, rowCount: number): ColumnDecoder {
  const files = [a, b].map((hash) => findContent(directory, hash));
  return () => files.flatMap((file) => {
    checkListEncoding(file, rowCount, ELEMENT_SIZE);
    return getColumnMajorColumns(file, rowCount, 1);
  });
}

/** Requires a linked chain and a record of the accused, and returns that record and the last stage. */
function openEvidence<T extends Accusation>(network: Network, { round, operator, stages }: Evidence, name: string, record: T | undefined): [T, Stage] {
  check(record !== undefined, `evidence.${name} is missing`);
  checkMembers(record, { round, operator });
  checkRange("the number of stages", stages.length, 1, network.operators.length);
  checkEqual("the number of distinct shufflers", new Set(stages.map((stage) => stage.operator)).size, stages.length);
  checkEqual("the first position", stages[0].position, 1);
  stages.forEach((stage, index) => {
    checkWellFormedStage(network, stage);
    if (index > 0) checkStageLink(stages[index - 1], stage);
  });
  return [record, stages[stages.length - 1]];
}

function openProofEvidence(network: Network, evidence: Evidence): [ProofRecord, Stage] {
  const [record, lastStage] = openEvidence(network, evidence, "proof", evidence.proof);
  verifyProofRecord(network, record);
  checkProofChain(evidence.stages, record);
  return [record, lastStage];
}

export async function verifyBadList(network: Network, { round, operator, stage: record }: Evidence, directory: string): Promise<void> {
  check(record !== undefined, "evidence.stage is missing");
  verifySignedStage(network, record);
  checkMembers(record.stage, { round, operator });
  await requireFailure("the list", findList(directory, record.stage.output_list, record.stage.row_count));
}

export async function verifyBadShuffleProof(network: Network, evidence: Evidence, directory: string): Promise<void> {
  const [record, lastStage] = openProofEvidence(network, evidence);
  const N = lastStage.row_count;
  const decodeInput = record.position === 1 ? findList(directory, evidence.stages[0].input_list, N) : findProjection(directory, record.input, N);
  const decodeOutput = record.position === lastStage.position ? findList(directory, lastStage.output_list, N) : findProjection(directory, record.output, N);
  const file = findContent(directory, record.proof);
  await requireFailure("the shuffle proof", () =>
    verifyShuffleProof(network, { lastStage, record, input: decodeInput(), output: decodeOutput(), file }, new WorkerPool(1), ROWS_PER_TASK),
  );
}

export async function verifyBadProjection(side: "input" | "output", network: Network, evidence: Evidence, directory: string): Promise<void> {
  const [record, lastStage] = openProofEvidence(network, evidence);
  check(record.position !== (side === "input" ? 1 : lastStage.position), `the proof at position ${record.position} names no ${side} projection`);
  const decodeList = findList(directory, evidence.stages[record.position - 1][`${side}_list`], lastStage.row_count);
  await requireFailure(`the ${side} projection`, () =>
    checkMembers(record[side], hashProjection(deriveProjectionWeights(network, lastStage), decodeList(), lastStage.row_count)),
  );
}

export async function verifyBadSliceShare(network: Network, evidence: Evidence, directory: string): Promise<void> {
  const [record, lastStage] = openEvidence(network, evidence, "slice_share", evidence.slice_share);
  verifySliceShareRecord(network, lastStage, record);
  const decodeList = findList(directory, lastStage.output_list, lastStage.row_count);
  const file = findContent(directory, record.file);
  await requireFailure("the share", () => verifySliceShare(network, lastStage, decodeList()[0], record, file));
}

export async function verifyBadCheckShare(network: Network, evidence: Evidence, directory: string): Promise<void> {
  const [record, lastStage] = openEvidence(network, evidence, "check_share", evidence.check_share);
  verifyCheckShareRecord(network, lastStage, record);
  const decodeList = findList(directory, lastStage.output_list, lastStage.row_count);
  await requireFailure("the check share", () =>
    verifyCheckShare(network, lastStage, record, computeCheckPoint(network, lastStage, decodeList(), record, ROWS_PER_TASK)),
  );
}
