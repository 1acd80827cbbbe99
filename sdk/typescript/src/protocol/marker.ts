// "Markers" in docs/spec.md: the amendments that change the rules of a network.

import { type Amendment, amendmentSchema, computeAmendmentDigest } from "./amendment.js";
import type { Network } from "./network.js";

export const MIN_SIZE_MARKER = 1;
export const ON_TIME_MARKER = 2;
/** A higher marker belongs to a later release. */
export const LAST_KNOWN_MARKER = ON_TIME_MARKER;
const MAX_MARKER = 256;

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

/** Returns k if `amendment` has the digest of `{"version": 1, "expiry_round": 2^53 - 1 - k}`, for k from 1 to 256. */
export function decodeMarker(amendment: Amendment): number | undefined {
  const marker = Number.MAX_SAFE_INTEGER - amendment.expiry_round;
  if (marker < 1 || marker > MAX_MARKER) return undefined;
  const emptyAmendment = amendmentSchema.parse({ version: 1, expiry_round: amendment.expiry_round }, "marker");
  return computeAmendmentDigest(amendment) === computeAmendmentDigest(emptyAmendment) ? marker : undefined;
}

/** The rules that the markers of one label select. */
export interface Rules {
  /** The markers that the label has, unknown ones included. */
  markers: readonly number[];
  /** Whether a round never decrypts fewer than `min_round_size` inputs. */
  is_min_size_enforced: boolean;
  /** Whether a submission with a receipt before the cutoff is published in the round of its label. */
  is_on_time_enforced: boolean;
}

export function selectRules(markers: readonly number[]): Rules {
  const is_min_size_enforced = markers.includes(MIN_SIZE_MARKER);
  return { markers, is_min_size_enforced, is_on_time_enforced: is_min_size_enforced && markers.includes(ON_TIME_MARKER) };
}
