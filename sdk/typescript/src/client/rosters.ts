// Which operators get a request: those of the roster that signs for its round, or that can hold its data.
import { findTerm, listTerms, type Operator, type RosterTerm } from "../protocol/index.js";
import { getCurrentLabel, getNextRound, type NetworkSource } from "./addresses.js";
import { ClockError, RequestError } from "./errors.js";
import { type BroadcastPlan, Failover, type FailoverPlan } from "./failover.js";

/** Sends a request to one operator and verifies the answer, as SendAttempt does for an index. */
export type SendToOperator<T> = (operator: Operator, signal: AbortSignal) => Promise<T>;

/** The operators of one roster, and their health. */
export class OperatorGroup {
  readonly operators: readonly Operator[];
  readonly threshold: number;
  readonly #failover: Failover;

  constructor({ operators, threshold }: RosterTerm, preferredEntries: readonly number[], retryTimeoutMs: number) {
    [this.operators, this.threshold] = [operators, threshold];
    this.#failover = new Failover(operators.length, threshold, preferredEntries, retryTimeoutMs);
  }

  askAny<T>(plan: FailoverPlan, sendAttempt: SendToOperator<T>): Promise<T> {
    return this.#failover.askAny(plan, (index, signal) => sendAttempt(this.operators[index - 1], signal));
  }

  askAll<T>(signal: AbortSignal | undefined, sendAttempt: SendToOperator<T>, plan?: BroadcastPlan<T>): Promise<T[]> {
    return this.#failover.askAll(signal, (index, signal) => sendAttempt(this.operators[index - 1], signal), plan);
  }
}

/** Holds an OperatorGroup for each roster that `source` has verified. */
export class Rosters {
  readonly #groups = new Map<string, OperatorGroup>();

  constructor(
    private readonly source: NetworkSource,
    private readonly preferredEntries: readonly number[],
    private readonly retryTimeoutMs: number,
  ) {}

  /** Returns the operators that sign for `round`, which can also be a label. */
  findSigners(round: number): OperatorGroup {
    const term = findTerm(listTerms(this.source.configuration.network), round);
    const group = this.#groups.get(term.id) ?? new OperatorGroup(term, this.preferredEntries, this.retryTimeoutMs);
    this.#groups.set(term.id, group);
    return group;
  }

  /** The roster of the round after the highest verified header. */
  get active(): OperatorGroup {
    return this.findSigners(getNextRound(this.source));
  }

  /** The roster of the open round, or `active` if that is later. */
  get open(): OperatorGroup {
    return this.findSigners(getCurrentLabel(this.source));
  }

  /**
   * Returns the distinct rosters that can serve the data of `round`, in order of preference. Operators that have
   * left may be gone, and those that have joined may not have copied the archive yet.
   */
  listHolders(round: number): OperatorGroup[] {
    const labels = [Math.max(round, getNextRound(this.source)), round, Math.max(round, getCurrentLabel(this.source))];
    return [...new Set(labels.map((label) => this.findSigners(label)))];
  }
}

/**
 * Calls `sendRequest` for each result of `listGroups` in turn, for as long as it fails because of the operators. It
 * lists them again after each failure, which can have revealed a roster change. If all fail, the error is that of the
 * first group in the last list.
 */
export async function askGroups<T>(
  listGroups: () => OperatorGroup[], sendRequest: (group: OperatorGroup) => Promise<T>,
): Promise<T> {
  const failures = new Map<OperatorGroup, Error>();
  for (;;) {
    const groups = listGroups();
    const group = groups.find((candidate) => !failures.has(candidate));
    if (!group) throw failures.get(groups[0]);
    try {
      return await sendRequest(group);
    } catch (error) {
      if (!(error instanceof RequestError || error instanceof ClockError)) throw error;
      failures.set(group, error);
    }
  }
}
