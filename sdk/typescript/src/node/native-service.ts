import { LocalError } from "../client/errors.js";
import { check } from "../protocol/index.js";
import { NativeProcess } from "./native-process.js";

interface Call {
  expectedSize: number;
  resolve: (answer: [message: never, data: Uint8Array]) => void;
  reject: (error: unknown) => void;
}

/**
 * A command of the Go program that answers its requests in order. The child does not keep this process alive
 * while it is idle. If it dies, the calls that it had throw a LocalError, and the next call starts another.
 */
export class NativeService {
  readonly #calls: Call[] = [];
  #child: NativeProcess | undefined;

  /** `activity` names the command's work in errors. */
  constructor(
    private readonly executable: string,
    private readonly command: string,
    private readonly activity: string,
  ) {}

  /** The answer's data must have `expectedSize` bytes. */
  async callCommand<Message>(
    request: object,
    data: Uint8Array[],
    expectedSize: number,
  ): Promise<[Message, data: Uint8Array]> {
    try {
      this.#child ??= this.#startChild();
      this.#child.sendRequest(request, data);
      this.#child.setIdle(false);
    } catch (cause) {
      throw new LocalError(`cannot start ${this.executable}`, { cause });
    }
    return new Promise((resolve, reject) => this.#calls.push({ resolve, reject, expectedSize }));
  }

  stopProcess(): void {
    this.#child?.stopProcess();
  }

  #startChild(): NativeProcess {
    const child = new NativeProcess(this.executable, this.command);
    void this.#readAnswers(child)
      .catch(String)
      .then((cause) => {
        child.stopProcess();
        this.#child = undefined;
        const error = new LocalError(`${this.executable} has stopped ${this.activity}: ${cause}\n${child.log}`.trim());
        for (const { reject } of this.#calls.splice(0)) reject(error);
      });
    return child;
  }

  /** Returns the cause of the child's end. */
  async #readAnswers(child: NativeProcess): Promise<string> {
    for await (const [message, data] of child.readMessages<never>()) {
      const [{ resolve, expectedSize }] = this.#calls;
      check(data.length === expectedSize, `it sent ${data.length} bytes, expected ${expectedSize}`);
      resolve([message, data]);
      this.#calls.shift();
      child.setIdle(this.#calls.length === 0);
    }
    return child.ending;
  }
}
