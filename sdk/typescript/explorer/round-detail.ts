import { getCutoffTime } from "../src/protocol/index.js";
import { getOperatorName, type PublishedRound, type Round, selectRoundRoster, type Snapshot } from "./api.js";
import { createTimelineRows, type TimelineRow } from "./cascade.js";
import { createCauseLists } from "./causes.js";
import { createDescriptionList, createElement, createName, createNotice, createPlaceholder, setContent, type Tone } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { createPhaseBadge, describeDelay, formatPublicationDelay, isOverdue, wasPresent } from "./progress.js";
import type { RoundCache, Selection } from "./rounds.js";
import { describeEmptyRound } from "./rules.js";
import { createTimeline } from "./timeline.js";

function createDetail(snapshot: Snapshot, round: Round): HTMLElement[] {
  const cutoff = getCutoffTime(snapshot.network, round.round);
  const rows = createTimelineRows(snapshot, round);
  const shuffleCount = rows.filter((row) => row.state === "shuffled").length;
  const summary = createDescriptionList({
    Submissions: "phase" in round && round.input_count === 0 ? "–" : formatCount(round.input_count),
    Shuffles: shuffleCount === 0 ? "–" : `${shuffleCount} of ${snapshot.network.operators.length}`,
    Cutoff: formatTime(cutoff),
    ...("phase" in round
      ? { State: createPhaseBadge(snapshot, round) }
      : { "Published in": formatPublicationDelay(snapshot, round) }),
  });
  if ("phase" in round) {
    const delay = isOverdue(snapshot, round.round) ? [createNotice("warning", "Overdue.", describeDelay(snapshot))] : [];
    return [summary, ...delay, ...(round.timeline.length > 0 ? createTimeline(rows) : [])];
  }
  return [summary, ...createCauseLists(snapshot, round), ...createCascade(snapshot, round, rows)];
}

function createCascade(snapshot: Snapshot, round: PublishedRound, rows: TimelineRow[]): HTMLElement[] {
  if (round.input_count === 0) return [createPlaceholder(describeEmptyRound(snapshot, round))];
  const hasShuffles = rows.some((row) => row.state === "shuffled");
  if (wasPresent(round) && hasShuffles) return createTimeline(rows, round.delays?.some(({ cause }) => cause === "paused"));
  const cause = describeMissingTimes(snapshot, round);
  if (!hasShuffles) return [createPlaceholder(`${cause} It does not hold the transcript that names the shufflers. Try another operator's page.`)];
  return [createShufflerList(snapshot, round), createNotice("warning", "No times here.", `${cause} Another operator's page may have its times.`)];
}

function describeMissingTimes({ status }: Snapshot, round: PublishedRound): string {
  if (wasPresent(round)) return "This operator did not finish the round itself.";
  const hasTakenPart = round.shufflers.includes(status.operator) && round.timeline.some(({ name }) => name === "shuffle_started" || name === "resumed");
  return hasTakenPart ? "This operator took part in the round, but did not run for all of the time since its cutoff." : "This operator was down or cut off, and received the round later.";
}

function createShufflerList({ network }: Snapshot, { shufflers, skipped }: PublishedRound): HTMLElement {
  const createItem = (operator: number, tone: Tone, state: string): HTMLElement =>
    createElement("li", { class: tone }, createName(getOperatorName(network, operator), operator), createElement("span", { class: "state" }, state));
  const items = [
    ...shufflers.map((operator, index) => createItem(operator, "good", `Shuffle ${index + 1}`)),
    ...skipped.map((operator) => createItem(operator, "bad", "Skipped")),
  ];
  return createElement("ol", { class: "roster", "aria-label": "Shufflers" }, ...items);
}

function createCommand(command: string): HTMLElement {
  const code = createElement("code", {}, command);
  const button = createElement("button", { id: "copy-command", "aria-live": "polite" }, "Copy");
  async function copyCommand(): Promise<void> {
    try {
      await navigator.clipboard.writeText(command);
      button.textContent = "Copied";
    } catch {
      getSelection()?.selectAllChildren(code); // A page on plain HTTP has no clipboard.
    }
  }
  button.addEventListener("click", () => void copyCommand());
  return createElement("p", { class: "command" }, code, button);
}

function createAudit({ round, header_hash }: PublishedRound, transcriptRefusal: string | undefined): HTMLElement[] {
  const files = [["Header", "", "header.json"], ["Outputs", "/outputs", "outputs.txt"]];
  if (!transcriptRefusal) files.push(["Manifest", "/transcript/manifest.json", "manifest.json"]);
  const links = files.map(([text, suffix, name]) =>
    createElement("a", { id: `file-${text}`, href: `v1/rounds/${round}${suffix}`, download: `round-${round}-${name}` }, text),
  );
  const isPruned = transcriptRefusal === "pruned";
  const absence = isPruned
    ? createNotice("warning", "Pruned.", "This operator keeps only the header, input IDs and outputs of this round. The proofs are on mirrors.")
    : createNotice("warning", "No proofs here.", "This operator does not hold this round's transcript. The command asks the other operators.");
  return [
    createElement("div", { class: "summary" }, createElement("h3", {}, "Verify this round yourself"), createElement("nav", { "aria-label": "Round files" }, ...links)),
    ...(transcriptRefusal ? [absence] : []),
    createCommand(`petrel verify --network network.json --round ${round}${isPruned ? " --mirror URL" : ""}`),
    createElement("p", { class: "muted" }, "Header hash ", createElement("code", {}, header_hash)),
  ];
}

function describeAbsence({ network, status, finalRound }: Snapshot, { route, selectedRound: number }: Selection, error: Error | undefined): string {
  if (route.invalidValue !== undefined) return `“${route.invalidValue.slice(0, 20)}” is not a round number. Rounds are numbered from 1.`;
  if (error) return `Cannot load round ${number}: ${error.message}. Retrying…`;
  if (number === 0) return "The first round's cascade appears here after its cutoff.";
  if (number <= status.latest_round) return "Loading…";
  if (number > finalRound + 1) return `There is no round ${number}: this network's final round is ${finalRound}.`;
  return `Round ${number} is not published yet. It closes on ${formatTime(getCutoffTime(network, number))}.`;
}

export function renderRoundDetail(snapshot: Snapshot, selection: Selection, cache: RoundCache): void {
  const number = selection.selectedRound;
  const round = cache.getRound(snapshot, number);
  const isAbsent = !round || round instanceof Error;
  setContent("round-title", selection.route.invalidValue === undefined ? `Round ${Math.max(number, 1)}` : "No such round");
  setContent("round-detail", ...(isAbsent ? [createPlaceholder(describeAbsence(snapshot, selection, round))] : createDetail(selectRoundRoster(snapshot, number), round)));
  setContent("round-audit", ...(isAbsent || "phase" in round ? [] : createAudit(round, cache.getTranscriptRefusal(number))));
}
