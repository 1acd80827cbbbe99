// "Decryption" in docs/spec.md: checks 23 and 24.

import {
  ChallengeState, check, checkEqual, computeMerkleRoot, decodePoints, decodeScalars, encodeField, encodePoints, G, getJointCommitments,
  type Header, type Hex, KEY_COUNT, type Network, PAYLOAD_SIZE, type Point, Scalar, splitBytes, u64,
} from "../protocol/index.js";
import { type Cascade, getListName, getShareName, type Share } from "./cascade.js";
import { runCheck } from "./failure.js";
import { checkFileSize, iterateRows, type Range, readBytes, splitRange, type TranscriptFile } from "./files.js";
import { readColumn } from "./lists.js";
import { deriveWeights, sumProducts } from "./sums.js";
import type { TaskRunner } from "./task-runner.js";

export const SEGMENT_ROW_COUNT = 1280;
const SHARE_ROW_SIZE = 288;
const SEGMENT_PROOF_SIZE = 96;

interface ShareSource {
  record: Share;
  file: TranscriptFile;
  /** `X_k1 || ... || X_k9` */
  publicKeyShare: Uint8Array;
}

/** Check 23. Returns the payloads in the order of the last list. */
export async function decryptList(
  { network, header, shuffles, shares, files }: Cascade, pool: TaskRunner<{ decryptSegment: typeof decryptSegment }>,
): Promise<Uint8Array[]> {
  const sources: ShareSource[] = [];
  for (const record of shares) {
    const { operator } = record;
    sources.push(await runCheck({ class: "share_proof", operator }, () => openShare(network, record, files[getShareName(operator)])));
  }
  const coefficients = computeCoefficients(network, shares.map(({ operator }) => operator));
  const list = files[getListName(shuffles.length)];
  const ranges = [...splitRange(header.input_count, SEGMENT_ROW_COUNT)];
  const segments = await Promise.all(ranges.map((range) => pool.run("decryptSegment", network.network_id, list, sources, coefficients, range)));
  return segments.flatMap((payloads) => splitBytes(payloads, PAYLOAD_SIZE));
}

/** Check 24. Sorts `payloads` in place. */
export function verifyOutputs(header: Header, payloads: Uint8Array[], file: TranscriptFile): void {
  payloads.sort(Buffer.compare);
  checkFileSize(file, PAYLOAD_SIZE * payloads.length);
  let index = 0;
  for (const output of iterateRows(file, PAYLOAD_SIZE)) {
    check(Buffer.compare(output, payloads[index]) === 0, `output ${index} is not the decrypted payload`);
    index++;
  }
  checkEqual("the root of the outputs", computeMerkleRoot(payloads), header.output_root);
}

export function openShare(network: Network, record: Share, file: TranscriptFile): ShareSource {
  checkFileSize(file, getShareSize(record.row_count));
  return { record, file, publicKeyShare: encodePoints(computePublicKeyShare(network, record.operator)) };
}

/** Returns the size of the segments that cover `rowCount` rows. */
function getShareSize(rowCount: number): number {
  return SHARE_ROW_SIZE * rowCount + SEGMENT_PROOF_SIZE * Math.ceil(rowCount / SEGMENT_ROW_COUNT);
}

function computeFactorial(value: number): bigint {
  return value === 0 ? 1n : BigInt(value) * computeFactorial(value - 1);
}

/** Returns `k! (n-k)!`. */
function computeScale(network: Network, k: number): bigint {
  return Scalar.create(computeFactorial(k) * computeFactorial(network.operators.length - k));
}

/** X_kj = (Σ_m k^m F_jm) / (k! (n-k)!) */
function computePublicKeyShare(network: Network, k: number): Point[] {
  const powers = Array.from({ length: network.threshold }, (_, m) => BigInt(k) ** BigInt(m));
  const inverseScale = Scalar.inv(computeScale(network, k));
  return getJointCommitments(network).map((commitments) => sumProducts(powers, commitments).multiplyUnsafe(inverseScale));
}

/** a_k = k! (n-k)! Π m / (m-k), over all m in `operators` except k */
function computeCoefficients(network: Network, operators: readonly number[]): bigint[] {
  return operators.map((k) =>
    operators
      .filter((m) => m !== k)
      .reduce((product, m) => Scalar.div(Scalar.mul(product, BigInt(m)), Scalar.create(BigInt(m - k))), computeScale(network, k)),
  );
}

/** Task: verifies one segment of every share, combines them with the `a_k` in `coefficients`, and returns the payloads. */
export async function decryptSegment(
  networkId: Hex, list: TranscriptFile, sources: ShareSource[], coefficients: bigint[], range: Range,
): Promise<Uint8Array> {
  const A = readColumn(list, 0, range);
  const D: Point[][][] = [];
  for (const source of sources) {
    D.push(await runCheck({ class: "share_proof", operator: source.record.operator }, () => verifySegment(networkId, source, A, range)));
  }
  // Each a_k is a short integer. For a negative one, (-a_k)(-D) keeps the scalar short.
  const isNegative = coefficients.map((a) => Scalar.neg(a) < a);
  const magnitudes = coefficients.map((a, k) => (isNegative[k] ? Scalar.neg(a) : a));
  const blocks = Array.from({ length: KEY_COUNT }, (_, j) =>
    readColumn(list, j + 1, range).map((B, i) => {
      // M_ij = B_ij - Σ_k a_k D_kij
      const M = B.subtract(sumProducts(magnitudes, D.map((share, k) => (isNegative[k] ? share[i][j].negate() : share[i][j]))));
      return M.toBytes().subarray(1, 30);
    }),
  );
  return encodeField(A.map((_, i) => encodeField(blocks.map((column) => column[i])).subarray(0, PAYLOAD_SIZE)));
}

interface Segment {
  elements: Uint8Array;
  /** `D_ij` at `[i - start][j - 1]` */
  D: Point[][];
  T1: Point;
  T2: Point;
  s: bigint;
}

function decodeSegment(file: TranscriptFile, { start, end }: Range): Segment {
  const bytes = readBytes(file, getShareSize(start), getShareSize(end - start));
  const elements = bytes.subarray(0, -SEGMENT_PROOF_SIZE);
  const [T1, T2] = decodePoints(bytes.subarray(-SEGMENT_PROOF_SIZE, -32));
  const [s] = decodeScalars(bytes.subarray(-32));
  return { elements, D: splitBytes(elements, SHARE_ROW_SIZE).map(decodePoints), T1, T2, s };
}

/** Verifies the segment of a share that covers the range, and returns its `D`. */
export function verifySegment(networkId: Hex, { record, file, publicKeyShare }: ShareSource, A: Point[], { start, end }: Range): Point[][] {
  const { elements, D, T1, T2, s } = decodeSegment(file, { start, end });
  const state = new ChallengeState("petrel/v1/proof/decryption")
    .append(networkId, u64(record.round), record.input_root, record.list, u64(record.row_count), u64(start), u64(end), u64(record.operator))
    .append(publicKeyShare, elements);
  const e = deriveWeights(state.deriveSeed("rows"), { start: 0, end: end - start });
  const f = deriveWeights(state.deriveSeed("columns"), { start: 0, end: KEY_COUNT });
  const c = state.append(encodePoints([T1, T2])).deriveChallenge();
  const checkEquation = (name: string, base: Point, T: Point, statement: Point): void =>
    check(base.multiplyUnsafe(s).equals(T.add(statement.multiplyUnsafe(c))), `equation ${name} is false for rows ${start} to ${end - 1}`);

  // (D1)  sG = T_1 + c Σ_j f_j X_kj
  checkEquation("D1", G, T1, sumProducts(f, decodePoints(publicKeyShare)));
  // (D2)  s Σ e_i A_i = T_2 + c Σ_j f_j Σ_i e_i D_ij
  checkEquation("D2", sumProducts(e, A), T2, sumProducts(f, f.map((_, j) => sumProducts(e, D.map((row) => row[j])))));
  return D;
}
