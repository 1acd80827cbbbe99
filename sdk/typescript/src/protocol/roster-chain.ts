// "Proving a roster" in docs/spec-rosters.md.

import { check, checkEqual, checkRange, VerificationError } from "./errors.js";
import { type Header, headerSchema, verifyHeader } from "./header.js";
import * as json from "./json.js";
import { checkRoster, type Network } from "./network.js";
import {
  computeRosterId, createTerm, listTerms, MAX_ROSTER_CHANGE_COUNT, type RosterChange, rosterSchema, selectRoster,
} from "./roster.js";

export const rosterChangesSchema = json.optionalArray(json.object({ roster: rosterSchema, header: headerSchema }));

/** One roster has named two different successors, keys or first labels. */
export class RosterForkError extends VerificationError {
  constructor(readonly first: Header, readonly second: Header) {
    const describeChange = ({ round, next_roster_id, next_key_id, next_key_first_label }: Header): string =>
      `round ${round} names roster ${next_roster_id} with key ${next_key_id} from label ${next_key_first_label}`;
    super(`fork: ${describeChange(first)}, and ${describeChange(second)}`);
  }
}

/** Returns the roster changes that `network` knows, in order. */
export function listRosterChanges(network: Network): RosterChange[] {
  return network.roster_chain?.changes ?? [];
}

/** Reports whether two headers name the same next roster, with the same key and first label. */
export function isSameRosterChange(first: Header, second: Header): boolean {
  return (["next_roster_id", "next_key_id", "next_key_first_label"] as const).every((name) => first[name] === second[name]);
}

/** Reports whether `header` is the last one that its roster signs. */
export function isFinalHeader({ round, next_roster_id, next_key_first_label }: Header): boolean {
  return next_roster_id !== undefined && round + 1 === next_key_first_label;
}

/**
 * Returns `network` with the knowledge of a roster chain, given as the result of JSON.parse. Headers, receipts and
 * lookup proofs are then checked under the roster of their round. If the chain adds nothing, the result is `network`
 * itself. Throws a VerificationError, which is a RosterForkError if the chain conflicts with the known one.
 */
export function extendRosters(network: Network, value: unknown): Network {
  const received = rosterChangesSchema.parse(value, "rosters");
  checkRange("the number of roster changes", received.length, 0, MAX_ROSTER_CHANGE_COUNT);
  const known = listRosterChanges(network);
  const [changes, terms] = [[...known], [...listTerms(network)]];
  for (const [index, change] of received.entries()) {
    const { roster, header } = change;
    verifyChange({ ...network, roster_chain: { changes: [], terms: terms.slice(0, index + 1) } }, change);
    const stored = known.at(index)?.header;
    if (stored && !isSameRosterChange(stored, header)) throw new RosterForkError(stored, header);
    if (header.round > (stored?.round ?? 0)) changes[index] = change;
    terms[index + 1] ??= createTerm(terms[index], roster, header.next_key_first_label ?? 0);
  }
  if (changes.every((change, index) => change === known[index])) return network;
  return selectRoster({ ...network, roster_chain: { changes, terms } }, 1);
}

/** The last roster that `network` knows is the parent. */
function verifyChange(network: Network, { roster, header }: RosterChange): void {
  const [parent] = listTerms(network).slice(-1);
  checkRoster(roster);
  checkEqual("the roster's parent", roster.parent, parent.id);
  check(header.round >= parent.first_label, `round ${header.round} precedes the parent's first label ${parent.first_label}`);
  checkEqual("next_roster_id", header.next_roster_id ?? "absent", computeRosterId(roster));
  verifyHeader(network, header);
}
