// "Check row" and "Share of a slice" in docs/spec.md.

import { decodeSodiumPoints, sumSodiumProducts } from "../../node/sodium-group.js";
import {
  ChallengeState, check, decodePoint, decodePoints, ELEMENT_SIZE, encodeField, KEY_COUNT, type Network, type Point, splitBytes, sumPoints, u64,
} from "../../protocol/index.js";
import { computeCoefficients, computePublicKeyShare, extractPayload, getSegmentSize, getShareSize, verifySegment } from "../decryption.js";
import { runCheck } from "../failure.js";
import { checkFileSize, iterateRows, type Range, readBytes, splitRange, type TranscriptFile } from "../files.js";
import { type Column, getRowMajorColumns, readColumn } from "../lists.js";
import type { CheckedRound } from "../mix.js";
import { addPartialSums, deriveWeights, sumProducts } from "../sums.js";
import type { TaskRunner } from "../task-runner.js";
import type { CheckShare, DecryptedSlice, SliceShare, Stage } from "./records.js";

export type CheckRowPool = TaskRunner<{ sumCheckRow: typeof sumCheckRow }>;

/** `Context(name, start, end)` */
function startContext(name: string, network: Network, { round, input_root, output_list, row_count }: Stage, { start, end }: Range): ChallengeState {
  return new ChallengeState(`petrel/v2/${name}`).append(network.network_id, u64(round), input_root, output_list, u64(row_count), u64(start), u64(end));
}

function deriveCheckSeed(network: Network, lastStage: Stage, { slice, plaintexts }: DecryptedSlice | CheckShare): Uint8Array {
  return startContext("check-row", network, lastStage, slice).append(plaintexts).deriveSeed("rows");
}

/** Turns a range of the rows of `slice` into a range of the rows of the list. */
const getListRange = (slice: Range, { start, end }: Range): Range => ({ start: slice.start + start, end: slice.start + end });

/** Task: returns the terms of `A*`, and of `B*_j` for each column of `M`, for a range of the rows of `slice`. */
export function sumCheckRow([A, ...B]: Column[], M: Column[], slice: Range, seed: Uint8Array, range: Range): Uint8Array {
  // r_i = Weight(seed, i - start)
  const r = deriveWeights(seed, range);
  const rows = getListRange(slice, range);
  return encodeField([
    // A* = Σ r_i A_i
    sumSodiumProducts(r, decodeSodiumPoints(readColumn(A, rows))),
    // B*_j = Σ r_i (B_ij - M_ij)
    M.map((column, j) => {
      const plaintexts = decodeSodiumPoints(readColumn(column, range));
      return sumSodiumProducts(r, decodeSodiumPoints(readColumn(B[j], rows)).map((point, i) => point.subtract(plaintexts[i])));
    }),
  ]);
}

/** Returns the `A*` of the slice and plaintext hash that `share` names. It needs no plaintexts. */
export function computeCheckPoint(network: Network, lastStage: Stage, list: Column[], share: CheckShare, rowsPerTask: number): Point {
  const { slice } = share;
  const seed = deriveCheckSeed(network, lastStage, share);
  return sumPoints(Array.from(splitRange(slice.end - slice.start, rowsPerTask), (range) => decodePoint(sumCheckRow(list, [], slice, seed, range))));
}

/** Requires a valid share of the check row, and returns its nine `D*_kj`. */
export function verifyCheckShare(network: Network, lastStage: Stage, { slice, plaintexts, operator, data }: CheckShare, AStar: Point): Point[] {
  const context = startContext("proof/check-share", network, lastStage, slice).append(plaintexts);
  return verifySegment(context, operator, computePublicKeyShare(network, operator), [AStar], encodeField(data))[0];
}

/** Check 27 for one slice, whose plaintexts are in `file`. Returns its payloads. */
export async function verifySlice(
  { network, publisher }: CheckedRound, decrypted: DecryptedSlice & { lastStage: Stage; list: Column[]; file: TranscriptFile },
  pool: CheckRowPool, rowsPerTask: number,
): Promise<Uint8Array[]> {
  const { slice, shares, lastStage, list, file } = decrypted;
  const failure = { class: "plaintexts", operator: publisher } as const;
  const seed = deriveCheckSeed(network, lastStage, decrypted);
  const ranges = splitRange(slice.end - slice.start, rowsPerTask);
  const [AStar, ...BStar] = await runCheck(failure, () =>
    addPartialSums(Array.from(ranges, (range) => pool.run("sumCheckRow", list, getRowMajorColumns(file, KEY_COUNT), slice, seed, range))),
  );
  const DStar: Point[][] = [];
  for (const share of shares) {
    DStar.push(await runCheck({ class: "share_proof", operator: share.operator }, () => verifyCheckShare(network, lastStage, share, AStar)));
  }
  const a = computeCoefficients(network, shares.map(({ operator }) => operator));
  // (D3)  B*_j = Σ_k a_k D*_kj
  await runCheck(failure, () =>
    BStar.forEach((left, j) => check(left.equals(sumProducts(a, DStar.map((share) => share[j]))), `equation D3 is false in column ${j + 1} of ${file.name}`)),
  );
  return Array.from(iterateRows(file, KEY_COUNT * ELEMENT_SIZE), (row) => extractPayload(splitBytes(row, ELEMENT_SIZE)));
}

/** Requires `file` to be a valid share of a slice of the list whose first column is `A`. */
export function verifySliceShare(network: Network, lastStage: Stage, A: Column, { slice, operator }: SliceShare, file: TranscriptFile): void {
  const R = slice.end - slice.start;
  const Z = Math.max(64, 8 * Math.ceil(R / (64 * Math.ceil(R / 10_240))));
  checkFileSize(file, getShareSize(R, Z));
  const publicKeyShare = computePublicKeyShare(network, operator);
  for (const range of splitRange(R, Z)) {
    const rows = getListRange(slice, range);
    const segment = readBytes(file, getShareSize(range.start, Z), getSegmentSize(range.end - range.start));
    verifySegment(startContext("proof/decryption", network, lastStage, rows), operator, publicKeyShare, decodePoints(readColumn(A, rows)), segment);
  }
}
