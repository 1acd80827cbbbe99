// The sources of petrel-verify. Each yields verified rounds in ascending order, linked by their headers.

import { bytesToHex } from "@noble/hashes/utils.js";
import type { Client } from "../client/client.js";
import { ForkError, OperatorError, RequestError } from "../client/errors.js";
import { checkHeaderLink } from "../client/follow.js";
import { joinLocation } from "../client/http.js";
import {
  checkEqual, decodeSubmissionId, getCutoffTime, type Header, type Hex, type Network, parseNetwork, splitBytes, SUBMISSION_ID_SIZE,
  type SubmissionId, ZERO_HASH,
} from "../protocol/index.js";
import { AuditError } from "./audit-error.js";
import { isMissingFile, locateNetworkInMirror, MAX_NETWORK_FILE_SIZE, readLatestHeader, readRosters, readText } from "./download.js";
import { runCheck } from "./failure.js";
import { type FileSource, findFile, readBytes } from "./files.js";
import { verifyLocation, verifyMirroredRound, verifyPublishedRound } from "./round-verifier.js";
import type { VerifiedRound, VerifyOptions } from "./transcript.js";

export interface AuditedRound extends VerifiedRound {
  readInputIds: () => Promise<SubmissionId[]>;
}

/** An undefined `last` stands for the latest round. */
export interface RoundRange {
  first: number;
  last: number | undefined;
}

const { signal } = new AbortController();

/** Keeps the input IDs of the verified copy, because the location can change afterwards. */
async function auditLocation(verifyRound: (onVerified: (files: FileSource) => void) => Promise<VerifiedRound>): Promise<AuditedRound> {
  let inputs: Uint8Array;
  const verified = await verifyRound((files) => {
    const file = findFile(files, "inputs.bin");
    inputs = readBytes(file, 0, file.size);
  });
  return { ...verified, readInputIds: async () => splitBytes(inputs, SUBMISSION_ID_SIZE).map((encoding) => decodeSubmissionId(bytesToHex(encoding))) };
}

/** Returns `network` with the roster changes in a mirror or a transcript. After a failure, the audit names the cause. */
export async function findRosters(network: Network, location: string, isMirror: boolean): Promise<Network> {
  const readChain = async (): Promise<Network> => readRosters(
    network, isMirror ? joinLocation(await locateNetworkInMirror(network, location, signal), "amendments.json") : joinLocation(location, "manifest.json"), signal);
  return readChain().catch(() => network);
}

export async function* auditTranscript(network: Network, location: string, options: VerifyOptions): AsyncGenerator<AuditedRound> {
  yield auditLocation((onVerified) => verifyLocation(network, location, { ...options, onVerified }, signal));
}

/** A mirror is stale if it lacks a round that closed this long ago: one round, plus the time to publish and copy it. */
function getMaxMirrorLagMs({ round_duration_seconds, release_delay_seconds }: Network): number {
  return 1000 * (round_duration_seconds + Math.min(300, 5 * round_duration_seconds + 2 * release_delay_seconds));
}

/** Without `last`, it continues into the successor networks, and requires the newest one to be current. */
export async function* auditMirror(network: Network, mirror: string, { first, last }: RoundRange, options: VerifyOptions): AsyncGenerator<AuditedRound> {
  if (network.predecessor !== ZERO_HASH) mirror = await locateNetworkInMirror(network, mirror, signal);
  if (last !== undefined) return void (yield* auditMirrorRange(network, mirror, first, last, options));
  for (let isSuccessor = false; ; isSuccessor = true, first = 1) {
    const readTime = Date.now();
    const latest = await runCheck({ class: "header" }, () => readLatestHeader(network, mirror, signal)).catch((error: unknown): undefined => {
      if (!isSuccessor || !isMissingFile(error)) throw error;
    });
    if (!latest) return checkFreshness(network, 0, readTime);
    const verified = yield* auditMirrorRange(network, mirror, first, latest.round, options);
    if (!verified) throw new AuditError("stale_mirror", `the mirror is stale: it ends at round ${latest.round}, before round ${first}`);
    if (verified.header.header_hash !== latest.header_hash) throw new ForkError(verified.header, latest);
    const { final_round, successor } = verified.configuration.getSettings(Infinity);
    if (latest.round <= (final_round || Infinity)) return checkFreshness(network, latest.round, readTime);
    if (successor === ZERO_HASH) return;
    mirror = joinLocation(mirror, "successor");
    network = await readSuccessor(mirror, successor);
  }
}

/** Returns the last round that it has yielded. */
async function* auditMirrorRange(network: Network, mirror: string, first: number, last: number, options: VerifyOptions): AsyncGenerator<AuditedRound, VerifiedRound | undefined> {
  let previous: VerifiedRound | undefined;
  for (let round = first; round <= last; round++) {
    const verified = await auditLocation((onVerified) => verifyMirroredRound(network, mirror, round, { ...options, onVerified }, signal));
    checkHeaderLink(previous?.header, verified.header);
    yield verified;
    previous = verified;
  }
  return previous;
}

async function readSuccessor(mirror: string, networkId: Hex): Promise<Network> {
  try {
    const network = parseNetwork(await readText(joinLocation(mirror, "network.json"), MAX_NETWORK_FILE_SIZE, signal));
    checkEqual("network_id", network.network_id, networkId);
    return network;
  } catch (error) {
    if (error instanceof OperatorError && !error.isFinal) throw error;
    throw new AuditError("stale_mirror", `the mirror is stale: it lacks the successor network ${networkId}: ${(error as Error).message}`);
  }
}

function checkFreshness(network: Network, latestRound: number, readTime: number): void {
  const missingCutoff = getCutoffTime(network, latestRound + 1);
  if (readTime <= missingCutoff + getMaxMirrorLagMs(network)) return;
  const closure = `round ${latestRound + 1} closed at ${new Date(missingCutoff).toISOString()}`;
  throw new AuditError("stale_mirror", `the mirror is stale: in network ${network.network_id} it ends at round ${latestRound}, but ${closure}. Pass --to to accept that`);
}

export async function* auditOperators(client: Client, { first, last }: RoundRange, options: VerifyOptions): AsyncGenerator<AuditedRound> {
  await client.refreshConfiguration(); // Operators that have moved are compared too.
  const latest = last === undefined ? await client.fetchLatestRound() : undefined;
  const lastRound = last ?? Math.max(first, latest?.header.round ?? 0);
  let previous: Header | undefined;
  for (let round = first; round <= lastRound; round++) {
    await client.getRound(round); // It fails for an unpublished round, for which waitForRound would wait.
    const header = await client.waitForRound(round);
    checkHeaderLink(previous, header);
    yield { ...(await verifyPublishedRound(client, header, options, signal)), readInputIds: () => client.getInputIds(header) };
    previous = header;
  }
  if (latest?.unconfirmedError) throw latest.unconfirmedError;
}

/** Continues through outages and into successor networks. `first` defaults to the latest round. */
export async function* followOperators(client: Client, first: number | undefined, options: VerifyOptions): AsyncGenerator<AuditedRound> {
  const firstRound = first ?? (await client.retryDuringOutage(() => findLatestRound(client)));
  const verifiedRounds: VerifiedRound[] = [];
  const rounds = client.followRounds({
    firstRound,
    allowAnyIssuer: true,
    verifyRound: async (source, header) => verifiedRounds.push(await verifyPublishedRound(source, header, options, signal)),
  });
  for await (const { header } of rounds) {
    yield* verifiedRounds.splice(0).map((verified) => ({ ...verified, readInputIds: () => client.getInputIds(header) }));
  }
}

async function findLatestRound(client: Client): Promise<number> {
  try {
    return (await client.fetchLatestRound()).header.round;
  } catch (error) {
    if (error instanceof RequestError && error.code === "not_found") return 1;
    throw error;
  }
}
