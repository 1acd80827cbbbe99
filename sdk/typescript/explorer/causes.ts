// Explains why a round was late, and why operators did not shuffle it. client/wire/delay.go defines the codes.

import { type Delay, getOperatorName, type PublishedRound, type Snapshot } from "./api.js";
import { type Content, createElement, createName } from "./dom.js";
import { formatConstant, formatDuration } from "./format.js";

/** What an operator that is not ready reports. Each text follows its name. */
const UNREADY_TEXTS = new Map(Object.entries({
  catching_up: "was catching up",
  data_lost: "had lost its data",
  abstaining: "could not vote yet after a loss of data",
  no_quorum: "had no quorum",
  forked: "had seen two results for one round",
  disk_full: "had a full disk",
  storage_failed: "could not write to its disk",
  job_failed: "had failed to mix or to store a round",
  round_stalled: "had a stalled round",
  wrong_clock: "had a wrong clock",
  no_workers: "had no active worker",
  no_key_share: "had lost its key share",
  partly_connected: "did not reach all ready operators",
}));

const DELAY_TEXTS = new Map([...UNREADY_TEXTS, ...Object.entries({
  not_running: "was not running",
  paused: "was paused",
  missing_batch: "had named a batch and not supplied it",
  exclusion: "was awaited until it was skipped",
})]);

/** The delays that concern no single operator. */
const NETWORK_DELAY_TEXTS = new Map(Object.entries({
  earlier_round: "The previous round was still unpublished",
  view_change: "The leader of the agreement failed and was replaced",
}));

const SKIP_TEXTS = new Map([...UNREADY_TEXTS, ...Object.entries({
  misbehaved: "misbehaved, and there is evidence",
  silent: "sent nothing to this operator",
  slow: "had a slow link, processor or disk",
  paused: "was paused",
  accused: "was accused by a quorum, for no reason that this operator saw",
})]);

function createOperatorName({ network }: Snapshot, operator: number): HTMLElement {
  return createName(getOperatorName(network, operator), operator);
}

/** A delay without `operator` is the serving operator's own. The set of causes is open. */
export function describeCause(snapshot: Snapshot, { cause, operator }: Delay): Content[] {
  const networkText = NETWORK_DELAY_TEXTS.get(cause);
  if (networkText) return [networkText];
  const subject = operator ? createOperatorName(snapshot, operator) : "This operator";
  return [subject, ` ${DELAY_TEXTS.get(cause) ?? `caused a delay: ${formatConstant(cause)}`}`];
}

/** Returns one list for the delays and one for the skipped operators, each only if it has an item. */
export function createCauseLists(snapshot: Snapshot, { delays = [], skips = [], skipped }: PublishedRound): HTMLElement[] {
  const delayItems = delays.map((delay) => [
    createElement("strong", {}, formatDuration(1000 * delay.seconds)), " ", ...describeCause(snapshot, delay), ".",
  ]);
  const skipItems = skipped.map((operator) => {
    const reason = skips.find((skip) => skip.operator === operator)?.reason;
    const text = reason ? (SKIP_TEXTS.get(reason) ?? `reported: ${formatConstant(reason)}`) : "has no reason recorded here";
    return [createOperatorName(snapshot, operator), ` ${text}.`];
  });
  return [
    ...createList("delays", delays.length > 1 ? "Delays, which can overlap" : "Delay", delayItems),
    ...createList("skips", "Why operators were skipped", skipItems),
  ];
}

function createList(id: string, title: string, items: Content[][]): HTMLElement[] {
  if (items.length === 0) return [];
  const list = createElement("ul", {}, ...items.map((item) => createElement("li", {}, ...item)));
  return [createElement("div", { id, class: "notice warning" }, createElement("h3", {}, title), list)];
}
