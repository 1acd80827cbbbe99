import assert from "node:assert/strict";
import { test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import sodium from "libsodium-wrappers-sumo";
import { encodeField, Scalar } from "../dist/protocol/index.js";
import { isValidIssuerSignature } from "../dist/verify/submissions.js";

test("accepts an issuer signature that ZIP-215 accepts and libsodium rejects", () => {
  const { scalar, point, pointBytes } = ed25519.utils.getExtendedPublicKey(new Uint8Array(32));
  const message = Uint8Array.of(1);
  // R is the identity, so s = k a.
  const R = ed25519.Point.ZERO.toBytes();
  const k = bytesToNumberLE(sha512(encodeField([R, pointBytes, message])));
  const signature = encodeField([R, Scalar.toBytes(Scalar.create(k * scalar))]);
  assert.equal(sodium.crypto_sign_verify_detached(signature, message, pointBytes), false);
  assert.equal(isValidIssuerSignature(point.toHex(), message, signature), true);
  assert.equal(isValidIssuerSignature(point.toHex(), Uint8Array.of(2), signature), false);
});
