// Limits the submissions that a client has in flight. Without a limit, a burst on a slow uplink
// makes every request exceed its timeout, and the retries then add more.
import { waitForPromise } from "./abort.js";
import { OperatorError, RequestError } from "./errors.js";

const MIN_SIZE = 16;
/** Takes about 2 s at 96 kbit/s. */
const INITIAL_SIZE = 32;
/** An operator answers within this time of receiving a request, so a longer delay is that of the link. */
const MAX_ANSWER_DELAY_MS = 3000;
/** An operator holds a submission for 2 s before it refuses it for a shortfall, so the upload took at most a third of the limit. */
const SHORTFALL_INCREMENT = 3;

/** One submission's share of the window. Its hedges share it. */
export interface UploadSlot {
  /** Resolves at once while the submission holds a slot. */
  acquireSlot: () => Promise<void>;
  /** Adapts the window to an attempt. A refusal releases the slot, so that refused submissions do not block those that their round needs. */
  measureAttempt: <T>(signal: AbortSignal, sendAttempt: () => Promise<T>) => Promise<T>;
}

interface Slot {
  /** Is resolved once the submission may be sent. */
  granted: Promise<void>;
  grant: () => void;
  fail: (error: RequestError) => void;
}

/** Doubles with each round trip while submissions wait and answers are timely, and shrinks after a late one. */
export class UploadWindow {
  #size = INITIAL_SIZE;
  #minLatencyMs = MAX_ANSWER_DELAY_MS;
  readonly #usedSlots = new Set<Slot>();
  /** In order of arrival. */
  readonly #waitingSlots = new Set<Slot>();

  /** Calls `submit` once the submission has a slot. If it reaches no operator, the waiting calls fail too, so that their timeouts do not add up. */
  async useSlot<T>(signal: AbortSignal | undefined, submit: (slot: UploadSlot) => Promise<T>): Promise<T> {
    let slot: Slot | undefined;
    let attemptCount = 0;
    const acquireSlot = (): Promise<void> => waitForPromise((slot ??= this.#requestSlot()).granted, signal);
    const releaseSlot = (): void => {
      if (slot) this.#releaseSlot(slot);
      slot = undefined;
    };
    const measureAttempt: UploadSlot["measureAttempt"] = async (signal, sendAttempt) => {
      const [start, usedCount] = [performance.now(), this.#usedSlots.size];
      attemptCount++;
      try {
        const result = await sendAttempt();
        this.#adaptSize(performance.now() - start, usedCount, 1);
        return result;
      } catch (error) {
        const refusal = error instanceof OperatorError && !error.isOperatorFault ? error : undefined;
        if (!signal.aborted) this.#adaptSize(performance.now() - start, usedCount, refusal?.shortfall ? SHORTFALL_INCREMENT : Number(refusal !== undefined));
        if (refusal && attemptCount === 1) releaseSlot();
        throw error;
      } finally {
        attemptCount--;
      }
    };
    try {
      await acquireSlot();
      return await submit({ acquireSlot, measureAttempt }).catch((error: unknown) => {
        if (error instanceof RequestError && error.code === "unreachable") this.#failWaitingSlots(error);
        throw error;
      });
    } finally {
      releaseSlot();
    }
  }

  /** The latency above which an answer keeps the window from growing. */
  get maxLatencyMs(): number {
    return this.#minLatencyMs + MAX_ANSWER_DELAY_MS;
  }

  #requestSlot(): Slot {
    const slot = {} as Slot;
    slot.granted = new Promise((grant, fail) => Object.assign(slot, { grant, fail }));
    this.#waitingSlots.add(slot);
    this.#grantSlots();
    return slot;
  }

  #releaseSlot(slot: Slot): void {
    this.#usedSlots.delete(slot);
    this.#waitingSlots.delete(slot);
    this.#grantSlots();
  }

  #grantSlots(): void {
    for (const slot of this.#waitingSlots) {
      if (this.#usedSlots.size >= this.#size) return;
      this.#waitingSlots.delete(slot);
      this.#usedSlots.add(slot);
      slot.grant();
    }
  }

  #failWaitingSlots(error: RequestError): void {
    for (const slot of this.#waitingSlots) slot.fail(error);
    this.#waitingSlots.clear();
  }

  /** Takes an attempt that began while `usedCount` slots were in use. An `increment` of 0 means that it got no answer. */
  #adaptSize(latencyMs: number, usedCount: number, increment: number): void {
    if (increment > 0) this.#minLatencyMs = Math.min(this.#minLatencyMs, latencyMs);
    const delayMs = latencyMs - this.#minLatencyMs;
    if (delayMs > 2 * MAX_ANSWER_DELAY_MS) this.#size = Math.min(this.#size, Math.max((usedCount * MAX_ANSWER_DELAY_MS) / delayMs, MIN_SIZE));
    else if (delayMs < MAX_ANSWER_DELAY_MS && this.#waitingSlots.size > 0) this.#size = Math.max(this.#size, Math.min(this.#size + increment, (1 + increment) * usedCount));
    this.#grantSlots();
  }
}
