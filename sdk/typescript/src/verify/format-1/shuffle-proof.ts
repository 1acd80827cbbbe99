// "Shuffle proof" in docs/spec-format-1.md: check 22. Workers compute the sums over ranges of rows, and the main thread
// checks S1 to S4 on their totals, for each proof and column by itself. Only S5 is checked as a random combination.

import { randomBytes } from "@noble/hashes/utils.js";
import {
  ChallengeState, check, CIPHERTEXT_SIZE, decodePoint, decodePoints, decodeScalars, deriveGenerator, encodePoints, G, getPublicKey,
  type Network, Point, Scalar, sumPoints, u64,
} from "../../protocol/index.js";
import type { Stage } from "./cascade.js";
import { type Failure, runCheck } from "../failure.js";
import { checkFileSize, hashFile, type Range, readBytes, readRows, splitRange, type TranscriptFile } from "../files.js";
import { type Column, getRowMajorColumns, readColumn } from "../lists.js";
import { addPartialSums, deriveWeights, sumProducts } from "../sums.js";
import type { TaskRunner } from "../task-runner.js";

const H = deriveGenerator("chain");

/** A proof file for `N` rows, with its challenges: `u_j = Weight(seed, j)` and `c`. */
interface Proof {
  file: TranscriptFile;
  N: number;
  seed: Uint8Array;
  c: bigint;
  failure: Failure;
}

export interface StageFiles {
  stage: Stage;
  outputList: TranscriptFile;
  proof: TranscriptFile;
}

/** Verifies a non-empty chain in which each stage shuffles the output list of the one before, and the first `inputList`. */
export async function verifyShuffleProofs(
  network: Network, inputList: Column[], chain: readonly StageFiles[],
  pool: TaskRunner<{ sumColumn: typeof sumColumn; sumCommitments: typeof sumCommitments }>, rowsPerTask = 8192,
): Promise<void> {
  const proofs = await Promise.all(chain.map((element) => openProof(network, element)));
  const lists = [inputList, ...chain.map(({ outputList }) => getRowMajorColumns(outputList))];
  const K = [G, ...getPublicKey(network)];
  const ranges = [...splitRange(proofs[0].N, rowsPerTask)];

  // List P is E' of proof P and E of proof P + 1. One task computes both of its sums, so that it is decoded once.
  const sumList = (position: number): Promise<Point[][]> =>
    Promise.all(K.map((_, column) => addPartialSums(ranges.map((range) =>
      pool.run("sumColumn", lists[position][column], range, proofs[position - 1], proofs[position]),
    ))));
  const listSums = [sumList(0), ...proofs.map(({ failure }, index) => runCheck(failure, () => sumList(index + 1)))];

  await Promise.all(proofs.map((proof, index) => runCheck(proof.failure, async () => {
    const commitmentSums = addPartialSums(ranges.map((range) => pool.run("sumCommitments", proof, range)));
    checkTotals(proof, K, ...(await Promise.all([commitmentSums, listSums[index], listSums[index + 1]])));
  })));
}

function openProof(network: Network, { stage, outputList, proof: file }: StageFiles): Promise<Proof> {
  const { row_count: N, position, operator } = stage;
  const failure: Failure = { class: "shuffle_proof", position, operator };
  return runCheck(failure, () => {
    checkFileSize(outputList, CIPHERTEXT_SIZE * N);
    checkFileSize(file, 160 * N + 544);
    const state = new ChallengeState("petrel/v1/proof/shuffle")
      .append(network.network_id, u64(stage.round), stage.input_root, u64(N), u64(position), u64(operator))
      .append(encodePoints(getPublicKey(network)), stage.input_list, stage.output_list);
    const seed = state.append(hashFile(file, 0, 32 * N)).deriveSeed("rows");
    const c = state.append(hashFile(file, 32 * N, 64 * N + 416)).deriveChallenge();
    return { file, N, seed, c, failure };
  });
}

function checkTotals(proof: Proof, K: Point[], commitmentSums: Point[], inputSums: Point[][], outputSums: Point[][]): void {
  const { file, N, seed, c } = proof;
  const [T1, T2, T3, ...T4] = decodePoints(readBytes(file, 96 * N, 416));
  const [s1, s2, s3, s4] = decodeScalars(readBytes(file, 96 * N + 416, 128));
  const [sumC, sumH, sumSPrimeH, sumUC] = commitmentSums;
  const productU = deriveWeights(seed, { start: 0, end: N }).reduce((product, u) => Scalar.mul(product, u), 1n);
  const checkEquation = (name: string, left: Point, T: Point, statement: Point): void =>
    check(left.equals(T.add(statement.multiplyUnsafe(c))), `equation ${name} is false`);

  // (S1)  s_1 G = T_1 + c (Σ C_j - Σ H_i)
  checkEquation("S1", G.multiplyUnsafe(s1), T1, sumC.subtract(sumH));
  // (S2)  s_2 G = T_2 + c (Ĉ_{N-1} - (Π u_j) H)
  checkEquation("S2", G.multiplyUnsafe(s2), T2, readChainCommitment(proof, N - 1).subtract(H.multiplyUnsafe(productU)));
  // (S3)  s_3 G + Σ s'_i H_i = T_3 + c Σ u_j C_j
  checkEquation("S3", G.multiplyUnsafe(s3).add(sumSPrimeH), T3, sumUC);
  K.forEach((key, column) => {
    const [sumSPrimeEPrime] = outputSums[column];
    const [, sumUE] = inputSums[column];
    // (S4)  Σ s'_i E'_i - s_4 K = T_4 + c Σ u_j E_j
    checkEquation(`S4 in column ${column}`, sumSPrimeEPrime.subtract(key.multiplyUnsafe(s4)), T4[column], sumUE);
  });
}

/** Returns `Ĉ_i`, where `Ĉ_{-1} = H`. */
function readChainCommitment({ file, N }: Proof, i: number): Point {
  return i === -1 ? H : decodePoint(readBytes(file, 32 * N + 64 * i, 32));
}

/** Returns the `ŝ_i` and the `s'_i` of `range`. */
function readResponses({ file, N }: Proof, range: Range): [bigint[], bigint[]] {
  return splitPairs(decodeScalars(readRows(file, 64, range, 96 * N + 544)));
}

function splitPairs<T>(values: readonly T[]): [T[], T[]] {
  return [values.filter((_, index) => index % 2 === 0), values.filter((_, index) => index % 2 === 1)];
}

/** Task: returns `Σ s'_i E'_i` for the proof that produced `column` and `Σ u_j E_j` for the one that consumes it, over `range`. */
export function sumColumn(column: Column, range: Range, producer?: Proof, consumer?: Proof): Uint8Array {
  const points = decodePoints(readColumn(column, range));
  return encodePoints([
    producer ? sumProducts(readResponses(producer, range)[1], points) : Point.ZERO,
    consumer ? sumProducts(deriveWeights(consumer.seed, range), points) : Point.ZERO,
  ]);
}

/** Task: checks S5 for `range`, and returns `Σ C_j`, `Σ H_i`, `Σ s'_i H_i` and `Σ u_j C_j` over it. */
export function sumCommitments(proof: Proof, range: Range): Uint8Array {
  const [sHat, sPrime] = readResponses(proof, range);
  checkCommitmentChain(proof, range, sHat, sPrime);
  const C = decodePoints(readRows(proof.file, 32, range));
  const generators = C.map((_, index) => deriveGenerator("row", u64(range.start + index)));
  return encodePoints([sumPoints(C), sumPoints(generators), sumProducts(sPrime, generators), sumProducts(deriveWeights(proof.seed, range), C)]);
}

/**
 * (S5)  ŝ_i G + s'_i Ĉ_{i-1} = T̂_i + c Ĉ_i  for each i.
 * With fresh 128-bit weights z_i, and z_end = 0, the sum of these equations over the range is
 *   (Σ z_i ŝ_i) G + z_start s'_start Ĉ_{start-1} = Σ z_i T̂_i + Σ (c z_i - z_{i+1} s'_{i+1}) Ĉ_i
 */
function checkCommitmentChain(proof: Proof, range: Range, sHat: bigint[], sPrime: bigint[]): void {
  const [CHat, THat] = splitPairs(decodePoints(readRows(proof.file, 64, range, 32 * proof.N)));
  const z = deriveWeights(randomBytes(32), range);
  const zSPrime = [...z.map((weight, i) => Scalar.mul(weight, sPrime[i])), 0n];
  const sumZSHat = Scalar.create(z.reduce((sum, weight, i) => sum + weight * sHat[i], 0n));
  const left = G.multiplyUnsafe(sumZSHat).add(readChainCommitment(proof, range.start - 1).multiplyUnsafe(zSPrime[0]));
  const right = sumProducts(z, THat).add(sumProducts(z.map((weight, i) => Scalar.create(proof.c * weight - zSPrime[i + 1])), CHat));
  check(left.equals(right), `equation S5 is false for a row from ${range.start} to ${range.end - 1}`);
}
