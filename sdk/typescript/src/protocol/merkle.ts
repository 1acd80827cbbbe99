// "Merkle trees" in docs/spec.md: RFC 6962 with SHA-256.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { encodeField, type Field, type Hex } from "./bytes.js";
import { check, checkEqual, checkRange } from "./errors.js";

function hashLeaf(leaf: Field): Uint8Array {
  return sha256.create().update(Uint8Array.of(0)).update(encodeField(leaf)).digest();
}

function hashChildren(left: Uint8Array, right: Uint8Array): Uint8Array {
  return sha256.create().update(Uint8Array.of(1)).update(left).update(right).digest();
}

/** `Root(leaves)`, in one pass and logarithmic memory. */
export function computeMerkleRoot(leaves: Iterable<Field>): Hex {
  // The roots of the complete subtrees, largest first: one for each set bit of leafCount.
  const subtrees: Uint8Array[] = [];
  let leafCount = 0;
  for (const leaf of leaves) {
    let hash = hashLeaf(leaf);
    for (let bits = leafCount++; bits & 1; bits >>>= 1) hash = hashChildren(subtrees.pop() as Uint8Array, hash);
    subtrees.push(hash);
  }
  return bytesToHex(leafCount === 0 ? sha256(new Uint8Array()) : subtrees.reduceRight((right, left) => hashChildren(left, right)));
}

/** Requires `path` to show that `leaf` is leaf `index` of `count` under `root`. */
export function verifyMerklePath(leaf: Field, index: number, count: number, path: readonly Hex[], root: Hex): void {
  checkRange("the leaf index", index, 0, count - 1);
  let hash = hashLeaf(leaf);
  let usedCount = 0;
  for (let last = count - 1; last > 0; index = Math.floor(index / 2), last = Math.floor(last / 2)) {
    if (index % 2 === 0 && index === last) continue;
    check(usedCount < path.length, `the Merkle path of ${path.length} hashes is too short`);
    const sibling = hexToBytes(path[usedCount++]);
    hash = index % 2 === 1 ? hashChildren(sibling, hash) : hashChildren(hash, sibling);
  }
  checkEqual("the length of the Merkle path", path.length, usedCount);
  checkEqual("the root of the Merkle path", bytesToHex(hash), root);
}

/** Returns the path of leaf `index`, from its sibling upward. */
export function createMerklePath(leaves: readonly Field[], index: number): Hex[] {
  const path: Hex[] = [];
  for (let width = 1; width < leaves.length; width *= 2) {
    const siblingStart = (Math.floor(index / width) ^ 1) * width;
    if (siblingStart < leaves.length) path.push(computeMerkleRoot(leaves.slice(siblingStart, siblingStart + width)));
  }
  return path;
}
