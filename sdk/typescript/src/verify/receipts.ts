// Checks that receipts were honoured. That no submission is published twice is a check of every transcript.

import type { Client } from "../client/client.js";
import { check, getLabel, type Network, receiptSchema, type SubmissionId, VerificationError, verifyReceipt } from "../protocol/index.js";
import { splitReceiptText, type TextItem } from "../protocol/receipt-text.js";
import { AuditError } from "./audit-error.js";

const RECEIPT_MEMBERS = ["version", "round", "batch", "index", "path", "signatures"];

export class ReceiptSet {
  readonly receiptCount: number;
  readonly #unpublishedIds = new Set<SubmissionId>();
  readonly #checkedRounds = new Set<number>();

  /** Verifies the receipts in `text`. Throws an AuditError for an invalid one, and a plain Error if `text` is not a list of receipts. */
  constructor(network: Network, text: string) {
    let itemCount = 0;
    let firstFailure: AuditError | undefined;
    for (const item of splitReceiptText(text)) {
      const itemName = `item ${++itemCount} of --receipts`;
      const syntaxError = describeSyntaxError(item);
      if (syntaxError) throw new Error(`${itemName}: ${syntaxError}`);
      try {
        check(item.kind === "receipt", item.kind === "inconsistent" ? "it has two values for one member, such as submission_id" : "it is a result without a receipt");
        this.#unpublishedIds.add(verifyReceipt(network, item.value).submission_id);
      } catch (error) {
        if (!(error instanceof VerificationError)) throw error;
        firstFailure ??= new AuditError("invalid_receipt", `${itemName}: ${error.message}`);
      }
    }
    if (itemCount === 0) throw new Error("the file of --receipts has no receipt");
    if (firstFailure) throw firstFailure;
    this.receiptCount = itemCount;
  }

  /** Takes the verified input IDs of `round`, and throws if a receipt's two rounds have now both omitted it. */
  addRound(round: number, inputIds: Iterable<SubmissionId>): void {
    this.#checkedRounds.add(round);
    for (const id of inputIds) this.#unpublishedIds.delete(id);
    for (const id of this.#checkedRounds.has(round - 1) ? this.#unpublishedIds : []) {
      if (getLabel(id) === round - 1) throw createBrokenReceiptError(id);
    }
  }

  /** Looks up the receipts that the added rounds did not decide, and yields each round that has published one. The caller verifies and adds it. */
  async *findPublishingRounds(client: Client): AsyncGenerator<number> {
    for (const id of this.#unpublishedIds) {
      const lookup = await client.lookup({ networkId: client.network.network_id, id });
      if (lookup.status === "expired") throw createBrokenReceiptError(id);
      if (lookup.status === "published") yield lookup.round;
    }
  }

  /** Throws unless the added rounds have honoured every receipt. */
  checkRemainder(): void {
    for (const id of this.#unpublishedIds) {
      throw new AuditError("receipt_undecided", `submission ${id} needs rounds ${getLabel(id)} and ${getLabel(id) + 1}, which are not both published and checked`);
    }
  }
}

/** Returns undefined for an item that gets a verdict. A receipt that only lacks a member is invalid, as in `petrel verify`. */
function describeSyntaxError(item: TextItem): string | undefined {
  if (item.kind === "inconsistent" || item.isMissingReceipt) return undefined;
  if (item.kind !== "receipt") return item.kind === "incomplete" ? "it is truncated or not JSON" : "it is not a receipt";
  try {
    return void receiptSchema.parse(item.value, "receipt");
  } catch (error) {
    return RECEIPT_MEMBERS.every((name) => name in item.value) ? (error as Error).message : undefined;
  }
}

function createBrokenReceiptError(id: SubmissionId): AuditError {
  const label = getLabel(id);
  return new AuditError("receipt_broken", `a receipt was not honoured: submission ${id} is in neither round ${label} nor round ${label + 1}`);
}
