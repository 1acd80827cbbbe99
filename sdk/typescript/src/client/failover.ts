// Which operator gets a request, and when: the retry rules of docs/http-api.md.
import { waitForTimeout } from "./abort.js";
import { type Attempt, AttemptGroup, type SendAttempt } from "./attempts.js";
import { OperatorError, RequestError } from "./errors.js";
import { OperatorHealth, orderByHealth } from "./health.js";
import { LINK_RECHECK_INTERVAL_MS, type LinkMeter } from "./link-meter.js";

/** Keeps one operator that trickles from holding askAll while the others are down. */
const FIRST_ANSWER_TIMEOUT_MS = 60_000;
/** Covers the restart of all operators at a roster change. It is short, because any operator can claim to be recovering. */
const RESTART_TIMEOUT_MS = 5000;
// After these delays from its first and from its quorum-th valid answer, askAll
// stops waiting for the other operators.
export const FIRST_ANSWER_GRACE_PERIOD_MS = 3000;
const QUORUM_GRACE_PERIOD_MS = 500;
/** Once a quorum has failed, askAny ends this long after its retry timeout, even if an operator still trickles. */
const LAST_ATTEMPT_TIMEOUT_MS = 20_000;
const MAX_HEDGE_DOUBLING_COUNT = 3;
/** The hedge budget. When this machine or the whole network is slow, hedging every request would multiply the load. */
const MAX_HEDGED_REQUEST_COUNT = 4;

export interface FailoverPlan {
  /** How long an attempt runs alone. It doubles with each attempt in progress. */
  hedgeDelayMs: number;
  /**
   * Marks attempts that block until an event that is not expected before this Unix
   * time in milliseconds. Their duration says nothing about an operator.
   */
  longPollUntil?: number;
  /** Asks every operator even after a quorum has refused, for data that few operators may hold yet. */
  isExhaustive?: boolean;
  /** Postpones the hedges of a download while the link is saturated. */
  linkMeter?: LinkMeter;
  /** An operator that succeeds later than this is asked last by the next requests. */
  maxLatencyMs?: number;
  /** Is awaited before each attempt that is no hedge. */
  acquireSlot?: () => Promise<void>;
  signal?: AbortSignal;
}

export interface BroadcastPlan<T> {
  /** If it is given, only its verdict on the answers ends the wait early. */
  isSufficient?: (answers: T[]) => boolean;
  /** The wait after the first valid answer. */
  gracePeriodMs?: number;
  /** Gives the short period after a quorum of answers also to the operators that failed before. */
  includesFailedOperators?: boolean;
}

export class Failover {
  /** In order of preference. */
  readonly #operators: OperatorHealth[];
  /** The requests that are charged to the hedge budget. */
  readonly #hedgedRequests = new Set<object>();

  constructor(
    operatorCount: number,
    private readonly quorum: number,
    preferredEntries: readonly number[],
    private readonly retryTimeoutMs: number,
  ) {
    const shuffled: number[] = [];
    for (let operator = 1; operator <= operatorCount; operator++) shuffled.splice(Math.floor(Math.random() * operator), 0, operator);
    const ranked = new Set([...preferredEntries.filter((operator) => shuffled.includes(operator)), ...shuffled]);
    this.#operators = [...ranked].map((operator) => new OperatorHealth(operator));
  }

  /**
   * Returns the first valid answer. It asks the next operator at once when an attempt
   * fails, and in parallel when an attempt is slow. Throws a RequestError.
   */
  async askAny<T>(plan: FailoverPlan, sendAttempt: SendAttempt<T>): Promise<T> {
    const group = new AttemptGroup(orderByHealth(this.#operators), sendAttempt, plan.signal);
    const isLongPoll = plan.longPollUntil !== undefined;
    const retryDeadline = isLongPoll ? Infinity : performance.now() + this.retryTimeoutMs;
    let meterController: AbortController | undefined;
    try {
      for (let newest: Attempt | undefined, budgetRetryTime = 0; ; ) {
        const runningCount = group.listRunning().length;
        if (runningCount < 2) this.#hedgedRequests.delete(group);
        // Retries go on beside such an attempt, or an operator that trickles would outlast them.
        const hasEarlyAttempt = group.listRunning().some(({ startedAt }) => startedAt < retryDeadline);
        const [next] = group.attempts
          .filter((attempt) => !attempt.controller && allowsRetry(plan, attempt) && (attempt.retryAt < retryDeadline || hasEarlyAttempt))
          .sort((a, b) => a.retryAt - b.retryAt);
        if (!next && runningCount === 0) throw group.createError(true);

        const hedgeTime = newest?.controller ? Math.max(getHedgeTime(plan, newest, runningCount), budgetRetryTime) : 0;
        const hasQuorumFailed = group.attempts.filter(({ error }) => error).length >= this.quorum;
        const endTime = hasQuorumFailed && !plan.isExhaustive ? retryDeadline + LAST_ATTEMPT_TIMEOUT_MS : Infinity;
        const result = await group.waitForResult(Math.min(Math.max(next?.retryAt ?? Infinity, hedgeTime), endTime));
        if (!result && performance.now() >= endTime) throw group.createError(true);
        if (result && !result.error) {
          if (!isLongPoll) group.markSlowOperators(result.attempt.startedAt);
          if (performance.now() - result.attempt.startedAt > (plan.maxLatencyMs ?? Infinity)) result.attempt.health.isHealthy = false;
          return result.value;
        }
        // The submissions that the round lacks may be those that wait at a frozen operator.
        if (result?.error?.shortfall) group.markSlowOperators(result.attempt.startedAt);
        if (result && this.#isExhausted(group.attempts, plan)) throw group.createError(false);
        if (result || !next) continue;
        if (newest?.controller && plan.linkMeter?.isSaturated((meterController ??= new AbortController()).signal)) {
          budgetRetryTime = performance.now() + LINK_RECHECK_INTERVAL_MS;
        } else if (!newest?.controller || isLongPoll || this.#claimHedge(group)) {
          if (plan.acquireSlot && runningCount === 0) await plan.acquireSlot();
          group.startAttempt(next);
          newest = next;
        } else {
          budgetRetryTime = performance.now() + plan.hedgeDelayMs;
        }
      }
    } finally {
      this.#hedgedRequests.delete(group);
      meterController?.abort();
      group.abortAttempts();
    }
  }

  /** Reports whether `group` may start another attempt beside its running ones. */
  #claimHedge<T>(group: AttemptGroup<T>): boolean {
    // Leaving operators that other requests have proved slow is free, or a frozen one would hold all but a few requests.
    if (group.listRunning().every(({ health }) => !health.isHealthy) && this.#operators.some(({ isHealthy }) => isHealthy)) return true;
    if (this.#hedgedRequests.size < MAX_HEDGED_REQUEST_COUNT) this.#hedgedRequests.add(group);
    return this.#hedgedRequests.has(group);
  }

  /**
   * A quorum, and thus an honest operator, gave the same permanent refusal, or all failed without a retry hint.
   * In a quorum of different refusals, the most frequent one could be false.
   */
  #isExhausted(attempts: readonly Attempt[], plan: FailoverPlan): boolean {
    const codes = attempts.flatMap(({ error }) => (error?.isRefusal ? [error.code] : []));
    const hasQuorumRefused = codes.some((code) => codes.filter((other) => other === code).length >= this.quorum);
    return (hasQuorumRefused && !plan.isExhaustive) || attempts.every(({ error }) => error && !error.isRetryable);
  }

  /**
   * Asks every operator once and returns the valid answers in order of arrival. It waits a grace period
   * for slow operators. After a quorum of answers that period is short, and omits those that failed before.
   * Without any valid answer it throws a RequestError, but first asks again for a while if an operator is recovering.
   */
  async askAll<T>(signal: AbortSignal | undefined, sendAttempt: SendAttempt<T>, plan: BroadcastPlan<T> = {}): Promise<T[]> {
    for (const deadline = performance.now() + Math.min(RESTART_TIMEOUT_MS, this.retryTimeoutMs); ;) {
      try {
        return await this.#askAllOnce(signal, sendAttempt, plan);
      } catch (error) {
        const isRestarting = error instanceof RequestError && error.failures.some(({ error }) => error.code === "recovering");
        if (!isRestarting || performance.now() + 1000 > deadline) throw error;
      }
      await waitForTimeout(1000 * (1 + Math.random() / 4), signal);
    }
  }

  async #askAllOnce<T>(signal: AbortSignal | undefined, sendAttempt: SendAttempt<T>, plan: BroadcastPlan<T>): Promise<T[]> {
    const { isSufficient, gracePeriodMs = FIRST_ANSWER_GRACE_PERIOD_MS, includesFailedOperators } = plan;
    const group = new AttemptGroup(this.#operators, sendAttempt, signal);
    const answers: T[] = [];
    const sufficientCount = isSufficient ? Infinity : this.quorum;
    let deadline = performance.now() + FIRST_ANSWER_TIMEOUT_MS;
    try {
      for (const attempt of group.attempts) group.startAttempt(attempt);
      while (!isSufficient?.(answers) && group.listRunning().some(({ health }) => answers.length < sufficientCount || health.isHealthy || includesFailedOperators)) {
        const result = await group.waitForResult(deadline);
        if (!result) {
          group.markSlowOperators(Infinity);
          break;
        }
        if (result.error) continue;
        answers.push(result.value);
        if (answers.length === 1) deadline = performance.now() + gracePeriodMs;
        if (answers.length === sufficientCount) deadline = performance.now() + QUORUM_GRACE_PERIOD_MS;
      }
      if (answers.length > 0) return answers;
      for (const attempt of group.listRunning()) attempt.error = new OperatorError("unreachable", "the response stalled");
      throw group.createError(false);
    } finally {
      group.abortAttempts();
    }
  }
}

/**
 * An operator lacks data that exists only until it has published the round. A long poll gives up no
 * operator, or one that denies the round could hold it for ever after the others have failed once.
 */
function allowsRetry(plan: FailoverPlan, { error }: Attempt): boolean {
  return !error?.isFinal || plan.longPollUntil !== undefined || (plan.isExhaustive === true && error.code === "not_found");
}

/** Returns the earliest time for another attempt beside `newest`. */
function getHedgeTime(plan: FailoverPlan, newest: Attempt, runningCount: number): number {
  if (plan.longPollUntil === undefined) return newest.startedAt + plan.hedgeDelayMs * 2 ** Math.min(runningCount - 1, MAX_HEDGE_DOUBLING_COUNT);
  return Math.max(newest.startedAt + plan.hedgeDelayMs, performance.now() + plan.longPollUntil - Date.now());
}
