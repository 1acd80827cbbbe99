// The members of "Network file" in docs/spec.md. network.ts validates their values.

import { type Hex, ZERO_HASH } from "./bytes.js";
import * as json from "./json.js";
import { operatorSchema, type RosterChain } from "./roster-schema.js";

export type { Operator } from "./roster-schema.js";

const dealingSchema = json.object(
  { commitments: json.array(json.array(json.hex32)), encrypted_shares: json.array(json.hex) },
  { rejectUnknown: true },
);

export const networkSchema = json.object(
  {
    version: json.int,
    network_id: json.hex32,
    predecessor: json.optional(json.hex32, ZERO_HASH),
    genesis_time: json.string,
    round_duration_seconds: json.number,
    max_message_delay_seconds: json.number,
    release_delay_seconds: json.number,
    key_epoch_duration_seconds: json.omissible(json.number, 0),
    min_round_size: json.int,
    max_round_size: json.int,
    payload_size: json.int,
    threshold: json.int,
    open_admission: json.boolean,
    issuers: json.array(json.hex32),
    operators: json.array(operatorSchema),
    ceremony_id: json.hex32,
    dealings: json.array(dealingSchema),
    signatures: json.array(json.object({ operator: json.int, signature: json.hex64 }, { rejectUnknown: true })),
  },
  { rejectUnknown: true },
);

/**
 * A network file that parseNetwork has validated. In a result of applyKey, `key_id` and `key` replace its first key.
 * A result of extendRosters has `roster_chain`. In one of selectRoster, `operators` and `threshold` are of `roster_id`.
 */
export type Network = json.Parsed<typeof networkSchema> & {
  key_id?: Hex;
  key?: { commitments: Hex[][] };
  roster_chain?: RosterChain;
  roster_id?: Hex | undefined;
};
