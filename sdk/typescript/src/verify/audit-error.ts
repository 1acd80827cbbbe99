/** A failed check of an audit, other than an invalid transcript or a fork. */
export class AuditError extends Error {
  override name = "AuditError";

  constructor(
    readonly failureClass: "wrong_round" | "stale_mirror" | "pruned" | "untrusted_issuer" | "invalid_receipt" | "receipt_broken" | "receipt_undecided",
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}
