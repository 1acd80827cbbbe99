/** A refusal by a device, a back end or a token store. docs/errors.md lists the codes. */
export class TokenError extends Error {
  override name = "TokenError";

  constructor(
    /** The first row is a device's, the second a back end's, and the third a worker's. */
    readonly code:
      | "repeated_recipient"
      | "wrong_key"
      | "unpaid_output"
      | "attempt_expired"
      | "signature_refused"
      | "epoch_not_on_sale"
      | "epoch_retired"
      | "no_purchase"
      | "other_account"
      | "missing_keys"
      | "epoch_overdrawn"
      | "unfinished_withdrawals"
      | "tokens_outstanding",
    message: string,
    options?: ErrorOptions,
  ) {
    super(`${code}: ${message}`, options);
  }
}
