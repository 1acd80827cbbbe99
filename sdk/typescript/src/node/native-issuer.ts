// cmd/petrel/streamsignatures.go is the other side.
import type { Client } from "../client/client.js";
import { Issuer } from "../client/issuer.js";
import { check, type ProofScope, VerificationError } from "../protocol/index.js";
import { findExecutable, type NativeOptions } from "./native-process.js";
import { NativeService } from "./native-service.js";

const SIGNATURE_SIZE = 64;
const MAX_BATCH_SIZE = 1024;
/** The child works on one batch while the next is in its pipe. Later calls wait, so batches grow with the load. */
const MAX_SENT_BATCHES = 2;

interface Batch {
  scope: ProofScope;
  calls: { submission: Uint8Array; resolve: (signature: Uint8Array) => void; reject: (error: unknown) => void }[];
}

/**
 * An Issuer that checks the proofs of concurrent calls in shared batches, and signs, in a child process of the Go
 * program. That process gets the key through a pipe, and does not keep this one alive while it is idle.
 * If it dies, the calls that it had throw a LocalError, and the next call starts another.
 */
export class NativeIssuer extends Issuer {
  readonly #service: NativeService;
  readonly #seed: Uint8Array;
  readonly #waitingBatches: Batch[] = [];
  #sentBatchCount = 0;

  /** `key` is a result of parseIssuerKey. For a key in an HSM, use ThreadedIssuer. */
  constructor(client: Client, key: Uint8Array, { executable = findExecutable() }: NativeOptions = {}) {
    check(ArrayBuffer.isView(key), "key must be a result of parseIssuerKey; pass a signer to ThreadedIssuer");
    super(client, key);
    this.#service = new NativeService(executable, "stream-signatures", "signing");
    this.#seed = new Uint8Array(key);
  }

  /** Stops the child process. Call it after the last authorization has finished. */
  close(): void {
    this.#service.stopProcess();
  }

  protected override createSignature(scope: ProofScope, submission: Uint8Array): Promise<Uint8Array> {
    return new Promise((resolve, reject) => {
      const call = { submission, resolve, reject };
      // A key ID belongs to one network.
      const batch = this.#waitingBatches.findLast((batch) => batch.scope.key_id === scope.key_id);
      if (batch && batch.calls.length < MAX_BATCH_SIZE) return void batch.calls.push(call);
      this.#waitingBatches.push({ scope, calls: [call] });
      setImmediate(() => this.#sendBatches()); // The calls of this turn of the event loop join the batch.
    });
  }

  #sendBatches(): void {
    for (const batch of this.#waitingBatches.splice(0, MAX_SENT_BATCHES - this.#sentBatchCount))
      void this.#signBatch(batch);
  }

  async #signBatch({ scope, calls }: Batch): Promise<void> {
    this.#sentBatchCount++;
    try {
      const data = [this.#seed, ...calls.map(({ submission }) => submission)];
      const [{ failures }, signatures] = await this.#service.callCommand<{ failures: Record<number, string> }>(
        scope,
        data,
        calls.length * SIGNATURE_SIZE,
      );
      calls.forEach(({ resolve, reject }, index) => {
        if (index in failures) reject(new VerificationError(failures[index]));
        else resolve(signatures.subarray(index * SIGNATURE_SIZE, (index + 1) * SIGNATURE_SIZE));
      });
    } catch (error) {
      for (const { reject } of calls) reject(error);
    }
    this.#sentBatchCount--;
    this.#sendBatches();
  }
}
