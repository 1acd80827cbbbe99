// Verifies a round with the Go verifier, in a child process. cmd/petrel/streamround.go is the other side.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createRequire } from "node:module";
import type { Readable } from "node:stream";
import type { RequestOptions } from "../client/abort.js";
import { ForkError, LocalError, OperatorError, RequestError } from "../client/errors.js";
import { RANGE_SIZE, type RoundRange, type RoundVerifier, type VerifierSource } from "../client/follow.js";
import { type Header, PAYLOAD_SIZE, type SubmissionId, verifyHeader } from "../protocol/index.js";
import { AuditError } from "../verify/audit-error.js";
import { type Failure, TranscriptError } from "../verify/failure.js";

const STREAM_VERSION = 1;
/** A message starts with the sizes of its JSON text and of its payloads, each in four big-endian bytes. */
const PREFIX_SIZE = 8;
const MAX_MESSAGE_SIZE = 4 << 20;
const MAX_LOG_LENGTH = 2000;

export interface NativeVerifierOptions {
  /** The path of a `petrel` program. The default is the one in the package petrel-verifier-PLATFORM-ARCH. */
  executable?: string;
  /** The URL or directory of a mirror to try first, by default the client's. */
  mirror?: string;
}

interface FailureMessage extends Omit<Failure, "class"> {
  type: "failure";
  class: Failure["class"] | "outage" | "pruned" | "fork" | "local";
  message: string;
  headers?: unknown[];
  has_absent_operator?: boolean;
}

type Message =
  | { type: "range"; first_index: number; input_ids: SubmissionId[] }
  | { type: "warning"; message: string }
  | { type: "valid"; header_hash: string }
  | FailureMessage;

/**
 * Returns the `verifyRound` option of runPayoutLoop, Client.followOutputs and Client.followRounds. It starts one
 * process for each round, which uses all CPUs and keeps the transcript in the temporary directory.
 */
export function createNativeVerifier({ executable = findExecutable(), mirror }: NativeVerifierOptions = {}): RoundVerifier {
  const streamRanges: Required<RoundVerifier>["streamRanges"] = (source, header, options) =>
    streamRound(executable, mirror ?? source.mirror, source, header, options);
  async function verifyRound(source: VerifierSource, header: Header, options: RequestOptions): Promise<void> {
    for await (const range of streamRanges(source, header, options)) void range;
  }
  return Object.assign(verifyRound, { streamRanges });
}

function findExecutable(): string {
  const name = `petrel-verifier-${process.platform}-${process.arch}`;
  try {
    return createRequire(import.meta.url).resolve(`${name}/petrel`);
  } catch (cause) {
    const advice = "install its .tgz file of this release, or pass the path of a petrel program as executable";
    throw new LocalError(`the package ${name} is not installed: ${advice}`, { cause });
  }
}

/** It ends without an error only after every range, a verdict that names `header`, and the exit code 0. */
async function* streamRound(
  executable: string, mirror: string | undefined, source: VerifierSource, header: Header, { signal }: RequestOptions,
): AsyncGenerator<RoundRange, void> {
  signal?.throwIfAborted();
  const env = { ...process.env, PETREL_EXIT_WITH_PARENT: "" }; // With that variable, the child would discard its input.
  const child = spawn(executable, ["stream-round"], { env, signal, killSignal: "SIGKILL" });
  const ending = once(child, "close").then(([code, killSignal]) => killSignal ?? `exit code ${code}`, String);
  let log = "";
  child.stderr.setEncoding("utf8").on("data", (text: string) => (log = (log + text).slice(0, MAX_LOG_LENGTH)));
  child.stdin.on("error", () => undefined); // `ending` has the cause.
  // The input stays open. Its end stops the child, even after a SIGKILL of this process.
  const request = { version: STREAM_VERSION, network: source.network, amendments: source.configuration.proof, header, mirror };
  child.stdin.write(JSON.stringify(request));
  let rowCount = 0;
  let verifiedHash: string | undefined;
  try {
    for await (const [message, payloads] of readMessages(child.stdout)) {
      if (message.type === "failure") throw convertFailure(source, header, message);
      if (message.type === "warning") source.reportRetry?.(new Error(message.message));
      if (message.type === "valid") verifiedHash = message.header_hash;
      if (message.type !== "range") continue;
      const { first_index: firstIndex, input_ids: inputIds } = message;
      const size = Math.min(RANGE_SIZE, header.input_count - rowCount);
      if (firstIndex !== rowCount || inputIds.length !== size || payloads.length !== size * PAYLOAD_SIZE) {
        throw new LocalError(`${executable} sent ${inputIds.length} rows at index ${firstIndex}, expected ${size} at ${rowCount}`);
      }
      rowCount += size;
      yield { firstIndex, inputIds, payloads };
    }
    const cause = await ending;
    signal?.throwIfAborted();
    if (cause !== "exit code 0" || verifiedHash !== header.header_hash || rowCount !== header.input_count) {
      const progress = `after ${rowCount} of ${header.input_count} rows`;
      throw new LocalError(`${executable} did not verify round ${header.round}: ${cause} ${progress}\n${log}`.trim());
    }
  } finally {
    child.kill("SIGKILL");
  }
}

/** Drops an incomplete last message. The child blocks while the caller reads none, which bounds the memory. */
async function* readMessages(stream: Readable): AsyncGenerator<[Message, payloads: Uint8Array], void> {
  let chunks: Buffer[] = [];
  let [size, neededSize] = [0, PREFIX_SIZE];
  for await (const chunk of stream) {
    chunks.push(chunk);
    for (size += chunk.length; size >= neededSize; ) {
      const bytes = chunks.length === 1 ? chunks[0] : Buffer.concat(chunks);
      const textEnd = PREFIX_SIZE + bytes.readUInt32BE(0);
      const end = textEnd + bytes.readUInt32BE(4);
      if (end > MAX_MESSAGE_SIZE) throw new LocalError(`the verifier sent a message of ${end} bytes, expected at most ${MAX_MESSAGE_SIZE}`);
      [chunks, neededSize] = [[bytes], end];
      if (size < end) break;
      yield [JSON.parse(bytes.toString("utf8", PREFIX_SIZE, textEnd)), bytes.subarray(textEnd, end)];
      [chunks, size, neededSize] = [[bytes.subarray(end)], size - end, PREFIX_SIZE];
    }
  }
}

/** Returns the error that createRoundVerifier has for the same cause, so that the caller retries the same failures. */
function convertFailure({ network }: VerifierSource, { round }: Header, failure: FailureMessage): Error {
  const { class: failureClass, message, position, operator, headers = [] } = failure;
  const createRequestError = (...codes: OperatorError["code"][]): RequestError => {
    const failures = codes.map((code) => ({ operator: 0, error: new OperatorError(code, message) }));
    return Object.assign(new RequestError(failures, false), { message });
  };
  switch (failureClass) {
    case "local":
      return new LocalError(message);
    case "outage":
      return createRequestError("unreachable");
    case "fork":
      return new ForkError(verifyHeader(network, headers[0]), verifyHeader(network, headers[1]));
    case "pruned": {
      const cause = failure.has_absent_operator ? createRequestError("pruned", "unreachable") : createRequestError("pruned");
      return new AuditError("pruned", `the operators have pruned the transcript of round ${round}: read it from a mirror`, { cause });
    }
    default:
      return new TranscriptError({ class: failureClass, position, operator }, message);
  }
}
