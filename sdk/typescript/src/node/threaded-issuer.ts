import { availableParallelism } from "node:os";
import { setImmediate } from "node:timers/promises";
import { Piscina } from "piscina";
import type { Client } from "../client/client.js";
import { Issuer, type IssuerSigner } from "../client/issuer.js";
import { type ProofScope, VerificationError } from "../protocol/index.js";
import type { IssuerTasks, TaskCall, TaskOutcome } from "./issuer-worker.js";

/** The event loop limits the rate, and a message to a thread costs it more than the rest of a call. So concurrent calls share messages. */
const MAX_CALLS_PER_MESSAGE = 16;

/** An Issuer that computes with libsodium on worker threads. Idle threads do not keep the process alive. */
export class ThreadedIssuer extends Issuer {
  readonly #pool: Piscina<TaskCall[], TaskOutcome[]>;
  readonly #hasSeed: boolean;
  #openBatch: { calls: TaskCall[]; outcomes: Promise<TaskOutcome[]> } | undefined;

  /** `threadCount` defaults to one thread for each CPU, less one for the event loop. */
  constructor(client: Client, key: Uint8Array | IssuerSigner, { threadCount = Math.max(availableParallelism() - 1, 1) } = {}) {
    super(client, key);
    this.#hasSeed = ArrayBuffer.isView(key);
    this.#pool = new Piscina({
      filename: new URL("./issuer-worker.js", import.meta.url).href,
      workerData: this.#hasSeed ? key : undefined,
      minThreads: threadCount,
      maxThreads: threadCount,
      // A queue at each thread keeps it busy while the event loop handles a batch of receipts.
      concurrentTasksPerWorker: 16,
    });
  }

  /** Stops the threads. Call it after the last authorization has finished. */
  close(): Promise<void> {
    return this.#pool.close();
  }

  protected override createSignature(scope: ProofScope, submission: Uint8Array): Promise<Uint8Array> {
    return this.#hasSeed ? this.#runTask("createSignature", scope, submission) : super.createSignature(scope, submission);
  }

  protected override prepareMessage(scope: ProofScope, submission: Uint8Array): Promise<Uint8Array> {
    return this.#runTask("prepareMessage", scope, submission);
  }

  protected override isValidSignature(publicKey: Uint8Array, message: Uint8Array, signature: Uint8Array): Promise<boolean> {
    return this.#runTask("isValidSignature", publicKey, message, signature);
  }

  async #runTask<Name extends keyof IssuerTasks>(name: Name, ...parameters: Parameters<IssuerTasks[Name]>): Promise<ReturnType<IssuerTasks[Name]>> {
    if (!this.#openBatch || this.#openBatch.calls.length === MAX_CALLS_PER_MESSAGE) {
      const calls: TaskCall[] = [];
      this.#openBatch = { calls, outcomes: this.#sendCalls(calls) };
    }
    const index = this.#openBatch.calls.push([name, parameters]) - 1;
    const outcome = (await this.#openBatch.outcomes)[index];
    if ("failure" in outcome) throw new VerificationError(outcome.failure);
    return outcome.result as ReturnType<IssuerTasks[Name]>;
  }

  /** `calls` grows until this turn of the event loop ends. */
  async #sendCalls(calls: TaskCall[]): Promise<TaskOutcome[]> {
    await setImmediate();
    if (this.#openBatch?.calls === calls) this.#openBatch = undefined;
    return this.#pool.run(calls);
  }
}
