// "Submissions" and the encryption proof in docs/spec.md.

import { bytesToNumberBE } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { encodeMessage, type Field, hashMessage, type Hex, MAX_INTEGER, u64 } from "./bytes.js";
import { check, checkEqual, checkRange } from "./errors.js";
import { ChallengeState, decodePoints, decodeScalars, ENCRYPTION_GENERATOR, G } from "./group.js";
import type { Network } from "./network.js";
import { isValidEd25519 } from "./signatures.js";
import { encodeSubmissionId, type SubmissionId } from "./submission-id.js";

export const SUBMISSION_SIZE = 529;
export const CIPHERTEXT_SIZE = 320;

/** The fields of a submission. The arrays are views of its bytes. */
export interface SubmissionFields {
  version: number;
  label: number;
  ciphertext: Uint8Array;
  /** `A' || W || W'` */
  commitments: Uint8Array;
  /** `s` */
  response: Uint8Array;
  issuerId: Uint8Array;
  issuerSignature: Uint8Array;
}

/** Splits a submission into its fields. Checks only its size. */
export function splitSubmission(bytes: Uint8Array): SubmissionFields {
  checkEqual("the submission size", bytes.length, SUBMISSION_SIZE);
  return {
    version: bytes[0],
    label: Number(bytesToNumberBE(bytes.subarray(1, 9))),
    ciphertext: bytes.subarray(9, 329),
    commitments: bytes.subarray(329, 425),
    response: bytes.subarray(425, 457),
    issuerId: bytes.subarray(457, 465),
    issuerSignature: bytes.subarray(465),
  };
}

export function computeSubmissionId(network: Pick<Network, "network_id">, { label, ciphertext }: Pick<SubmissionFields, "label" | "ciphertext">): SubmissionId {
  checkRange("the submission label", label, 1, MAX_INTEGER);
  return `${label}-${hashMessage("submission-id", network.network_id, u64(label), ciphertext)}`;
}

export function computeIssuerId(publicKey: Field): Hex {
  return hashMessage("issuer-id", publicKey).slice(0, 16);
}

/** Returns the message that an issuer signs. */
export function encodeAuthorization(network: Pick<Network, "network_id">, id: SubmissionId): Uint8Array {
  return encodeMessage("authorization", network.network_id, encodeSubmissionId(id));
}

/** The network and the key that a submission belongs to. Without `key_id`, that is the first key. */
export type ProofScope = Pick<Network, "network_id" | "key_id">;

/** Returns the challenge `c` of an encryption proof. `commitments` is `A' || W || W'`. */
export function deriveEncryptionChallenge({ network_id, key_id = network_id }: ProofScope, label: number, ciphertext: Uint8Array, commitments: Uint8Array): bigint {
  return new ChallengeState("petrel/v1/proof/encryption").append(key_id, u64(label), ciphertext, commitments).deriveChallenge();
}

/** The operations on ristretto255 that the encryption proof needs. They get only public values, so they may take variable time. */
export interface ProofPoint {
  add(other: ProofPoint): ProofPoint;
  multiplyUnsafe(scalar: bigint): ProofPoint;
  equals(other: ProofPoint): boolean;
}

/** An implementation of ristretto255. `decodePoints` throws a VerificationError for an invalid encoding. */
export interface ProofGroup {
  G: ProofPoint;
  GPrime: ProofPoint;
  decodePoints: (bytes: Uint8Array) => ProofPoint[];
}

const PORTABLE_GROUP: ProofGroup = { G, GPrime: ENCRYPTION_GENERATOR, decodePoints };

/** Check 1, `invalid_submission`: the version, the label and the encryption proof. */
export function verifySubmissionProof(scope: ProofScope, submission: SubmissionFields, group = PORTABLE_GROUP): void {
  const { G, GPrime, decodePoints } = group;
  const { version, label, ciphertext, commitments, response } = submission;
  checkEqual("the submission version", version, 1);
  checkRange("the submission label", label, 1, MAX_INTEGER);
  const [A] = decodePoints(ciphertext);
  const [APrime, W, WPrime] = decodePoints(commitments);
  const [s] = decodeScalars(response);
  const c = deriveEncryptionChallenge(scope, label, ciphertext, commitments);
  // (E1)  sG = W + cA
  check(
    G.multiplyUnsafe(s).equals(W.add(A.multiplyUnsafe(c))),
    `equation E1 of the encryption proof is false for key ${scope.key_id ?? scope.network_id}`,
  );
  // (E2)  sG' = W' + cA'
  check(GPrime.multiplyUnsafe(s).equals(WPrime.add(APrime.multiplyUnsafe(c))), "equation E2 of the encryption proof is false");
}

export function isUnsigned({ issuerId, issuerSignature }: SubmissionFields): boolean {
  return [...issuerId, ...issuerSignature].every((byte) => byte === 0);
}

/** Check 2, `unauthorized`. `issuers` are those of the settings at the submission's label. */
export function verifySubmissionIssuer(
  network: Network, issuers: readonly Hex[], submission: SubmissionFields,
  isValidSignature: (publicKey: Hex, message: Uint8Array, signature: Uint8Array) => boolean = isValidEd25519,
): void {
  if (isUnsigned(submission)) {
    check(network.open_admission, "the submission is unsigned, and open_admission is false");
    return;
  }
  const issuerId = bytesToHex(submission.issuerId);
  const publicKey = issuers.find((key) => computeIssuerId(key) === issuerId);
  check(publicKey !== undefined, `no issuer at label ${submission.label} has the ID ${issuerId}`);
  const message = encodeAuthorization(network, computeSubmissionId(network, submission));
  check(isValidSignature(publicKey, message, submission.issuerSignature), `the signature of issuer ${issuerId} is invalid`);
}
