// Draws the history. A column shows the maximum of its rounds and no axis is clipped, so a slow round is always visible.

import { getCutoffTime } from "../src/protocol/index.js";
import { selectRoundRoster, type Snapshot } from "./api.js";
import { describeCause } from "./causes.js";
import { createBar, createElement, createLegend, createPlaceholder, setContent } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";
import type { RoundSample } from "./history.js";
import { formatRoute } from "./rounds.js";

/** A day of 10 min rounds. On a phone, a column is then about 2 px wide. */
const MAX_COLUMN_COUNT = 144;
const SLOWEST_ROUND_COUNT = 3;
const LEGEND = {
  published: "Published",
  delayed: "With a recorded delay",
  missed: "Missed by this operator: time until it caught up",
  running: "Running",
  overdue: "Overdue",
  unloaded: "Not loaded",
};

function getBarKind({ state, longestDelay }: RoundSample): keyof typeof LEGEND {
  return state === "published" && longestDelay ? "delayed" : state;
}

function describeSample({ state, milliseconds, inputCount }: RoundSample): string {
  if (state === "unloaded") return "not loaded";
  const duration = formatDuration(milliseconds);
  if (state === "running" || state === "overdue") return `unpublished after ${duration}`;
  return `${state === "missed" ? `reached this operator after ${duration}` : duration}, size ${formatCount(inputCount)}`;
}

function createChart(
  id: string,
  title: string,
  samples: RoundSample[],
  getValue: (sample: RoundSample) => number,
  formatValue: (value: number) => string,
): HTMLElement {
  const maxValue = Math.max(...samples.map(getValue));
  const groupSize = Math.ceil(samples.length / MAX_COLUMN_COUNT);
  const columns = Array.from({ length: Math.ceil(samples.length / groupSize) }, (_, index) => {
    const group = samples.slice(index * groupSize, (index + 1) * groupSize);
    const peak = group.reduce((highest, sample) => (getValue(sample) > getValue(highest) ? sample : highest));
    const bar = createBar(getBarKind(peak));
    bar.style.height = `${(100 * getValue(peak)) / (maxValue || 1)}%`;
    const attributes = {
      href: formatRoute({ round: peak.round }),
      title: `Round ${peak.round}: ${describeSample(peak)}`,
      class: group.some(({ state }) => state === "unloaded") ? "unloaded" : "",
      tabindex: "-1",
    };
    return createElement("a", attributes, bar);
  });
  const caption = createElement("p", { class: "muted" }, maxValue > 0 ? `${title}, up to ${formatValue(maxValue)}` : title);
  return createElement("div", { id }, caption, createElement("div", { class: "columns", "aria-hidden": "true" }, ...columns));
}

/** This list also gives the chart's findings to a keyboard and to a screen reader. */
function createSlowestList(snapshot: Snapshot, samples: RoundSample[]): HTMLElement {
  const loaded = samples.filter(({ state }) => state !== "unloaded");
  const items = loaded.sort((a, b) => b.milliseconds - a.milliseconds).slice(0, SLOWEST_ROUND_COUNT).map((sample) => {
    const { round, longestDelay: delay } = sample;
    const link = createElement("a", { id: `slowest-${round}`, href: formatRoute({ round }) }, `Round ${round}`);
    const cause = delay ? [" ", ...describeCause(selectRoundRoster(snapshot, round), delay), ` (${formatDuration(1000 * delay.seconds)}).`] : [];
    return createElement("li", {}, link, `: ${describeSample(sample)}.`, ...cause);
  });
  const unloadedCount = samples.length - loaded.length;
  const title = unloadedCount > 0 ? `Slowest so far (${formatCount(unloadedCount)} not loaded)` : "Slowest rounds";
  return createElement("div", { id: "slowest" }, createElement("h3", {}, title), createElement("ol", {}, ...items));
}

export function renderHistory(snapshot: Snapshot, samples: RoundSample[]): void {
  if (samples.length === 0) return setContent("history", createPlaceholder("No round has closed yet."));
  const { network } = snapshot;
  const period = formatDuration(1000 * samples.length * network.round_duration_seconds);
  const axisLabels = [samples[0], samples[samples.length - 1]].map(({ round }) =>
    createElement("span", {}, `Round ${round}, ${formatTime(getCutoffTime(network, round))}`),
  );
  const kinds = new Set<string>(samples.map(getBarKind));
  const legend = Object.fromEntries(Object.entries(LEGEND).filter(([kind]) => kinds.has(kind)));
  setContent("history-title", `Rounds of the last ${period}`);
  setContent(
    "history",
    createChart("time-chart", "Time from cutoff to publication", samples, (sample) => sample.milliseconds, formatDuration),
    createChart("size-chart", "Size", samples, (sample) => sample.inputCount, formatCount),
    createElement("p", { class: "legend summary" }, ...axisLabels),
    createLegend(legend, samples.length > MAX_COLUMN_COUNT ? "A column shows the maximum of its rounds." : ""),
    createSlowestList(snapshot, samples),
  );
}
