// "Keys" in docs/spec.md: the public values that follow from the dealings, or from the commitments of a later key.

import { hexToBytes } from "@noble/hashes/utils.js";
import { type Hex, ZERO_HASH } from "./bytes.js";
import { check, checkEqual } from "./errors.js";
import { decodePoint, KEY_COUNT, type Point, sumPoints } from "./group.js";
import type { Network } from "./network-schema.js";

const jointCommitments = new WeakMap<object, Point[][]>();

/** Returns `F_jm` at `[j - 1][m]`: the sum of all dealers' commitments to coefficient m of polynomial j. */
export function getJointCommitments({ dealings, key, threshold }: Network): Point[][] {
  const terms = key ? [key] : dealings;
  const sums =
    jointCommitments.get(key ?? dealings) ??
    Array.from({ length: KEY_COUNT }, (_, j) =>
      Array.from({ length: threshold }, (_, m) => sumPoints(terms.map(({ commitments }) => decodePoint(hexToBytes(commitments[j][m]))))),
    );
  jointCommitments.set(key ?? dealings, sums);
  return sums;
}

/** Returns the public key `Y_1, ..., Y_9`, where `Y_j = F_j0`. */
export function getPublicKey(network: Network): Point[] {
  return getJointCommitments(network).map(([constantTerm]) => constantTerm);
}

export function checkCommitmentCounts(commitments: readonly Hex[][], threshold: number): void {
  checkEqual("the number of polynomials", commitments.length, KEY_COUNT);
  for (const { length } of commitments) checkEqual("the number of commitments to a polynomial", length, threshold);
}

export function checkPublicKey(network: Network): void {
  const distinctPoints = new Set([ZERO_HASH, ...getPublicKey(network).map((point) => point.toHex())]);
  check(distinctPoints.size === KEY_COUNT + 1, "the public key contains the identity or repeats a point");
}
