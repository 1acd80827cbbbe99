// Turns a round's events into the rows of its timeline. Unknown event names are ignored.

import { getCutoffTime } from "../src/protocol/index.js";
import { getOperatorName, type Round, type Snapshot } from "./api.js";

/** An interval in Unix milliseconds. */
export interface Span {
  kind: "phase" | "shuffle" | "proof" | "decryption";
  start: number;
  end: number;
}

export interface TimelineRow {
  name: string;
  /** The roster index, if the row is an operator's. */
  operator?: number;
  state: "step" | "shuffled" | "skipped" | "waiting";
  spans: Span[];
}

/** A round that starts later than this after its cutoff has a row of its own for that time. */
const MAX_START_DELAY_MILLISECONDS = 10_000;

function listTimes(round: Round, names: string[], operator?: number): number[] {
  return round.timeline
    .filter((event) => names.includes(event.name) && (operator === undefined || event.operator === operator))
    .map((event) => Date.parse(event.time));
}

/** Returns the operators whose latest outcome is `name`. One that has shuffled can still be skipped, if it fails to prove. */
function listOperators(round: Round, name: "shuffled" | "skipped"): number[] {
  const outcomes = new Map(round.timeline.filter((event) => ["shuffled", "skipped"].includes(event.name)).map((event) => [event.operator, event.name]));
  return [...outcomes].flatMap(([operator, outcome]) => (outcome === name ? (operator ?? []) : []));
}

function createSpans(kind: Span["kind"], start: number | undefined, end: number | undefined): Span[] {
  return start !== undefined && end !== undefined && start <= end ? [{ kind, start, end }] : [];
}

/** Returns the time of the last of the events `names` that is not after `limit`. */
function findPrecedingTime(round: Round, names: string[], limit: number | undefined): number | undefined {
  return listTimes(round, names).findLast((time) => time <= (limit ?? Infinity));
}

/**
 * Release 0.1.0 ran the shuffles one after another, and decrypted without slices. Now they overlap:
 * all start together, each ends with its last column, and the proofs start after the last one.
 */
function isSequential(round: Round): boolean {
  return !("phase" in round) && listTimes(round, ["slice_combined", "slice_received", "slices_checked"]).length === 0;
}

/** Events repeat after a failed attempt, so the last ones count. */
function createShuffleSpans(round: Round, operator: number): Span[] {
  const shuffled = listTimes(round, ["shuffled"], operator).at(-1);
  if (shuffled === undefined) return [];
  const proved = listTimes(round, ["proved"], operator).at(-1) ?? listTimes(round, ["proof_received"], operator).at(-1);
  if (isSequential(round)) {
    const handedOver = findPrecedingTime(round, ["input_opened", "shuffled", "skipped"], shuffled - 1);
    return [...createSpans("shuffle", handedOver, shuffled), ...createSpans("proof", shuffled, proved)];
  }
  const started = findPrecedingTime(round, ["input_opened", "skipped"], shuffled);
  return [...createSpans("shuffle", started, shuffled), ...createSpans("proof", listTimes(round, ["shuffled"]).at(-1), proved)];
}

function createSliceSpans(round: Round, operator: number): Span[] {
  const combined = listTimes(round, ["slice_combined", "slice_received"], operator).at(-1);
  return createSpans("decryption", findPrecedingTime(round, ["gate_opened"], combined), combined);
}

/** Lists the shufflers in cascade order, with each other operator at its roster position, counted from the first shuffler. */
function createOperatorRows({ network, status }: Snapshot, round: Round): TimelineRow[] {
  const suspected = status.peers.filter((peer) => !peer.is_ready && status.state === "ready").map((peer) => peer.operator);
  const { shufflers, skipped } = "phase" in round ? { shufflers: listOperators(round, "shuffled"), skipped: [...listOperators(round, "skipped"), ...suspected] } : round;
  const remainingShufflers = [...shufflers];
  return network.operators.map((_, offset) => {
    const scheduled = (((shufflers[0] ?? 1) - 1 + offset) % network.operators.length) + 1;
    const shuffler = shufflers.includes(scheduled) ? remainingShufflers.shift() : undefined;
    const operator = shuffler ?? scheduled;
    const name = getOperatorName(network, operator);
    if (shuffler === undefined) return { name, operator, state: skipped.includes(operator) ? "skipped" : "waiting", spans: [] };
    return { name, operator, state: "shuffled", spans: [...createShuffleSpans(round, operator), ...createSliceSpans(round, operator)] };
  });
}

export function createTimelineRows(snapshot: Snapshot, round: Round): TimelineRow[] {
  const findLastTime = (name: string): number | undefined => listTimes(round, [name]).at(-1);
  const now = "phase" in round ? Date.parse(snapshot.status.time) : undefined;
  const createStep = (name: string, start: number | undefined, end: number | undefined): TimelineRow => ({
    name,
    state: "step",
    spans: createSpans("phase", start, end ?? now),
  });
  const cutoff = getCutoffTime(snapshot.network, round.round);
  const firstTime = listTimes(round, ["sealed", "input_opened", "decided"])[0] ?? cutoff;
  const attemptTime = isSequential(round) ? 0 : (findLastTime("shuffled") ?? 0);
  const firstProofTime = listTimes(round, ["proved", "proof_received"]).find((time) => time >= attemptTime);
  const isStartLate = firstTime - cutoff > MAX_START_DELAY_MILLISECONDS;
  return [
    createStep("Late start", isStartLate ? cutoff : undefined, firstTime),
    createStep("Agreement", isStartLate ? firstTime : cutoff, findLastTime("decided")),
    ...createOperatorRows(snapshot, round),
    createStep("Verification", firstProofTime, findLastTime("chain_verified")),
    createStep("Release wait", findLastTime("chain_verified"), findLastTime("gate_opened")),
    createStep("Decryption", listTimes(round, ["gate_opened"])[0], findLastTime("decrypted")),
    createStep("Publication", findLastTime("decrypted"), "phase" in round ? undefined : Date.parse(round.published_at)),
  ].filter((row) => row.state !== "step" || row.spans.length > 0);
}
