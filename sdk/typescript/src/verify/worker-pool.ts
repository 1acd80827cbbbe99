import { once } from "node:events";
import { Worker } from "node:worker_threads";
import { executeTask, type TaskRequest, type TaskResponse, type Tasks, unwrapResponse } from "./tasks.js";

/** Starts tasks in order on up to `threadCount` worker threads, or in the calling thread if `threadCount` is 1. */
export class WorkerPool {
  readonly #workers: Worker[] = [];
  readonly #idleWorkers: Worker[] = [];
  readonly #queue: (() => void)[] = [];
  #runningCount = 0;
  #isClosed = false;

  constructor(readonly threadCount: number) {}

  async run<Name extends keyof Tasks>(name: Name, ...parameters: Parameters<Tasks[Name]>): Promise<Awaited<ReturnType<Tasks[Name]>>> {
    if (this.#runningCount < this.threadCount) this.#runningCount++;
    else await new Promise<void>((resolve) => this.#queue.push(resolve));
    if (this.#isClosed) return new Promise<never>(() => undefined);
    try {
      return unwrapResponse(await this.#execute({ name, parameters })) as Awaited<ReturnType<Tasks[Name]>>;
    } finally {
      // Deferred, so that a failure reaches the caller before the next task can block this thread.
      setImmediate(() => {
        const startNextTask = this.#queue.shift();
        if (startNextTask) startNextTask();
        else this.#runningCount--;
      });
    }
  }

  /** Stops the threads. The promises of unfinished tasks never settle. */
  async close(): Promise<void> {
    this.#isClosed = true;
    this.#queue.length = 0;
    await Promise.all(this.#workers.map((worker) => worker.terminate()));
  }

  async #execute(request: TaskRequest): Promise<TaskResponse> {
    if (this.threadCount === 1) return executeTask(request);
    const worker = this.#idleWorkers.pop() ?? this.#startWorker();
    worker.postMessage(request);
    const [response] = await once(worker, "message");
    this.#idleWorkers.push(worker);
    return response;
  }

  #startWorker(): Worker {
    const worker = new Worker(new URL("./worker.js", import.meta.url));
    this.#workers.push(worker);
    return worker;
  }
}
