// RFC 9497 in its verifiable mode, with ristretto255-SHA512.
import { ristretto255, ristretto255_hasher, ristretto255_oprf } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Hex } from "../protocol/index.js";

const { Point } = ristretto255;

/** The library has `evaluate`, the verifier's step, but does not declare it for this mode. */
export const voprf = ristretto255_oprf.voprf as typeof ristretto255_oprf.voprf & {
  evaluate(privateKey: Uint8Array, input: Uint8Array): Uint8Array;
};

/** Reports whether `encoded` is a valid public key or blinded element. */
export function isValidElement(encoded: Hex): boolean {
  try {
    return !Point.fromHex(encoded).is0();
  } catch {
    return false;
  }
}

/** Returns undefined unless `privateKey` is a canonical, nonzero scalar. */
export function derivePublicKey(privateKey: Hex): Hex | undefined {
  const scalar = bytesToNumberLE(hexToBytes(privateKey));
  return Point.Fn.isValidNot0(scalar) ? Point.BASE.multiply(scalar).toHex() : undefined;
}

export function deriveBlind(secret: Uint8Array, domain: string): bigint {
  return ristretto255_hasher.hashToScalar(secret, { DST: domain });
}

export interface Blinding {
  /** It does not depend on the server's key. */
  blinded: Hex;
  /** Throws unless the server has used the key behind `publicKey`. */
  finalizeOutput(publicKey: Hex, evaluated: Hex, proof: Hex): Uint8Array;
}

/** The library adds 1 to the number that it draws. */
export function blindInput(input: Uint8Array, scalar: bigint): Blinding {
  const { blind, blinded } = voprf.blind(input, (size = 0) => numberToBytesLE(scalar - 1n, size));
  return {
    blinded: bytesToHex(blinded),
    finalizeOutput: (publicKey, evaluated, proof) =>
      voprf.finalize(input, blind, hexToBytes(evaluated), blinded, hexToBytes(publicKey), hexToBytes(proof)),
  };
}
