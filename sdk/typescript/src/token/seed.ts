// Each secret of a token follows from the user's seed, so another device obtains the same token without a second debit.
import { gcm } from "@noble/ciphers/aes.js";
import { hkdf } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, createView, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { type Hex, PAYLOAD_SIZE } from "../protocol/index.js";
import { decodePayload, encodeInput, encodePayload, type Token, TOKEN_SIZE, trimPadding } from "./payload.js";
import { type Blinding, blindInput, deriveBlind } from "./voprf.js";

const NONCE_SIZE = 12;
/** A nonce, a payload and a tag of AES-GCM. */
export const BACKUP_SIZE = NONCE_SIZE + PAYLOAD_SIZE + 16;

function deriveSecret(seed: Uint8Array, ...purpose: (string | Uint8Array)[]): Uint8Array {
  const parts = ["wallet/v1/", ...purpose].map((part) => (typeof part === "string" ? utf8ToBytes(part) : part));
  return hkdf(sha256, seed, undefined, concatBytes(...parts), 32);
}

/** `useCount` is the number of earlier tokens that `recipient` has in the withdrawal. */
export function deriveSerial(seed: Uint8Array, name: string, recipient: Uint8Array, useCount: number): Uint8Array {
  return deriveSecret(seed, useCount > 0 ? `serial-${useCount}/` : "serial/", trimPadding(recipient), `/${name}`);
}

/** Each amount has a blind of its own. The result is the same in every epoch. */
export function blindToken(seed: Uint8Array, token: Token): Blinding {
  const secret = deriveSecret(seed, `blind/${bytesToHex(token.serial)}/${token.amount}`);
  return blindInput(encodeInput(token), deriveBlind(secret, "wallet/v1/blind"));
}

/**
 * Returns what the back end keeps for the user: the recipient, which the seed cannot
 * restore, and the epoch that the device has chosen, which the back end then cannot replace.
 */
export function encryptBackup(seed: Uint8Array, token: Token, epochNumber: number): Hex {
  const [payload, nonce] = [encodePayload(token), randomBytes(NONCE_SIZE)];
  createView(payload).setUint32(TOKEN_SIZE, epochNumber);
  return bytesToHex(concatBytes(nonce, gcm(deriveSecret(seed, "backup"), nonce).encrypt(payload)));
}

/** Returns undefined for the backup of another seed. */
export function decryptBackup(seed: Uint8Array, backup: Hex): { token: Token; epochNumber: number } | undefined {
  const bytes = hexToBytes(backup);
  try {
    const payload = gcm(deriveSecret(seed, "backup"), bytes.subarray(0, NONCE_SIZE)).decrypt(
      bytes.subarray(NONCE_SIZE),
    );
    return { token: decodePayload(payload), epochNumber: createView(payload).getUint32(TOKEN_SIZE) };
  } catch {
    return undefined;
  }
}
