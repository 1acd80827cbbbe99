// The issuer's step of "Submissions" in docs/spec.md.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import {
  check, checkRange, computeIssuerId, computeSubmissionId, type Configuration, encodeAuthorization, type Hex, type ProofGroup,
  type ProofScope, splitSubmission, VerificationError, verifySubmissionProof,
} from "../protocol/index.js";
import { normalizeHex } from "../protocol/json.js";

/** Returns the Ed25519 seed in the text of a file from `petrel issuer keygen`. Its error never quotes the text. */
export function parseIssuerKey(text: string): Uint8Array {
  const digits = normalizeHex(/^petrel-issuer-key-v1:(.*)$/i.exec(text.trim())?.[1], 32);
  check(digits !== undefined, 'not an issuer key: expected "petrel-issuer-key-v1:" and 64 hexadecimal digits');
  return hexToBytes(digits);
}

/** Requires a label within one of `round`. A wider range would let a user collect authorizations and fill one later round with them. */
export function checkLabel(label: number, round: number): void {
  checkRange("the submission label", label, round - 1, round + 1);
}

/** Requires a label that the network accepts, and one of its issuers. The back end would otherwise charge for a submission that cannot be published. */
export function checkIssuer(configuration: Configuration, label: number, publicKey: Uint8Array): void {
  checkRange("the submission label", label, 1, configuration.getSettings(Infinity).final_round || Infinity);
  if (configuration.getSettings(label).issuers.includes(bytesToHex(publicKey))) return;
  throw new VerificationError(
    `the key with issuer ID ${computeIssuerId(publicKey)} is not an issuer of this network at label ${label}: it is the wrong key, ` +
      "was revoked, or is added by an amendment that does not apply yet or that refreshConfiguration has not fetched",
  );
}

/** Checks the proof of `submission`, and returns the message that its issuer signs. */
export function prepareMessage(scope: ProofScope, submission: Uint8Array, group?: ProofGroup): Uint8Array {
  const fields = splitSubmission(submission);
  verifySubmissionProof(scope, fields, group);
  return encodeAuthorization(scope, computeSubmissionId(scope, fields));
}

/** Writes the issuer's ID and signature into `submission`. */
export function setAuthorization(submission: Uint8Array, issuerId: Hex, signature: Uint8Array): void {
  const fields = splitSubmission(submission);
  fields.issuerId.set(hexToBytes(issuerId));
  fields.issuerSignature.set(signature);
}
