// ristretto255 by libsodium in WebAssembly. The tests compare it with the portable group of src/protocol/group.ts.
import { equalBytes } from "@noble/curves/utils.js";
import sodium from "libsodium-wrappers-sumo";
import {
  ELEMENT_SIZE, ENCRYPTION_GENERATOR, type Field, G, hashGeneratorName, type ProofGroup, type ProofPoint, Scalar, splitBytes, VerificationError,
} from "../protocol/index.js";

await sodium.ready;

/** A valid point, held as its canonical encoding. */
class SodiumPoint implements ProofPoint {
  constructor(readonly encoding: Uint8Array) {}

  add(other: SodiumPoint): SodiumPoint {
    return new SodiumPoint(sodium.crypto_core_ristretto255_add(this.encoding, other.encoding));
  }

  subtract(other: SodiumPoint): SodiumPoint {
    return new SodiumPoint(sodium.crypto_core_ristretto255_sub(this.encoding, other.encoding));
  }

  multiplyUnsafe(scalar: bigint): SodiumPoint {
    // libsodium refuses to return the identity. The group has prime order, so only these two cases give it.
    if (scalar === 0n || this.equals(IDENTITY)) return IDENTITY;
    if (scalar === 1n) return this;
    const bytes = Scalar.toBytes(scalar);
    return new SodiumPoint(this === BASE ? sodium.crypto_scalarmult_ristretto255_base(bytes) : sodium.crypto_scalarmult_ristretto255(bytes, this.encoding));
  }

  equals(other: SodiumPoint): boolean {
    return equalBytes(this.encoding, other.encoding);
  }
}

const IDENTITY = new SodiumPoint(new Uint8Array(ELEMENT_SIZE));
const BASE = new SodiumPoint(G.toBytes());

function decodeSodiumPoint(encoding: Uint8Array): SodiumPoint {
  if (!sodium.crypto_core_ristretto255_is_valid_point(encoding)) throw new VerificationError(`${sodium.to_hex(encoding)} is not a ristretto255 point`);
  return new SodiumPoint(encoding);
}

export function decodeSodiumPoints(bytes: Uint8Array): SodiumPoint[] {
  return splitBytes(bytes, ELEMENT_SIZE).map(decodeSodiumPoint);
}

/** `HashToPoint("petrel/v1/generator/" || name || suffix)`. */
export function deriveSodiumGenerator(name: string, suffix: Field): SodiumPoint {
  return new SodiumPoint(sodium.crypto_core_ristretto255_from_hash(hashGeneratorName(name, suffix)));
}

/** Returns the encoding of `Σ scalars[i] points[i]`. Points beyond the last scalar are left out. */
export function sumSodiumProducts(scalars: readonly bigint[], points: readonly SodiumPoint[]): Uint8Array {
  return scalars.reduce((sum, scalar, index) => sum.add(points[index].multiplyUnsafe(scalar)), IDENTITY).encoding;
}

export const SODIUM_GROUP: ProofGroup = {
  G: BASE,
  GPrime: new SodiumPoint(ENCRYPTION_GENERATOR.toBytes()),
  decodePoints: decodeSodiumPoints,
};
