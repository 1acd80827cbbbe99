// The form that finds withdrawals. It keeps each verdict current until it is final.

import { splitReceiptText } from "../src/protocol/receipt-text.js";
import type { Snapshot } from "./api.js";
import { createNotice, getElement, setContent } from "./dom.js";
import { createVerdict, type Verdict } from "./verdict.js";

const MAX_ITEM_COUNT = 20;

let snapshot: Snapshot | undefined;
let submittedText: string | undefined;
let verdicts: Verdict[] | undefined;

function createVerdicts({ network }: Snapshot, text: string): Verdict[] {
  const created: Verdict[] = [];
  for (const item of splitReceiptText(text)) {
    if (created.length === MAX_ITEM_COUNT) {
      return [{ createElement: () => createNotice("warning", `Only the first ${MAX_ITEM_COUNT} items are checked.`, "Paste the others separately.") }, ...created];
    }
    created.push(createVerdict(network, item));
  }
  return created.length > 0 ? created : [createVerdict(network, { kind: "unrecognized" })];
}

function renderVerdicts(): void {
  const current = snapshot;
  if (current) setContent("receipt-result", ...(verdicts ?? []).map((verdict) => verdict.createElement(current)));
  else setContent("receipt-result", ...(submittedText === undefined ? [] : [createNotice("warning", "Not checked yet.", "The network file has not loaded.")]));
}

export function updateVerdicts(current: Snapshot | undefined): void {
  if (current?.network !== snapshot?.network) verdicts = undefined;
  snapshot = current;
  if (current && submittedText !== undefined) {
    verdicts ??= createVerdicts(current, submittedText);
    for (const verdict of verdicts) void verdict.refresh?.(current).then(renderVerdicts);
  }
  renderVerdicts();
}

function setSubmittedText(text: string | undefined): void {
  submittedText = text;
  verdicts = undefined;
  updateVerdicts(snapshot);
}

export function attachReceiptForm(): void {
  const input = getElement("receipt-text") as HTMLTextAreaElement;
  getElement("receipt-shortcut").addEventListener("click", () => input.focus());
  // A verdict must not stay beside text that it does not describe.
  input.addEventListener("input", () => setSubmittedText(undefined));
  getElement("receipt-form").addEventListener("submit", (event) => {
    event.preventDefault();
    setSubmittedText(input.value);
    getElement("receipt-result").firstElementChild?.scrollIntoView({ block: "center" });
  });
}
