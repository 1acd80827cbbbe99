// "Rosters" in docs/spec-rosters.md. roster-chain.ts proves them.

import { hashMessage, type Hex, list, str, u64 } from "./bytes.js";
import { VerificationError } from "./errors.js";
import type { Network } from "./network-schema.js";
import type { Operator, Roster, RosterTerm } from "./roster-schema.js";

export { type Roster, type RosterChain, type RosterChange, rosterSchema, type RosterTerm } from "./roster-schema.js";

export const MAX_ROSTER_CHANGE_COUNT = 100;

/** A header names another roster than the known changes give for its round. The caller may have missed a change. */
export class WrongRosterError extends VerificationError {}

export function computeRosterId({ parent, threshold, operators }: Roster): Hex {
  const entries = operators.map(({ index, name, api_url, peer_address, identity_key, share_key }) =>
    [u64(index), str(name), str(api_url), str(peer_address), identity_key, share_key]);
  return hashMessage("roster-id", parent, u64(threshold), list(entries));
}

/** Returns the term of `roster`, in which each operator that is also in `parent` keeps its addresses from there. */
export function createTerm(parent: RosterTerm, roster: Roster, firstLabel: number): RosterTerm {
  const operators = roster.operators.map((operator) => {
    const { api_url, peer_address } = findOperator(parent, operator.identity_key) ?? operator;
    return { ...operator, api_url, peer_address };
  });
  return { id: computeRosterId(roster), first_label: firstLabel, threshold: roster.threshold, operators };
}

export function findOperator({ operators }: Pick<Roster, "operators">, identityKey: Hex): Operator | undefined {
  return operators.find(({ identity_key }) => identity_key === identityKey);
}

/** Returns the roster of the network file, and each later one that `network` knows. */
export function listTerms({ roster_chain, network_id, threshold, operators }: Network): RosterTerm[] {
  return roster_chain?.terms ?? [{ id: network_id, first_label: 1, threshold, operators }];
}

/** Returns the element of `terms` that applies at `label`. */
export function findTerm(terms: readonly RosterTerm[], label: number): RosterTerm {
  return terms.findLast(({ first_label }) => first_label <= label) ?? terms[0];
}

/** Returns `network` with the operators and the threshold of `round`, which can also be a label. */
export function selectRoster(network: Network, round: number): Network {
  return network.roster_chain ? applyTerm(network, findTerm(network.roster_chain.terms, round)) : network;
}

/** Returns `network` with the signers of `term`. */
export function applyTerm(network: Network, { id, threshold, operators }: Omit<RosterTerm, "first_label">): Network {
  return { ...network, threshold, operators, roster_id: id === network.network_id ? undefined : id };
}

/** Returns the number of malicious operators that `roster` tolerates. */
export function countToleratedFaults({ threshold, operators: { length } }: Omit<Roster, "parent">): number {
  return threshold > Math.floor(length / 2) + 1 ? 2 * threshold - length - 1 : length - threshold;
}
