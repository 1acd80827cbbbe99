// Weights and weighted sums of points. All of it runs in variable time, on public values.

import { bitLen, bytesToNumberLE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { decodePoints, encodeField, Point, u64 } from "../protocol/index.js";
import type { Range } from "./files.js";

/** Returns `Weight(seed, i)` for each `i` in the range. */
export function deriveWeights(seed: Uint8Array, { start, end }: Range): bigint[] {
  return Array.from({ length: end - start }, (_, index) => bytesToNumberLE(sha256(encodeField([seed, u64(start + index)])).subarray(0, 16)));
}

/**
 * Returns `Σ scalars[i] points[i]` for non-negative scalars, by Pippenger's bucket method. Unlike `pippenger` of
 * @noble/curves, its cost follows the length of the scalars, most of which have 128 bits: see journal/second-verifier.md.
 */
export function sumProducts(scalars: readonly bigint[], points: readonly Point[]): Point {
  const bitCount = bitLen(scalars.reduce((union, scalar) => union | scalar, 0n));
  const windowBits = Math.max(1, Math.round(0.7 * Math.log2(points.length)));
  const mask = BigInt(2 ** windowBits - 1);
  let sum = Point.ZERO;
  for (let window = Math.ceil(bitCount / windowBits) - 1; window >= 0; window--) {
    for (let bit = 0; bit < windowBits; bit++) sum = sum.double();
    const shift = BigInt(window * windowBits);
    const buckets = new Array<Point | undefined>(2 ** windowBits);
    points.forEach((point, index) => {
      const digit = Number((scalars[index] >> shift) & mask);
      if (digit !== 0) buckets[digit] = buckets[digit]?.add(point) ?? point;
    });
    // Σ digit · buckets[digit] is the sum of all suffix sums.
    let suffixSum = Point.ZERO;
    for (let digit = buckets.length - 1; digit > 0; digit--) {
      suffixSum = buckets[digit]?.add(suffixSum) ?? suffixSum;
      sum = sum.add(suffixSum);
    }
  }
  return sum;
}

/** Adds the encoded points that the tasks return, element by element. */
export async function addPartialSums(tasks: readonly Promise<Uint8Array>[]): Promise<Point[]> {
  return (await Promise.all(tasks)).map(decodePoints).reduce((sums, terms) => sums.map((sum, index) => sum.add(terms[index])));
}
