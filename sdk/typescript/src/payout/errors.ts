/** The payout loop or its store refuses to go on. Nothing was stored. */
export class PayoutError extends Error {
  override name = "PayoutError";

  constructor(
    /** `expired` and `other_account` refuse one charge. The others need a person; see docs/integration.md. */
    readonly code: "abandoned" | "wrong_network" | "untrusted_issuer" | "uncharged_input" | "conflicting_amendments" | "expired" | "other_account",
    message: string,
  ) {
    super(`${code}: ${message}`);
  }
}
