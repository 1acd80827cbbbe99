import { createPrivateKey, createPublicKey, type JsonWebKeyInput, type KeyObject, sign, verify } from "node:crypto";
import { availableParallelism } from "node:os";
import { promisify } from "node:util";
import { Piscina } from "piscina";
import type { Client } from "../client/client.js";
import { Issuer, type IssuerSigner } from "../client/issuer.js";
import { type Hex, VerificationError } from "../protocol/index.js";
import type { ProofTask } from "./proof-worker.js";

// With a callback, both run on the thread pool of Node.js.
const signAsync = promisify(sign);
const verifyAsync = promisify(verify);

/** An Issuer that checks proofs with libsodium on worker threads, and signs with OpenSSL. Idle threads do not keep the process alive. */
export class ThreadedIssuer extends Issuer {
  readonly #pool: Piscina<ProofTask, string | undefined>;
  #publicKey: KeyObject | undefined;

  /** `threadCount` defaults to one thread for each CPU. */
  constructor(client: Client, key: Uint8Array | IssuerSigner, { threadCount = availableParallelism() } = {}) {
    super(client, key);
    this.#pool = new Piscina({
      filename: new URL("./proof-worker.js", import.meta.url).href,
      minThreads: threadCount,
      maxThreads: threadCount,
      // A queue at each thread keeps it busy while the event loop handles a batch of receipts.
      concurrentTasksPerWorker: 64,
    });
  }

  /** Waits for the proofs in progress, and stops the threads. */
  close(): Promise<void> {
    return this.#pool.close();
  }

  protected override createSigner(seed: Uint8Array): IssuerSigner {
    const { publicKey } = super.createSigner(seed);
    const privateKey = createPrivateKey(encodeJwk(publicKey, seed));
    return { publicKey, sign: (message) => signAsync(null, message, privateKey) };
  }

  protected override async verifyProof(networkId: Hex, submission: Uint8Array): Promise<void> {
    const failure = await this.#pool.run({ networkId, submission });
    if (failure !== undefined) throw new VerificationError(failure);
  }

  protected override isValidSignature(publicKey: Uint8Array, message: Uint8Array, signature: Uint8Array): Promise<boolean> {
    return verifyAsync(null, message, (this.#publicKey ??= createPublicKey(encodeJwk(publicKey))), signature);
  }
}

function encodeJwk(publicKey: Uint8Array, seed?: Uint8Array): JsonWebKeyInput {
  const [x, d] = [publicKey, seed].map((bytes) => bytes && Buffer.from(bytes).toString("base64url"));
  return { format: "jwk", key: { kty: "OKP", crv: "Ed25519", x, d } };
}
