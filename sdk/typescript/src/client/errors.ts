import type { Header } from "../protocol/index.js";
import { quoteText } from "../protocol/json.js";

const HTTP_STATUSES = {
  invalid_submission: 400,
  invalid_request: 400,
  unauthorized: 403,
  not_found: 404,
  method_not_allowed: 405,
  expired: 410,
  pruned: 410,
  too_large: 413,
  too_early: 425,
  overloaded: 429,
  round_full: 429,
  internal: 500,
  no_quorum: 503,
  recovering: 503,
};

/** The `code` of an operator's refusal. */
export type ProblemCode = keyof typeof HTTP_STATUSES;

/**
 * Besides refusals: `unreachable` is a failed connection, a stalled response or a gateway error,
 * and `invalid_response` is a response that is malformed or fails verification.
 */
export type ErrorCode = ProblemCode | "unreachable" | "invalid_response";

function isProblemCode(code: unknown, httpStatus: number): code is ProblemCode {
  return typeof code === "string" && HTTP_STATUSES[code as ProblemCode] === httpStatus;
}

/** The counts of an `awaiting_submissions` refusal: a label gets receipts only once it has `minRoundSize` submissions. */
export interface Shortfall {
  submissionCount: number;
  minRoundSize: number;
}

/** One operator's failure to give a valid answer. */
export class OperatorError extends Error {
  override name = "OperatorError";
  readonly retryAfterSeconds: number;
  readonly shortfall: Shortfall | undefined;

  constructor(
    readonly code: ErrorCode,
    detail: string,
    options: { cause?: unknown; retryAfterSeconds?: number; shortfall?: Shortfall } = {},
  ) {
    super(`${code}: ${detail}`, options);
    this.retryAfterSeconds = options.retryAfterSeconds ?? 0;
    this.shortfall = options.shortfall;
  }

  /** The operator is down or malicious. */
  get isOperatorFault(): boolean {
    return this.code === "unreachable" || this.code === "invalid_response";
  }

  /** The operator says that the same request can succeed later. */
  get isRetryable(): boolean {
    return [425, 429, 503].some((httpStatus) => isProblemCode(this.code, httpStatus));
  }

  /** The operator refuses the request itself, for good. */
  get isRefusal(): boolean {
    return this.isFinal && !this.isOperatorFault && this.code !== "internal";
  }

  /** Asking this operator again would get the same answer. */
  get isFinal(): boolean {
    return this.code !== "unreachable" && !this.isRetryable;
  }
}

/** A server that is no operator, such as a mirror, has no such file. */
export class MissingFileError extends OperatorError {}

/** HTTP 403, which is also how an object store answers for a missing object, unless the reader may list the bucket. */
export class ForbiddenError extends OperatorError {}

/** A response without a problem document after which the same request can succeed. */
export class RefusalError extends OperatorError {
  constructor(readonly status: number, readonly delaySeconds: number) {
    super("unreachable", `HTTP ${status}`);
  }
}

/** A response is longer than its limit. */
export class OversizeError extends OperatorError {}

/** A failure of this machine, such as a full disk. It ends a request, and blames no operator. */
export class LocalError extends Error {
  override name = "LocalError";
}

/** Any other error of an attempt means that the response failed verification. */
export function toOperatorError(cause: unknown): OperatorError {
  return cause instanceof OperatorError ? cause : new OperatorError("invalid_response", String(cause), { cause });
}

/** Returns the refusal in a problem document, or undefined if the document is not a valid one. */
export function parseProblem(document: Record<string, unknown>, httpStatus: unknown, retryAfter: unknown): OperatorError | undefined {
  const { code, detail, reason, submission_count, min_round_size } = document;
  if (!isProblemCode(code, Number(httpStatus))) return undefined;
  const retryAfterSeconds = Number(retryAfter) || 0;
  if (code !== "overloaded" || reason !== "awaiting_submissions") return new OperatorError(code, quoteText(String(detail), 200), { retryAfterSeconds });
  const shortfall = { submissionCount: Number(submission_count ?? 0), minRoundSize: Number(min_round_size) };
  const explanation =
    `awaiting_submissions: the round has ${shortfall.submissionCount} of the ${shortfall.minRoundSize} submissions that it needs to hide their senders. ` +
    "Send the same bytes again later: they can still be published, once";
  return new OperatorError(code, explanation, { retryAfterSeconds, shortfall });
}

/** The last error of one operator for a request. */
export interface Failure {
  operator: number;
  error: OperatorError;
}

/** No operator gave a valid answer. This never proves that a submission will not be published. */
export class RequestError extends Error {
  override name = "RequestError";
  /** The most frequent refusal, otherwise `invalid_response`, otherwise `unreachable`. */
  readonly code: ErrorCode;
  /** Set, with both counts, if `code` is `overloaded` because the label has fewer than `min_round_size` submissions. */
  readonly reason?: "awaiting_submissions";
  readonly submissionCount?: number;
  readonly minRoundSize?: number;
  /** In roster order. */
  readonly failures: Failure[];

  constructor(
    failures: readonly Failure[],
    /** Operators were still inviting retries when `retryTimeoutMs` ran out. */
    readonly isTimeout: boolean,
  ) {
    const sorted = [...failures].sort((a, b) => a.operator - b.operator);
    const getCause = ({ error }: Failure): string => (error.shortfall ? "awaiting_submissions" : error.code);
    const listOperators = (cause: string): number[] => sorted.filter((failure) => getCause(failure) === cause).map(({ operator }) => operator);
    const getScore = (failure: Failure): number =>
      failure.error.isOperatorFault ? Number(failure.error.isFinal) : 1 + listOperators(getCause(failure)).length;
    const selected = sorted.reduce((best, failure) => (getScore(failure) > getScore(best) ? failure : best));
    const summary = [...new Set(sorted.map(getCause))].map((cause) => `${cause} at operators ${listOperators(cause).join()}`);
    super([...(isTimeout ? ["retry timeout"] : []), `operator ${selected.operator}: ${selected.error.message}`, ...summary].join("; "));
    this.code = selected.error.code;
    this.failures = sorted;
    if (selected.error.shortfall) Object.assign(this, { reason: "awaiting_submissions" }, selected.error.shortfall);
  }
}

/** The operators that answered agree on the time neither with each other nor with this device. */
export class ClockError extends Error {
  override name = "ClockError";
}

/**
 * Two quorum-signed headers that cannot be in one chain. The network has left its
 * fault model: stop paying out, and keep both as evidence.
 */
export class ForkError extends Error {
  override name = "ForkError";

  constructor(
    readonly first: Header,
    readonly second: Header,
  ) {
    super(`fork: header ${second.header_hash} of round ${second.round} conflicts with header ${first.header_hash} of round ${first.round}`);
  }
}

/** A round admits submissions that none of `trustedIssuers` has authorized. */
export class UntrustedIssuerError extends Error {
  override name = "UntrustedIssuerError";
}

/** The network that a request needs cannot be reached through the chain of successors. */
export class SuccessorError extends Error {
  override name = "SuccessorError";

  constructor(
    /** `no_successor`: no amendment names one. `successor_unavailable`: no quorum serves its network file, or the operators that answer cannot rule one out. */
    readonly code: "no_successor" | "successor_unavailable",
    message: string,
  ) {
    super(message);
  }
}

/** A rejection handler that turns a RequestError into undefined. */
export function ignoreRequestError(error: unknown): undefined {
  if (!(error instanceof RequestError)) throw error;
}
