// The concurrent attempts of one request.
import { throwIfAborted, waitForTimeout } from "./abort.js";
import { LocalError, type OperatorError, RequestError, toOperatorError } from "./errors.js";
import type { OperatorHealth } from "./health.js";

/** Caps a retry hint, which is only one operator's claim. */
const MAX_RETRY_AFTER_SECONDS = 5;

/** Sends a request to one operator and verifies the answer. Any error but an OperatorError or a LocalError marks an invalid response. */
export type SendAttempt<T> = (operator: number, signal: AbortSignal) => Promise<T>;

/** The progress of one request at one operator. Times are those of performance.now. */
export interface Attempt {
  readonly health: OperatorHealth;
  /** Set while the attempt is running. */
  controller: AbortController | undefined;
  error: OperatorError | undefined;
  startedAt: number;
  retryAt: number;
}

type AttemptResult<T> = { attempt: Attempt } & ({ error: OperatorError } | { error: undefined; value: T });

/** Runs at most one attempt at a time for each operator. */
export class AttemptGroup<T> {
  readonly attempts: Attempt[];
  readonly #results: AttemptResult<T>[] = [];
  #localError: LocalError | undefined;
  #notifyWaiter: (() => void) | undefined;

  constructor(
    operators: readonly OperatorHealth[],
    private readonly sendAttempt: SendAttempt<T>,
    private readonly signal: AbortSignal | undefined,
  ) {
    throwIfAborted(signal);
    this.attempts = operators.map((health) => ({ health, controller: undefined, error: undefined, startedAt: 0, retryAt: 0 }));
  }

  listRunning(): Attempt[] {
    return this.attempts.filter((attempt) => attempt.controller);
  }

  startAttempt(attempt: Attempt): void {
    attempt.controller = new AbortController();
    attempt.startedAt = performance.now();
    const addResult = (result: AttemptResult<T>): void => {
      this.#results.push(result);
      this.#notifyWaiter?.();
    };
    this.sendAttempt(attempt.health.operator, attempt.controller.signal).then(
      (value) => {
        addResult({ attempt, error: undefined, value });
      },
      (cause: unknown) => {
        if (cause instanceof LocalError) this.#localError = cause;
        addResult({ attempt, error: toOperatorError(cause) });
      },
    );
  }

  /** Returns the next result, or undefined at `deadline`. Throws the reason of an aborted signal, or the LocalError of an attempt. */
  async waitForResult(deadline: number): Promise<AttemptResult<T> | undefined> {
    while (this.#results.length === 0 && performance.now() < deadline) {
      await waitForTimeout(deadline - performance.now(), this.signal, (endWait) => (this.#notifyWaiter = endWait));
    }
    if (this.#localError) throw this.#localError;
    const result = this.#results.shift();
    if (result) recordResult(result.attempt, result.error);
    return result;
  }

  /** Marks as failed the operators whose attempts have run since before `limit`. */
  markSlowOperators(limit: number): void {
    for (const attempt of this.listRunning()) {
      if (attempt.startedAt < limit) attempt.health.isHealthy = false;
    }
  }

  abortAttempts(): void {
    for (const attempt of this.attempts) attempt.controller?.abort();
  }

  createError(isTimeout: boolean): RequestError {
    return new RequestError(this.attempts.flatMap(({ health, error }) => (error ? [{ operator: health.operator, error }] : [])), isTimeout);
  }
}

function recordResult(attempt: Attempt, error: OperatorError | undefined): void {
  const retryDelayMs = 1000 * Math.min(Math.max(error?.retryAfterSeconds ?? 0, 1), MAX_RETRY_AFTER_SECONDS);
  attempt.controller = undefined;
  attempt.error = error;
  // The jitter keeps clients that were refused together from returning together.
  attempt.retryAt = performance.now() + retryDelayMs * (1 + Math.random() / 4);
  // A label with too few submissions is the same at every operator, so it is no reason to avoid this one.
  attempt.health.isHealthy = error?.shortfall !== undefined || !(error?.isOperatorFault || error?.isRetryable);
}
