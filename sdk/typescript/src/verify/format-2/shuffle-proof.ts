// "Shuffle proof" in docs/spec-shuffle.md. Workers compute the sums over ranges of rows, and the main thread checks each of the
// 15 equations on their totals. Only M5 of one stage and M2 of the next are checked as a random combination.

import { bytesToNumberLE, randomBytes } from "@noble/curves/utils.js";
import { decodeSodiumPoints, deriveSodiumGenerator, sumSodiumProducts } from "../../node/sodium-group.js";
import {
  check, decodePoints, decodeScalars, deriveGenerator, ELEMENT_SIZE, encodeField, encodePoints, G, getPublicKey, type Network, Point, Scalar, u64,
} from "../../protocol/index.js";
import { isAccepted, runCheck } from "../failure.js";
import { checkFileSize, type Range, readRows, splitRange, type TranscriptFile } from "../files.js";
import { type Column, readColumn } from "../lists.js";
import { addPartialSums, sumProducts } from "../sums.js";
import type { TaskRunner } from "../task-runner.js";
import { deriveProjectionWeights, projectRow, startChain } from "./projection.js";
import type { ProofRecord, Stage } from "./records.js";

const H = deriveGenerator("chain");

/** The index of the first element of `vL`, and the order of the vectors. */
const FIRST_VECTOR_ELEMENT = 105;
const VECTOR_NAMES = ["vL", "vR", "vF", "vQ", "vE"] as const;

export type ShufflePool = TaskRunner<{ sumGenerators: typeof sumGenerators; sumInputRows: typeof sumInputRows; sumOutputRows: typeof sumOutputRows }>;

export interface Shuffle {
  lastStage: Stage;
  record: ProofRecord;
  /** The two columns of a projection, or at the ends of the chain the ten columns of a list. */
  input: Column[];
  output: Column[];
  file: TranscriptFile;
}

/** How a proof shares the sums over its projections with its neighbours in the chain. */
interface Batching {
  /** Whether M2 has passed together with M5 of the previous stage. */
  isM2Checked?: boolean;
  /** The stage whose M2 is checked together with this M5. Its input must be this stage's output. */
  successor?: Shuffle;
}

/** The challenge `x` of the next stage, and the random weight `ω` of its M2. */
interface SuccessorTerms {
  x: bigint;
  ω: bigint;
}

/** A proof file whose vectors have `n` entries. */
interface Vectors {
  file: TranscriptFile;
  n: number;
}

const getVectorLength = (rowCount: number): number => Math.max(3, Math.ceil(rowCount / 8));
export const getProofSize = (rowCount: number): number => ELEMENT_SIZE * (FIRST_VECTOR_ELEMENT + VECTOR_NAMES.length * getVectorLength(rowCount));

function readVector({ file, n }: Vectors, name: (typeof VECTOR_NAMES)[number], range: Range): bigint[] {
  return decodeScalars(readRows(file, ELEMENT_SIZE, range, ELEMENT_SIZE * (FIRST_VECTOR_ELEMENT + n * VECTOR_NAMES.indexOf(name))));
}

/** Returns `base^k` for each `k` in the non-empty range. */
function computePowers(base: bigint, { start, end }: Range): bigint[] {
  const powers = [Scalar.pow(base, BigInt(start))];
  while (powers.length < end - start) powers.push(Scalar.mul(powers[powers.length - 1], base));
  return powers;
}

type Proof = Vectors &
  Record<"cA" | "cB" | "cH" | "cZ" | "cM" | "E", Point[]> &
  Record<"cP" | "cL" | "cR" | "cd" | "cδ" | "cΔ" | "cN", Point> &
  Record<"rL" | "rR" | "rZ" | "rF" | "rQ" | "rE" | "β" | "rM" | "τ" | "x" | "y" | "z" | "xH" | "yH" | "xZ" | "xV" | "xE", bigint>;

/** "Bytes" and "Challenges": decodes all but the vectors. */
function openProof(network: Network, { lastStage, record, file }: Shuffle, Yc: Point): Proof {
  checkFileSize(file, getProofSize(lastStage.row_count));
  const readElements = (start: number, end: number): Uint8Array => readRows(file, ELEMENT_SIZE, { start, end });
  const points = decodePoints(readElements(0, 96));
  const [cA, cB, [cP], cH, [cL, cR], cZ, [cd, cδ, cΔ, cN], cM, E] = [8, 8, 1, 8, 2, 17, 4, 16, 32].map((count) => points.splice(0, count));
  const [rL, rR, rZ, rF, rQ, rE, β, rM, τ] = decodeScalars(readElements(96, FIRST_VECTOR_ELEMENT));

  const { position, operator, input, output } = record;
  const state = startChain("petrel/v2/proof/shuffle", network, lastStage)
    .append(u64(position), u64(operator), encodePoints(getPublicKey(network)), input.a, input.b, output.a, output.b)
    .append(u64(lastStage.row_count), Yc.toBytes());
  const deriveChallenges = (message: Uint8Array, ...labels: string[]): bigint[] => {
    state.append(message);
    return labels.map((label) => state.deriveChallenge(label));
  };
  const [x] = deriveChallenges(readElements(0, 8), "x");
  const [y, z] = deriveChallenges(readElements(8, 16), "y", "z");
  const [xH, yH] = deriveChallenges(readElements(16, 25), "xH", "yH");
  const [xZ, xV, xE] = deriveChallenges(readElements(25, 96), "xZ", "xV", "xE");
  const n = getVectorLength(lastStage.row_count);
  return { file, n, cA, cB, cP, cH, cL, cR, cZ, cd, cδ, cΔ, cN, cM, E, rL, rR, rZ, rF, rQ, rE, β, rM, τ, x, y, z, xH, yH, xZ, xV, xE };
}

/** Returns both columns of `E_8`. */
const getE8 = ({ E }: Proof): Point[] => E.slice(16, 18);

function checkEquation(name: string, left: Point, right: Point): void {
  check(left.equals(right), `equation ${name} is false`);
}

/** Check 26. The stages go in order, so a point that does not decode fails the stage whose output it is. */
export async function verifyShuffleProofs(network: Network, shuffles: readonly Shuffle[], pool: ShufflePool, rowsPerTask: number): Promise<void> {
  let isM2Checked = false;
  for (const [index, shuffle] of shuffles.entries()) {
    const { position, operator } = shuffle.record;
    const verifyStage = (successor?: Shuffle): Promise<void> => verifyShuffleProof(network, shuffle, pool, rowsPerTask, { isM2Checked, successor });
    const isBatchValid: boolean = index + 1 < shuffles.length && (await isAccepted(() => verifyStage(shuffles[index + 1])));
    // Either stage can make the batch fail, so only a check without the successor names this one.
    if (!isBatchValid) await runCheck({ class: "shuffle_proof", position, operator }, () => verifyStage());
    isM2Checked = isBatchValid;
  }
}

/** Throws a VerificationError unless all points of the input and output decode and the proof is valid. */
export async function verifyShuffleProof(
  network: Network, shuffle: Shuffle, pool: ShufflePool, rowsPerTask: number, { isM2Checked, successor }: Batching = {},
): Promise<void> {
  const N = shuffle.lastStage.row_count;
  const c = deriveProjectionWeights(network, shuffle.lastStage);
  const Yc = sumProducts(c, getPublicKey(network));
  const proof = openProof(network, shuffle, Yc);
  const { file, n, x, yH, xV, xE } = proof;
  const vectors = { file, n };
  const nextProof = successor && openProof(network, successor, Yc);
  const ω = Scalar.create(bytesToNumberLE(randomBytes(64)));
  const terms = nextProof && { x: nextProof.x, ω };
  const sumMatrixRow = (i: number): Promise<Uint8Array>[] =>
    Array.from(splitRange(Math.min(n, N - n * i), rowsPerTask), (range) => pool.run("sumOutputRows", shuffle.output, vectors, xE, i, range, terms));
  const [generatorSums, inputSum, batchSum] = await Promise.all([
    addPartialSums(Array.from(splitRange(n, rowsPerTask), (range) => pool.run("sumGenerators", vectors, yH, xV, range))),
    isM2Checked ? getE8(proof) : addPartialSums(Array.from(splitRange(N, rowsPerTask), (range) => pool.run("sumInputRows", shuffle.input, x, range))),
    addPartialSums([0, 1, 2, 3, 4, 5, 6, 7].flatMap(sumMatrixRow)),
  ]);
  // With a successor, M5 gets the extra term ω (Σ x^r C'_r - E_8), which is O exactly if the successor's M2 holds.
  // Otherwise at most one value of ω satisfies M5.
  const outputSum = nextProof ? getE8(nextProof).map((E8, column) => batchSum[column].subtract(E8.multiplyUnsafe(ω))) : batchSum;
  const [U, vL, vR, star, vF, w, vE] = generatorSums;
  checkHadamardProduct(proof, { U, vL, vR, star });
  checkSingleValueProduct(proof, { vF, w });
  checkMultiExponentiation(proof, { vE }, Yc, projectRow(c, inputSum), projectRow(c, outputSum));
}

/** Returns `Com(v; r)`, given `Σ v_j H_j`. */
const addBlind = (generatorSum: Point, r: bigint): Point => generatorSum.add(H.multiplyUnsafe(r));

/** H1, H2 and the zero argument. `sums` has `Com(v; 0)` for each vector `v`. */
function checkHadamardProduct(proof: Proof, sums: Record<"U" | "vL" | "vR" | "star", Point>): void {
  const { cA, cB, cP, cH, cL, cR, cZ, rL, rR, rZ, y, z } = proof;
  const [xH, xZ] = [proof.xH, proof.xZ].map((challenge) => computePowers(challenge, { start: 0, end: 17 }));
  const zU = sums.U.multiplyUnsafe(z);
  // cF_i = y cA_i + cB_i - z U
  const cF = cA.map((_, i) => cA[i].multiplyUnsafe(y).add(cB[i]).subtract(zU));
  const indexes = [1, 2, 3, 4, 5, 6, 7];

  // (H1)  cH_0 = cF_0
  checkEquation("H1", cH[0], cF[0]);
  // (H2)  cH_7 = cP
  checkEquation("H2", cH[7], cP);
  // (Z1)  cZ_9 = O
  checkEquation("Z1", cZ[9], Point.ZERO);
  // (Z2)  cL + Σ[i = 1..7] xZ^i cF_i - xZ^8 U = Com(vL; rL)
  checkEquation("Z2", sumProducts(xZ.slice(0, 9), [cL, ...cF.slice(1), sums.U.negate()]), addBlind(sums.vL, rL));
  // (Z3)  cR + Σ[i = 1..7] xH^i (xZ cH_i + xZ^(9-i) cH_(i-1)) = Com(vR; rR)
  const coefficients = indexes.flatMap((i) => [Scalar.mul(xH[i], xZ[1]), Scalar.mul(xH[i], xZ[9 - i])]);
  checkEquation("Z3", cR.add(sumProducts(coefficients, indexes.flatMap((i) => [cH[i], cH[i - 1]]))), addBlind(sums.vR, rR));
  // (Z4)  Σ[k = 0..16] xZ^k cZ_k = Com(Σ yH^(j+1) vL_j vR_j; rZ)
  checkEquation("Z4", sumProducts(xZ, cZ), addBlind(sums.star, rZ));
}

function checkSingleValueProduct(proof: Proof, sums: Record<"vF" | "w", Point>): void {
  const { n, cP, cd, cδ, cΔ, rF, rQ, x, y, z, xV } = proof;
  const readEntry = (name: "vF" | "vQ", j: number): bigint => readVector(proof, name, { start: j, end: j + 1 })[0];

  // (V1)  cd + xV cP = Com(vF; rF)
  checkEquation("V1", cd.add(cP.multiplyUnsafe(xV)), addBlind(sums.vF, rF));
  // (V2)  cδ + xV cΔ = Com(w; rQ)
  checkEquation("V2", cδ.add(cΔ.multiplyUnsafe(xV)), addBlind(sums.w, rQ));
  // (V3)  vQ_0 = vF_0
  check(readEntry("vQ", 0) === readEntry("vF", 0), "equation V3 is false");
  // (V4)  vQ_(n-1) = xV Π[r = 0..8n-1] (y r + x^r - z)
  let product = xV;
  for (let r = 0, power = 1n; r < 8 * n; r++, power = Scalar.mul(power, x)) product = Scalar.create(product * (y * BigInt(r) + power - z));
  check(readEntry("vQ", n - 1) === product, "equation V4 is false");
}

/** `inputSum` is the right side of M2, and `outputSum` the double sum in M5. */
function checkMultiExponentiation(proof: Proof, sums: Record<"vE", Point>, Yc: Point, inputSum: Point[], outputSum: Point[]): void {
  const { cB, cN, cM, rE, β, rM, τ } = proof;
  const xE = computePowers(proof.xE, { start: 0, end: 16 });

  // (M1)  cM_8 = O
  checkEquation("M1", cM[8], Point.ZERO);
  // (M3)  cN + Σ[i = 0..7] xE^(i+1) cB_i = Com(vE; rE)
  checkEquation("M3", cN.add(sumProducts(xE.slice(1, 9), cB)), addBlind(sums.vE, rE));
  // (M4)  Σ[k = 0..15] xE^k cM_k = Com(β; rM)
  checkEquation("M4", sumProducts(xE, cM), addBlind(deriveGenerator("row", u64(0)).multiplyUnsafe(β), rM));
  const mask = [G.multiplyUnsafe(τ), G.multiplyUnsafe(β).add(Yc.multiplyUnsafe(τ))];
  ["A", "B"].forEach((name, column) => {
    const E = proof.E.filter((_, index) => index % 2 === column);
    // (M2)  E_8 = Σ x^r C_r
    checkEquation(`M2 in column ${name}`, E[8], inputSum[column]);
    // (M5)  Σ[k = 0..15] xE^k E_k = (τ G, β G + τ Y_c) + Σ[i = 0..7] xE^(7-i) Σ vE_j C'_(n i + j)
    checkEquation(`M5 in column ${name}`, sumProducts(xE, E), mask[column].add(outputSum[column]));
  });
}

/** Task: returns the terms `j` in `range` of `U`, and of `Com(v; 0)` for `v` = `vL`, `vR`, `Σ yH^(j+1) vL_j vR_j`, `vF`, `w` and `vE`. */
export function sumGenerators(vectors: Vectors, yH: bigint, xV: bigint, range: Range): Uint8Array {
  const [vL, vR, vF, vQ, vE] = VECTOR_NAMES.map((name) => readVector(vectors, name, range));
  // w_j = xV vQ_(j+1) - vQ_j vF_(j+1), for j = 0..n-2
  const nextRange = { start: range.start + 1, end: Math.min(range.end + 1, vectors.n) };
  const nextF = readVector(vectors, "vF", nextRange);
  const w = readVector(vectors, "vQ", nextRange).map((nextQ, j) => Scalar.create(xV * nextQ - vQ[j] * nextF[j]));
  const star = Scalar.create(computePowers(yH, range).reduce((sum, power, j) => sum + yH * power * vL[j] * vR[j], 0n));
  const generators = vL.map((_, index) => deriveSodiumGenerator("row", u64(range.start + index)));
  const sumVector = (vector: bigint[]): Uint8Array => sumSodiumProducts(vector, generators);
  const starSum = sumSodiumProducts([star], [deriveSodiumGenerator("row", u64(0))]);
  return encodeField([[vL.map(() => 1n), vL, vR].map(sumVector), starSum, [vF, w, vE].map(sumVector)]);
}

function sumRows(columns: readonly Column[], range: Range, scalars: readonly bigint[]): Uint8Array {
  return encodeField(columns.map((column) => sumSodiumProducts(scalars, decodeSodiumPoints(readColumn(column, range)))));
}

/** Task: returns `Σ x^r C_r` in each column, for `r` in `range`. */
export function sumInputRows(columns: Column[], x: bigint, range: Range): Uint8Array {
  return sumRows(columns, range, computePowers(x, range));
}

/** Task: returns `xE^(7-i) Σ vE_j C'_(n i + j)` in each column, for `j` in `range`, plus `ω Σ x^r C'_r` over the same rows. */
export function sumOutputRows(columns: Column[], vectors: Vectors, xE: bigint, i: number, range: Range, terms?: SuccessorTerms): Uint8Array {
  const factor = Scalar.pow(xE, BigInt(7 - i));
  const rows = { start: vectors.n * i + range.start, end: vectors.n * i + range.end };
  const addends = terms && computePowers(terms.x, rows).map((power) => terms.ω * power);
  return sumRows(columns, rows, readVector(vectors, "vE", range).map((entry, j) => Scalar.create(factor * entry + (addends?.[j] ?? 0n))));
}
