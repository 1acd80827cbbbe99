// Finds the receipts and submission IDs in text that a person saved or pasted.

import { type SubmissionId, submissionIdSchema } from "./submission-id.js";

/** One item of the text, unverified. A `problem` is an operator's refusal. */
export type TextItem =
  | { kind: "receipt" | "problem"; value: Record<string, unknown> }
  | { kind: "id"; id: SubmissionId }
  | { kind: "incomplete" | "unrecognized" };

/** The number of characters around an index that decide whether an item starts there. It bounds the work for each index. */
const CONTEXT_LENGTH = 128;

// These patterns apply to text without whitespace.

/** An object or a list of items, but not the `batch`, `path` or `signatures` of a receipt. */
const VALUE_START = /^(\[*\{(?!"(label|body|operator|signature)")|\[(\[|"\d+-))/;
/** A submission ID that is not the end of a JSON string. */
const BARE_ID_START = /^\d+-(0x)?[0-9a-f]{64}(?!"[,}])/i;
/** The name of the member that holds an item in a response of the batch API. */
const WRAPPER_END = /"(receipt|problem)":$/;
/** A member of a receipt other than its ID, a piece of a signature, or the brackets that close a receipt. */
const RECEIPT_PART = /"(round|batch|label|parent|root|index|path|signatures?|operator)":|"[0-9a-f]{64}|[0-9a-f]"\}|\}\]\}/;

/** A submission ID, with a line break allowed before each digit of its hash. */
const WRAPPED_ID = /\b\d{1,16}-(( ?\r?\n)?[0-9a-f]){64}(?![\w-])/gi;

/**
 * Splits text into items. It accepts bare submission IDs, JSON Lines, indented objects, JSON arrays and responses of the batch
 * API, in any mix, also after a mail program has wrapped or quoted them. A receipt that lacks its start, its end or both is one
 * `incomplete` item, and does not hide the items after it.
 */
export function* splitReceiptText(originalText: string): Generator<TextItem> {
  const document = tryParse(originalText.trim());
  if (typeof document === "object") return yield* classifyValue(document);
  let isAfterIncomplete = false;
  for (const { items, text } of splitSegments(removeQuoting(originalText))) {
    // A damaged receipt can span several segments.
    if (getContextAfter(text, 0).startsWith('{"version"')) isAfterIncomplete = false;
    for (const item of items) {
      if (item.kind !== "incomplete" || !isAfterIncomplete) yield item;
      isAfterIncomplete = item.kind === "incomplete";
    }
  }
}

/** Removes reply prefixes, soft line breaks and code fences, and restores quotation marks that were made typographic, escaped or doubled. */
function removeQuoting(text: string): string {
  const unquoted = text.replace(/^([ \t]*>)+ ?|=\r?\n|```json/gm, "").replace(/[“”„]/g, '"');
  const escapedQuote = /\{(\\"|"")\w/.exec(unquoted)?.[1];
  return escapedQuote ? unquoted.replaceAll(escapedQuote, '"') : unquoted;
}

/** Yields each JSON value and each stretch of text between two, with the items in it. */
function* splitSegments(text: string): Generator<{ items: TextItem[]; text: string }> {
  let truncatedListEnd = 0;
  for (let index = 0; index < text.length; ) {
    const start = findValueStart(text, index);
    const plainText = text.slice(index, start);
    yield { items: classifyPlainText(plainText), text: plainText };
    if (start === text.length) return;
    index = findValueEnd(text, start);
    const valueText = text.slice(start, index).replace(/\s+/g, (whitespace) => (whitespace === " " ? " " : ""));
    const value = tryParse(valueText);
    if (value === undefined && start >= truncatedListEnd && /^(\{"results":)?\[(?!\[)/.test(getContextAfter(text, start))) {
      // The complete elements of a truncated list still count, so the search continues inside it.
      truncatedListEnd = index;
      index = text.indexOf("[", start) + 1;
    } else {
      yield { items: value === undefined ? [{ kind: "incomplete" }] : classifyValue(value), text: valueText };
    }
  }
}

function removeWhitespace(text: string): string {
  return text.replace(/\s+/g, "");
}

function getContextAfter(text: string, index: number): string {
  return removeWhitespace(text.slice(index, index + CONTEXT_LENGTH));
}

/** Returns the first index from `start` at which an object or a list of items begins, or the length of `text`. */
function findValueStart(text: string, start: number): number {
  let index = start;
  while (index < text.length && !("{[".includes(text[index]) && VALUE_START.test(getContextAfter(text, index)))) index++;
  return index;
}

/** Returns the index after the bracket that closes the one at `start`, or the index of an earlier line that begins another item. */
function findValueEnd(text: string, start: number): number {
  const tokens = /\\.|["{}[\]\n]/g;
  let depth = 0;
  let isInString = false;
  tokens.lastIndex = start;
  for (let match; (match = tokens.exec(text)); ) {
    const [token] = match;
    if (token === '"') isInString = !isInString;
    if (!isInString && "{[".includes(token)) depth++;
    if (!isInString && "}]".includes(token)) depth--;
    if (depth === 0 || (token === "\n" && isItemStart(text, tokens.lastIndex))) return tokens.lastIndex;
  }
  return text.length;
}

/** Reports whether the line at `index` begins an item. Otherwise it continues a wrapped or indented one. */
function isItemStart(text: string, index: number): boolean {
  if (!/[{\d]/.test(text.charAt(index))) return false;
  const context = getContextAfter(text, index);
  if (!VALUE_START.test(context)) return BARE_ID_START.test(context);
  return !WRAPPER_END.test(removeWhitespace(text.slice(Math.max(0, index - CONTEXT_LENGTH), index)));
}

/** Classifies text outside any JSON value: lines with IDs, prose, or the remainder of a receipt that lacks its start. */
function classifyPlainText(text: string): TextItem[] {
  const unwrapped = text.replace(WRAPPED_ID, removeWhitespace);
  if (!RECEIPT_PART.test(removeWhitespace(text))) return unwrapped.split("\n").filter((line) => /[\p{L}\d]/u.test(line)).flatMap(parseIds);
  // The receipt's own ID gets no verdict, which would read as a verdict on the receipt.
  const bareIds = parseIds(unwrapped.replace(/"\d+-|[0-9a-f]{64}"/gi, " ")).filter(({ kind }) => kind === "id");
  return [...bareIds, { kind: "incomplete" }];
}

function tryParse(text: string): unknown {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

function classifyValue(value: unknown): TextItem[] {
  const list: unknown = Object(value).results ?? value;
  return (Array.isArray(list) ? list : [value]).flatMap(classifyElement);
}

function classifyElement(element: unknown): TextItem[] {
  if (typeof element === "string") return parseIds(element);
  const wrapper = Object(element) as Record<string, unknown>;
  const value = Object(wrapper.receipt ?? wrapper.problem ?? wrapper) as Record<string, unknown>;
  if ("batch" in value || "path" in value) return [{ kind: "receipt", value }];
  if ("code" in value) return [{ kind: "problem", value }];
  return parseIds(typeof value.submission_id === "string" ? value.submission_id : "");
}

/** Returns the submission IDs in a line, such as "receipt for ID" in a log. */
function parseIds(line: string): TextItem[] {
  const ids = line.match(/\b0*[1-9]\d{0,14}-(0x)?[0-9a-f]{64}\b/gi);
  return ids?.map((id) => ({ kind: "id", id: submissionIdSchema.parse(id, "the submission ID") })) ?? [{ kind: "unrecognized" }];
}
