// "Amendments" in docs/spec.md: the format and the approvals of one amendment.

import { hashMessage, type Hex, list, MAX_INTEGER, str, u64, ZERO_HASH } from "./bytes.js";
import { check, checkEqual, checkRange } from "./errors.js";
import * as json from "./json.js";
import { KEY_DELAY } from "./key-epochs.js";
import { checkRoster, isAddressText, MAX_ISSUER_COUNT, MAX_ROUND_SIZE, type Network } from "./network.js";
import { applyTerm, computeRosterId, rosterSchema } from "./roster.js";
import { signatureSchema, verifyQuorum } from "./signatures.js";

export const amendmentSchema = json.object({
  version: json.int,
  expiry_round: json.int,
  add_issuers: json.optionalArray(json.hex32),
  revoke_issuers: json.optionalArray(json.hex32),
  addresses: json.optionalArray(
    json.object({ operator: json.int, api_url: json.optional(json.string, ""), peer_address: json.optional(json.string, "") }),
  ),
  min_round_size: json.optional(json.int, 0),
  max_round_size: json.optional(json.int, 0),
  final_round: json.optional(json.int, 0),
  successor: json.optional(json.hex32, ZERO_HASH),
  key: json.optional(json.object({ id: json.hex32, parent: json.hex32, roster: json.hex32 }), undefined),
  roster: json.optional(rosterSchema, undefined),
  approvals: json.optionalArray(signatureSchema),
});
export type Amendment = json.Parsed<typeof amendmentSchema>;

export const adoptedAmendmentsSchema = json.optionalArray(json.object({ round: json.int, amendment: amendmentSchema }));
export type AdoptedAmendment = json.Parsed<typeof adoptedAmendmentsSchema>[number];

export function computeAmendmentDigest(amendment: Amendment): Hex {
  return hashMessage(
    "amendment",
    u64(amendment.version),
    u64(amendment.expiry_round),
    list(amendment.add_issuers),
    list(amendment.revoke_issuers),
    list(amendment.addresses.map(({ operator, api_url, peer_address }) => [u64(operator), str(api_url), str(peer_address)])),
    u64(amendment.min_round_size),
    u64(amendment.max_round_size),
    u64(amendment.final_round),
    amendment.successor,
    amendment.key ? [str("key"), amendment.key.id, amendment.key.parent, amendment.key.roster] : [],
    amendment.roster ? [str("roster"), computeRosterId(amendment.roster)] : [],
  );
}

/** Requires a well-formed amendment. `network` has the roster of the round that adopts it. */
export function checkAmendment(network: Pick<Network, "operators">, amendment: Amendment): void {
  checkEqual("the amendment version", amendment.version, 1);
  checkRange("expiry_round", amendment.expiry_round, 1, MAX_INTEGER);
  check(amendment.successor === ZERO_HASH || amendment.final_round !== 0, "an amendment has a successor but no final_round");
  checkRange("the length of add_issuers", amendment.add_issuers.length, 0, MAX_ISSUER_COUNT);
  checkRange("the length of revoke_issuers", amendment.revoke_issuers.length, 0, MAX_ISSUER_COUNT);
  checkRange("min_round_size", amendment.min_round_size, 0, MAX_ROUND_SIZE);
  checkRange("max_round_size", amendment.max_round_size, 0, MAX_ROUND_SIZE);
  checkRange("the length of addresses", amendment.addresses.length, 0, network.operators.length);
  for (const { operator, api_url, peer_address } of amendment.addresses) {
    checkRange("the operator of an address", operator, 1, network.operators.length);
    check(isAddressText(api_url) && isAddressText(peer_address), `an address of operator ${operator} is not address text`);
  }
  const { version, expiry_round, key, roster } = amendment;
  if (!key && !roster) return;
  const bareDigest = computeAmendmentDigest(amendmentSchema.parse({ version, expiry_round, key, roster }, "amendment"));
  check(computeAmendmentDigest(amendment) === bareDigest, `a ${key ? "key" : "roster"} amendment has another change`);
  if (roster) checkRoster(roster);
  if (!key) return;
  check(!Object.values(key).includes(ZERO_HASH), "a member of the amendment's key is zero");
  checkRange("expiry_round", expiry_round, 1, MAX_INTEGER - KEY_DELAY);
  if (roster) checkEqual("key.roster", key.roster, computeRosterId(roster));
}

/**
 * Requires a well-formed amendment that a quorum has approved, or for a key every operator of the key's roster.
 * `network` has the roster of the round that adopts it.
 */
export function verifyAmendment(network: Network, amendment: Amendment): void {
  checkAmendment(network, amendment);
  const { key, roster } = amendment;
  if (key && roster) network = applyTerm(network, { ...roster, id: key.roster });
  if (key) checkEqual("the number of approvals of a key", amendment.approvals.length, network.operators.length);
  const digest = computeAmendmentDigest(amendment);
  verifyQuorum(network, { type: "amendment", round: amendment.expiry_round, slot: 0, digest }, amendment.approvals);
}
