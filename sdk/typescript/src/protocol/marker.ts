// "Markers" in docs/spec.md: the amendments that change the rules of a network.

import { type Amendment, amendmentSchema, computeAmendmentDigest } from "./amendment.js";
import { KEY_EPOCH_MARKER, MIN_SIZE_MARKER, ON_TIME_MARKER } from "./genesis-marker.js";

const MAX_MARKER = 256;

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
  /** Whether headers name their keys, and rounds adopt key amendments. */
  has_key_epochs: boolean;
}

export function selectRules(markers: readonly number[]): Rules {
  const is_min_size_enforced = markers.includes(MIN_SIZE_MARKER);
  const is_on_time_enforced = is_min_size_enforced && markers.includes(ON_TIME_MARKER);
  const has_key_epochs = is_on_time_enforced && markers.includes(KEY_EPOCH_MARKER);
  return { markers, is_min_size_enforced, is_on_time_enforced, has_key_epochs };
}
