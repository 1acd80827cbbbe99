// Verifies a round with the Go verifier, in a child process. cmd/petrel/streamround.go is the other side.
import type { RequestOptions } from "../client/abort.js";
import { type ErrorCode, ForkError, LocalError, OperatorError, RequestError } from "../client/errors.js";
import { RANGE_SIZE, type RoundRange, type RoundVerifier, type VerifierSource, verifyKnownHeader } from "../client/follow.js";
import { type Header, listRosterChanges, PAYLOAD_SIZE, type SubmissionId } from "../protocol/index.js";
import { createPrunedError } from "../verify/audit-error.js";
import { type Failure, TranscriptError } from "../verify/failure.js";
import { findExecutable, NativeProcess, type NativeOptions } from "./native-process.js";

export interface NativeVerifierOptions extends NativeOptions {
  /** The URL or directory of a mirror to try first, by default the client's. */
  mirror?: string;
  /** Your machines that run `petrel verify-worker`, each as HOST:PORT, and the file with their secret. */
  pool?: { workers: string[]; secretPath: string };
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
export function createNativeVerifier(options: NativeVerifierOptions = {}): RoundVerifier {
  const { executable = findExecutable(), mirror, pool } = options;
  const streamRanges: Required<RoundVerifier>["streamRanges"] = (source, header, options) =>
    streamRound(executable, { mirror: mirror ?? source.mirror, pool }, source, header, options);
  async function verifyRound(source: VerifierSource, header: Header, options: RequestOptions): Promise<void> {
    for await (const range of streamRanges(source, header, options)) void range;
  }
  return Object.assign(verifyRound, { streamRanges });
}

/** It ends without an error only after every range, a verdict that names `header`, and the exit code 0. */
async function* streamRound(
  executable: string, { mirror, pool }: NativeVerifierOptions, source: VerifierSource, header: Header,
  { signal }: RequestOptions,
): AsyncGenerator<RoundRange, void> {
  signal?.throwIfAborted();
  const child = new NativeProcess(executable, "stream-round", signal);
  child.sendRequest({
    network: source.network, header, mirror,
    amendments: { ...source.configuration.proof, rosters: listRosterChanges(source.configuration.network) },
    workers: pool?.workers, worker_secret_path: pool?.secretPath,
  });
  let rowCount = 0;
  let verifiedHash: string | undefined;
  try {
    for await (const [message, payloads] of child.readMessages<Message>()) {
      if (message.type === "failure") throw convertFailure(source, header, message);
      if (message.type === "warning") source.reportRetry?.(new Error(message.message));
      if (message.type === "valid") verifiedHash = message.header_hash;
      if (message.type !== "range") continue;
      const { first_index: firstIndex, input_ids: inputIds } = message;
      const size = Math.min(RANGE_SIZE, header.input_count - rowCount);
      if (firstIndex !== rowCount || inputIds.length !== size || payloads.length !== size * PAYLOAD_SIZE) {
        const finding = `${inputIds.length} rows at index ${firstIndex}, expected ${size} at ${rowCount}`;
        throw new LocalError(`${executable} sent ${finding}`);
      }
      rowCount += size;
      yield { firstIndex, inputIds, payloads };
    }
    const cause = await child.ending;
    signal?.throwIfAborted();
    if (cause !== "exit code 0" || verifiedHash !== header.header_hash || rowCount !== header.input_count) {
      const finding = `${cause} after ${rowCount} of ${header.input_count} rows`;
      throw new LocalError(`${executable} did not verify round ${header.round}: ${finding}\n${child.log}`.trim());
    }
  } finally {
    child.stopProcess();
  }
}

/** Returns the error that createRoundVerifier has for the same cause, so that the caller retries the same failures. */
function convertFailure({ configuration: { network } }: VerifierSource, { round }: Header, failure: FailureMessage): Error {
  const { class: failureClass, message, position, operator, headers = [] } = failure;
  const createRequestError = (codes: ErrorCode[]): RequestError => {
    const failures = codes.map((code) => ({ operator: 0, error: new OperatorError(code, message) }));
    return Object.assign(new RequestError(failures, false), { message });
  };
  switch (failureClass) {
    case "local":
      return new LocalError(message);
    case "outage":
      return createRequestError(["unreachable"]);
    case "fork":
      return new ForkError(verifyKnownHeader(network, headers[0]), verifyKnownHeader(network, headers[1]));
    case "pruned": {
      const codes: ErrorCode[] = failure.has_absent_operator ? ["pruned", "unreachable"] : ["pruned"];
      return createPrunedError(round, createRequestError(codes));
    }
    default:
      return new TranscriptError({ class: failureClass, position, operator }, message);
  }
}
