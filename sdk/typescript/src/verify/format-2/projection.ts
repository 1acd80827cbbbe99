// "Projection" in docs/spec-shuffle.md.

import { decodeSodiumPoints, sumSodiumProducts } from "../../node/sodium-group.js";
import { ChallengeState, ELEMENT_SIZE, encodeField, type Hex, KEY_COUNT, type Network, type Point, u64 } from "../../protocol/index.js";
import { computeContentHash, type Range } from "../files.js";
import { type Column, readColumn } from "../lists.js";
import { deriveWeights, sumProducts } from "../sums.js";
import { computeStageId, type Projection, type Stage } from "./records.js";

/** `StartChain(domain)`. The position of the last stage is `m`. */
export function startChain(domain: string, network: Network, lastStage: Stage): ChallengeState {
  const { round, input_root, row_count, position } = lastStage;
  return new ChallengeState(domain).append(network.network_id, u64(round), input_root, u64(row_count), u64(position), computeStageId(lastStage));
}

/** c_1 = 2, and c_j = 2 Weight(seed, j) for j = 2..9 */
export function deriveProjectionWeights(network: Network, lastStage: Stage): bigint[] {
  const seed = startChain("petrel/v2/projection", network, lastStage).deriveSeed("weights");
  return [1n, ...deriveWeights(seed, { start: 2, end: KEY_COUNT + 1 })].map((weight) => 2n * weight);
}

/** Returns `(A, Σ c_j B_j)` for a row of a list. A row of two columns is already projected. */
export function projectRow(c: readonly bigint[], [A, ...B]: readonly Point[]): Point[] {
  return [A, B.length === 1 ? B[0] : sumProducts(c, B)];
}

/** Returns the content hashes of the two columns of the projection of a list. */
export function hashProjection(c: readonly bigint[], [A, ...B]: readonly Column[], rowCount: number): Projection {
  const hashColumn = (computeRows: (range: Range) => Uint8Array): Hex =>
    computeContentHash(ELEMENT_SIZE * rowCount, ({ start, end }) => computeRows({ start: start / ELEMENT_SIZE, end: end / ELEMENT_SIZE }));
  return {
    a: hashColumn((range) => readColumn(A, range)),
    b: hashColumn((range) => {
      const columns = B.map((column) => decodeSodiumPoints(readColumn(column, range)));
      return encodeField(columns[0].map((_, i) => sumSodiumProducts(c, columns.map((column) => column[i]))));
    }),
  };
}
