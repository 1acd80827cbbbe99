// "Signatures" in docs/spec.md.

import { ed25519 } from "@noble/curves/ed25519.js";
import { encodeField, encodeMessage, type Field, type Hex, u64 } from "./bytes.js";
import { check, checkRange } from "./errors.js";
import type { Signature } from "./header-schema.js";
import type { Network } from "./network-schema.js";

export { type Signature, signatureSchema } from "./header-schema.js";

/** The names of statement types 1 to 22. */
export const STATEMENT_TYPES = [
  "batch", "ack", "seal", "proposal", "vote", "commit", "view request", "confirmation", "shuffle list", "shuffle", "share", "header",
  "manifest", "amendment", "network", "early commit", "accusation", "stage", "shuffle proof", "slice share", "check share", "ring order",
] as const;

export interface Statement {
  type: (typeof STATEMENT_TYPES)[number];
  round: number;
  slot: number;
  digest: Hex;
}

/** Checks `8sB = 8R + 8kA` by the rules of ZIP-215. */
export function isValidEd25519(publicKey: Field, message: Uint8Array, signature: Field): boolean {
  return ed25519.verify(encodeField(signature), message, encodeField(publicKey), { zip215: true });
}

function getRosterId({ roster_id, network_id }: Network): Hex {
  return roster_id ?? network_id;
}

/** `network` must have the roster of the statement: see selectRoster. */
export function verifySignature(network: Network, statement: Statement, { operator, signature }: Signature): void {
  const { type, round, slot, digest } = statement;
  checkRange(`the operator of a ${type} signature`, operator, 1, network.operators.length);
  const typeNumber = STATEMENT_TYPES.indexOf(type) + 1;
  const message = encodeMessage("statement", getRosterId(network), u64(operator), u64(typeNumber), u64(round), u64(slot), digest);
  const publicKey = network.operators[operator - 1].identity_key;
  check(isValidEd25519(publicKey, message, signature), `the ${type} signature of operator ${operator} is invalid`);
}

/** Recent valid quorums. The receipts of one batch share theirs, and so do the lookup proofs of one round. */
const validQuorums = new Set<string>();
const MAX_CACHED_QUORUM_COUNT = 1024;

/** Requires at least `threshold` signatures of distinct operators, all valid. An early commit needs every operator. */
export function verifyQuorum(network: Network, statement: Statement, signatures: readonly Signature[]): void {
  // The roster ID is a hash of the operators' keys, so it stands for them.
  const cacheKey = JSON.stringify([getRosterId(network), statement, signatures]);
  if (validQuorums.has(cacheKey)) return;
  const minCount = statement.type === "early commit" ? network.operators.length : network.threshold;
  checkRange(`the number of ${statement.type} signatures`, signatures.length, minCount, network.operators.length);
  const signers = new Set(signatures.map(({ operator }) => operator));
  check(signers.size === signatures.length, `the ${statement.type} signatures repeat an operator`);
  for (const signature of signatures) verifySignature(network, statement, signature);
  if (validQuorums.size === MAX_CACHED_QUORUM_COUNT) validQuorums.clear();
  validQuorums.add(cacheKey);
}
