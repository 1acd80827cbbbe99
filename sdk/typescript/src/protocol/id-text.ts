// Finds the submission IDs in prose, also after a mail program has wrapped them.

import { parseSubmissionId, type SubmissionId } from "./submission-id.js";

/**
 * The text does not determine an `ambiguous_id`: its writer can have meant any of `candidates`, or none.
 * The `text` of a `malformed_id` resembles an ID, but no reading of it is one.
 */
export type IdItem =
  | { kind: "id"; id: SubmissionId }
  | { kind: "ambiguous_id"; candidates: SubmissionId[] }
  | { kind: "malformed_id"; text: string; hasLabel: boolean };

/** An ID with the range of its characters. */
export interface IdMatch {
  item: IdItem;
  start: number;
  end: number;
}

const LINE_BREAK = String.raw`(?:[^\S\n]*\n[^\S\r\n]*)?`;
/** Numbers before the label that can be its first digits. The end of a date or a time cannot. */
const LABEL_PREFIX = String.raw`(?<!\d[-:./])[1-9]\d{0,14}\s{1,16}(?:\d{1,15}\s{1,16})?`;
const ID_PATTERN = new RegExp(
  String.raw`\b(${LABEL_PREFIX})?(\d{1,16})${LINE_BREAK}-(?:0x)?((?:${LINE_BREAK}[0-9a-f]){64})(?!\w|-${LINE_BREAK}[0-9a-f]{4})`,
  "gi",
);
/** Fewer digits at the start of a line can be a list number, a date or a word. */
const MIN_CONTINUATION_LENGTH = 9;

/** A word, with the label and the dash before it, if any. A group of a UUID is no label. */
const WORD_PATTERN = /((?<![\p{L}\d]-?)\d{1,16}\s{0,16}[\p{Pd}−_]\s{0,16})?([\p{L}\d]+)/gu;
/** Whitespace, with at most one mistyped character, between two parts of a hash. */
const HASH_GAP = /^\s*(\S\s*)?$/;
const MAX_GAP_LENGTH = 80;
/** The 64 digits of a hash, and a few that were typed twice. */
const MAX_HASH_LENGTH = 68;
/** From this length, a word of hexadecimal digits resembles a hash. After a label, 8 suffice, as in "42-9f86d081…". */
const MIN_HASH_LENGTH = 24;
const ABBREVIATED_HASH = /^(?=\d*[a-f])[0-9a-f]{8}/i;

/** Yields the IDs and everything that resembles one, in the order of `text`. */
export function* findIds(text: string): Generator<IdMatch> {
  let start = 0;
  for (const match of findWellFormedIds(text)) {
    yield* findMalformedIds(text.slice(start, match.start), start);
    yield match;
    start = match.end;
  }
  yield* findMalformedIds(text.slice(start), start);
}

function isMostlyHexadecimal(word: string): boolean {
  return word.replace(/[0-9a-f]/gi, "").length <= word.length / 5;
}

/** Joins consecutive hexadecimal words, so that a wrapped ID is one match. `offset` is added to each range. */
function* findMalformedIds(text: string, offset: number): Generator<IdMatch> {
  const groups: { start: number; end: number; hasLabel: boolean; firstWord: string; hashLength: number }[] = [];
  for (const { 0: match, 1: label, 2: word, index: start } of text.matchAll(WORD_PATTERN)) {
    if (!isMostlyHexadecimal(word)) continue;
    const end = start + match.length;
    const last = groups.at(-1);
    const canContinue = last && !label && start - last.end <= MAX_GAP_LENGTH;
    if (canContinue && last.hashLength + word.length <= MAX_HASH_LENGTH && HASH_GAP.test(text.slice(last.end, start))) {
      last.end = end;
      last.hashLength += word.length;
    } else if (label || word.length >= MIN_HASH_LENGTH) {
      groups.push({ start, end, hasLabel: Boolean(label), firstWord: word, hashLength: word.length });
    }
  }
  for (const { start, end, hasLabel, firstWord, hashLength } of groups) {
    if (hashLength < MIN_HASH_LENGTH && !ABBREVIATED_HASH.test(firstWord)) continue;
    const item: IdItem = { kind: "malformed_id", text: text.slice(start, end).replace(/\s+/g, " "), hasLabel };
    yield { item, start: offset + start, end: offset + end };
  }
}

function* findWellFormedIds(text: string): Generator<IdMatch> {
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
