import { getOpenRound } from "../src/protocol/index.js";
import type { Snapshot } from "./api.js";
import { type Content, createElement, createPlaceholder, getElement, setContent } from "./dom.js";
import { formatCount, TIME_ZONE } from "./format.js";
import { createPhaseBadge, formatPublicationDelay } from "./progress.js";
import { formatRoute, PAGE_SIZE, type RoundCache, type RoundResult, type Route, type Selection } from "./rounds.js";

function describeRound(snapshot: Snapshot, round: RoundResult): [size: string, publication: Content] {
  if (!round) return ["–", "Loading…"];
  if (round instanceof Error) return ["–", "Unavailable"];
  if ("phase" in round) return [round.input_count > 0 ? formatCount(round.input_count) : "–", createPhaseBadge(snapshot, round)];
  return [formatCount(round.input_count), formatPublicationDelay(snapshot, round)];
}

function createPageLink(text: string, route: Route | undefined): HTMLElement {
  return route
    ? createElement("a", { id: `page-${text}`, class: "button", href: formatRoute(route) }, text)
    : createElement("span", { class: "button", "aria-hidden": "true" }, text);
}

function createPagination({ route: { round }, newestRound }: Selection, from: number): HTMLElement {
  // A route without `from` lists the newest rounds only if `round` is among them.
  const followsNewest = from + PAGE_SIZE >= newestRound && (round ?? newestRound) > newestRound - PAGE_SIZE;
  return createElement(
    "nav",
    { "aria-label": "Pages of rounds" },
    createPageLink("Newer", from < newestRound ? { round, from: followsNewest ? undefined : from + PAGE_SIZE } : undefined),
    createPageLink("Older", from > PAGE_SIZE ? { round, from: from - PAGE_SIZE } : undefined),
  );
}

export function renderRoundList(snapshot: Snapshot, selection: Selection, cache: RoundCache): void {
  const [from] = selection.listedRounds;
  if (from === undefined) {
    setContent("rounds", createPlaceholder("No round has been published yet."));
    return;
  }
  const rows = selection.listedRounds.map((round) => {
    const href = formatRoute({ round, from: from < selection.newestRound ? from : undefined });
    const labels = { "aria-label": `Round ${round}`, "aria-current": String(round === selection.selectedRound) };
    const link = createElement("a", { id: `round-${round}`, href, "data-round": String(round), ...labels }, String(round));
    const cells = describeRound(snapshot, cache.getRound(snapshot, round)).map((content) => createElement("td", {}, content));
    return createElement("tr", {}, createElement("th", { scope: "row" }, link), ...cells);
  });
  const headings = ["Round", "Size", "Published in"].map((text) => createElement("th", { scope: "col" }, text));
  const table = createElement("table", {}, createElement("thead", {}, createElement("tr", {}, ...headings)), createElement("tbody", {}, ...rows));
  setContent("rounds", table, selection.listedRounds.length < selection.newestRound ? createPagination(selection, from) : "");
}

export function attachJumpForms(getSnapshot: () => Snapshot | undefined): void {
  function attachForm(name: string, selectRound: (value: string, snapshot: Snapshot) => string | number): void {
    getElement(`${name}-form`).addEventListener("submit", (event) => {
      event.preventDefault();
      const snapshot = getSnapshot();
      if (snapshot) location.hash = `round=${encodeURIComponent(selectRound((getElement(name) as HTMLInputElement).value, snapshot))}`;
    });
  }
  setContent("time-zone", `(${TIME_ZONE})`);
  attachForm("jump-round", (text) => text);
  attachForm("jump-date", (localTime, { network }) => Math.max(1, getOpenRound(network, Date.parse(localTime))));
}
