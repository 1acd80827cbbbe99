// The members of an operator, a roster and a roster chain in docs/spec-rosters.md.

import type { Hex } from "./bytes.js";
import type { Header } from "./header-schema.js";
import * as json from "./json.js";

export const operatorSchema = json.object(
  { index: json.int, name: json.string, api_url: json.string, peer_address: json.string, identity_key: json.hex32, share_key: json.hex32 },
  { rejectUnknown: true },
);
export type Operator = json.Parsed<typeof operatorSchema>;

export const rosterSchema = json.object({
  parent: json.hex32,
  threshold: json.int,
  operators: json.array(operatorSchema),
});
export type Roster = json.Parsed<typeof rosterSchema>;

/** A roster and the labels from which it applies. */
export interface RosterTerm extends Pick<Roster, "threshold" | "operators"> {
  id: Hex;
  first_label: number;
}

/** `header` is signed by the parent of `roster`, and names `roster` as the next one. */
export interface RosterChange {
  roster: Roster;
  header: Header;
}

/** The verified roster changes of a network. `terms` starts with the roster of the network file. */
export interface RosterChain {
  changes: RosterChange[];
  terms: RosterTerm[];
}
