// Which rounds the URL selects, and their documents.

import { fetchJson, ProblemError, type PublishedRound, type Round, type Snapshot } from "./api.js";
import { getLastClosedRound } from "./progress.js";

export const PAGE_SIZE = 12;
/** Bounds the requests with which the default view searches an idle network for a round with inputs. */
const MAX_SEARCHED_ROUND_COUNT = 1000;

/** The URL fragment, such as #round=7&from=20. */
export interface Route {
  /** The round whose detail is shown. The default is the first listed round with inputs. */
  round?: number | undefined;
  /** The first, and highest, round of the list. The default is the newest. */
  from?: number | undefined;
  /** A value of `round` or `from` that is not a round number. */
  invalidValue?: string | undefined;
}

export interface Selection {
  route: Route;
  /** The newest round that is published or in progress, or 0. */
  newestRound: number;
  listedRounds: number[];
  /** The round whose detail is shown, or 0 before the first cutoff and for an invalid route. */
  selectedRound: number;
}

/** Undefined stands for a round that is loading or has not started. */
export type RoundResult = Round | Error | undefined;

export function parseRoute(fragment: string): Route {
  const route: Route = {};
  for (const [name, value] of new URLSearchParams(fragment.slice(1))) {
    if (name !== "round" && name !== "from") continue;
    // A link that was copied from a sentence can end with its punctuation. The page itself writes counts as 1,234.
    const digits = /^\s*#?(\d{1,15}|\d{1,3}(?:,\d{3}){1,4})[\s.,;:!?)\]]*$/.exec(value)?.[1];
    route[name] = Number(digits?.replaceAll(",", "")) || undefined;
    if (!route[name]) route.invalidValue = value;
  }
  return route;
}

export function formatRoute({ round, from }: Route): string {
  return `#${[round && `round=${round}`, from && `from=${from}`].filter(Boolean).join("&") || "latest"}`;
}

/** `pinned` replaces the defaults of `route`. */
export function selectRounds(snapshot: Snapshot, route: Route, cache: RoundCache, pinned: Route): Selection {
  const newestRound = getLastClosedRound(snapshot);
  const defaultFrom = route.round && route.round <= newestRound - PAGE_SIZE ? route.round : newestRound;
  const from = Math.min(newestRound, route.from ?? pinned.from ?? defaultFrom);
  const listedRounds = Array.from({ length: Math.min(PAGE_SIZE, from) }, (_, index) => from - index);
  const nonEmptyRound = listedRounds.find((number) => {
    const round = cache.getRound(snapshot, number);
    return round && "input_count" in round && round.input_count > 0;
  });
  const olderRound = route.from === undefined ? cache.newestNonEmptyRound : undefined;
  const selectedRound = route.round ?? pinned.round ?? nonEmptyRound ?? olderRound ?? from;
  return { route, newestRound, listedRounds, selectedRound: route.invalidValue === undefined ? selectedRound : 0 };
}

/** Holds the published rounds of the current selection. */
export class RoundCache {
  readonly #entries = new Map<number, { result: RoundResult; isLoading: boolean }>();

  /** The selected round, and the `code` with which the operator refuses its transcript, if it does. */
  #transcript: { round: number; refusal?: string } = { round: 0 };

  /** The highest round with inputs that was ever loaded. */
  newestNonEmptyRound: number | undefined;
  readonly #emptyRounds = new Set<number>();
  #isSearching = false;

  getRound(snapshot: Snapshot, number: number): RoundResult {
    const { rounds, latest_round } = snapshot.status;
    if (number <= latest_round || number > getLastClosedRound(snapshot)) return this.#entries.get(number)?.result;
    // The status omits a round that has passed its cutoff but cannot start.
    return rounds.find(({ round }) => round === number) ?? { round: number, phase: "starting", input_count: 0, timeline: [] };
  }

  getTranscriptRefusal(number: number): string | undefined {
    return this.#transcript.round === number ? this.#transcript.refusal : undefined;
  }

  /** Evicts the rounds outside `selection`, and fetches those that are missing or have failed. */
  async loadRounds({ status }: Snapshot, selection: Selection): Promise<void> {
    const numbers = [...selection.listedRounds, selection.selectedRound].filter((number) => number >= 1 && number <= status.latest_round);
    for (const number of this.#entries.keys()) if (!numbers.includes(number)) this.#entries.delete(number);
    const loads = numbers.map((number) => this.#loadRound(number, number === selection.selectedRound));
    await Promise.all([...loads, numbers.includes(selection.selectedRound) && this.#probeTranscript(selection.selectedRound)]);
  }

  /** Searches below a default list that has only empty rounds, and reports whether it has found a round with inputs. */
  async searchOlderRounds({ status }: Snapshot, { route, newestRound }: Selection): Promise<boolean> {
    if (this.#isSearching || Object.keys(route).length > 0) return false;
    const known = this.newestNonEmptyRound;
    this.#isSearching = true;
    const lowestRound = Math.max(1, newestRound - MAX_SEARCHED_ROUND_COUNT + 1);
    for (let round = Math.min(status.latest_round, newestRound - PAGE_SIZE); round >= lowestRound && round > (this.newestNonEmptyRound ?? 0); round--) {
      if (!this.#emptyRounds.has(round) && !(await this.#fetchRound(round).catch(() => undefined))) break;
    }
    this.#isSearching = false;
    return this.newestNonEmptyRound !== known;
  }

  async #fetchRound(number: number): Promise<PublishedRound> {
    const round = await fetchJson<PublishedRound>(`v1/rounds/${number}`);
    if (round.input_count === 0) this.#emptyRounds.add(number);
    else this.newestNonEmptyRound = Math.max(this.newestNonEmptyRound ?? 0, number);
    return round;
  }

  /** A transcript that is `not_found` can arrive later, so it is probed again. */
  async #probeTranscript(round: number): Promise<void> {
    if (this.#transcript.round === round && this.#transcript.refusal !== "not_found") return;
    try {
      await fetchJson(`v1/rounds/${round}/transcript/manifest.json`);
      this.#transcript = { round };
    } catch (error) {
      if (error instanceof ProblemError && ["pruned", "not_found"].includes(error.code)) this.#transcript = { round, refusal: error.code };
    }
  }

  async #loadRound(number: number, isSelected: boolean): Promise<void> {
    const entry = this.#entries.get(number) ?? { result: undefined, isLoading: false };
    const loaded = entry.result && "shufflers" in entry.result ? entry.result : undefined;
    // An operator that missed a round learns its shufflers when it has fetched the transcript.
    const needsShufflers = isSelected && loaded?.shufflers.length === 0 && loaded.input_count > 0;
    if (entry.isLoading || (loaded && !needsShufflers)) return;
    this.#entries.set(number, entry);
    entry.isLoading = true;
    entry.result = await this.#fetchRound(number).catch((error: unknown) => loaded ?? (error as Error));
    entry.isLoading = false;
  }
}
