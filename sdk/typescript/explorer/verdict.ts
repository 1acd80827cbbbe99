// The verdict on one pasted item. Every final verdict comes from the checks of src/protocol, not from the operator's claim.

import { getCutoffTime, getLabel, type Header, type Network, type ProvenStatus, type Receipt, selectRoster, type SubmissionId, verifyLookupProof, verifyReceipt } from "../src/protocol/index.js";
import type { TextItem } from "../src/protocol/receipt-text.js";
import { fetchJson, getTime, type Snapshot } from "./api.js";
import { type Content, createElement, createNotice, type Tone } from "./dom.js";
import { formatCount, formatError, formatSentence, formatTime } from "./format.js";
import { describeDelay, getPublicationDeadline, isOverdue } from "./progress.js";
import { formatRoute } from "./rounds.js";
import { getLastRound, getMinSize } from "./rules.js";

export interface Verdict {
  createElement(snapshot: Snapshot): HTMLElement;
  /** Asks the operator again if its answer can have changed. */
  refresh?(snapshot: Snapshot): Promise<void>;
}

type Lookup = ProvenStatus | { status: "loading" | "pending" | "unknown" } | { status: "failed" | "invalid_proof"; error: unknown };
type Message = [tone: Tone, title: string, ...detail: Content[]];

const ID_SYNTAX = "An ID is a round number, a hyphen and 64 hexadecimal digits.";
const MAX_QUOTE_LENGTH = 100;

export function createVerdict(network: Network, item: TextItem): Verdict {
  switch (item.kind) {
    case "id":
      return new SubmissionVerdict(item.id, undefined);
    case "ambiguous_id":
      return createAmbiguousVerdict(item.candidates);
    case "malformed_id":
      return createFixedVerdict(
        ["bad", "Incomplete or mistyped ID.", `It was not looked up. ${ID_SYNTAX} Copy it again from your wallet.`],
        item.text.length > MAX_QUOTE_LENGTH ? `${item.text.slice(0, MAX_QUOTE_LENGTH)}…` : item.text,
      );
    case "inconsistent":
      return describeInvalidReceipt("it has two values for one member, such as submission_id");
    case "receipt":
      try {
        const receipt = verifyReceipt(network, item.value);
        return new SubmissionVerdict(receipt.submission_id, receipt);
      } catch (error) {
        return describeInvalidReceipt(formatError(error));
      }
    case "problem":
      return createFixedVerdict(
        ["warning", "A refusal, not a receipt.", "The submission can still be published if an operator stored it. Check its ID to find out."],
        [item.value.code, item.value.detail, item.value.submission_id].filter((value) => typeof value === "string").join(": "),
      );
    case "incomplete":
      return createFixedVerdict(["bad", "Incomplete receipt.", "Part of it is missing or damaged. Copy it again, from the first { to the last }."]);
    case "unrecognized":
      return createFixedVerdict(["bad", "Not a submission ID or a receipt.", ID_SYNTAX]);
  }
}

export function createFixedVerdict(message: Message, technicalDetail?: string): Verdict {
  return { createElement: () => createNotice(...message, technicalDetail ? createElement("small", {}, technicalDetail) : "") };
}

/** A receipt does not name its network, so another network's fails only the checks that depend on the roster. */
function describeInvalidReceipt(cause: string): Verdict {
  const message: Message = /ack signature|batch source/.test(cause)
    ? ["bad", "Not signed by this network.", "The receipt belongs to another network, or was altered. Ask your wallet which network it uses."]
    : ["bad", "Damaged receipt.", "Its parts do not match each other. Copy it again from your wallet."];
  return createFixedVerdict(message, formatSentence(cause));
}

/** The hash of an ID covers its label, so a candidate that the network holds is the ID that the writer meant. The absence of one proves nothing. */
function createAmbiguousVerdict(candidates: SubmissionId[]): Verdict {
  const verdicts = candidates.map((id) => new SubmissionVerdict(id, undefined));
  const unresolved = createFixedVerdict(
    ["warning", "Not a submission ID as it stands.", "The text does not show where the ID starts or ends, and this operator holds no submission that fits. Paste the ID alone, on one line."],
    `Looked up: ${candidates.join(", ")}`,
  );
  const findVerdict = (...statuses: Lookup["status"][]): Verdict | undefined => verdicts.find(({ status }) => statuses.includes(status));
  return {
    refresh: async (snapshot) => void (await Promise.all(verdicts.map((verdict) => verdict.refresh(snapshot)))),
    createElement: (snapshot) => (findVerdict("published") ?? findVerdict("loading", "failed", "invalid_proof") ?? findVerdict("pending") ?? unresolved).createElement(snapshot),
  };
}

/** An absence proof exists for any ID with a past label, so it does not show that the user's submission has expired. */
function describeAbsence(headers: Header[]): Message {
  const [title, finding] = headers.length === 2
    ? [`Not in rounds ${headers[0].round} and ${headers[1].round}.`, "these rounds of this network, the only ones that can publish this ID, lack it"]
    : ["Not in this network.", "this network ends before the round in this ID"];
  const causes = "The ID has a typing error, or belongs to an earlier, later or other network, or the submission has expired.";
  return ["bad", title, `Signed headers prove that ${finding}. ${causes} Paste the receipt, if you have one.`];
}

class SubmissionVerdict implements Verdict {
  static #instanceCount = 0;
  readonly #linkId = `verdict-${SubmissionVerdict.#instanceCount++}`;
  #lookup: Lookup = { status: "loading" };
  /** The operator's latest round when `#lookup` was requested. */
  #checkedRound = 0;
  #isLoading = false;

  constructor(
    private readonly id: SubmissionId,
    private readonly receipt: Receipt | undefined,
  ) {}

  get status(): Lookup["status"] {
    return this.#lookup.status;
  }

  async refresh({ network, status: { latest_round } }: Snapshot): Promise<void> {
    const isCurrent = "proof" in this.#lookup || (this.#lookup.status === "pending" && this.#checkedRound === latest_round);
    if (isCurrent || this.#isLoading) return;
    this.#isLoading = true;
    this.#lookup = await fetchLookup(network, this.id);
    this.#checkedRound = latest_round;
    this.#isLoading = false;
  }

  createElement(snapshot: Snapshot): HTMLElement {
    const signers = this.receipt && `Valid receipt: ${this.receipt.signatures.length} of ${selectRoster(snapshot.network, this.receipt.round).operators.length} operators signed for submission `;
    return createNotice(...this.#describeLookup(snapshot), createElement("small", {}, signers ?? "Submission ", createElement("code", {}, this.id)));
  }

  #describeLookup(snapshot: Snapshot): Message {
    const lookup = this.#lookup;
    switch (lookup.status) {
      case "loading":
        return ["warning", "Checking…"];
      case "failed":
        return ["warning", "Status not checked.", `${formatSentence(formatError(lookup.error))} Retrying…`];
      case "invalid_proof":
        return ["bad", "This operator sent an invalid proof.", `Ask another operator. ${formatSentence(formatError(lookup.error))}`];
      case "published": {
        const link = createElement("a", { id: this.#linkId, href: formatRoute({ round: lookup.round }) }, `round ${lookup.round}`);
        const cutoff = formatTime(getCutoffTime(snapshot.network, lookup.round));
        return ["good", "Published.", "It is in ", link, `, which closed on ${cutoff}. Your browser checked the proof. The payout is now up to your wallet's provider.`];
      }
      case "expired":
        if (this.receipt) return ["bad", "Not honoured.", "Signed headers prove that it was never published. Keep the receipt: it proves a broken promise."];
        return describeAbsence(lookup.headers);
      default:
        return this.#describeWait(snapshot);
    }
  }

  #describeWait(snapshot: Snapshot): Message {
    const { network, status, isStale } = snapshot;
    if (isStale) return ["warning", "Status unknown.", "It was not published when this operator last answered. Ask another operator."];
    const label = getLabel(this.id);
    const nextRound = Math.max(label, this.#checkedRound + 1);
    const lastRound = getLastRound(snapshot, label);
    if (nextRound === label + 1 && lastRound === label && label < snapshot.finalRound) {
      const proofTime = formatTime(getPublicationDeadline(snapshot, nextRound));
      return ["warning", "No proof yet.", `Round ${label} was the last one of its key. The proof of the outcome follows by ${proofTime}.`];
    }
    if (nextRound > lastRound) return ["warning", "No proof yet.", "Its rounds are over, but this operator shows no proof of the outcome. Ask another operator."];
    const cutoff = getCutoffTime(network, nextRound);
    const closure = `round ${nextRound}, which ${getTime(snapshot) < cutoff ? "closes" : "closed"} on ${formatTime(cutoff)}`;
    const update = "This page updates by itself.";
    const isDisrupted = status.state !== "ready" || isOverdue(snapshot, status.latest_round + 1);
    if (this.#lookup.status === "unknown" && !this.receipt) {
      const outlook = isDisrupted ? `Another operator may. ${describeDelay(snapshot)}` : `If your wallet is still sending it, it can be in ${closure}.`;
      return ["warning", "Not received.", `This operator does not hold it. ${outlook} ${update}`];
    }
    const minSize = getMinSize(snapshot, lastRound) ?? 1;
    const condition = minSize > 1 ? ` if round ${lastRound} has fewer than the minimum of ${formatCount(minSize)} submissions` : "";
    const expiry = `Without a receipt, it can expire${condition}.`;
    if (isDisrupted) {
      const title = isOverdue(snapshot, nextRound) ? "Delayed." : "It may be delayed.";
      return ["warning", title, `It waits for ${closure}. ${describeDelay(snapshot)} ${this.receipt ? "The receipt stays valid." : expiry} ${update}`];
    }
    const limit = `${formatTime(getPublicationDeadline(snapshot, lastRound))} (round ${lastRound})`;
    const promise = this.receipt ? `and at the latest by ${limit}.` : `and its outcome is certain by ${limit}. ${expiry}`;
    return ["warning", "Not published yet.", `It is expected with ${closure}, ${promise} ${update}`];
  }
}

async function fetchLookup(network: Network, id: SubmissionId): Promise<Lookup> {
  let proof: unknown;
  try {
    const document = await fetchJson<{ status: string; proof?: unknown }>(`v1/submissions/${id}`);
    proof = document.proof;
    return proof === undefined ? { status: document.status === "unknown" ? "unknown" : "pending" } : verifyLookupProof(network, id, proof);
  } catch (error) {
    return { status: proof === undefined ? "failed" : "invalid_proof", error };
  }
}
