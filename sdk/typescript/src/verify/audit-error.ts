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

export function createPrunedError(round: number, cause: Error): AuditError {
  const message = `the operators have pruned the transcript of round ${round}: read it from a mirror`;
  return new AuditError("pruned", message, { cause });
}
