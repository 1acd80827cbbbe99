// "Network file" in docs/spec.md.

import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hashMessage, type Hex, list, str, u64, ZERO_HASH } from "./bytes.js";
import { check, checkEqual, checkRange } from "./errors.js";
import * as json from "./json.js";
import { checkCommitmentCounts, checkPublicKey } from "./keys.js";
import { KEY_EPOCH_MARKER, listGenesisMarkers } from "./genesis-marker.js";
import { type Network, networkSchema, type Operator } from "./network-schema.js";
import type { Roster } from "./roster.js";
import { verifyQuorum } from "./signatures.js";

export type { Network, Operator };

export const PAYLOAD_SIZE = 256;
export const MAX_ISSUER_COUNT = 256;
export const MAX_ROUND_SIZE = 2 ** 24;
const MAX_DURATION_SECONDS = 30 * 24 * 3600;
const MAX_KEY_EPOCH_SECONDS = 366 * 24 * 3600;
const MIN_KEY_EPOCH_ROUND_COUNT = 20;
const API_URL = /^https?:\/\/([\w.~-]+|\[[^[\]/]*:[^[\]/]*\])(:(?<port>\d+)?)?(\/([^%]|%[0-9a-f]{2})*)?$/i;
const PEER_ADDRESS = /^([\w.-]+|\[[^[\]/]+\]):(?<port>\d+)$/;

/** Validates a network file, given as its text or as the result of JSON.parse. Throws a VerificationError. */
export function parseNetwork(file: unknown): Network {
  const network = networkSchema.parse(typeof file === "string" ? json.parseText(file, "the network file") : file, "network");
  checkEqual("version", network.version, 1);
  checkTimes(network);
  checkKeyEpochDuration(network);
  checkOperators(network.operators);
  checkParameters(network);
  checkDealings(network);
  checkEqual("network_id", network.network_id, computeNetworkId(network));
  checkEqual("the number of network signatures", network.signatures.length, network.operators.length);
  verifyQuorum(network, { type: "network", round: 0, slot: 0, digest: network.network_id }, network.signatures);
  checkPublicKey(network);
  return network;
}

/** Returns `cutoff(round)` in milliseconds since the Unix epoch. */
export function getCutoffTime(network: Network, round: number): number {
  return Date.parse(network.genesis_time) + round * toMilliseconds(network.round_duration_seconds);
}

/** Returns the round that is open at `time`, in milliseconds since the Unix epoch, or 0 before genesis. */
export function getOpenRound(network: Network, time: number): number {
  return Math.max(0, Math.floor((time - getCutoffTime(network, 0)) / toMilliseconds(network.round_duration_seconds)) + 1);
}

/** Returns the hash of the proposal, which unlike the network ID covers the addresses. */
export function computeFingerprint(network: Network): Hex {
  const addresses = network.operators.map((operator) => [str(operator.api_url), str(operator.peer_address)]);
  return hashMessage("proposal", computeRosterHash(network), addresses);
}

/** Reports whether the threshold exceeds a majority of the operators. */
export function isSupermajority({ threshold, operators }: Omit<Roster, "parent">): boolean {
  return threshold > Math.floor(operators.length / 2) + 1;
}

export function isAddressText(text: string): boolean {
  return /^[A-Za-z0-9._~:/%[\]-]{0,255}$/.test(text);
}

function toMilliseconds(seconds: number): number {
  return Math.round(1000 * seconds);
}

const DURATION_NAMES = ["round_duration_seconds", "max_message_delay_seconds", "release_delay_seconds"] as const;

function computeRosterHash(network: Network): Hex {
  const epochSeconds = network.key_epoch_duration_seconds;
  return hashMessage(
    "roster",
    u64(Date.parse(network.genesis_time)),
    DURATION_NAMES.map((name) => u64(toMilliseconds(network[name]))),
    u64(network.min_round_size),
    u64(network.max_round_size),
    list(network.issuers),
    u64(network.open_admission),
    network.predecessor,
    list(network.operators.map((operator) => [str(operator.name), operator.identity_key, operator.share_key])),
    isSupermajority(network) ? [str("threshold"), u64(network.threshold)] : [],
    epochSeconds ? [str("key_epoch_duration"), u64(toMilliseconds(epochSeconds))] : [],
  );
}

function computeNetworkId(network: Network): Hex {
  const dealings = network.dealings.map((dealing) => [dealing.commitments, dealing.encrypted_shares.map((share) => str(hexToBytes(share)))]);
  return hashMessage("network", computeRosterHash(network), network.ceremony_id, dealings);
}

function checkTimes(network: Network): void {
  const match = /^(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(\.\d{1,3}0*)?(Z|[+-]\d\d:\d\d)$/.exec(network.genesis_time);
  const time = Date.parse(network.genesis_time);
  // Date.parse turns 30 February into a day in March, which the round trip detects.
  check(
    match !== null && time >= 0 && time < Date.UTC(10000, 0) && new Date(`${match[1]}Z`).toISOString().startsWith(match[1]),
    `genesis_time ${json.quoteText(network.genesis_time)} is not an RFC 3339 time in whole milliseconds from 1970 to 9999`,
  );
  for (const name of DURATION_NAMES) {
    checkDuration(name, network[name], name === "round_duration_seconds" ? 0.1 : 0.001, MAX_DURATION_SECONDS);
  }
}

function checkDuration(name: string, seconds: number, minSeconds: number, maxSeconds: number): void {
  checkRange(name, seconds, minSeconds, maxSeconds);
  check(toMilliseconds(seconds) / 1000 === seconds, `${name} is ${seconds}, expected whole milliseconds`);
}

function checkKeyEpochDuration(network: Network): void {
  const name = "key_epoch_duration_seconds";
  if (network[name] === undefined) return;
  const minSeconds = (MIN_KEY_EPOCH_ROUND_COUNT * toMilliseconds(network.round_duration_seconds)) / 1000;
  checkDuration(name, network[name], minSeconds, MAX_KEY_EPOCH_SECONDS);
  check(listGenesisMarkers(network).includes(KEY_EPOCH_MARKER), `${name} needs the genesis marker ${KEY_EPOCH_MARKER}`);
}

function checkParameters(network: Network): void {
  checkRange("max_round_size", network.max_round_size, 1, MAX_ROUND_SIZE);
  checkRange("min_round_size", network.min_round_size, 1, network.max_round_size);
  checkEqual("payload_size", network.payload_size, PAYLOAD_SIZE);
  checkThreshold(network);
  checkRange("the number of issuers", network.issuers.length, network.open_admission ? 0 : 1, MAX_ISSUER_COUNT);
  checkSigningKeys([...network.issuers, ...network.operators.map((operator) => operator.identity_key)]);
}

function checkSigningKeys(keys: readonly Hex[]): void {
  for (const key of keys) check(isSigningKey(key), `the key ${key} is not an Ed25519 point of large order`);
}

/** Requires a well-formed roster, by "Rosters" in docs/spec-rosters.md. */
export function checkRoster(roster: Roster): void {
  check(roster.parent !== ZERO_HASH, "the roster's parent is zero");
  checkOperators(roster.operators);
  checkThreshold(roster);
  checkSigningKeys(roster.operators.map((operator) => operator.identity_key));
}

function checkThreshold(network: Omit<Roster, "parent">): void {
  const { threshold, operators } = network;
  const isValid = isSupermajority(network)
    ? 3 * threshold > 2 * operators.length && threshold <= operators.length
    : 2 * threshold > operators.length;
  check(isValid, `threshold is ${threshold}, expected a majority or more than two thirds of ${operators.length} operators`);
}

export function isSigningKey(key: Hex): boolean {
  try {
    return !ed25519.Point.fromBytes(hexToBytes(key), true).isSmallOrder();
  } catch {
    return false;
  }
}

function checkOperators(operators: readonly Operator[]): void {
  checkRange("the number of operators", operators.length, 3, 63);
  for (const member of ["name", "identity_key", "share_key"] as const) {
    check(new Set(operators.map((operator) => operator[member])).size === operators.length, `two operators have the same ${member}`);
  }
  operators.forEach(({ index, name, api_url, peer_address }, offset) => {
    checkEqual(`operators[${offset}].index`, index, offset + 1);
    checkRange(`the size of the name of operator ${index}`, utf8ToBytes(name).length, 1, 64);
    check(!/[^\p{L}\p{M}\p{N}\p{P}\p{S} ]|\ufffd/u.test(name), `the name of operator ${index} has an unprintable character`);
    check(isAddress(api_url, API_URL), `the api_url of operator ${index} is not an http or https URL`);
    check(isAddress(peer_address, PEER_ADDRESS), `the peer_address of operator ${index} is not HOST:PORT`);
  });
}

function isAddress(text: string, pattern: RegExp): boolean {
  const match = isAddressText(text) ? pattern.exec(text) : null;
  const port = Number(match?.groups?.port ?? 1);
  return match !== null && port >= 1 && port <= 65535;
}

function checkDealings({ dealings, operators, threshold }: Network): void {
  checkEqual("the number of dealings", dealings.length, operators.length);
  for (const { commitments, encrypted_shares } of dealings) {
    checkCommitmentCounts(commitments, threshold);
    checkEqual("the number of encrypted shares in a dealing", encrypted_shares.length, operators.length);
    for (const share of encrypted_shares) checkRange("the size of an encrypted share", share.length / 2, 0, 1024);
  }
}
