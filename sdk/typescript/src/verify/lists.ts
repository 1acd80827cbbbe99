// "Lists" in docs/spec.md. A list is read by columns, whatever the layout of its file.

import { CIPHERTEXT_SIZE, ELEMENT_SIZE, type Hex, KEY_COUNT, SUBMISSION_SIZE } from "../protocol/index.js";
import { decodeSodiumPoints } from "../node/sodium-group.js";
import { checkFileSize, computeContentHash, iterateRows, type Range, readBytes, type TranscriptFile } from "./files.js";

/** The offset of the ciphertext in a submission. */
const CIPHERTEXT_OFFSET = 9;

/** Points in a file. That of row `i` starts at byte `offset + stride * i`. */
export interface Column {
  file: TranscriptFile;
  offset: number;
  stride: number;
}

/** Returns the columns of a file that has `columnCount` consecutive points at `offset` in each row. */
export function getRowMajorColumns(file: TranscriptFile, columnCount = KEY_COUNT + 1, rowSize = ELEMENT_SIZE * columnCount, offset = 0): Column[] {
  return Array.from({ length: columnCount }, (_, j) => ({ file, offset: offset + ELEMENT_SIZE * j, stride: rowSize }));
}

export function getColumnMajorColumns(file: TranscriptFile, rowCount: number, columnCount = KEY_COUNT + 1): Column[] {
  return Array.from({ length: columnCount }, (_, j) => ({ file, offset: ELEMENT_SIZE * rowCount * j, stride: ELEMENT_SIZE }));
}

/** Returns the columns of `L_0`, whose rows are inside submissions.bin. */
export function getInputColumns(submissions: TranscriptFile): Column[] {
  return getRowMajorColumns(submissions, KEY_COUNT + 1, SUBMISSION_SIZE, CIPHERTEXT_OFFSET);
}

/** Returns the concatenated encodings of a non-empty range of rows. */
export function readColumn({ file, offset, stride }: Column, { start, end }: Range, elementSize = ELEMENT_SIZE): Uint8Array {
  const bytes = readBytes(file, offset + stride * start, stride * (end - start - 1) + elementSize);
  return Buffer.concat(Array.from({ length: end - start }, (_, i) => bytes.subarray(stride * i, stride * i + elementSize)));
}

/** Returns the `ContentHash` of the column-major bytes of a list. */
export function hashColumns(columns: readonly Column[], rowCount: number): Hex {
  return computeContentHash(ELEMENT_SIZE * columns.length * rowCount, (chunk) =>
    Buffer.concat(columns.flatMap((column, j) => {
      const start = Math.max(chunk.start / ELEMENT_SIZE - rowCount * j, 0);
      const end = Math.min(chunk.end / ELEMENT_SIZE - rowCount * j, rowCount);
      return start < end ? [readColumn(column, { start, end })] : [];
    })),
  );
}

/** Requires a file of `rowCount` rows of `rowSize` bytes, in which every point decodes. */
export function checkListEncoding(file: TranscriptFile, rowCount: number, rowSize = CIPHERTEXT_SIZE): void {
  checkFileSize(file, rowSize * rowCount);
  for (const row of iterateRows(file, rowSize)) decodeSodiumPoints(row);
}
