// "Verifying a transcript" in docs/spec.md: the 28 checks in order.

import { availableParallelism } from "node:os";
import { throwIfAborted, waitForPromise } from "../client/abort.js";
import {
  adoptedAmendmentsSchema, check, checkEqual, type Configuration, GENESIS_KEY_HEADER, type Header, headerSchema, jointKeySchema, LAST_KNOWN_MARKER,
  type Network, SUBMISSION_SIZE, verifyHeader, ZERO_HASH,
} from "../protocol/index.js";
import * as json from "../protocol/json.js";
import { decisionSchema, verifyDecision, verifyEarlierAmendments } from "./decision.js";
import { type Failure, runCheck, UnknownMarkerError } from "./failure.js";
import { checkFileSize, type FileSource, splitRange } from "./files.js";
import { shareSchema, shuffleSchema } from "./format-1/cascade.js";
import { openCascade } from "./format-1/mix.js";
import { openMix } from "./format-2/mix.js";
import { mixSchema } from "./format-2/records.js";
import { computeInputSet, needsPreviousDecision } from "./input-set.js";
import { readDecidedIds, readInputIds, verifyInputSet } from "./inputs.js";
import { findManifestRoster, readListedJson, readManifest, verifyFiles } from "./manifest.js";
import type { CheckedRound } from "./mix.js";
import { verifyOutputs } from "./outputs.js";
import { adoptDecision, verifyRoundKeys } from "./round-keys.js";
import { WorkerPool } from "./worker-pool.js";

const SUBMISSIONS_PER_TASK = 64;

const COMMON_FILE_NAMES = ["header.json", "records.json", "batches.bin", "previous-inputs.bin", "inputs.bin", "submissions.bin", "outputs.bin"];

const commonRecords = {
  version: json.int,
  previous_header: json.optional(headerSchema, undefined),
  previous_decision: json.optional(decisionSchema, undefined),
  amendments: adoptedAmendmentsSchema,
  decision: decisionSchema,
};
const format1Schema = json.object({ ...commonRecords, shuffles: json.optionalArray(shuffleSchema), shares: json.optionalArray(shareSchema) });
const format2Schema = json.object({ ...commonRecords, key: json.optional(jointKeySchema, undefined), mix: mixSchema });
type Records = json.Parsed<typeof format1Schema | typeof format2Schema>;

export interface VerifyOptions {
  /** The number of threads that check proofs. The default is one for each CPU. */
  threadCount?: number;
  /** The number of rows that a thread sums at a time. The default is 256, and 8,192 in format 1. */
  rowsPerTask?: number;
  /** Called before each of the three long steps. */
  onProgress?: (description: string) => void;
  /** Ends the checks of the proofs. The call then throws the signal's reason. */
  signal?: AbortSignal;
}

export interface VerifiedRound {
  header: Header;
  publisher: number;
  /** The operators that shuffled, in the order of the chain. */
  shufflers: number[];
  /** The operators with a decryption share in the transcript, ascending. */
  decrypters: number[];
  /** The amendments adopted up to and including this round. */
  configuration: Configuration;
}

/** Verifies the transcript in `directory`. Rejects with a TranscriptError if it is invalid. */
export async function verifyTranscript(network: Network, directory: FileSource, options: VerifyOptions = {}): Promise<VerifiedRound> {
  const { threadCount = availableParallelism(), rowsPerTask, onProgress, signal } = options;
  for (const [name, value] of Object.entries({ threadCount, rowsPerTask })) {
    if (value === undefined || (Number.isInteger(value) && value >= 1)) continue;
    throw new RangeError(`${name} is ${value}, expected a positive integer`);
  }

  // Checks 1 to 4.
  const manifest = await readManifest(network, directory);
  network = findManifestRoster(network, manifest);
  const header = await readListedJson(directory, manifest, "header.json", headerSchema, 65_536);
  const records = await readListedJson<Records>(directory, manifest, "records.json", manifest.version === 1 ? format1Schema : format2Schema, 2 ** 27);
  const { previous_header: previousHeader, previous_decision: previousDecision, decision } = records;
  const mix = "mix" in records ? openMix(records.mix) : openCascade(records.shuffles, records.shares);
  const { round, signature: { operator: publisher } } = manifest;
  const checkPublisher = <T>(failureClass: Failure["class"], action: () => T): Promise<T> =>
    runCheck({ class: failureClass, operator: publisher }, action);

  // Checks 5 to 10.
  await checkPublisher("header", () => checkEqual("the header's round", verifyHeader(network, header).round, round));
  await checkPublisher("previous_header", () => verifyPreviousHeader(network, header, previousHeader));
  await checkPublisher("decision", () => verifyDecision(network, round, decision));
  const [configuration, keyMembers] = await checkPublisher("configuration", () => {
    const extended = verifyEarlierAmendments(network, records.amendments, round);
    const derived = adoptDecision(extended, previousHeader ?? GENESIS_KEY_HEADER, decision);
    if (previousHeader !== undefined) extended.checkHeader(previousHeader);
    extended.checkHeader(header);
    return [extended, derived] as const;
  });
  const unknownMarker = configuration.getSettings(Infinity).markers.findLast((marker) => marker > LAST_KNOWN_MARKER);
  if (unknownMarker !== undefined) throw new UnknownMarkerError(round, unknownMarker, publisher);
  const keyedNetwork = await checkPublisher("key", () => verifyRoundKeys(network, configuration, header, records, keyMembers));
  const authors = mix.listFileAuthors(publisher);
  for (const name of COMMON_FILE_NAMES) authors.set(name, { operator: publisher });
  const files = await verifyFiles(directory, manifest, authors);

  // Checks 11 to 14.
  const isEnforced = configuration.getSettings(round).is_min_size_enforced;
  await checkPublisher("format", () => check(records.version > 1 || !isEnforced, "transcript version 1 in a round that enforces min_round_size"));
  await checkPublisher("decision", () => {
    check((previousDecision !== undefined) === needsPreviousDecision(round, configuration), "previous_decision is missing or unexpected");
    if (previousDecision !== undefined) verifyDecision(network, round - 1, previousDecision);
  });
  const decidedIds = await checkPublisher("batches", () =>
    readDecidedIds(network, decision, previousDecision, files["batches.bin"], header.key_lost));
  const previousIds = await checkPublisher("previous_inputs", () => readInputIds(files["previous-inputs.bin"], previousHeader));
  const inputSet = computeInputSet(header, configuration, decidedIds, previousIds);
  await checkPublisher("input_set", () => verifyInputSet(header, inputSet, files["inputs.bin"]));
  await checkPublisher("submission_list", () => checkFileSize(files["submissions.bin"], SUBMISSION_SIZE * header.input_count));

  // Checks 15 to 27.
  const checkedRound = { network: keyedNetwork, publisher, header, files, onProgress };
  throwIfAborted(signal);
  const pool = new WorkerPool(threadCount);
  let payloads: Uint8Array[];
  try {
    onProgress?.(`checking ${header.input_count} submissions`);
    payloads = await waitForPromise(verifySubmissionList(checkedRound, configuration, pool).then(() => mix.verify(checkedRound, pool, rowsPerTask)), signal);
  } finally {
    await pool.close();
  }

  // Check 28.
  await checkPublisher("outputs", () => verifyOutputs(header, payloads, files["outputs.bin"]));
  return { header, publisher, shufflers: mix.shufflers, decrypters: mix.decrypters, configuration };
}

function verifyPreviousHeader(network: Network, header: Header, previousHeader: Header | undefined): void {
  if (previousHeader === undefined) check(header.round === 1, "previous_header is missing");
  else checkEqual("the previous header's round", verifyHeader(network, previousHeader).round, header.round - 1);
  checkEqual("previous_header_hash", header.previous_header_hash, previousHeader?.header_hash ?? ZERO_HASH);
}

async function verifySubmissionList({ network, publisher, header, files }: CheckedRound, configuration: Configuration, pool: WorkerPool): Promise<void> {
  const labels = [header.round - 1, header.round];
  const issuersByLabel = Object.fromEntries(labels.map((label) => [label, configuration.getSettings(label).issuers]));
  const list = { network, publisher, issuersByLabel, inputs: files["inputs.bin"], submissions: files["submissions.bin"] };
  const tasks = Array.from(splitRange(header.input_count, SUBMISSIONS_PER_TASK), (range) => pool.run("verifySubmissions", list, range));
  // The failure with the lowest index decides the class. allSettled marks the later ones as handled.
  void Promise.allSettled(tasks);
  for (const task of tasks) await task;
}
