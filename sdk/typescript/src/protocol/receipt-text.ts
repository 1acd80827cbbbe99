// Finds the receipts and submission IDs in text that a person saved or pasted.

import { hexToBytes } from "@noble/hashes/utils.js";
import { findIds, type IdItem, type IdMatch } from "./id-text.js";

/** One item of the text, unverified. A `problem` is an operator's refusal, and an `inconsistent` receipt has two values for one member. */
export type TextItem = (
  | { kind: "receipt" | "problem"; value: Record<string, unknown> }
  | IdItem
  | { kind: "incomplete" | "inconsistent" | "unrecognized" }
) & {
  /** The item is a result without a receipt, in a batch response or in the output of `petrel submit`. */
  isMissingReceipt?: boolean;
};

/** The number of characters around an index that decide whether an item starts there. It bounds the work for each index. */
const CONTEXT_LENGTH = 128;

// These patterns apply to text without whitespace.

/** An object or a list of items, but not the `batch`, `path` or `signatures` of a receipt. */
const VALUE_START = /^(\[*\{(?=["{}]|$)(?!"(label|body|operator|signature)")|\[(\[|"\d+-))/;
/** A submission ID that is not the end of a JSON string. */
const BARE_ID_START = /^\d+-(0x)?[0-9a-f]{64}(?!"[,}])/i;
/** The name of the member that holds an item in a response of the batch API. */
const WRAPPER_END = /"(receipt|problem)":$/;
/** A member of a receipt other than its ID, a piece of a signature, or the brackets that close a receipt. */
const RECEIPT_PART = /"(round|batch|label|parent|root|index|path|signatures?|operator)":|"[0-9a-f]{64}|[0-9a-f]"\}|\}\]\}/;
/** The end of the signatures, any further members, and the brace that closes a receipt. */
const RECEIPT_END = /\}\s*\][^{}]{0,256}\}/g;

/**
 * Splits text into items. It accepts bare submission IDs, JSON Lines, indented objects, JSON arrays and responses of the batch
 * API, in any mix, also after a mail program has wrapped or quoted them. A receipt that lacks its start, its end or both is one
 * `incomplete` item, and does not hide the items after it.
 */
export function* splitReceiptText(originalText: string): Generator<TextItem> {
  const document = tryParse(originalText.trim());
  if (typeof document === "object") return yield* classifyJson(originalText.trim(), document);
  let isAfterIncomplete = false;
  for (const { items, text } of splitSegments(removeQuoting(originalText))) {
    // A damaged receipt can span several segments.
    if (getContextAfter(text, 0).startsWith('{"version"')) isAfterIncomplete = false;
    for (const item of items) {
      if (item.kind !== "incomplete" || !isAfterIncomplete) yield item;
      isAfterIncomplete = item.kind === "incomplete";
    }
    if (text.search(RECEIPT_END) >= 0) isAfterIncomplete = false;
  }
}

/** Decodes text that has a soft line break or an encoded UTF-8 sequence. Digits that can belong to a label, as in "id=2011-", are left to findIds. */
function decodeQuotedPrintable(text: string): string {
  if (!/=\r?\n|=[C-F][0-9A-F]=[89AB][0-9A-F]/.test(text)) return text;
  const decodeEscapes = (escapes: string): string => new TextDecoder().decode(hexToBytes(escapes.replaceAll("=", "")));
  return text.replace(/=\r?\n/g, "").replace(/(=(?!\d{2,18}-)[0-7][0-9A-F]|=[C-F][0-9A-F](=[89AB][0-9A-F]){1,3})/g, decodeEscapes);
}

/** Removes reply prefixes, transfer encoding, invisible characters and code fences, and restores quotation marks that were made typographic, escaped or doubled. */
function removeQuoting(text: string): string {
  const unquoted = decodeQuotedPrintable(text.replace(/^([ \t]*>)+ ?|```json/gm, "")).replace(/\p{Cf}/gu, "").replace(/[“”„]/g, '"');
  const escapedQuote = /\{(\\"|"")\w/.exec(unquoted)?.[1];
  return escapedQuote ? unquoted.replaceAll(escapedQuote, '"') : unquoted;
}

/** Yields each JSON value and each stretch of text between two, with the items in it. */
function* splitSegments(text: string): Generator<{ items: TextItem[]; text: string }> {
  let truncatedListEnd = 0;
  for (let index = 0; index < text.length; ) {
    const start = findValueStart(text, index);
    for (const plainText of splitAfterReceipts(text.slice(index, start))) yield { items: classifyPlainText(plainText), text: plainText };
    if (start === text.length) return;
    index = findValueEnd(text, start);
    const valueText = text.slice(start, index).replace(/\s+/g, (whitespace) => (whitespace === " " ? " " : ""));
    const value = tryParse(valueText);
    if (value === undefined && start >= truncatedListEnd && /^(\{"results":)?\[(?!\[)/.test(getContextAfter(text, start))) {
      // The complete elements of a truncated list still count, so the search continues inside it.
      truncatedListEnd = index;
      index = text.indexOf("[", start) + 1;
    } else {
      yield { items: value === undefined ? [{ kind: "incomplete" }, ...findBareIds(text.slice(start, index)).map(({ item }) => item)] : classifyJson(valueText, value), text: valueText };
    }
  }
}

/** Separates consecutive receipts that lack their starts. */
function splitAfterReceipts(text: string): string[] {
  const starts = [0, ...Array.from(text.matchAll(RECEIPT_END), (match) => match.index + match[0].length)];
  return starts.map((start, index) => text.slice(start, starts[index + 1]));
}

function removeWhitespace(text: string): string {
  return text.replace(/\s+/g, "");
}

function getContextBefore(text: string, index: number): string {
  return removeWhitespace(text.slice(Math.max(0, index - CONTEXT_LENGTH), index));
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
  return !WRAPPER_END.test(getContextBefore(text, index));
}

/** Classifies text outside any JSON value: lines with IDs, prose, or the remainder of a receipt that lacks its start. */
function classifyPlainText(text: string): TextItem[] {
  const ids = findBareIds(text);
  return [...ids, undefined].flatMap((id, index): TextItem[] => {
    const precedingText = text.slice(ids[index - 1]?.end ?? 0, id?.start);
    const otherLines = precedingText.split("\n").slice(index > 0 ? 1 : 0, id && -1).filter((line) => /[\p{L}\d]/u.test(line));
    const items: TextItem[] = RECEIPT_PART.test(removeWhitespace(precedingText)) ? [{ kind: "incomplete" }] : otherLines.map(() => ({ kind: "unrecognized" }));
    return id ? [...items, id.item] : items;
  });
}

/** Omits the ID inside a damaged receipt, because a verdict on it would read as one on the receipt. */
function findBareIds(text: string): IdMatch[] {
  const hasReceipt = text.startsWith("{") || RECEIPT_PART.test(removeWhitespace(text));
  const isMember = ({ start, end }: IdMatch): boolean =>
    getContextBefore(text, start).endsWith('":"') || (text[end] === '"' && getContextAfter(text, end).startsWith('","round"'));
  return [...findIds(text)].filter((match) => !(hasReceipt && (isMember(match) || isBareHash(match.item))));
}

/** JSON documents have many hashes that are no part of an ID. */
function isBareHash(item: TextItem): boolean {
  return item.kind === "malformed_id" && !item.hasLabel;
}

function tryParse(text: string): unknown {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

/** JSON.parse keeps the last of two members with one name, whereas a person reads the first. */
function classifyJson(text: string, value: unknown): TextItem[] {
  const items = classifyValue(value);
  return hasRepeatedName(text) ? items.map((item) => (item.kind === "receipt" ? { kind: "inconsistent" } : item)) : items;
}

/** Reports whether an object in valid JSON `text` has two names that are equal up to letter case. */
function hasRepeatedName(text: string): boolean {
  const openObjects: Set<string>[] = [];
  for (const [token, name, colon] of text.matchAll(/("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]/g)) {
    if (token === "{") openObjects.push(new Set());
    if (token === "}") openObjects.pop();
    const names = openObjects[openObjects.length - 1];
    if (colon && names.size === names.add(JSON.parse(name).toUpperCase()).size) return true;
  }
  return false;
}

function classifyValue(value: unknown): TextItem[] {
  const list: unknown = Object(value).results ?? value;
  return (Array.isArray(list) ? list : [value]).flatMap(classifyElement);
}

function classifyElement(element: unknown): TextItem[] {
  if (typeof element === "string") return listItems(findIds(element));
  const wrapper = Object(element) as Record<string, unknown>;
  const value = Object(wrapper.receipt ?? wrapper.problem ?? wrapper) as Record<string, unknown>;
  if ("batch" in value || "path" in value) {
    const shownIds = [wrapper.submission_id ?? value.submission_id, value.submission_id].map((id) => JSON.stringify(id)?.toLowerCase());
    return [shownIds[0] === shownIds[1] ? { kind: "receipt", value } : { kind: "inconsistent" }];
  }
  if ("code" in value) return [{ kind: "problem", value, isMissingReceipt: "problem" in wrapper }];
  const matches = typeof value.submission_id === "string"
    ? findIds(value.submission_id)
    : listStrings(value).flatMap((text) => [...findIds(text)].filter(({ item }) => !isBareHash(item)));
  return listItems(matches).map((item) => ({ ...item, isMissingReceipt: "published_round" in value }));
}

/** Returns the names and the strings in `document`, level by level. Recursion would overflow the stack on deep nesting. */
function listStrings(document: unknown): string[] {
  const values = [document];
  for (const value of values) {
    if (typeof value === "object") for (const entry of Object.entries(value ?? {})) values.push(...entry);
  }
  return values.filter((value) => typeof value === "string");
}

function listItems(matches: Iterable<IdMatch>): TextItem[] {
  const items = Array.from(matches, ({ item }) => item);
  return items.length > 0 ? items : [{ kind: "unrecognized" }];
}
