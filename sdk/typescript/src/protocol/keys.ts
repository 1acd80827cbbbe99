// "Keys" in docs/spec.md: the public values that follow from the dealings.

import { hexToBytes } from "@noble/hashes/utils.js";
import { decodePoint, KEY_COUNT, type Point, sumPoints } from "./group.js";
import type { Network } from "./network-schema.js";

const jointCommitments = new WeakMap<Network["dealings"], Point[][]>();

/** Returns `F_jm` at `[j - 1][m]`: the sum of all dealers' commitments to coefficient m of polynomial j. */
export function getJointCommitments({ dealings, threshold }: Network): Point[][] {
  const sums =
    jointCommitments.get(dealings) ??
    Array.from({ length: KEY_COUNT }, (_, j) =>
      Array.from({ length: threshold }, (_, m) => sumPoints(dealings.map(({ commitments }) => decodePoint(hexToBytes(commitments[j][m]))))),
    );
  jointCommitments.set(dealings, sums);
  return sums;
}

/** Returns the public key `Y_1, ..., Y_9`, where `Y_j = F_j0`. */
export function getPublicKey(network: Network): Point[] {
  return getJointCommitments(network).map(([constantTerm]) => constantTerm);
}
