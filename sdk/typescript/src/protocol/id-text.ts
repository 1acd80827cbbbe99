// Finds the submission IDs in prose, also after a mail program has wrapped them.

import { parseSubmissionId, type SubmissionId } from "./submission-id.js";

/** The text does not determine an `ambiguous_id`: its writer can have meant any of `candidates`, or none. */
export type IdItem = { kind: "id"; id: SubmissionId } | { kind: "ambiguous_id"; candidates: SubmissionId[] };

/** An ID with the range of its characters. */
export interface IdMatch {
  item: IdItem;
  start: number;
  end: number;
}

const LINE_BREAK = String.raw`(?: ?\r?\n)?`;
/** Numbers before the label that can be its first digits. The end of a date or a time cannot. */
const LABEL_PREFIX = String.raw`(?<!\d[-:./])[1-9]\d{0,14}\s{1,16}(?:\d{1,15}\s{1,16})?`;
const ID_PATTERN = new RegExp(
  String.raw`\b(${LABEL_PREFIX})?(\d{1,16})${LINE_BREAK}-(?:0x)?((?:${LINE_BREAK}[0-9a-f]){64})(?!\w|-${LINE_BREAK}[0-9a-f]{4})`,
  "gi",
);
/** Fewer digits at the start of a line can be a list number, a date or a word. */
const MIN_CONTINUATION_LENGTH = 9;

export function* findIds(text: string): Generator<IdMatch> {
  const textEnd = text.trimEnd().length;
  for (const { 0: match, 1: prefix = "", 2: label, 3: hash, index: start } of text.matchAll(ID_PATTERN)) {
    const end = start + match.length;
    const labels = [label];
    for (const digits of prefix.match(/\d+/g)?.reverse() ?? []) labels.push(digits + labels[labels.length - 1]);
    // In quoted-printable text, these digits encode a space, a tab or a quotation mark.
    if (text[start - 1] === "=") labels.push(labels[labels.length - 1].replace(/^(20|09|22)/, ""));
    const hashLines = hash.split(/\s+/);
    const validLabels = labels.filter((digits) => digits.length <= 16 && /^0*[1-9]\d{0,14}$/.test(digits));
    const candidates = [...new Set(validLabels.map((digits) => parseSubmissionId(`${digits}-${hashLines.join("")}`)))];
    const isCertain = candidates.length === 1 && (end === textEnd || hashLines[hashLines.length - 1].length >= MIN_CONTINUATION_LENGTH);
    if (candidates.length > 0) yield { item: isCertain ? { kind: "id", id: candidates[0] } : { kind: "ambiguous_id", candidates }, start, end };
  }
}
