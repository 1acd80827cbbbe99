// Waits that an AbortSignal ends.

/** setTimeout fires at once for a longer delay. */
const MAX_TIMER_MS = 2 ** 31 - 1;

export interface RequestOptions {
  /** Ends the call, which then throws the signal's reason. */
  signal?: AbortSignal;
}

/** The AbortSignal of React Native has neither this method nor a `reason`. */
export function throwIfAborted(signal: AbortSignal | undefined): void {
  if (signal?.aborted) throw signal.reason ?? Object.assign(new Error("the call was aborted"), { name: "AbortError" });
}

/**
 * Waits for `delayMs`, or until the function that `receiveEndWait` gets is called.
 * Throws the reason of an aborted signal.
 */
export async function waitForTimeout(delayMs: number, signal: AbortSignal | undefined, receiveEndWait?: (endWait: () => void) => void): Promise<void> {
  throwIfAborted(signal);
  await new Promise<void>((resolve) => {
    const endWait = (): void => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", endWait);
      resolve();
    };
    const timer = setTimeout(endWait, Math.min(Math.max(delayMs, 0), MAX_TIMER_MS));
    signal?.addEventListener("abort", endWait);
    receiveEndWait?.(endWait);
  });
  throwIfAborted(signal);
}

/** Settles as the first of the tasks that `startTasks` returns, and then aborts the others. */
export async function raceTasks<T>(signal: AbortSignal | undefined, startTasks: (signal: AbortSignal) => Promise<T>[]): Promise<T> {
  throwIfAborted(signal);
  const controller = new AbortController();
  return waitForPromise(Promise.race(startTasks(controller.signal)), signal).finally(() => controller.abort());
}

/** Waits for a promise that several callers share. An aborted signal ends only this caller's wait. */
export async function waitForPromise<T>(promise: Promise<T>, signal: AbortSignal | undefined): Promise<T> {
  promise.catch(() => undefined); // Nothing else handles its rejection if the signal is aborted already.
  if (signal) await waitForTimeout(Infinity, signal, (endWait) => void promise.then(endWait, endWait));
  return promise;
}
