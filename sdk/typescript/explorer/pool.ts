// The workers of the serving operator. A status does not describe the pools of its peers.

import type { Snapshot, WorkerStatus } from "./api.js";
import { createElement, createName, setContent } from "./dom.js";
import { formatBytes, formatConstant } from "./format.js";

function createWorkerItem(worker: WorkerStatus, isStale: boolean): HTMLElement {
  const hasFailed = ["disconnected", "excluded"].includes(worker.state);
  const tone = worker.state === "active" ? "good" : hasFailed ? "bad" : "warning";
  const resources = [
    `${worker.core_count} ${worker.core_count === 1 ? "core" : "cores"}`,
    `${formatBytes(worker.disk_free_bytes)} of disk free`,
    `peak memory ${formatBytes(worker.peak_rss_bytes)} of ${formatBytes(worker.memory_limit_bytes)}`,
  ];
  const details = worker.core_count > 0 ? createElement("small", {}, resources.join(", ")) : "";
  const state = createElement("span", { class: "state" }, isStale ? "Unknown" : formatConstant(worker.state));
  const description = createElement("div", {}, createName(worker.name), details);
  return createElement("li", { class: isStale ? "unknown" : tone }, description, state);
}

export function renderPool({ status: { workers = [] }, isStale }: Snapshot): void {
  if (workers.length === 0) return setContent("pool");
  const activeCount = workers.filter(({ state }) => state === "active").length;
  const summary = isStale ? "State unknown" : `${activeCount} of ${workers.length} active`;
  setContent(
    "pool",
    createElement("h2", {}, "Workers of this operator"),
    createElement("p", { class: "muted" }, `${summary}. Each other operator shows its pool on its own page.`),
    createElement("ul", { class: "roster" }, ...workers.map((worker) => createWorkerItem(worker, isStale))),
  );
}
