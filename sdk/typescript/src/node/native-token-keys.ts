// cmd/petrel/streamtokens.go is the other side.
import type { Evaluation, Purchase } from "../token/messages.js";
import { type Epoch, PrivateTokenKeys } from "../token/keys.js";
import { findExecutable, type NativeOptions } from "./native-process.js";
import { NativeService } from "./native-service.js";

/**
 * PrivateTokenKeys that create and verify tokens in a child process of the Go program, in
 * constant time. That process gets the keys through a pipe. If it dies, its calls throw a LocalError.
 */
export class NativeTokenKeys extends PrivateTokenKeys {
  readonly #service: NativeService;

  /** `text` is a result of encodePrivateKeys. */
  constructor(text: string, { executable = findExecutable() }: NativeOptions = {}) {
    super(text);
    this.#service = new NativeService(executable, "stream-tokens", "its work on tokens");
  }

  /** Stops the child process. Call it after the last use of the keys. */
  close(): void {
    this.#service.stopProcess();
  }

  override async evaluatePurchase(epoch: Epoch, purchase: Purchase): Promise<Evaluation> {
    const [evaluation] = await this.#service.callCommand<Evaluation>(
      { keys: this.encodePrivateKeys([epoch]), purchase },
      [],
      0,
    );
    return evaluation;
  }

  override async verifyPayloads(epoch: Epoch, payloads: readonly Uint8Array[]): Promise<boolean[]> {
    const [, verdicts] = await this.#service.callCommand(
      { keys: this.encodePrivateKeys([epoch]) },
      [...payloads],
      payloads.length,
    );
    return Array.from(verdicts, (verdict) => verdict === 1);
  }
}
