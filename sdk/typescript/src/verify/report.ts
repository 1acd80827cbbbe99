// What petrel-verify prints.

import { ForkError, LocalError, OperatorError, RequestError, SuccessorError } from "../client/errors.js";
import { ZERO_HASH } from "../protocol/index.js";
import { redactKeys } from "../protocol/json.js";
import { AuditError } from "./audit-error.js";
import { TranscriptError } from "./failure.js";
import type { VerifiedRound } from "./transcript.js";

/** A verdict, as `--json` prints it and as text. */
export interface Report {
  result: { valid: boolean } & Record<string, unknown>;
  text: string;
}

export function reportRound({ header, publisher, shufflers, decrypters, configuration }: VerifiedRound): Report {
  const { network_id, round, header_hash, input_count } = header;
  const settings = configuration.getSettings(Infinity);
  const final_round = settings.final_round || undefined;
  const successor = settings.successor === ZERO_HASH ? undefined : settings.successor;
  const lines = [`round ${round} is valid: ${input_count} inputs, header hash ${header_hash}`];
  if (input_count > 0) lines.push(`shuffled by operators ${shufflers.join(", ")}; decrypted by ${decrypters.join(", ")}`);
  if (final_round !== undefined) lines.push(`the network's final round is ${final_round}; successor: ${successor ?? "none"}`);
  return {
    result: { valid: true, network_id, round, header_hash, input_count, publisher, shufflers, decrypters, final_round, successor },
    text: lines.join("\n"),
  };
}

export function reportReceipts(count: number): Report {
  return { result: { valid: true, honoured_receipt_count: count }, text: `receipts honoured: ${count} of ${count}` };
}

/** Returns the class of a failure and whom it names, or undefined if `error` is bad usage. */
function classifyFailure(error: Error): object | undefined {
  if (error instanceof TranscriptError) return error.failure;
  if (error instanceof AuditError) return { class: error.failureClass };
  if (error instanceof ForkError) return { class: "fork" };
  return [RequestError, OperatorError, SuccessorError, LocalError].some((type) => error instanceof type) ? { class: "unavailable" } : undefined;
}

/** `round` is the round that was being verified, if it is known. */
export function reportFailure(error: Error, round: number | undefined): Report & { exitCode: number } {
  const failure = classifyFailure(error);
  if (!failure) {
    const message = redactKeys(error.message).replace(/:\/\/[^/\s]*@/g, "://[redacted]@").replace(/(:\/\/[^\s?]*\?)\S+/g, "$1[redacted]"); // These errors repeat arguments.
    return { exitCode: 2, result: { valid: false, class: "usage", message }, text: `petrel-verify: ${message}` };
  }
  const details = { ...failure, ...(round !== undefined && { round }) };
  const headers = error instanceof ForkError ? [error.first, error.second] : undefined;
  const summary = `petrel-verify: check failed (${Object.entries(details).map((entry) => entry.join(" ")).join(", ")}): ${error.message}`;
  const evidence = headers?.map((header) => JSON.stringify(header)) ?? [];
  return { exitCode: 1, result: { valid: false, ...details, message: error.message, headers }, text: [summary, ...evidence].join("\n") };
}
