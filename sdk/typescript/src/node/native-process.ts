// A child process of the Go program, and its messages. cmd/petrel/sdkmessages.go is the other side.
import { type ChildProcessWithoutNullStreams, spawn } from "node:child_process";
import { once } from "node:events";
import { createRequire } from "node:module";
import type { Socket } from "node:net";
import { LocalError } from "../client/errors.js";

const MESSAGE_VERSION = 1;
/** A message starts with the sizes of its JSON text and of its data, each in four big-endian bytes. */
const PREFIX_SIZE = 8;
const MAX_MESSAGE_SIZE = 4 << 20;
const MAX_LOG_LENGTH = 2000;

export interface NativeOptions {
  /** The path of a `petrel` program. The default is the one in the package petrel-verifier-PLATFORM-ARCH. */
  executable?: string;
}

export function findExecutable(): string {
  const name = `petrel-verifier-${process.platform}-${process.arch}`;
  try {
    return createRequire(import.meta.url).resolve(`${name}/petrel`);
  } catch (cause) {
    const advice = "install its .tgz file of this release, or pass the path of a petrel program as executable";
    throw new LocalError(`the package ${name} is not installed: ${advice}`, { cause });
  }
}

/** The child's input stays open. Its end stops the child, even after a SIGKILL of this process. */
export class NativeProcess {
  /** Resolves to "exit code N", or to the signal or error that has ended the child. */
  readonly ending: Promise<string>;
  /** The start of its standard error. */
  log = "";
  readonly #child: ChildProcessWithoutNullStreams;

  constructor(executable: string, command: string, signal?: AbortSignal) {
    const env = { ...process.env, PETREL_EXIT_WITH_PARENT: "" }; // With that variable, the child discards its input.
    this.#child = spawn(executable, [command], { env, signal, killSignal: "SIGKILL" });
    this.ending = once(this.#child, "close").then(([code, killSignal]) => killSignal ?? `exit code ${code}`, String);
    this.#child.stderr.setEncoding("utf8").on("data", (text) => {
      this.log = (this.log + text).slice(0, MAX_LOG_LENGTH);
    });
    this.#child.stdin.on("error", () => undefined); // `ending` has the cause.
  }

  sendRequest(request: object, data: Uint8Array[] = []): void {
    const text = Buffer.from(JSON.stringify({ version: MESSAGE_VERSION, ...request }));
    const message = Buffer.concat([new Uint8Array(PREFIX_SIZE), text, ...data]);
    message.writeUInt32BE(text.length, 0);
    message.writeUInt32BE(message.length - PREFIX_SIZE - text.length, 4);
    this.#child.stdin.write(message);
  }

  /** Drops an incomplete last message. The child blocks while the caller reads none, which bounds the memory. */
  async *readMessages<Message>(): AsyncGenerator<[Message, data: Uint8Array], void> {
    let chunks: Buffer[] = [];
    let [size, neededSize] = [0, PREFIX_SIZE];
    for await (const chunk of this.#child.stdout) {
      chunks.push(chunk);
      for (size += chunk.length; size >= neededSize; ) {
        const bytes = chunks.length === 1 ? chunks[0] : Buffer.concat(chunks);
        const textEnd = PREFIX_SIZE + bytes.readUInt32BE(0);
        const end = textEnd + bytes.readUInt32BE(4);
        if (end > MAX_MESSAGE_SIZE) {
          throw new LocalError(`${this.#child.spawnfile} sent ${end} bytes, expected at most ${MAX_MESSAGE_SIZE}`);
        }
        [chunks, neededSize] = [[bytes], end];
        if (size < end) break;
        yield [JSON.parse(bytes.toString("utf8", PREFIX_SIZE, textEnd)), bytes.subarray(textEnd, end)];
        [chunks, size, neededSize] = [[bytes.subarray(end)], size - end, PREFIX_SIZE];
      }
    }
  }

  /** An idle child does not keep this process alive. */
  setIdle(isIdle: boolean): void {
    const { stdin, stdout, stderr } = this.#child;
    for (const handle of [this.#child, ...([stdin, stdout, stderr] as Socket[])]) handle[isIdle ? "unref" : "ref"]();
  }

  stopProcess(): void {
    this.#child.kill("SIGKILL");
  }
}
