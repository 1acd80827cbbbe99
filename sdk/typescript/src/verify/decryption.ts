// "Keys", "Embedding", "Segment" and "Combination" in docs/spec.md, which both transcript formats use.

import {
  type ChallengeState, check, decodePoints, decodeScalars, encodePoints, G, getJointCommitments, KEY_COUNT, type Network, PAYLOAD_SIZE,
  type Point, Scalar, splitBytes, u64,
} from "../protocol/index.js";
import { deriveWeights, sumProducts } from "./sums.js";

const SHARE_ROW_SIZE = 288;
const SEGMENT_PROOF_SIZE = 96;

/** Returns the size of the segments of at most `segmentRowCount` rows that cover `rowCount` rows. */
export function getShareSize(rowCount: number, segmentRowCount: number): number {
  return SHARE_ROW_SIZE * rowCount + SEGMENT_PROOF_SIZE * Math.ceil(rowCount / segmentRowCount);
}

export const getSegmentSize = (rowCount: number): number => getShareSize(rowCount, rowCount);

function computeFactorial(value: number): bigint {
  return value === 0 ? 1n : BigInt(value) * computeFactorial(value - 1);
}

/** Returns `k! (n-k)!`. */
function computeScale(network: Network, k: number): bigint {
  return Scalar.create(computeFactorial(k) * computeFactorial(network.operators.length - k));
}

/** Returns `X_k1 || ... || X_k9`, where X_kj = (Σ_m k^m F_jm) / (k! (n-k)!) */
export function computePublicKeyShare(network: Network, k: number): Uint8Array {
  const powers = Array.from({ length: network.threshold }, (_, m) => BigInt(k) ** BigInt(m));
  const inverseScale = Scalar.inv(computeScale(network, k));
  return encodePoints(getJointCommitments(network).map((commitments) => sumProducts(powers, commitments).multiplyUnsafe(inverseScale)));
}

/** a_k = k! (n-k)! Π m / (m-k), over all m in `operators` except k */
export function computeCoefficients(network: Network, operators: readonly number[]): bigint[] {
  return operators.map((k) =>
    operators
      .filter((m) => m !== k)
      .reduce((product, m) => Scalar.div(Scalar.mul(product, BigInt(m)), Scalar.create(BigInt(m - k))), computeScale(network, k)),
  );
}

/** Requires a valid segment of operator `k` for the points `Q`, given one of the right size. Returns `D_ij` at `[i][j - 1]`. */
export function verifySegment(context: ChallengeState, k: number, publicKeyShare: Uint8Array, Q: Point[], segment: Uint8Array): Point[][] {
  const elements = segment.subarray(0, -SEGMENT_PROOF_SIZE);
  const D = splitBytes(elements, SHARE_ROW_SIZE).map(decodePoints);
  const [T1, T2] = decodePoints(segment.subarray(-SEGMENT_PROOF_SIZE, -32));
  const [s] = decodeScalars(segment.subarray(-32));
  context.append(u64(k), publicKeyShare, elements);
  const e = deriveWeights(context.deriveSeed("rows"), { start: 0, end: Q.length });
  const f = deriveWeights(context.deriveSeed("columns"), { start: 0, end: KEY_COUNT });
  const c = context.append(encodePoints([T1, T2])).deriveChallenge();
  const checkEquation = (name: string, base: Point, T: Point, statement: Point): void =>
    check(base.multiplyUnsafe(s).equals(T.add(statement.multiplyUnsafe(c))), `equation ${name} is false`);

  // (D1)  sG = T_1 + c Σ_j f_j X_kj
  checkEquation("D1", G, T1, sumProducts(f, decodePoints(publicKeyShare)));
  // (D2)  s Σ e_i Q_i = T_2 + c Σ_j f_j Σ_i e_i D_ij
  checkEquation("D2", sumProducts(e, Q), T2, sumProducts(f, f.map((_, j) => sumProducts(e, D.map((row) => row[j])))));
  return D;
}

/** Returns the payload in the encodings of `M_1, ..., M_9`. */
export function extractPayload(encodings: readonly Uint8Array[]): Uint8Array {
  return Buffer.concat(encodings.map((encoding) => encoding.subarray(1, 30)), PAYLOAD_SIZE);
}
