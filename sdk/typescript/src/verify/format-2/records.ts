// "Mix records" in docs/spec.md.

import {
  check, checkEqual, checkRange, type Field, type Hex, MAX_ROW_COUNT, type Network, type Signature, signatureSchema, type Statement, str, u64,
  verifySignature, ZERO_HASH,
} from "../../protocol/index.js";
import * as json from "../../protocol/json.js";
import { getSegmentSize } from "../decryption.js";
import { checkMembers } from "../failure.js";
import { hashRecord } from "../manifest.js";

export const stageSchema = json.object({
  round: json.int,
  input_root: json.hex32,
  row_count: json.int,
  epoch: json.int,
  position: json.int,
  operator: json.int,
  parent: json.hex32,
  input_list: json.hex32,
  output_list: json.hex32,
});
export type Stage = json.Parsed<typeof stageSchema>;

export const signedStageSchema = json.object({ stage: stageSchema, signature: signatureSchema });
export type SignedStage = json.Parsed<typeof signedStageSchema>;

const projectionSchema = json.object({ a: json.hex32, b: json.hex32 });
export type Projection = json.Parsed<typeof projectionSchema>;

export const proofRecordSchema = json.object({
  round: json.int,
  chain: json.hex32,
  position: json.int,
  operator: json.int,
  input: projectionSchema,
  output: projectionSchema,
  proof: json.hex32,
  signature: signatureSchema,
});
export type ProofRecord = json.Parsed<typeof proofRecordSchema>;

const sliceSchema = json.object({ start: json.int, end: json.int });
const sliceMembers = { round: json.int, chain: json.hex32, slice: sliceSchema };

export const sliceShareSchema = json.object({ ...sliceMembers, operator: json.int, file: json.hex32, signature: signatureSchema });
export type SliceShare = json.Parsed<typeof sliceShareSchema>;

export const checkShareSchema = json.object({ ...sliceMembers, plaintexts: json.hex32, operator: json.int, data: json.hex, signature: signatureSchema });
export type CheckShare = json.Parsed<typeof checkShareSchema>;

const decryptedSliceSchema = json.object({ slice: sliceSchema, plaintexts: json.hex32, shares: json.optionalArray(checkShareSchema) });
export type DecryptedSlice = json.Parsed<typeof decryptedSliceSchema>;

const presentMixSchema = json.object({
  stages: json.optionalArray(signedStageSchema),
  proofs: json.optionalArray(proofRecordSchema),
  slices: json.optionalArray(decryptedSliceSchema),
});
export type MixRecords = json.Parsed<typeof presentMixSchema>;

export const isEmptyMix = (mix: MixRecords): boolean => Object.values(mix).every((records) => records.length === 0);

/** A `mix` without records is absent, never `{}`. */
export const mixSchema: json.Schema<MixRecords> = {
  parse: (value, path) => presentMixSchema.parse(value ?? {}, path),
  serialize: (mix) => (isEmptyMix(mix) ? undefined : presentMixSchema.serialize(mix)),
};

/** The chain ID is the stage ID of the last stage. */
export function computeStageId({ round, input_root, row_count, epoch, position, operator, parent, input_list, output_list }: Stage): Hex {
  return hashRecord(2, "stage", u64(round), input_root, u64(row_count), u64(epoch), u64(position), u64(operator), parent, input_list, output_list);
}

export function checkWellFormedStage(network: Network, { row_count, position, operator, parent }: Stage): void {
  checkRange("row_count", row_count, 1, MAX_ROW_COUNT);
  checkRange("position", position, 1, network.operators.length);
  checkRange("operator", operator, 1, network.operators.length);
  check((parent === ZERO_HASH) === (position === 1), `the stage at position ${position} has the parent ${parent}`);
}

/** Requires that `stage` follows `previous`. */
export function checkStageLink(previous: Stage, stage: Stage): void {
  const { round, input_root, row_count, epoch, position, output_list } = previous;
  checkMembers(stage, { round, input_root, row_count, epoch, position: position + 1, parent: computeStageId(previous), input_list: output_list });
}

function verifyAuthor(network: Network, operator: number, statement: Statement, signature: Signature): void {
  checkEqual("the signer", signature.operator, operator);
  verifySignature(network, statement, signature);
}

export function verifySignedStage(network: Network, { stage, signature }: SignedStage): void {
  checkWellFormedStage(network, stage);
  verifyAuthor(network, stage.operator, { type: "stage", round: stage.round, slot: stage.position, digest: computeStageId(stage) }, signature);
}

export function verifyProofRecord(network: Network, { round, chain, position, operator, input, output, proof, signature }: ProofRecord): void {
  checkRange("position", position, 1, network.operators.length);
  const digest = hashRecord(2, "shuffle-record", u64(round), chain, u64(position), u64(operator), input.a, input.b, output.a, output.b, proof);
  verifyAuthor(network, operator, { type: "shuffle proof", round, slot: position, digest }, signature);
}

/** Requires that `record` belongs to the chain of `stages`. */
export function checkProofChain(stages: readonly Stage[], record: ProofRecord): void {
  const lastStage = stages[stages.length - 1];
  checkRange("position", record.position, 1, stages.length);
  checkMembers(record, { round: lastStage.round, chain: computeStageId(lastStage), operator: stages[record.position - 1].operator });
  const isZero = ({ a, b }: Projection): boolean => a === ZERO_HASH && b === ZERO_HASH;
  check(isZero(record.input) === (record.position === 1), "input must be the zero projection exactly at position 1");
  check(isZero(record.output) === (record.position === stages.length), "output must be the zero projection exactly at the last position");
}

/** Requires a share of a non-empty slice that belongs to the chain, and returns the first fields of its digest. */
function encodeShareSubject(lastStage: Stage, share: SliceShare | CheckShare): Field {
  const { start, end } = share.slice;
  checkMembers(share, { round: lastStage.round, chain: computeStageId(lastStage) });
  checkRange("the end of the slice", end, start + 1, lastStage.row_count);
  return [u64(share.round), share.chain, u64(start), u64(end)];
}

/** Requires a valid record that belongs to the chain of `lastStage`. */
export function verifySliceShareRecord(network: Network, lastStage: Stage, share: SliceShare): void {
  const { round, operator, file, signature } = share;
  const digest = hashRecord(2, "share-record", encodeShareSubject(lastStage, share), u64(operator), file);
  verifyAuthor(network, operator, { type: "slice share", round, slot: 0, digest }, signature);
}

/** Requires a valid record that belongs to the chain of `lastStage`. */
export function verifyCheckShareRecord(network: Network, lastStage: Stage, share: CheckShare): void {
  const { round, plaintexts, operator, signature } = share;
  const data = Buffer.from(share.data, "hex");
  checkEqual("the size of data", data.length, getSegmentSize(1));
  const digest = hashRecord(2, "check-share-record", encodeShareSubject(lastStage, share), plaintexts, u64(operator), str(data));
  verifyAuthor(network, operator, { type: "check share", round, slot: 0, digest }, signature);
}
