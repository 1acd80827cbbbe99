// "Key amendments", "Transcripts" and "Evidence" in docs/spec-key-epochs.md.

import {
  applyKey, check, checkEqual, type Configuration, GENESIS_KEY_HEADER, hasKeyMembers, type Header, isKeyDetermined,
  type JointKey, KEY_DELAY, KEY_MEMBER_NAMES, type KeyHeader, type KeyMembers, type Network, selectKeyId, verifyHeader,
} from "../protocol/index.js";
import { type Decision, sortAmendments } from "./decision.js";

/** Returns the key members that follow from `previous` and `decision`, with `key_lost` only if it is inherited. */
function deriveKeyMembers({ network_id }: Network, previous: KeyHeader, decision: Decision): KeyMembers {
  const { round } = decision;
  const members: KeyMembers = previous.next_key_first_label === round
    ? { key_id: previous.next_key_id, key_first_label: round }
    : { key_id: network_id, key_first_label: 1, ...previous };
  if (members.next_key_id !== undefined) return members;
  const adopted = sortAmendments(decision).find(({ key, expiry_round }) =>
    round <= expiry_round && key?.roster === network_id && key.parent === members.key_id && key.id !== members.key_id);
  if (!adopted) return members;
  return { ...members, next_key_id: adopted.key?.id, next_key_first_label: adopted.expiry_round + KEY_DELAY };
}

interface KeyRecords {
  previous_header?: Header;
  decision: Decision;
  key?: JointKey;
}

/** The end of check 8. Returns `network` under the key of the round's inputs. */
export function verifyRoundKeys(
  network: Network, configuration: Configuration, header: Header, records: KeyRecords,
): Network {
  const previous = records.previous_header ?? GENESIS_KEY_HEADER;
  const hasKeyEpochs = (label: number): boolean => label > 0 && configuration.getSettings(label).has_key_epochs;
  const isExpected = hasKeyMembers(previous) === hasKeyEpochs(previous.round);
  check(isExpected, "the key members of previous_header are missing or unexpected");
  if (previous.key_first_label === 1) checkEqual("the first key's ID", previous.key_id ?? "", network.network_id);

  const expected: KeyMembers = {};
  if (hasKeyEpochs(header.round)) {
    Object.assign(expected, deriveKeyMembers(network, previous, records.decision));
    expected.key_lost ??= header.key_lost;
  }
  for (const name of KEY_MEMBER_NAMES) {
    checkEqual(`the header's ${name}`, String(header[name] ?? "absent"), String(expected[name] ?? "absent"));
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
