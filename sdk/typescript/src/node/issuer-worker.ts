// The tasks of ThreadedIssuer's worker threads.
import sodium from "libsodium-wrappers-sumo";
import { Piscina } from "piscina";
import { prepareMessage } from "../client/authorize.js";
import { type ProofScope, VerificationError } from "../protocol/index.js";
import { SODIUM_GROUP } from "./sodium-group.js";

let privateKey: Uint8Array | undefined;

const tasks = {
  prepareMessage: (scope: ProofScope, submission: Uint8Array): Uint8Array => prepareMessage(scope, submission, SODIUM_GROUP),
  createSignature(scope: ProofScope, submission: Uint8Array): Uint8Array {
    privateKey ??= sodium.crypto_sign_seed_keypair(Piscina.workerData).privateKey;
    return sodium.crypto_sign_detached(prepareMessage(scope, submission, SODIUM_GROUP), privateKey);
  },
  isValidSignature: (publicKey: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean =>
    sodium.crypto_sign_verify_detached(signature, message, publicKey),
};
export type IssuerTasks = typeof tasks;

export type TaskCall = [name: keyof IssuerTasks, parameters: unknown[]];

/** An error would lose its class between threads, so a failed check travels as its message. */
export type TaskOutcome = { result: unknown } | { failure: string };

export default function executeCalls(calls: TaskCall[]): TaskOutcome[] {
  return calls.map(([name, parameters]) => {
    try {
      return { result: Reflect.apply(tasks[name], undefined, parameters) };
    } catch (error) {
      if (error instanceof VerificationError) return { failure: error.message };
      throw error;
    }
  });
}
