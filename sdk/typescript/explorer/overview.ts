// The header, the alerts, the countdown and the roster.

import { findOperator, findTerm, getCutoffTime, getOpenRound, listTerms } from "../src/protocol/index.js";
import { getOperatorName, getTime, type Snapshot } from "./api.js";
import { createBadge, createDescriptionList, createElement, createName, createNotice, createPlaceholder, getElement, setContent, type Tone } from "./dom.js";
import { formatConstant, formatCount, formatCountdown, formatError, formatSentence, formatTime } from "./format.js";
import { renderPool } from "./pool.js";
import { createRules, getMinSize } from "./rules.js";

function getOperatorState({ status, isStale }: Snapshot, index: number): { tone: Tone | "unknown"; text: string } {
  if (isStale) return index === status.operator ? { tone: "bad", text: "Unreachable" } : { tone: "unknown", text: "Unknown" };
  const peer = status.peers.find(({ operator }) => operator === index);
  if (index === status.operator) {
    if (status.state === "halted") return { tone: "bad", text: "Halted" };
    if (status.state === "recovering") return { tone: "warning", text: "Recovering" };
  } else if (!peer?.is_heard) return { tone: "bad", text: "Down" };
  else if (peer.is_recovering) return { tone: "warning", text: formatConstant(peer.reason ?? "not_ready") };
  // Without a quorum every peer is suspected, because it hears too few others.
  if (status.state === "no_quorum") return { tone: "warning", text: "No quorum" };
  if (peer && !peer.is_ready) return { tone: "warning", text: peer.is_suspected ? "Suspected" : "Not ready" };
  return { tone: "good", text: "Up" };
}

/** Shows the margin that `petrel status` and the metrics show. */
function createMarginBadge({ status: { state, failure_margin: margin } }: Snapshot): HTMLElement {
  if (margin < 0) return createBadge("bad", `No quorum: ${-margin} more needed`);
  if (state === "no_quorum") return createBadge("bad", "No quorum");
  if (margin === 0) return createBadge("warning", "No more may fail");
  return createBadge("good", `${margin} more may fail`);
}

/** Links the name of another operator to its explorer. */
function createOperatorLink({ network, status, configuration }: Snapshot, index: number): HTMLElement {
  const name = createName(getOperatorName(network, index), index);
  const operator = network.operators[index - 1];
  const { api_url } = findOperator(findTerm(configuration.listTerms(status.open_round), status.latest_round + 1), operator.identity_key) ?? operator;
  if (index === status.operator || !/^https?:/i.test(api_url)) return name;
  return createElement("a", { id: `operator-${index}`, href: api_url.replace(/\/?$/, "/") + location.hash }, name);
}

function renderOperators(snapshot: Snapshot): void {
  const operators = snapshot.network.operators.map(({ index }) => ({ index, ...getOperatorState(snapshot, index) }));
  // Slow operators are ready, although the margin omits them.
  const readyCount = Math.max(snapshot.status.failure_margin + snapshot.network.threshold, operators.filter(({ tone }) => tone === "good").length);
  const headline = createElement("span", { class: "headline" }, snapshot.isStale ? "State unknown" : `${readyCount} of ${operators.length} ready`);
  const items = operators.map(({ index, tone, text }) =>
    createElement("li", { class: tone }, createOperatorLink(snapshot, index), createElement("span", { class: "state" }, text)),
  );
  setContent(
    "operators",
    createElement("p", { class: "summary" }, headline, snapshot.isStale ? "" : createMarginBadge(snapshot)),
    createElement("ul", { class: "roster" }, ...items),
  );
  renderPool(snapshot);
}

function* createAlerts({ network, status, finalRound }: Snapshot): Generator<HTMLElement> {
  const cause = status.detail ? ` It reports: ${formatSentence(status.detail)}` : "";
  if (status.state === "no_quorum") {
    const effect = "Until it does, it refuses submissions and its rounds are delayed. Existing receipts stay valid.";
    yield createNotice("bad", "No quorum.", `This operator does not reach a group of ${network.threshold} ready operators. ${effect}`);
  } else if (status.state === "recovering") {
    yield createNotice("warning", "This operator is catching up.", `Its list of rounds may be incomplete.${cause}`);
  } else if (status.reason === "retired") {
    yield createNotice("warning", "This operator has left the network.", `It has only the rounds up to ${status.latest_round}.`);
  } else if (status.state === "halted") {
    yield createNotice("bad", "This operator cannot finish rounds.", `The other operators may still be publishing.${cause}`);
  }
  const { backfill_count = 0, under_replicated_count = 0 } = status.transcripts ?? {};
  if (backfill_count + under_replicated_count > 0) {
    const findings = [
      under_replicated_count > 0 && `${formatCount(under_replicated_count)} ${under_replicated_count === 1 ? "has" : "have"} few copies`,
      backfill_count > 0 && `this operator is fetching ${formatCount(backfill_count)}`,
    ];
    const counts = formatSentence(findings.filter(Boolean).join(", and "));
    yield createNotice("warning", "Transcripts are being copied.", `${counts} Withdrawals are not affected. Operators should replace no disk yet.`);
  }
  if (status.evidence_count > 0) {
    const link = createElement("a", { id: "evidence", href: "v1/evidence", download: "evidence.json" }, "the evidence");
    yield createNotice("warning", "This operator reports misbehaviour.", "Check ", link, " with ", createElement("code", {}, "petrel verify --evidence"), ".");
  }
  const [next] = listTerms(network).slice(-1);
  if (next.id !== (network.roster_id ?? network.network_id)) {
    const links = next.operators.flatMap(({ index, name, api_url }) => [
      index === 1 ? "" : ", ", createElement("a", { id: `next-operator-${index}`, href: api_url }, createName(name)),
    ]);
    yield createNotice("warning", `The operators change with round ${next.first_label}.`, "From then they are ", ...links, ".");
  }
  if (finalRound !== Infinity) yield createNotice("warning", `Round ${finalRound} is this network's final round.`, `It takes no submission after ${formatTime(getCutoffTime(network, finalRound))}.`);
}

export function renderOverview(snapshot: Snapshot): void {
  const { network, status } = snapshot;
  const tone = status.state === "ready" ? "good" : status.state === "recovering" ? "warning" : "bad";
  document.body.classList.remove("stale");
  setContent("source", "Served by ", createName(getOperatorName(network, status.operator)), ` (no. ${status.operator})`, createBadge(tone, formatConstant(status.state)));
  setContent("identity", "Network ", createElement("code", {}, network.network_id), ` · Petrel ${status.version}`);
  setContent("alerts", ...createAlerts(snapshot));
  renderOperators(snapshot);
  renderOpenRound(snapshot);
}

export function renderUnreachable(lastSnapshot: Snapshot | undefined, error: unknown): void {
  const advice = lastSnapshot
    ? ` To open another operator's page, select its name below. The figures below are from ${formatTime(Date.parse(lastSnapshot.status.time))}.`
    : "";
  document.body.classList.add("stale");
  setContent("source", createBadge("bad", "Unreachable"));
  setContent("alerts", createNotice("bad", `No current status: ${formatError(error)}.`, `The other operators may still be running.${advice} Retrying…`));
  if (lastSnapshot) renderOperators(lastSnapshot);
  else for (const id of ["open-round", "operators", "rounds", "round-detail", "history"]) setContent(id, createPlaceholder("Unavailable"));
}

export function renderOpenRound(snapshot: Snapshot): void {
  const { network, status, finalRound } = snapshot;
  const now = getTime(snapshot);
  const duration = network.round_duration_seconds * 1000;
  const round = Math.max(1, getOpenRound(network, now));
  const cutoff = getCutoffTime(network, Math.min(round, finalRound));
  const isClosed = round > finalRound;
  const size = round === status.open_round ? formatCount(status.open_round_size) : "–";
  const minSize = getMinSize(snapshot, round);
  const figures = { "Submissions so far": size, ...(minSize && { "Minimum size": formatCount(minSize) }), Cutoff: formatTime(cutoff) };
  const keyFigures = status.key && { "Key since": `round ${status.key.first_label}` };
  setContent("open-round-title", isClosed ? "No open round" : `Round ${round} closes in`);
  setContent("countdown", isClosed ? "Closed" : formatCountdown(cutoff - now));
  (getElement("elapsed") as HTMLProgressElement).value = 1 - (cutoff - now) / duration;
  setContent("open-round", createDescriptionList(isClosed ? { "Final cutoff": formatTime(cutoff) } : { ...figures, ...keyFigures }));
  setContent("rules", ...createRules(snapshot, round));
}
