// The documents that the page reads from its operator. docs/openapi.yaml has their schemas.

import { adoptedAmendmentsSchema, check, Configuration, extendRosters, findOperator, listTerms, type Network, parseNetwork, selectRoster }
  from "../src/protocol/index.js";

export interface TimelineEvent {
  name: string;
  operator?: number;
  time: string;
}

export interface RoundProgress {
  round: number;
  phase: string;
  input_count: number;
  timeline: TimelineEvent[];
}

export interface Delay {
  cause: string;
  operator?: number;
  seconds: number;
}

export interface PublishedRound {
  round: number;
  header_hash: string;
  input_count: number;
  key_lost?: boolean;
  shufflers: number[];
  skipped: number[];
  published_at: string;
  /** Absent if the operator did not run from the cutoff to the publication. */
  usage?: unknown;
  /** The longest first. */
  delays?: Delay[];
  skips?: { operator: number; reason: string }[];
  timeline: TimelineEvent[];
}

export type Round = PublishedRound | RoundProgress;

/** The numbers are 0 unless the worker is connected. */
export interface WorkerStatus {
  name: string;
  state: string;
  core_count: number;
  memory_limit_bytes: number;
  disk_free_bytes: number;
  peak_rss_bytes: number;
}

export interface Status {
  network_id: string;
  /** The roster of `operator` and `peers`. Absent for that of the network file. */
  roster_id?: string;
  operator: number;
  version: string;
  state: string;
  reason?: string;
  detail?: string;
  failure_margin: number;
  time: string;
  open_round: number;
  open_round_size: number;
  latest_round: number;
  rounds: RoundProgress[];
  peers: { operator: number; is_heard: boolean; is_suspected: boolean; is_recovering: boolean; is_ready: boolean; reason?: string }[];
  transcripts?: { backfill_count: number; under_replicated_count: number };
  evidence_count: number;
  /** Absent unless the network has key epochs. */
  key?: { first_label: number; next_id?: string; next_first_label: number };
  /** Absent unless the operator is a pool. */
  workers?: WorkerStatus[];
}

/** The operator's view at one instant. */
export interface Snapshot {
  /** It knows the roster changes, and has the roster of `status`. It is replaced only if one of those changes. */
  network: Network;
  status: Status;
  /** The operator has stopped answering, so `status` is its last one. */
  isStale: boolean;
  configuration: Configuration;
  /** The last round that accepts submissions, or Infinity. */
  finalRound: number;
  /** The operator's clock minus this device's clock, in milliseconds. */
  clockOffset: number;
}

const REQUEST_TIMEOUT_MILLISECONDS = 10_000;
const CONFIRMATION_DELAY_MILLISECONDS = 3000;

/** A problem document of the operator. */
export class ProblemError extends Error {
  readonly code: string;

  constructor({ code, detail }: { code: string; detail: string }) {
    super(detail);
    this.code = code;
  }
}

/** Fetches a path relative to the page. It rejects with a message for the user. */
export async function fetchJson<Document>(path: string): Promise<Document> {
  const response = await fetch(path, { cache: "no-cache", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS) }).catch((cause: unknown) => {
    throw new Error("the operator does not answer", { cause });
  });
  if (response.ok) return (await response.json()) as Document;
  const isProblem = response.headers.get("Content-Type") === "application/problem+json";
  throw isProblem ? new ProblemError(await response.json()) : new Error(`HTTP status ${response.status}`);
}

async function fetchConfiguration(network: Network): Promise<Configuration> {
  const { amendments, rosters } = await fetchJson<{ amendments: unknown; rosters?: unknown }>("v1/amendments");
  return new Configuration(extendRosters(network, rosters), adoptedAmendmentsSchema.parse(amendments, "amendments"));
}

/** Returns the network of `configuration` with the roster of `status`, or `previous` if that is equivalent. */
function selectOwnRoster({ network }: Configuration, { roster_id }: Status, previous: Network): Network {
  const terms = listTerms(network);
  const selected = selectRoster(network, terms.find(({ id }) => id === roster_id)?.first_label ?? 1);
  return selected.roster_id === previous.roster_id && terms.length === listTerms(previous).length ? previous : selected;
}

/** Returns `snapshot` with the roster of `round`, to which the indexes in that round's documents refer. */
export function selectRoundRoster(snapshot: Snapshot, round: number): Snapshot {
  const network = selectRoster(snapshot.network, round);
  if (network.roster_id === snapshot.network.roster_id) return snapshot;
  const operator = findOperator(network, snapshot.network.operators[snapshot.status.operator - 1]?.identity_key)?.index ?? 0;
  return { ...snapshot, network, status: { ...snapshot.status, operator, peers: [] } };
}

/** An operator that resumes after a pause is unready until it has heard its peers again, so a first such status is read again after a delay. */
async function fetchStatus(previous: Snapshot | undefined): Promise<Status> {
  const status = await fetchJson<Status>("v1/status");
  if (status.state === "ready" || (previous && !previous.isStale && previous.status.state !== "ready")) return status;
  await new Promise((resolve) => setTimeout(resolve, CONFIRMATION_DELAY_MILLISECONDS));
  return fetchJson<Status>("v1/status");
}

/** Fetches the status, and whatever else has changed since `previous`. */
export async function fetchSnapshot(previous: Snapshot | undefined): Promise<Snapshot> {
  const status = await fetchStatus(previous);
  const clockOffset = Date.parse(status.time) - Date.now();
  const known = previous?.network.network_id === status.network_id ? previous : undefined;
  let configuration = known?.configuration ?? new Configuration(parseNetwork(await fetchJson("v1/network")));
  const isUnchanged = known?.status.latest_round === status.latest_round && known.status.state === status.state;
  if (!isUnchanged && status.state !== "recovering") configuration = await fetchConfiguration(configuration.network);
  const network = selectOwnRoster(configuration, status, known?.network ?? configuration.network);
  check(network.roster_id === status.roster_id, "the operator is catching up, and has not proved its roster yet");
  return { network, status, isStale: false, configuration, finalRound: configuration.getSettings(Infinity).final_round || Infinity, clockOffset };
}

/** Returns the Unix time in milliseconds by the operator's clock, because the device's may be wrong. */
export function getTime({ clockOffset }: Snapshot): number {
  return Date.now() + clockOffset;
}

export function getOperatorName(network: Network, index: number): string {
  return network.operators[index - 1]?.name ?? `operator ${index}`;
}
