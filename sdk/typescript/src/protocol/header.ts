// "Round headers" in docs/spec.md.

import { hashMessage, type Hex, MAX_INTEGER, u64, ZERO_HASH } from "./bytes.js";
import { checkEqual, checkRange } from "./errors.js";
import * as json from "./json.js";
import { checkKeyMembers, hasKeyMembers, keyMemberSchemas } from "./key-epochs.js";
import type { Network } from "./network.js";
import { signatureSchema, verifyQuorum } from "./signatures.js";

export const MAX_ROW_COUNT = 2 ** 28;

export const headerSchema = json.object({
  version: json.int,
  network_id: json.hex32,
  round: json.int,
  previous_header_hash: json.hex32,
  configuration_hash: json.hex32,
  input_count: json.int,
  input_root: json.hex32,
  output_root: json.hex32,
  ...keyMemberSchemas,
  header_hash: json.hex32,
  signatures: json.optionalArray(signatureSchema),
});
export type Header = json.Parsed<typeof headerSchema>;

function computeHeaderHash(header: Header): Hex {
  const { key_id = ZERO_HASH, key_first_label = 0, next_key_id = ZERO_HASH, next_key_first_label = 0 } = header;
  const keyFields = [key_id, u64(key_first_label), next_key_id, u64(next_key_first_label), u64(header.key_lost ?? false)];
  return hashMessage(
    "header",
    u64(header.version),
    header.network_id,
    u64(header.round),
    header.previous_header_hash,
    header.configuration_hash,
    u64(header.input_count),
    header.input_root,
    header.output_root,
    hasKeyMembers(header) ? keyFields : [],
  );
}

/**
 * Verifies a round header, given as the result of JSON.parse. Throws a VerificationError.
 * The caller must compare `round` with the round that it asked for.
 */
export function verifyHeader(network: Network, value: unknown): Header {
  const header = headerSchema.parse(value, "header");
  checkEqual("the header version", header.version, 1);
  checkEqual("the header's network_id", header.network_id, network.network_id);
  checkRange("the header's round", header.round, 1, MAX_INTEGER);
  checkRange("input_count", header.input_count, 0, MAX_ROW_COUNT);
  checkKeyMembers(header);
  checkEqual("header_hash", header.header_hash, computeHeaderHash(header));
  verifyQuorum(network, { type: "header", round: header.round, slot: 0, digest: header.header_hash }, header.signatures);
  return header;
}
