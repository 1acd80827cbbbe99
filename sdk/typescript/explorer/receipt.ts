// The form that finds withdrawals. It keeps each verdict current until it is final.

import { splitReceiptText } from "../src/protocol/receipt-text.js";
import type { Snapshot } from "./api.js";
import { createNotice, getElement, setContent } from "./dom.js";
import { createFixedVerdict, createVerdict, type Verdict } from "./verdict.js";

const MAX_ITEM_COUNT = 20;

let snapshot: Snapshot | undefined;
let submittedText: string | undefined;
let verdicts: Verdict[] | undefined;

/** All text that is no item, such as the rest of a mail, shares one verdict. */
function createVerdicts({ network }: Snapshot, text: string): Verdict[] {
  const created: Verdict[] = [];
  let hasOtherText = false;
  for (const item of splitReceiptText(text)) {
    if (item.kind === "unrecognized") hasOtherText = true;
    else if (created.length < MAX_ITEM_COUNT) created.push(createVerdict(network, item));
    else return [createFixedVerdict(["warning", `Only the first ${MAX_ITEM_COUNT} items are checked.`, "Paste the others separately."]), ...created];
  }
  if (created.length === 0) return [createVerdict(network, { kind: "unrecognized" })];
  return hasOtherText ? [...created, createFixedVerdict(["warning", "Other text was ignored.", "It has no complete submission ID or receipt."])] : created;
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
