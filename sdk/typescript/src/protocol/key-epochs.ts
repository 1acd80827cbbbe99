// docs/spec-key-epochs.md: the keys that a header names, and the key of a label.

import { hashMessage, type Hex, list, MAX_INTEGER } from "./bytes.js";
import { check, checkEqual, checkRange } from "./errors.js";
import { keyMemberSchemas } from "./header-schema.js";
import * as json from "./json.js";
import { checkCommitmentCounts, checkPublicKey } from "./keys.js";
import type { Network } from "./network-schema.js";

/** A key applies from label `expiry_round + KEY_DELAY` of its amendment. */
export const KEY_DELAY = 16;

export const jointKeySchema = json.object({ commitments: json.array(json.array(json.hex32)) });
export type JointKey = json.Parsed<typeof jointKeySchema>;

export type KeyMembers = { [Name in keyof typeof keyMemberSchemas]?: json.Parsed<(typeof keyMemberSchemas)[Name]> };
export const KEY_MEMBER_NAMES = Object.keys(keyMemberSchemas) as (keyof KeyMembers)[];

/** The members of a header that determine keys. */
export type KeyHeader = KeyMembers & { round: number };

/** Stands for the header before round 1, which determines the first key for labels 1 to KEY_DELAY. */
export const GENESIS_KEY_HEADER: KeyHeader = { round: 0 };

export function hasKeyMembers(header: KeyMembers): boolean {
  return KEY_MEMBER_NAMES.some((name) => header[name] !== undefined);
}

/** Requires well-formed key members. */
export function checkKeyMembers(header: KeyHeader): void {
  if (!hasKeyMembers(header)) return;
  const { round, key_id, key_first_label = 0, next_key_id, next_key_first_label } = header;
  check(key_id !== undefined, "the header has key members, but no key_id");
  checkRange("key_first_label", key_first_label, 1, round);
  if (next_key_id === undefined && next_key_first_label === undefined && header.next_roster_id === undefined) return;
  check(next_key_id !== undefined, "the header has next_key_first_label or next_roster_id, but no next_key_id");
  checkRange("next_key_first_label", next_key_first_label ?? 0, round + 1, MAX_INTEGER);
}

export function isKeyDetermined({ round, key_first_label = 1 }: KeyHeader, label: number): boolean {
  return label >= key_first_label && label <= round + KEY_DELAY;
}

/** Returns the key ID of `label` by a valid `header`. For a label above its range, that is the header's last key. */
export function selectKeyId({ network_id }: Network, header: KeyHeader, label: number): Hex {
  const { key_id = network_id, key_first_label = 1, next_key_id, next_key_first_label = Infinity } = header;
  if (label <= KEY_DELAY) return network_id;
  check(label >= key_first_label, `the key of label ${label} was replaced at label ${key_first_label}`);
  return next_key_id !== undefined && label >= next_key_first_label ? next_key_id : key_id;
}

export function computeKeyId({ network_id }: Network, { commitments }: JointKey): Hex {
  return hashMessage("key", network_id, list(commitments.map((polynomial) => list(polynomial))));
}

/** Returns `network`, which has the key's roster, under the key `keyId`. A later key requires `key`, a valid JointKey with that ID. */
export function applyKey(network: Network, keyId: Hex, key: JointKey | undefined): Network {
  if (keyId === network.network_id) return network;
  check(key !== undefined, `the commitments of key ${keyId} are missing`);
  checkCommitmentCounts(key.commitments, network.threshold);
  checkEqual("the key ID of the commitments", computeKeyId(network, key), keyId);
  const keyedNetwork = { ...network, key_id: keyId, key };
  checkPublicKey(keyedNetwork);
  return keyedNetwork;
}
