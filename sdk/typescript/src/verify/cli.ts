#!/usr/bin/env node

import { constants } from "node:os";
import { Client } from "../client/client.js";
import { MAX_AMENDMENTS_SIZE } from "../client/endpoints.js";
import { ignoreRequestError } from "../client/errors.js";
import { type Network, parseNetwork, ZERO_HASH } from "../protocol/index.js";
import { parseText } from "../protocol/json.js";
import { MAX_NETWORK_FILE_SIZE, readText } from "./download.js";
import { TranscriptError } from "./failure.js";
import { type Flags, parseFlags, USAGE } from "./flags.js";
import { ReceiptSet } from "./receipts.js";
import { type Report, reportFailure, reportReceipts, reportRound } from "./report.js";
import { type AuditedRound, auditMirror, auditOperators, auditTranscript, findRosters, followOperators } from "./sources.js";

const MAX_RECEIPTS_FILE_SIZE = 500 * 2 ** 20;

/** The round that is being verified, if it is known. */
let currentRound: number | undefined;

function printReport({ result, text }: Report): void {
  // Not taken from parseFlags, whose own errors are also reported as JSON.
  if (process.argv.includes("--json")) console.log(JSON.stringify(result));
  else if (result.valid) console.log(text);
  else console.error(text);
}

async function readInputFile<T>(description: string, path: string, maxSize: number, parseContent: (text: string) => T, allowsUtf16 = false): Promise<T> {
  try {
    return parseContent(await readText(path, maxSize, new AbortController().signal, allowsUtf16));
  } catch (error) {
    throw new Error(`${description} ${path}: ${(error as Error).message}`, { cause: error });
  }
}

function readNetwork(path: string): Promise<Network> {
  return readInputFile("network file", path, MAX_NETWORK_FILE_SIZE, parseNetwork);
}

function selectSource(client: Client, { transcript, mirror, follow, first, last, threadCount }: Flags): AsyncGenerator<AuditedRound> {
  const options = { threadCount, onProgress: console.error };
  if (transcript !== undefined) return auditTranscript(client.configuration.network, transcript, options);
  if (follow || first === undefined) return followOperators(client, first, options);
  return mirror === undefined ? auditOperators(client, { first, last }, options) : auditMirror(client.configuration.network, mirror, { first, last }, options);
}

function checkSuccessor({ header, configuration }: AuditedRound, { network_id }: Network): void {
  const { successor } = configuration.getSettings(Infinity);
  if (network_id === successor) return;
  const message = `--successor is network ${network_id}, but the amendments up to round ${header.round} name ${successor === ZERO_HASH ? "none" : successor}`;
  throw new TranscriptError({ class: "wrong_network" }, message);
}

/** Takes the roster changes from the source of the rounds. */
async function readReceipts(client: Client, path: string, { transcript, mirror }: Flags): Promise<ReceiptSet> {
  const text = await readInputFile("receipts file", path, MAX_RECEIPTS_FILE_SIZE, String, true);
  const location = transcript ?? mirror;
  if (location === undefined) await client.refreshConfiguration().catch(ignoreRequestError);
  const { network } = client.configuration;
  return new ReceiptSet(location === undefined ? network : await findRosters(network, location, transcript === undefined), text);
}

async function runAudit(flags: Flags): Promise<void> {
  const network = await readNetwork(flags.network);
  const successor = flags.successor === undefined ? undefined : await readNetwork(flags.successor);
  const client = new Client(network, { onRetry: (error) => console.error(`retrying: ${error.message}`) });
  if (flags.amendments !== undefined) {
    await readInputFile("amendments file", flags.amendments, MAX_AMENDMENTS_SIZE, (text) => client.adoptAmendments(parseText(text, "it")));
  }
  const receipts = flags.receipts === undefined ? undefined : await readReceipts(client, flags.receipts, flags);
  async function reportRounds(rounds: AsyncGenerator<AuditedRound>, expectedSuccessor?: Network): Promise<void> {
    let lastRound: AuditedRound | undefined;
    for await (const round of rounds) {
      const isOwnRound = round.header.network_id === network.network_id;
      const { final_round } = round.configuration.getSettings(Infinity);
      if (isOwnRound) lastRound = round;
      // In a range, the rounds before the closing amendment name no successor yet.
      const isDecisive = final_round !== 0 || flags.transcript !== undefined || round.header.round === flags.last;
      if (expectedSuccessor && isOwnRound && isDecisive) checkSuccessor(round, expectedSuccessor);
      printReport(reportRound(round));
      if (isOwnRound) receipts?.addRound(round.header.round, await round.readInputIds());
      currentRound = round.header.round > (final_round || Infinity) ? 1 : round.header.round + 1;
    }
    currentRound = undefined;
    if (expectedSuccessor && lastRound) checkSuccessor(lastRound, expectedSuccessor);
  }
  currentRound = flags.first;
  await reportRounds(selectSource(client, flags), successor);
  if (!receipts) return;
  for await (const round of (flags.transcript ?? flags.mirror) === undefined ? receipts.findPublishingRounds(client) : []) {
    currentRound = round;
    await reportRounds(auditOperators(client, { first: round, last: round }, { threadCount: flags.threadCount, onProgress: console.error }));
  }
  receipts.checkRemainder();
  printReport(reportReceipts(receipts.receiptCount));
}

// Process 1 of a container has no default action for these signals.
for (const name of ["SIGINT", "SIGTERM"] as const) process.once(name, () => process.exit(128 + constants.signals[name]));

try {
  const flags = parseFlags();
  if (flags) await runAudit(flags);
  else console.log(USAGE);
} catch (error) {
  const report = reportFailure(error as Error, currentRound);
  printReport(report);
  process.exitCode = report.exitCode;
}
