// "Key amendments", "Transcripts" and "Evidence" in docs/spec-key-epochs.md.

import {
  AMENDMENT_DELAY, applyKey, check, checkEqual, type Configuration, findTerm, GENESIS_KEY_HEADER, hasKeyMembers, type Header, isKeyDetermined,
  type JointKey, KEY_DELAY, KEY_MEMBER_NAMES, type KeyHeader, type KeyMembers, type Network, selectKeyId, verifyHeader,
} from "../protocol/index.js";
import { type Decision, sortAmendments } from "./decision.js";

/**
 * Extends `configuration` by the amendments that a valid `decision` adopts. Returns the key members that follow from it
 * and `previous` if its label has key epochs, with `key_lost` only if that is inherited.
 */
export function adoptDecision(configuration: Configuration, previous: KeyHeader, decision: Decision): KeyMembers {
  const { round } = decision;
  const members: KeyMembers = previous.next_key_first_label === round
    ? { key_id: previous.next_key_id, key_first_label: round }
    : { key_id: configuration.network.network_id, key_first_label: 1, ...previous };
  const rosterId = findTerm(configuration.listTerms(Infinity), round).id;
  for (const amendment of sortAmendments(decision)) {
    const { key, roster, expiry_round } = amendment;
    if (!key) {
      configuration.tryAdopt(round, amendment);
      continue;
    }
    const isNext = members.next_key_id === undefined && round <= expiry_round && key.parent === members.key_id && key.id !== members.key_id;
    if (isNext && (roster ? configuration.tryAdopt(round, amendment) : key.roster === rosterId)) {
      Object.assign(members, { next_key_id: key.id, next_key_first_label: expiry_round + KEY_DELAY });
    }
  }
  return members;
}

/** Returns the roster members of the header of `round`. */
function deriveRosterMembers(configuration: Configuration, round: number): KeyMembers {
  const terms = configuration.listTerms(round + AMENDMENT_DELAY);
  const current = findTerm(terms, round);
  const next = terms.find(({ first_label }) => first_label > Math.max(round, 1));
  return { roster_id: current === terms[0] ? undefined : current.id, next_roster_id: next?.id };
}

function checkKeyMember(description: string, name: keyof KeyMembers, actual: KeyMembers, expected: KeyMembers): void {
  checkEqual(`${description}'s ${name}`, String(actual[name] ?? "absent"), String(expected[name] ?? "absent"));
}

interface KeyRecords {
  previous_header?: Header;
  key?: JointKey;
}

/** The end of check 8, with the result of adoptDecision. Returns `network` under the key of the round's inputs. */
export function verifyRoundKeys(
  network: Network, configuration: Configuration, header: Header, records: KeyRecords, derived: KeyMembers,
): Network {
  const previous = records.previous_header ?? GENESIS_KEY_HEADER;
  const hasKeyEpochs = (label: number): boolean => label > 0 && configuration.getSettings(label).has_key_epochs;
  const isExpected = hasKeyMembers(previous) === hasKeyEpochs(previous.round);
  check(isExpected, "the key members of previous_header are missing or unexpected");
  if (previous.key_first_label === 1) checkEqual("the first key's ID", previous.key_id ?? "", network.network_id);

  const expected: KeyMembers = {};
  if (hasKeyEpochs(header.round)) {
    Object.assign(expected, derived, deriveRosterMembers(configuration, header.round));
    expected.key_lost ??= header.key_lost;
  }
  for (const name of KEY_MEMBER_NAMES) checkKeyMember("the header", name, header, expected);
  for (const name of ["roster_id", "next_roster_id"] as const) {
    checkKeyMember("the previous header", name, previous, deriveRosterMembers(configuration, previous.round));
  }

  const keyId = (header.input_count > 0 ? header.key_id : undefined) ?? network.network_id;
  check(keyId !== network.network_id || records.key === undefined, "records.key is unexpected");
  return applyKey(network, keyId, records.key);
}

/** The kinds whose check computes with the key. A list or projection is valid under any. */
const KEYED_KINDS = ["invalid_batch", "bad_shuffle_proof", "bad_slice_share", "bad_check_share"];

/** Returns the ID of the key of label `round`, as `key_header` or the header of `configuration` proves it. */
export function proveKeyId(
  network: Network, configuration: Configuration,
  { kind, round, key_header }: { kind: string; round: number; key_header?: Header },
): string {
  if (key_header === undefined) {
    const hasFirstKey = round <= KEY_DELAY || !configuration.getSettings(round).has_key_epochs;
    check(hasFirstKey, `key_header is missing, and label ${round} has key epochs`);
    const configuredRound = configuration.proof?.header.round ?? 0;
    check(
      round <= configuredRound + KEY_DELAY || !KEYED_KINDS.includes(kind),
      `the key of label ${round} is unknown: key_header is missing, and the amendments are known up to round ` +
        `${configuredRound}, expected ${round - KEY_DELAY} or later. Pass the configuration of a refreshed client`,
    );
    return network.network_id;
  }
  const header = verifyHeader(network, key_header);
  check(isKeyDetermined(header, round), `key_header of round ${header.round} does not determine the key of label ${round}`);
  return selectKeyId(network, header, round);
}
