// Checks that receipts were honoured. That no submission is published twice is a check of every transcript.

import type { Client } from "../client/client.js";
import { check, getLabel, type Network, type SubmissionId, VerificationError, verifyReceipt } from "../protocol/index.js";
import { splitReceiptText } from "../protocol/receipt-text.js";
import { AuditError } from "./audit-error.js";

export class ReceiptSet {
  readonly receiptCount: number = 0;
  readonly #unpublishedIds = new Set<SubmissionId>();
  readonly #checkedRounds = new Set<number>();

  /** Verifies the receipts in `text`. Throws an AuditError unless there are some, and all are valid. */
  constructor(network: Network, text: string) {
    try {
      for (const item of splitReceiptText(text)) {
        check(item.kind !== "inconsistent", "it has two values for one member, such as submission_id");
        check(item.kind === "receipt", item.kind === "incomplete" ? "it is truncated or not JSON" : "it is not a receipt");
        this.#unpublishedIds.add(verifyReceipt(network, item.value).submission_id);
        this.receiptCount++;
      }
      check(this.receiptCount > 0, "the file has no receipt");
    } catch (error) {
      throw error instanceof VerificationError ? new AuditError("invalid_receipt", `item ${this.receiptCount + 1} of --receipts: ${error.message}`) : error;
    }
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

function createBrokenReceiptError(id: SubmissionId): AuditError {
  const label = getLabel(id);
  return new AuditError("receipt_broken", `a receipt was not honoured: submission ${id} is in neither round ${label} nor round ${label + 1}`);
}
