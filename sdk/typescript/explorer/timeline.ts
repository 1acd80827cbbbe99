// Draws timeline rows as a Gantt chart whose text also reads as a list.

import type { TimelineRow } from "./cascade.js";
import { createBar, createElement, createLegend, createName } from "./dom.js";
import { formatConstant, formatDuration, formatTime } from "./format.js";

const MAX_TICK_COUNT = 5;
const LEGEND = { shuffle: "Shuffle", proof: "Proof", decryption: "Decryption", skipped: "Skipped" };

/** Returns 1, 2 or 5 times a power of ten. */
function selectTickInterval(duration: number): number {
  const power = 10 ** Math.floor(Math.log10(duration / MAX_TICK_COUNT));
  return power * ([1, 2, 5].find((factor) => factor * power * MAX_TICK_COUNT >= duration) ?? 10);
}

/** If the serving operator `wasPaused`, any bar can include the pause, so no operator's row states a duration. */
export function createTimeline(rows: TimelineRow[], wasPaused = false): HTMLElement[] {
  const spans = rows.flatMap((row) => row.spans);
  const origin = Math.min(...spans.map((span) => span.start));
  const duration = Math.max(1000, ...spans.map((span) => span.end - origin));
  const formatWidth = (milliseconds: number): string => `${(100 * milliseconds) / duration}%`;

  const tickInterval = selectTickInterval(duration);
  const axis = createElement("div", { class: "track" });
  for (let offset = 0; offset <= duration && spans.length > 0; offset += tickInterval) {
    axis.appendChild(createElement("span", {}, `${offset / 1000} s`)).style.left = formatWidth(offset);
  }

  const items = rows.map((row) => {
    const track = createElement("div", { class: "track" });
    const isUntimed = wasPaused && row.state === "shuffled";
    if (row.state === "skipped") track.appendChild(createBar("skipped")).style.width = "100%";
    for (const { kind, start, end } of row.spans) {
      const bar = track.appendChild(createBar(kind));
      if (isUntimed) bar.classList.add("untimed");
      else bar.title = `${formatConstant(kind)}: ${formatDuration(end - start)}`;
      bar.style.left = formatWidth(start - origin);
      bar.style.width = formatWidth(end - start);
    }
    const total = row.spans.reduce((sum, span) => sum + span.end - span.start, 0);
    const text = row.spans.length > 0 ? formatDuration(total) : formatConstant(row.state);
    const summary = createElement("span", { class: "duration" }, isUntimed ? "Untimed" : text);
    return createElement("li", { class: row.state === "skipped" ? "skipped bad" : row.state }, createName(row.name, row.operator), track, summary);
  });

  const heading = createElement("li", { class: "axis", "aria-hidden": "true" }, createElement("div", {}), axis);
  const list = createElement("ol", { class: "timeline", "aria-label": "Cascade timeline" }, heading, ...items);
  list.style.setProperty("--tick-width", formatWidth(tickInterval));
  const hasShuffleTimes = spans.some((span) => span.kind === "shuffle");
  const caption = hasShuffleTimes
    ? `Time since ${formatTime(origin)}, as seen by this operator`
    : "This operator recorded no times for these shuffles";
  const pauseLegend = { untimed: "Can include the pause of this operator", skipped: LEGEND.skipped };
  return [list, createLegend(wasPaused ? pauseLegend : LEGEND, caption)];
}
