// "Cryptographic primitives" in docs/spec.md: ristretto255, its generators and Fiat-Shamir challenges.

import { ristretto255, ristretto255_hasher } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { encodeField, type Field, splitBytes, u64 } from "./bytes.js";
import { check, VerificationError } from "./errors.js";

export const Point: typeof ristretto255.Point = ristretto255.Point;
export type Point = InstanceType<typeof Point>;

/** Arithmetic modulo the group order. `toBytes` gives the encoding of the specification. */
export const Scalar = Point.Fn;

export const G: Point = Point.BASE;

/** The size of an encoded point or scalar. */
export const ELEMENT_SIZE = 32;

/** The number of public keys, and of plaintext points in a ciphertext. */
export const KEY_COUNT = 9;

export function decodePoint(bytes: Uint8Array): Point {
  try {
    return Point.fromBytes(bytes);
  } catch (error) {
    throw new VerificationError(`${bytesToHex(bytes)} is not a ristretto255 point`, { cause: error });
  }
}

export function decodePoints(bytes: Uint8Array): Point[] {
  return splitBytes(bytes, ELEMENT_SIZE).map(decodePoint);
}

export function decodeScalars(bytes: Uint8Array): bigint[] {
  return splitBytes(bytes, ELEMENT_SIZE).map((encoding) => {
    const scalar = bytesToNumberLE(encoding);
    check(scalar < Scalar.ORDER, "a scalar is not below the group order");
    return scalar;
  });
}

export function encodePoints(points: readonly Point[]): Uint8Array {
  return encodeField(points.map((point) => point.toBytes()));
}

export function sumPoints(points: readonly Point[]): Point {
  return points.reduce((sum, point) => sum.add(point), Point.ZERO);
}

/** Returns the 64 bytes from which RFC 9496 derives a generator. */
export function hashGeneratorName(name: string, suffix: Field): Uint8Array {
  return sha512(encodeField([utf8ToBytes(`petrel/v1/generator/${name}`), suffix]));
}

/** `HashToPoint("petrel/v1/generator/" || name || suffix)`. */
export function deriveGenerator(name: string, suffix: Field = []): Point {
  const { deriveToCurve } = ristretto255_hasher as Required<typeof ristretto255_hasher>;
  return deriveToCurve(hashGeneratorName(name, suffix));
}

/** `G'`, the second generator of the encryption proof. */
export const ENCRYPTION_GENERATOR: Point = /* @__PURE__ */ deriveGenerator("encryption");

/** A Fiat-Shamir state. The constructor is `Start(domain)`. */
export class ChallengeState {
  readonly #hash = sha256.create();

  constructor(domain: string) {
    this.append(utf8ToBytes(domain));
  }

  /** `Append(...)`: each argument gets its own length prefix. */
  append(...fields: Field[]): this {
    for (const bytes of fields.map(encodeField)) this.#hash.update(u64(bytes.length)).update(bytes);
    return this;
  }

  /** `Seed(label)`. */
  deriveSeed(label: string): Uint8Array {
    return this.append(utf8ToBytes(label)).#hash.clone().digest();
  }

  /** `Challenge()`, or with another label `Scalar(label)`. */
  deriveChallenge(label = "challenge"): bigint {
    return Scalar.create(bytesToNumberLE(sha512(this.deriveSeed(label))));
  }
}
