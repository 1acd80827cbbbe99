// "Decryption shares" in docs/spec-format-1.md: check 23.

import {
  ChallengeState, decodePoints, encodeField, type Hex, KEY_COUNT, type Network, PAYLOAD_SIZE, type Point, Scalar, splitBytes, u64,
} from "../../protocol/index.js";
import { computeCoefficients, computePublicKeyShare, extractPayload, getSegmentSize, getShareSize, verifySegment } from "../decryption.js";
import { type Cascade, getListName, getShareName, type Share } from "./cascade.js";
import { runCheck } from "../failure.js";
import { checkFileSize, type Range, readBytes, splitRange, type TranscriptFile } from "../files.js";
import { getRowMajorColumns, readColumn } from "../lists.js";
import { sumProducts } from "../sums.js";
import type { TaskRunner } from "../task-runner.js";

export const SEGMENT_ROW_COUNT = 1280;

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

export function openShare(network: Network, record: Share, file: TranscriptFile): ShareSource {
  checkFileSize(file, getShareSize(record.row_count, SEGMENT_ROW_COUNT));
  return { record, file, publicKeyShare: computePublicKeyShare(network, record.operator) };
}

/** Task: verifies one segment of every share, combines them with the `a_k` in `coefficients`, and returns the payloads. */
export async function decryptSegment(
  networkId: Hex, list: TranscriptFile, sources: ShareSource[], coefficients: bigint[], range: Range,
): Promise<Uint8Array> {
  const decodeColumn = (column: number): Point[] => decodePoints(readColumn(getRowMajorColumns(list)[column], range));
  const A = decodeColumn(0);
  const D: Point[][][] = [];
  for (const source of sources) {
    D.push(await runCheck({ class: "share_proof", operator: source.record.operator }, () => verifyShareSegment(networkId, source, A, range)));
  }
  // Each a_k is a short integer. For a negative one, (-a_k)(-D) keeps the scalar short.
  const isNegative = coefficients.map((a) => Scalar.neg(a) < a);
  const magnitudes = coefficients.map((a, k) => (isNegative[k] ? Scalar.neg(a) : a));
  const plaintexts = Array.from({ length: KEY_COUNT }, (_, j) =>
    decodeColumn(j + 1).map((B, i) => {
      // M_ij = B_ij - Σ_k a_k D_kij
      const M = B.subtract(sumProducts(magnitudes, D.map((share, k) => (isNegative[k] ? share[i][j].negate() : share[i][j]))));
      return M.toBytes();
    }),
  );
  return encodeField(A.map((_, i) => extractPayload(plaintexts.map((column) => column[i]))));
}

/** Verifies the segment of a share that covers the range, and returns its `D`. */
export function verifyShareSegment(networkId: Hex, { record, file, publicKeyShare }: ShareSource, A: Point[], { start, end }: Range): Point[][] {
  const context = new ChallengeState("petrel/v1/proof/decryption")
    .append(networkId, u64(record.round), record.input_root, record.list, u64(record.row_count), u64(start), u64(end));
  const segment = readBytes(file, getShareSize(start, SEGMENT_ROW_COUNT), getSegmentSize(end - start));
  return verifySegment(context, record.operator, publicKeyShare, A, segment);
}
