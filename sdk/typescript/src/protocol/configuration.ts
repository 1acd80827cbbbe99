// "Configuration" in docs/spec.md: the adopted amendments and the settings that follow from them.

import { type AdoptedAmendment, adoptedAmendmentsSchema, type Amendment, checkAmendment, computeAmendmentDigest } from "./amendment.js";
import { hashMessage, type Hex, list, MAX_INTEGER, u64, ZERO_HASH } from "./bytes.js";
import { check, checkEqual, checkRange } from "./errors.js";
import { listGenesisMarkers } from "./genesis-marker.js";
import type { Header } from "./header.js";
import { decodeMarker, type Rules, selectRules } from "./marker.js";
import { isSigningKey, MAX_ISSUER_COUNT, type Network } from "./network.js";

/** An amendment adopted in round r applies from label `r + AMENDMENT_DELAY`. */
export const AMENDMENT_DELAY = 3;

export interface Settings extends Rules, Pick<Network, "issuers" | "operators" | "min_round_size" | "max_round_size"> {
  /** The last label that the network accepts, or 0 for none. */
  final_round: number;
  /** The ID of the network that follows, or ZERO_HASH for none. */
  successor: Hex;
}

function applyAmendment(settings: Settings, amendment: Amendment): Settings {
  const operators = settings.operators.map((operator) => ({ ...operator }));
  for (const { operator, api_url, peer_address } of amendment.addresses) {
    if (api_url !== "") operators[operator - 1].api_url = api_url;
    if (peer_address !== "") operators[operator - 1].peer_address = peer_address;
  }
  const addedIssuers = [...new Set(amendment.add_issuers)].filter((key) => !settings.issuers.includes(key));
  const marker = decodeMarker(amendment);
  return {
    issuers: [...settings.issuers, ...addedIssuers].filter((key) => !amendment.revoke_issuers.includes(key)),
    operators,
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
  readonly #network: Network;
  readonly #entries: { round: number; digest: Hex; settings: Settings }[] = [];
  readonly #digests = new Set<Hex>();

  /** Throws a VerificationError unless `amendments` is consistent. Does not check approvals. */
  constructor(network: Network, amendments: readonly AdoptedAmendment[] = []) {
    this.#network = network;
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
    checkAmendment(this.#network, amendment);
    if (amendment.key) return false;
    const digest = computeAmendmentDigest(amendment);
    const previous = this.getSettings(Infinity);
    const settings = applyAmendment(previous, amendment);
    if (this.#digests.has(digest) || round > amendment.expiry_round) return false;
    if (amendment.final_round !== 0 && (previous.final_round !== 0 || amendment.final_round - round < AMENDMENT_DELAY)) return false;
    if (settings.min_round_size > settings.max_round_size || settings.issuers.length > MAX_ISSUER_COUNT) return false;
    const isLastIssuerRevoked = amendment.revoke_issuers.length > 0 && settings.issuers.length === 0 && !this.#network.open_admission;
    if (this.getSettings(round).is_min_size_enforced && (isLastIssuerRevoked || !amendment.add_issuers.every(isSigningKey))) return false;
    this.#entries.push({ round, digest, settings });
    this.#digests.add(digest);
    return true;
  }

  /** Returns the settings at `label`. With Infinity, every amendment applies. */
  getSettings(label: number): Settings {
    const { issuers, operators, min_round_size, max_round_size } = this.#network;
    const entry = this.#entries.findLast(({ round }) => round <= label - AMENDMENT_DELAY);
    if (entry) return entry.settings;
    return { issuers, operators, min_round_size, max_round_size, final_round: 0, successor: ZERO_HASH, ...selectRules(listGenesisMarkers(this.#network)) };
  }

  /** Returns M(round), the fewest inputs that `round` decrypts under the on-time rules. */
  getMinInputCount(round: number): number {
    return Math.max(this.getSettings(round - 1).min_round_size, this.getSettings(round).min_round_size);
  }

  /** Returns the configuration hash of `round`. */
  computeHash(round: number): Hex {
    return hashConfiguration(this.#network, this.#entries.filter((entry) => entry.round <= round));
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
