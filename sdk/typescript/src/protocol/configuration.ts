// "Configuration" in docs/spec.md: the adopted amendments and the settings that follow from them.

import { type AdoptedAmendment, adoptedAmendmentsSchema, type Amendment, checkAmendment, computeAmendmentDigest } from "./amendment.js";
import { hashMessage, type Hex, list, MAX_INTEGER, u64, ZERO_HASH } from "./bytes.js";
import { check, checkEqual, checkRange } from "./errors.js";
import { listGenesisMarkers } from "./genesis-marker.js";
import type { Header } from "./header.js";
import { KEY_DELAY } from "./key-epochs.js";
import { decodeMarker, type Rules, selectRules } from "./marker.js";
import { isSigningKey, MAX_ISSUER_COUNT, type Network } from "./network.js";
import {
  computeRosterId, countToleratedFaults, createTerm, findOperator, findTerm, listTerms, MAX_ROSTER_CHANGE_COUNT, type Roster,
  type RosterTerm,
} from "./roster.js";

/** An amendment adopted in round r applies from label `r + AMENDMENT_DELAY`. */
export const AMENDMENT_DELAY = 3;

export interface Settings extends Rules, Pick<Network, "issuers" | "operators" | "min_round_size" | "max_round_size"> {
  /** The last label that the network accepts, or 0 for none. */
  final_round: number;
  /** The ID of the network that follows, or ZERO_HASH for none. */
  successor: Hex;
}

/** What follows from a list of amendments. */
interface State {
  settings: Omit<Settings, "operators">;
  /** Every roster of the list, with its amended addresses. */
  terms: RosterTerm[];
  /** The last roster amendment, until a roster key follows it. */
  proposal?: Amendment | undefined;
}

/** Returns the rosters after `round` has adopted `amendment`. */
function amendTerms(terms: RosterTerm[], round: number, { addresses, key, roster, expiry_round }: Amendment): RosterTerm[] {
  if (key && roster) return [...terms, createTerm(findTerm(terms, round), roster, expiry_round + KEY_DELAY)];
  if (addresses.length === 0) return terms;
  const amended = terms.map((term) => ({ ...term, operators: term.operators.map((operator) => ({ ...operator })) }));
  for (const { operator, api_url, peer_address } of addresses) {
    const { identity_key } = findTerm(terms, round).operators[operator - 1];
    for (const entry of amended.flatMap((term) => findOperator(term, identity_key) ?? [])) {
      Object.assign(entry, api_url && { api_url }, peer_address && { peer_address });
    }
  }
  return amended;
}

/** The conditions 2 to 4 of "Amendments" in docs/spec-rosters.md. */
function canAdoptRoster({ settings, terms, proposal }: State, round: number, roster: Roster, { key, expiry_round }: Amendment): boolean {
  const latest = findTerm(terms, Infinity);
  if (roster.parent !== latest.id || latest.first_label > round || terms.length > MAX_ROSTER_CHANGE_COUNT) return false;
  if (countToleratedFaults(roster) < countToleratedFaults(latest)) return false;
  if (!key) return true;
  const isProposed = proposal?.roster !== undefined && round <= proposal.expiry_round && computeRosterId(proposal.roster) === key.roster;
  return isProposed && (settings.final_round || Infinity) >= expiry_round + KEY_DELAY;
}

function amendSettings(settings: State["settings"], amendment: Amendment): State["settings"] {
  const addedIssuers = [...new Set(amendment.add_issuers)].filter((key) => !settings.issuers.includes(key));
  const marker = decodeMarker(amendment);
  return {
    issuers: [...settings.issuers, ...addedIssuers].filter((key) => !amendment.revoke_issuers.includes(key)),
    min_round_size: amendment.min_round_size || settings.min_round_size,
    max_round_size: amendment.max_round_size || settings.max_round_size,
    final_round: amendment.final_round || settings.final_round,
    successor: amendment.successor === ZERO_HASH ? settings.successor : amendment.successor,
    ...selectRules(marker === undefined ? settings.markers : [...settings.markers, marker]),
  };
}

function hashConfiguration({ network_id }: Network, entries: readonly { round: number; digest: Hex }[]): Hex {
  return hashMessage("configuration", network_id, list(entries.map(({ round, digest }) => [u64(round), digest])));
}

/** A consistent list of adopted amendments. */
export class Configuration {
  /** The verified header that these amendments match. Only matchConfiguration sets it. */
  proof: { header: Header; amendments: AdoptedAmendment[] } | undefined;
  readonly #genesis: State;
  readonly #entries: ({ round: number; digest: Hex } & State)[] = [];
  readonly #digests = new Set<Hex>();

  /** Throws a VerificationError unless `amendments` is consistent. Does not check approvals. */
  constructor(
    /** In the configuration of a Client, it knows the verified roster changes. */
    readonly network: Network,
    amendments: readonly AdoptedAmendment[] = [],
  ) {
    const { issuers, min_round_size, max_round_size } = network;
    const rules = selectRules(listGenesisMarkers(network));
    const settings = { issuers, min_round_size, max_round_size, final_round: 0, successor: ZERO_HASH, ...rules };
    this.#genesis = { settings, terms: listTerms(network).slice(0, 1) };
    for (const adopted of amendments) this.append(adopted);
  }

  /** Throws a VerificationError unless the list stays consistent. */
  append({ round, amendment }: AdoptedAmendment): void {
    const name = `amendments[${this.#entries.length}]`;
    checkRange(`${name}.round`, round, this.#entries.at(-1)?.round ?? 1, MAX_INTEGER);
    check(this.tryAdopt(round, amendment), `round ${round} cannot adopt ${name}`);
  }

  /** Appends `amendment` if `round` can adopt it, and reports whether it did. Throws if it is not well formed. */
  tryAdopt(round: number, amendment: Amendment): boolean {
    const { key, roster } = amendment;
    const state = this.#getState(Infinity);
    checkAmendment(findTerm(state.terms, round), amendment);
    if (key && !roster) return false;
    const digest = computeAmendmentDigest(amendment);
    const previous = state.settings;
    const settings = amendSettings(previous, amendment);
    const minFinalRound = Math.max(round + AMENDMENT_DELAY, findTerm(state.terms, Infinity).first_label);
    if (this.#digests.has(digest) || round > amendment.expiry_round) return false;
    if (amendment.final_round !== 0 && (previous.final_round !== 0 || amendment.final_round < minFinalRound)) return false;
    if (roster && !(this.getSettings(round).has_key_epochs && canAdoptRoster(state, round, roster, amendment))) return false;
    if (settings.min_round_size > settings.max_round_size || settings.issuers.length > MAX_ISSUER_COUNT) return false;
    const isLastIssuerRevoked = amendment.revoke_issuers.length > 0 && settings.issuers.length === 0 && !this.network.open_admission;
    if (this.getSettings(round).is_min_size_enforced && (isLastIssuerRevoked || !amendment.add_issuers.every(isSigningKey))) return false;
    const proposal = roster ? (key ? undefined : amendment) : state.proposal;
    this.#entries.push({ round, digest, settings, terms: amendTerms(state.terms, round, amendment), proposal });
    this.#digests.add(digest);
    return true;
  }

  /** Returns the settings at `label`. With Infinity, every amendment applies. */
  getSettings(label: number): Settings {
    const { settings, terms } = this.#getState(label);
    return { ...settings, operators: findTerm(terms, label).operators };
  }

  /** Returns the rosters in the amendments that apply at `label`, with their addresses. They prove no signer: see extendRosters. */
  listTerms(label: number): RosterTerm[] {
    return this.#getState(label).terms;
  }

  #getState(label: number): State {
    return this.#entries.findLast(({ round }) => round <= label - AMENDMENT_DELAY) ?? this.#genesis;
  }

  /** Returns M(round), the fewest inputs that `round` decrypts under the on-time rules. */
  getMinInputCount(round: number): number {
    return Math.max(this.getSettings(round - 1).min_round_size, this.getSettings(round).min_round_size);
  }

  /** Returns the configuration hash of `round`. */
  computeHash(round: number): Hex {
    return hashConfiguration(this.network, this.#entries.filter((entry) => entry.round <= round));
  }

  /** Requires the `configuration_hash` of `header`. */
  checkHeader({ round, configuration_hash }: Header): void {
    checkEqual(`the configuration hash of round ${round}`, this.computeHash(round), configuration_hash);
  }
}

/**
 * Returns the configuration up to the round of a verified `header`, from an operator's JSON list of adopted amendments.
 * Throws a VerificationError unless the list matches the header.
 */
export function matchConfiguration(network: Network, header: Header, value: unknown): Configuration {
  const listed = adoptedAmendmentsSchema.parse(value, "amendments");
  const endIndex = listed.findIndex(({ round }) => round > header.round);
  const amendments = endIndex < 0 ? listed : listed.slice(0, endIndex);
  // The hash comes first, because building the settings of a long false list takes quadratic time.
  const entries = amendments.map(({ round, amendment }) => ({ round, digest: computeAmendmentDigest(amendment) }));
  checkEqual(`the configuration hash of round ${header.round}`, hashConfiguration(network, entries), header.configuration_hash);
  return Object.assign(new Configuration(network, amendments), { proof: { header, amendments } });
}
