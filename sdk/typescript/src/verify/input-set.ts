// "Input set" in docs/spec.md: which of the decided IDs a round publishes. An ID is its 40 bytes in hexadecimal.

import { computeMerkleRoot, type Configuration, hashMessage, type Header, type Hex, type Settings } from "../protocol/index.js";
import { decodeLabel } from "./inputs.js";

interface Candidates {
  /** S, ascending. */
  ids: Hex[];
  /** S', the prefix of S with label r - 1. */
  previousLabelIds: Hex[];
  /** The settings at label r. */
  settings: Settings;
  /** The settings at label r - 1. */
  previousSettings: Settings;
  isFinalRound: boolean;
}

export function needsPreviousDecision(round: number, configuration: Configuration): boolean {
  return round > 1 && configuration.getSettings(round).is_min_size_enforced && !configuration.getSettings(round - 1).is_on_time_enforced;
}

/** `previousIds` is the input set of the round before. */
export function computeInputSet(
  { round, key_first_label }: Header, configuration: Configuration, decidedIds: readonly Hex[], previousIds: readonly Hex[],
): Hex[] {
  const [previousSettings, settings] = [round - 1, round].map((label) => configuration.getSettings(label));
  if (settings.final_round !== 0 && round > settings.final_round) return [];
  const remainingIds = new Set(key_first_label === round ? decidedIds.filter((id) => decodeLabel(id) === round) : decidedIds);
  for (const id of previousIds) remainingIds.delete(id);
  const ids = [...remainingIds].sort();
  const previousLabelIds = ids.filter((id) => decodeLabel(id) === round - 1);
  const candidates = { ids, previousLabelIds, settings, previousSettings, isFinalRound: round === settings.final_round };
  if (settings.is_on_time_enforced) return applyOnTimeRule(candidates, configuration.getMinInputCount(round));
  return settings.is_min_size_enforced ? applyReserveRule(candidates) : applyUnenforcedRule(candidates);
}

/** `minInputCount` is M(r). */
function applyOnTimeRule({ ids, previousLabelIds, previousSettings }: Candidates, minInputCount: number): Hex[] {
  if (ids.length >= minInputCount) return ids;
  if (previousSettings.is_on_time_enforced) return [];
  // The first round with these rules honours the receipts that an earlier rule gave for label r - 1.
  return !previousSettings.is_min_size_enforced || previousLabelIds.length >= previousSettings.min_round_size ? previousLabelIds : [];
}

/** The rule of release 0.2.0. */
function applyReserveRule({ ids, previousLabelIds, settings, previousSettings, isFinalRound }: Candidates): Hex[] {
  const remainingIds = new Set(ids);
  if (settings.min_round_size > 1 && !isFinalRound) {
    // rank = Hash("reserve", Root(S), ID)
    const root = computeMerkleRoot(ids);
    const ranked = ids.slice(previousLabelIds.length).map((id) => ({ id, rank: hashMessage("reserve", root, id) }));
    ranked.sort((left, right) => (left.rank < right.rank ? -1 : 1));
    for (const { id } of ranked.slice(0, settings.min_round_size)) remainingIds.delete(id);
  }
  if (remainingIds.size >= Math.min(previousSettings.min_round_size, settings.min_round_size)) return [...remainingIds];
  return previousSettings.is_min_size_enforced ? [] : previousLabelIds;
}

/** The rule of release 0.1.0. */
function applyUnenforcedRule({ ids, previousLabelIds, settings, isFinalRound }: Candidates): Hex[] {
  return ids.length < settings.min_round_size && previousLabelIds.length === 0 && !isFinalRound ? [] : ids;
}
