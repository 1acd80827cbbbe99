// The members of "Round headers" in docs/spec.md. header.ts validates their values.

import { ZERO_HASH } from "./bytes.js";
import * as json from "./json.js";

export const signatureSchema = json.object({ operator: json.int, signature: json.hex64 });
export type Signature = json.Parsed<typeof signatureSchema>;

export const keyMemberSchemas = {
  key_id: json.omissible(json.hex32, ZERO_HASH),
  key_first_label: json.omissible(json.int, 0),
  next_key_id: json.omissible(json.hex32, ZERO_HASH),
  next_key_first_label: json.omissible(json.int, 0),
  key_lost: json.omissible(json.boolean, false),
  roster_id: json.omissible(json.hex32, ZERO_HASH),
  next_roster_id: json.omissible(json.hex32, ZERO_HASH),
};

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
