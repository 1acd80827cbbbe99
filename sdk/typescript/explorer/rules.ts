// Explains the minimum size, and which round publishes a submission. "What a receipt promises" in docs/spec.md has the rules.

import type { PublishedRound, Snapshot } from "./api.js";
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

/** Returns the fewest submissions that `round` publishes, or undefined if the round follows the rules of an earlier release. */
export function getMinSize({ configuration }: Snapshot, round: number): number | undefined {
  return configuration.getSettings(round).is_on_time_enforced ? configuration.getMinInputCount(round) : undefined;
}

/** Returns the last round that can publish a submission with `label`. The last label of a key has only its own. */
export function getLastRound({ status: { key }, finalRound }: Snapshot, label: number): number {
  const isLastLabelOfKey = [key?.first_label, key?.next_id && key.next_first_label].includes(label + 1);
  return Math.min(isLastLabelOfKey ? label : label + 1, finalRound);
}

function createRule(title: string, text: string): HTMLElement {
  return createElement("p", { class: "muted" }, createElement("strong", {}, title), " ", text);
}

/** Returns the rules for a submission that was made for `round`. */
export function createRules(snapshot: Snapshot, round: number): HTMLElement[] {
  if (round > snapshot.finalRound) return [createRule("Closed.", "This network takes no more submissions.")];
  const minSize = getMinSize(snapshot, round);
  if (minSize === undefined) {
    return [createRule("Earlier rules.", "Until its operators adopt the current rules, this network publishes a submission with a receipt in this round or the next.")];
  }
  const minSizeRule = minSize > 1
    ? `A submission is hidden only among the others in its round. With fewer than ${formatCount(minSize)}, the round stays empty, and its new submissions wait for the next one.`
    : "This network publishes even a single submission, which then has no others to hide among.";
  const lastRoundName = round < snapshot.finalRound ? "the last round of the current key" : "the final round";
  const lateRule = getLastRound(snapshot, round) > round
    ? "A submission that misses this round gets its receipt when the next round reaches the minimum size. If that round stays too small, it expires without a receipt."
    : `This is ${lastRoundName}. A submission that misses it expires without a receipt, and is never decrypted.`;
  return [
    createRule("On time.", "A submission that has its receipt before the cutoff is published in this round."),
    createRule("Minimum size.", minSizeRule),
    createRule("Late.", lateRule),
  ];
}

export function describeEmptyRound(snapshot: Snapshot, { round, key_lost }: PublishedRound): string {
  if (key_lost) return "This round is empty, because too few shares of its key are left. Its submissions expire.";
  const minSize = getMinSize(snapshot, round) ?? 1;
  if (minSize === 1 || round > snapshot.finalRound) return "This round is empty, so there was nothing to shuffle.";
  return `This round is empty, because it had fewer than the minimum of ${formatCount(minSize)} submissions. Nothing was decrypted.`;
}
