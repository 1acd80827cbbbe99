// The layout of a token's payload. It names neither wallet nor epoch.
import { concatBytes, createView, utf8ToBytes } from "@noble/hashes/utils.js";
import { check, checkRange, PAYLOAD_SIZE } from "../protocol/index.js";

export const RECIPIENT_SIZE = 64;
const SERIAL_OFFSET = RECIPIENT_SIZE + 4;
const AUTHENTICATOR_OFFSET = SERIAL_OFFSET + 32;
export const TOKEN_SIZE = AUTHENTICATOR_OFFSET + 64;

export interface Token {
  /** An address in a format of the wallet's choice, padded with zeros to 64 bytes. */
  recipient: Uint8Array;
  amount: number;
  serial: Uint8Array;
  /** The pseudorandom function of `serial` and `recipient`, under the key of `amount`. */
  authenticator: Uint8Array;
}

/** Text is encoded as UTF-8. */
export function padRecipient(address: Uint8Array | string): Uint8Array {
  const bytes = typeof address === "string" ? utf8ToBytes(address) : address;
  check(bytes instanceof Uint8Array, "a recipient must be a string or a Uint8Array");
  checkRange("the size of a recipient", bytes.length, 1, RECIPIENT_SIZE);
  return concatBytes(bytes, new Uint8Array(RECIPIENT_SIZE - bytes.length));
}

/** Removes the trailing zeros. Slice `recipient` instead for a binary address, which can end with a zero. */
export function trimPadding(recipient: Uint8Array): Uint8Array {
  return recipient.subarray(0, recipient.findLastIndex((byte) => byte !== 0) + 1);
}

export function encodePayload({ recipient, amount, serial, authenticator }: Token): Uint8Array {
  const payload = concatBytes(
    recipient,
    new Uint8Array(4),
    serial,
    authenticator,
    new Uint8Array(PAYLOAD_SIZE - TOKEN_SIZE),
  );
  createView(payload).setUint32(RECIPIENT_SIZE, amount);
  return payload;
}

/** It accepts any 256 bytes, and verifies nothing. The result shares their memory. */
export function decodePayload(payload: Uint8Array): Token {
  return {
    recipient: payload.subarray(0, RECIPIENT_SIZE),
    amount: createView(payload).getUint32(RECIPIENT_SIZE),
    serial: payload.subarray(SERIAL_OFFSET, AUTHENTICATOR_OFFSET),
    authenticator: payload.subarray(AUTHENTICATOR_OFFSET, TOKEN_SIZE),
  };
}

/** The input covers the recipient, so that a copied token cannot pay anybody else. */
export function encodeInput({ serial, recipient }: Token): Uint8Array {
  return concatBytes(serial, recipient);
}
