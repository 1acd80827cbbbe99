// Draws timeline rows as a Gantt chart whose text also reads as a list.

import type { TimelineRow } from "./cascade.js";
import { createElement, createName } from "./dom.js";
import { formatConstant, formatDuration, formatTime } from "./format.js";

const MAX_TICK_COUNT = 5;

/** Returns 1, 2 or 5 times a power of ten. */
function selectTickInterval(duration: number): number {
  const power = 10 ** Math.floor(Math.log10(duration / MAX_TICK_COUNT));
  return power * ([1, 2, 5].find((factor) => factor * power * MAX_TICK_COUNT >= duration) ?? 10);
}

function createBar(kind: string): HTMLElement {
  return createElement("span", { class: `bar ${kind}` });
}

function createLegend(caption: string): HTMLElement {
  const keys = ["shuffle", "proof", "decryption", "skipped"].map((kind) => createElement("span", {}, createBar(kind), formatConstant(kind)));
  return createElement("p", { class: "legend" }, ...keys, createElement("span", {}, caption));
}

export function createTimeline(rows: TimelineRow[]): HTMLElement[] {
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
    if (row.state === "skipped") track.appendChild(createBar("skipped")).style.width = "100%";
    for (const { kind, start, end } of row.spans) {
      const bar = track.appendChild(createBar(kind));
      bar.title = `${formatConstant(kind)}: ${formatDuration(end - start)}`;
      bar.style.left = formatWidth(start - origin);
      bar.style.width = formatWidth(end - start);
    }
    const total = row.spans.reduce((sum, span) => sum + span.end - span.start, 0);
    const summary = createElement("span", { class: "duration" }, row.spans.length > 0 ? formatDuration(total) : formatConstant(row.state));
    return createElement("li", { class: row.state === "skipped" ? "skipped bad" : row.state }, createName(row.name, row.operator), track, summary);
  });

  const heading = createElement("li", { class: "axis", "aria-hidden": "true" }, createElement("div", {}), axis);
  const list = createElement("ol", { class: "timeline", "aria-label": "Cascade timeline" }, heading, ...items);
  list.style.setProperty("--tick-width", formatWidth(tickInterval));
  const hasShuffleTimes = spans.some((span) => span.kind === "shuffle");
  return [list, createLegend(hasShuffleTimes ? `Time since ${formatTime(origin)}, as seen by this operator` : "This operator recorded no times for these shuffles")];
}
