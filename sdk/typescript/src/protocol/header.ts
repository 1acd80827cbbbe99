// "Round headers" in docs/spec.md.

import { hashMessage, type Hex, MAX_INTEGER, u64, ZERO_HASH } from "./bytes.js";
import { checkEqual, checkRange } from "./errors.js";
import { type Header, headerSchema } from "./header-schema.js";
import { checkKeyMembers, hasKeyMembers } from "./key-epochs.js";
import type { Network } from "./network.js";
import { selectRoster, WrongRosterError } from "./roster.js";
import { verifyQuorum } from "./signatures.js";

export { type Header, headerSchema };

export const MAX_ROW_COUNT = 2 ** 28;

function computeHeaderHash(header: Header): Hex {
  const { key_id = ZERO_HASH, key_first_label = 0, next_key_id = ZERO_HASH, next_key_first_label = 0 } = header;
  const keyFields = [key_id, u64(key_first_label), next_key_id, u64(next_key_first_label), u64(header.key_lost ?? false)];
  const rosterIds = [header.roster_id, header.next_roster_id];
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
    rosterIds.some(Boolean) ? rosterIds.map((id) => id ?? ZERO_HASH) : [],
  );
}

/**
 * Verifies a round header, given as the result of JSON.parse. Throws a VerificationError.
 * The caller must compare `round` with the round that it asked for. After a roster change, `network` must be a result
 * of extendRosters.
 */
export function verifyHeader(network: Network, value: unknown): Header {
  const header = headerSchema.parse(value, "header");
  checkEqual("the header version", header.version, 1);
  checkEqual("the header's network_id", header.network_id, network.network_id);
  checkRange("the header's round", header.round, 1, MAX_INTEGER);
  checkRange("input_count", header.input_count, 0, MAX_ROW_COUNT);
  checkKeyMembers(header);
  checkEqual("header_hash", header.header_hash, computeHeaderHash(header));
  const signers = selectRoster(network, header.round);
  if (header.roster_id !== signers.roster_id) {
    const [actual, expected] = [header.roster_id, signers.roster_id].map((id) => id ?? "absent");
    throw new WrongRosterError(`roster_id is ${actual} in round ${header.round}, expected ${expected}`);
  }
  verifyQuorum(signers, { type: "header", round: header.round, slot: 0, digest: header.header_hash }, header.signatures);
  return header;
}
