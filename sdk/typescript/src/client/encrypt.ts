// "Embedding" and "Ciphertext and encryption proof" in docs/spec.md.
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { abytes, randomBytes } from "@noble/hashes/utils.js";
import {
  checkRange,
  deriveEncryptionChallenge,
  ELEMENT_SIZE,
  encodeField,
  encodePoints,
  ENCRYPTION_GENERATOR,
  G,
  getPublicKey,
  MAX_INTEGER,
  type Network,
  PAYLOAD_SIZE,
  Point,
  Scalar,
  SUBMISSION_SIZE,
  u64,
} from "../protocol/index.js";
import { int } from "../protocol/json.js";

const BLOCK_SIZE = 29;

/** Returns an unsigned submission, with fresh randomness on every call. */
export function encryptPayload(network: Network, label: number, payload: Uint8Array): Uint8Array<ArrayBuffer> {
  abytes(payload, PAYLOAD_SIZE, "payload");
  checkRange("label", int.parse(label, "label"), 1, MAX_INTEGER);
  const r = drawScalar();
  const w = drawScalar();
  // A = rG,  B_j = M_j + r Y_j
  const B = getPublicKey(network).map((Y, j) => embedBlock(payload.subarray(j * BLOCK_SIZE, (j + 1) * BLOCK_SIZE)).add(Y.multiply(r)));
  const ciphertext = encodePoints([G.multiply(r), ...B]);
  // A' = rG',  W = wG,  W' = wG'
  const commitments = encodePoints([ENCRYPTION_GENERATOR.multiply(r), G.multiply(w), ENCRYPTION_GENERATOR.multiply(w)]);
  // s = w + c r
  const s = Scalar.add(w, Scalar.mul(deriveEncryptionChallenge(network, label, ciphertext, commitments), r));
  const submission = new Uint8Array(SUBMISSION_SIZE);
  submission.set(encodeField([Uint8Array.of(1), u64(label), ciphertext, commitments, Scalar.toBytes(s)]));
  return submission;
}

/** Reduces 512 random bits, so the bias is below 2^-259. */
function drawScalar(): bigint {
  return Scalar.create(bytesToNumberLE(randomBytes(64)));
}

/** Every attempt redraws all 22 spare bits, so the number of attempts does not depend on `block`. */
function embedBlock(block: Uint8Array): Point {
  const encoding = new Uint8Array(ELEMENT_SIZE);
  encoding.set(block, 1);
  for (;;) {
    const [a, b, d] = randomBytes(3);
    encoding[0] = a & 0xfe;
    encoding[30] = b;
    encoding[31] = d & 0x7f;
    try {
      return Point.fromBytes(encoding);
    } catch {
      // About three encodings in four are not a point.
    }
  }
}
