// Finds the receipts and submission IDs in text that a person saved or pasted.

import { type SubmissionId, submissionIdSchema } from "./submission-id.js";

/** One item of the text, unverified. A `problem` is an operator's refusal. */
export type TextItem =
  | { kind: "receipt" | "problem"; value: Record<string, unknown> }
  | { kind: "id"; id: SubmissionId }
  | { kind: "incomplete" | "unrecognized" };

/** A string, which a line break also ends, or a bracket, or a line break. */
const JSON_TOKEN = /"(?:[^"\\\n]|\\.)*"?|[{}[\]\n]/g;
/** The start of a line that begins another item: an unindented object or a bare submission ID. */
const ITEM_START = /\{|\d+-/y;

/**
 * Splits text into items. It accepts bare submission IDs, JSON Lines, indented objects, JSON arrays
 * and responses of the batch API, in any mix. A truncated item does not hide the lines after it.
 */
export function* splitReceiptText(text: string): Generator<TextItem> {
  const document = tryParse(text.trim());
  if (typeof document === "object") return yield* classifyValue(document);
  const fragments = /[{[]|[^\s,;{[\]][^\n{[]*/g;
  for (let match; (match = fragments.exec(text)); ) {
    if (match[0] !== "{" && match[0] !== "[") {
      yield* classifyValue(match[0]);
      continue;
    }
    const end = findValueEnd(text, match.index);
    const value = tryParse(text.slice(match.index, end));
    // The complete elements of a truncated list still count, so the search continues inside it.
    const listStart = value === undefined && /^(\{\s*"results"\s*:\s*)?\[(?=\s*(\{\s*"(?!results)|"|$))/.exec(text.slice(match.index, end));
    fragments.lastIndex = listStart ? match.index + listStart[0].length : end;
    if (value !== undefined) yield* classifyValue(value);
    else if (!listStart) yield { kind: "incomplete" };
  }
}

/** Returns the index after the bracket that closes the one at `start`, or the index at which another item begins first. */
function findValueEnd(text: string, start: number): number {
  let depth = 0;
  JSON_TOKEN.lastIndex = start;
  for (let match; (match = JSON_TOKEN.exec(text)); ) {
    const [token] = match;
    ITEM_START.lastIndex = JSON_TOKEN.lastIndex;
    if (token === "{" || token === "[") depth++;
    if (token === "}" || token === "]") depth--;
    if (depth === 0 || (token === "\n" && ITEM_START.test(text))) return JSON_TOKEN.lastIndex;
  }
  return text.length;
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
