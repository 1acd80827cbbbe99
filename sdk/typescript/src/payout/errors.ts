/** The payout loop or its store refuses to go on. Nothing was stored. */
export class PayoutError extends Error {
  override name = "PayoutError";

  constructor(
    /**
     * The first row stops the loop or an abandonment, the second concerns one
     * submission, and the worker retries after those of the third. See docs/errors.md.
     */
    readonly code:
      | "abandoned" | "wrong_network" | "untrusted_issuer" | "uncharged_input" | "earlier_input" | "conflicting_amendments" | "rolled_back" | "still_publishing"
      | "expired" | "other_account" | "repeated_withdrawal" | "before_start" | "unrecorded_round" | "purged"
      | "store_busy" | "ranges_lost" | "payment_refused" | "payments_suspended",
    message: string,
    options?: ErrorOptions,
  ) {
    super(`${code}: ${message}`, options);
  }
}
