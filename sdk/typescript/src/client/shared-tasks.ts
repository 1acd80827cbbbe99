import { throwIfAborted, waitForPromise } from "./abort.js";

/** Lets concurrent callers share one task for each key. A task is aborted once all of its callers have left. */
export class SharedTasks<Key, Result> {
  readonly #tasks = new Map<Key, { result: Promise<Result>; controller: AbortController; callerCount: number }>();

  async joinTask(key: Key, signal: AbortSignal | undefined, startTask: (signal: AbortSignal) => Promise<Result>): Promise<Result> {
    throwIfAborted(signal);
    const controller = new AbortController();
    const task = this.#tasks.get(key) ?? { result: startTask(controller.signal), controller, callerCount: 0 };
    this.#tasks.set(key, task);
    task.callerCount++;
    try {
      return await waitForPromise(task.result, signal);
    } finally {
      if (--task.callerCount === 0) {
        this.#tasks.delete(key);
        task.controller.abort();
      }
    }
  }
}
