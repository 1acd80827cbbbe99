// "Markers" in docs/spec.md: the known markers, and those of the network file.

import type { Network } from "./network-schema.js";

export const MIN_SIZE_MARKER = 1;
export const ON_TIME_MARKER = 2;
export const KEY_EPOCH_MARKER = 3;
/** A higher marker belongs to a later release. */
export const LAST_KNOWN_MARKER = KEY_EPOCH_MARKER;

/** "petrel/2" in hexadecimal. */
const MIN_SIZE_PREFIX = "70657472656c2f32";
/** "petrel/2/marker" in hexadecimal. The genesis marker is the next byte. */
const MARKER_PREFIX = `${MIN_SIZE_PREFIX}2f6d61726b6572`;

/** Returns the markers that `ceremony_id` gives every label: those from 1 to the genesis marker. */
export function listGenesisMarkers({ ceremony_id }: Network): number[] {
  if (!ceremony_id.startsWith(MIN_SIZE_PREFIX)) return [];
  const markerByte = ceremony_id.startsWith(MARKER_PREFIX) ? Number.parseInt(ceremony_id.slice(MARKER_PREFIX.length, MARKER_PREFIX.length + 2), 16) : 0;
  return Array.from({ length: Math.max(MIN_SIZE_MARKER, markerByte) }, (_, index) => index + 1);
}
