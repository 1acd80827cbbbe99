// Groups the concurrent submissions for one operator into batch requests. It sits below the
// failover, so each submission keeps its own retries, refusals and abort signal.
import type { Receipt } from "../protocol/index.js";
import type { SignedSubmission } from "./endpoints.js";
import { OperatorError } from "./errors.js";

const MAX_BATCH_SIZE = 512;
/** A batch collects submissions for this long for each request in progress. So a lone submission is sent at once. */
const DELAY_PER_REQUEST_MS = 50;
const MAX_DELAY_MS = 250;

interface Member {
  submission: SignedSubmission;
  signal: AbortSignal;
  resolve: (receipt: Receipt) => void;
  reject: (error: unknown) => void;
}

export class Batcher {
  #members: Member[] = [];
  #timer: ReturnType<typeof setTimeout> | undefined;
  #requestCount = 0;

  constructor(private readonly postBatch: (signal: AbortSignal, batch: SignedSubmission[]) => Promise<(Receipt | OperatorError)[]>) {}

  /** Sends `submission` once. The promise need not settle after `signal` is aborted. */
  sendSubmission(submission: SignedSubmission, signal: AbortSignal): Promise<Receipt> {
    return new Promise((resolve, reject) => {
      const size = this.#members.push({ submission, signal, resolve, reject });
      if (size === MAX_BATCH_SIZE) void this.#sendBatch();
      else if (size === 1) this.#timer = setTimeout(() => void this.#sendBatch(), Math.min(DELAY_PER_REQUEST_MS * this.#requestCount, MAX_DELAY_MS));
    });
  }

  async #sendBatch(): Promise<void> {
    clearTimeout(this.#timer);
    const members = this.#members.filter(({ signal }) => !signal.aborted);
    this.#members = [];
    if (members.length === 0) return;
    this.#requestCount++;
    try {
      const results = await this.postBatch(combineSignals(members), members.map(({ submission }) => submission));
      results.forEach((result, index) => (result instanceof OperatorError ? members[index].reject(result) : members[index].resolve(result)));
    } catch (error) {
      for (const { reject } of members) reject(error);
    } finally {
      this.#requestCount--;
    }
  }
}

/** Returns a signal that is aborted once the signals of all members are. */
function combineSignals(members: readonly Member[]): AbortSignal {
  const controller = new AbortController();
  let activeCount = members.length;
  const removeMember = (): void => {
    if (--activeCount === 0) controller.abort();
  };
  for (const { signal } of members) signal.addEventListener("abort", removeMember);
  return controller.signal;
}
