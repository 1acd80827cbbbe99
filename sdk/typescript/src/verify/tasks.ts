// The functions that run on worker threads. Their arguments and results are plain data.

import { VerificationError } from "../protocol/index.js";
import { type Failure, TranscriptError } from "./failure.js";
import { decryptSegment } from "./format-1/decryption.js";
import { sumColumn, sumCommitments } from "./format-1/shuffle-proof.js";
import { sumCheckRow } from "./format-2/decryption.js";
import { sumGenerators, sumInputRows, sumOutputRows } from "./format-2/shuffle-proof.js";
import { verifySubmissions } from "./submissions.js";

const tasks = { verifySubmissions, sumColumn, sumCommitments, decryptSegment, sumGenerators, sumInputRows, sumOutputRows, sumCheckRow };
export type Tasks = typeof tasks;

export interface TaskRequest {
  name: keyof Tasks;
  parameters: unknown[];
}

/** An error loses its class between threads, so a failed check travels as a response. */
export type TaskResponse = { result: unknown } | { message: string; failure?: Failure };

export async function executeTask({ name, parameters }: TaskRequest): Promise<TaskResponse> {
  try {
    return { result: await Reflect.apply(tasks[name], undefined, parameters) };
  } catch (error) {
    if (error instanceof TranscriptError) return { message: error.message, failure: error.failure };
    if (error instanceof VerificationError) return { message: error.message };
    throw error;
  }
}

export function unwrapResponse(response: TaskResponse): unknown {
  if ("result" in response) return response.result;
  throw response.failure ? new TranscriptError(response.failure, response.message) : new VerificationError(response.message);
}
