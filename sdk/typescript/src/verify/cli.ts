#!/usr/bin/env node

import { constants } from "node:os";
import { Client } from "../client/client.js";
import { type Network, parseNetwork, ZERO_HASH } from "../protocol/index.js";
import { readText } from "./download.js";
import { TranscriptError } from "./failure.js";
import { type Flags, parseFlags, USAGE } from "./flags.js";
import { ReceiptSet } from "./receipts.js";
import { type Report, reportFailure, reportReceipts, reportRound } from "./report.js";
import { type AuditedRound, auditMirror, auditOperators, auditTranscript, followOperators } from "./sources.js";

const MAX_NETWORK_FILE_SIZE = 16 * 2 ** 20;
const MAX_RECEIPTS_FILE_SIZE = 500 * 2 ** 20;

/** The round that is being verified, if it is known. */
let currentRound: number | undefined;

function printReport({ result, text }: Report): void {
  // Not taken from parseFlags, whose own errors are also reported as JSON.
  if (process.argv.includes("--json")) console.log(JSON.stringify(result));
  else if (result.valid) console.log(text);
  else console.error(text);
}

async function readInputFile<T>(description: string, path: string, maxSize: number, parseContent: (text: string) => T): Promise<T> {
  try {
    return parseContent(await readText(path, maxSize, new AbortController().signal));
  } catch (error) {
    throw new Error(`${description} ${path}: ${(error as Error).message}`, { cause: error });
  }
}

function readNetwork(path: string): Promise<Network> {
  return readInputFile("network file", path, MAX_NETWORK_FILE_SIZE, parseNetwork);
}

function selectSource(client: Client, { transcript, mirror, follow, first, last, threadCount }: Flags): AsyncGenerator<AuditedRound> {
  const options = { threadCount, onProgress: console.error };
  if (transcript !== undefined) return auditTranscript(client.network, transcript, options);
  if (follow || first === undefined) return followOperators(client, first, options);
  return mirror === undefined ? auditOperators(client, { first, last }, options) : auditMirror(client.network, mirror, { first, last }, options);
}

function checkSuccessor({ header, configuration }: AuditedRound, { network_id }: Network): void {
  const { successor } = configuration.getSettings(Infinity);
  if (network_id === successor) return;
  const message = `--successor is network ${network_id}, but the amendments up to round ${header.round} name ${successor === ZERO_HASH ? "none" : successor}`;
  throw new TranscriptError({ class: "wrong_network" }, message);
}

async function runAudit(flags: Flags): Promise<void> {
  const network = await readNetwork(flags.network);
  const successor = flags.successor === undefined ? undefined : await readNetwork(flags.successor);
  const receipts =
    flags.receipts === undefined ? undefined : new ReceiptSet(network, await readInputFile("receipts file", flags.receipts, MAX_RECEIPTS_FILE_SIZE, String));
  const client = new Client(network, { onRetry: (error) => console.error(`retrying: ${error.message}`) });
  currentRound = flags.first;
  for await (const round of selectSource(client, flags)) {
    if (successor) checkSuccessor(round, successor);
    printReport(reportRound(round));
    if (round.header.network_id === network.network_id) receipts?.addRound(round.header.round, await round.readInputIds());
    currentRound = round.header.round + 1;
  }
  currentRound = undefined;
  if (!receipts) return;
  await receipts.checkRemainder((flags.transcript ?? flags.mirror) === undefined ? client : undefined);
  printReport(reportReceipts(receipts.receiptCount));
}

// An orderly exit removes the downloads.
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
