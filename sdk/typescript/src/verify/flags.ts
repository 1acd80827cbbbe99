// The command line of petrel-verify.

import { statSync } from "node:fs";
import { parseArgs } from "node:util";
import { isUrl } from "../client/http.js";

export const USAGE = `Usage: petrel-verify --network FILE (--round N | --from A | --follow | --transcript DIR)

Checks every proof and every byte of published rounds, trusting only the network
file. Downloads go to $TMPDIR and are removed afterwards.

  --network FILE     the network file (default $PETREL_NETWORK)
  --round N          verify round N
  --from A           verify the rounds and their header chain from round A
  --to B             stop after round B (default: the latest)
  --follow           continue with each round as it is published, by default from the latest
  --mirror LOCATION  read the rounds from the mirror at this URL or directory, not from the operators
  --transcript DIR   verify the transcript in this directory, offline, or under a URL
  --receipts FILE    also check that each receipt in FILE was honoured
  --amendments FILE  start from the rosters and addresses in FILE, a saved /v1/amendments
  --successor FILE   also check that the round's amendments name this network as the successor
  --threads N        the number of threads (default: one for each CPU)
  --json             print each result, and any failure, as one line of JSON
  -h, --help         print this text

Exit codes: 0 valid, 1 a check failed or a round is unavailable, 2 bad usage or bad input file.`;

export interface Flags {
  network: string;
  first?: number;
  last?: number;
  follow?: boolean;
  mirror?: string;
  transcript?: string;
  receipts?: string;
  successor?: string;
  amendments?: string;
  threadCount?: number;
}

const EXCLUSIVE_FLAGS = [
  ["round", "from", "transcript"],
  ["round", "to", "follow", "transcript"],
  ["follow", "mirror", "transcript"],
] as const;

function parseInteger(name: string, text: string | undefined, maximum = Number.MAX_SAFE_INTEGER - 1): number | undefined {
  if (text === undefined) return undefined;
  if (!/^\s*0*[1-9]\d*\s*$/.test(text) || Number(text) > maximum) throw new Error(`--${name} is ${text}, expected 1 to ${maximum}`);
  return Number(text);
}

/** Returns undefined for --help. Throws for bad usage. */
export function parseFlags(): Flags | undefined {
  const text = { type: "string" } as const;
  const { values } = parseArgs({
    options: {
      network: { type: "string", default: process.env.PETREL_NETWORK },
      round: text, from: text, to: text, mirror: text, transcript: text, receipts: text, successor: text, threads: text,
      amendments: text,
      follow: { type: "boolean" },
      json: { type: "boolean" },
      help: { type: "boolean", short: "h" },
    },
  });
  if (values.help) return undefined;
  const { network, follow, mirror, receipts, successor, amendments } = values;
  const transcript = values.transcript?.replace(/\/manifest\.json$/, "");
  const round = parseInteger("round", values.round);
  const first = round ?? parseInteger("from", values.from);
  const last = round ?? parseInteger("to", values.to);
  if (!network || !(first || follow || transcript)) throw new Error(`--network and one of --round, --from, --follow and --transcript are required\n\n${USAGE}`);
  for (const names of EXCLUSIVE_FLAGS) {
    const given = names.filter((name) => values[name] !== undefined);
    if (given.length > 1) throw new Error(`--${given[0]} and --${given[1]} exclude each other`);
  }
  if (first && last && last < first) throw new Error(`--to ${last} is before --from ${first}`);
  for (const [name, location] of Object.entries({ transcript, mirror })) {
    if (location === undefined || isUrl(location) || statSync(location, { throwIfNoEntry: false })?.isDirectory()) continue;
    throw new Error(`--${name} ${location} is not a directory`);
  }
  // The network file is all that the verifier trusts.
  if (isUrl(network)) throw new Error("--network is a URL, expected the path of a file that you trust");
  return { network, first, last, follow, mirror, transcript, receipts, successor, amendments, threadCount: parseInteger("threads", values.threads, 999) };
}
