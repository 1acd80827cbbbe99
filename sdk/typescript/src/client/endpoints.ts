// The requests of docs/http-api.md, each sent once to one operator and verified.
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import {
  check,
  checkEqual,
  computeMerkleRoot,
  Configuration,
  extendRosters,
  findTerm,
  getLabel,
  type Header,
  type Hex,
  isFinalHeader,
  isSameRosterChange,
  KEY_DELAY,
  listRosterChanges,
  listTerms,
  matchConfiguration,
  type Network,
  type Operator,
  parseNetwork,
  type ProvenStatus,
  type Receipt,
  RosterForkError,
  selectRoster,
  splitBytes,
  type SubmissionId,
  VerificationError,
  verifyHeader,
  verifyLookupProof,
  verifyReceipt,
  WrongRosterError,
} from "../protocol/index.js";
import { hex32, parseText, redactKeys } from "../protocol/json.js";
import { waitForTimeout } from "./abort.js";
import { formatApiUrl, getCurrentLabel, listKnownUrls } from "./addresses.js";
import { OperatorError, parseProblem } from "./errors.js";
import { HeaderLog } from "./header-log.js";
import { fetchBody, fetchText, type HttpRequest, joinLocation } from "./http.js";
import { KeyRing } from "./key-ring.js";
import { LinkMeter } from "./link-meter.js";
import { SharedTasks } from "./shared-tasks.js";

const LONG_POLL_SECONDS = 30;
const MIN_POLL_INTERVAL_MS = 1000;
const REFUSED_POLL_INTERVAL_MS = 5000;
const MAX_RECEIPT_SIZE = 64 << 10;
/** The limit for a round, a lookup or a status. */
const MAX_DOCUMENT_SIZE = 1 << 20;
export const MAX_AMENDMENTS_SIZE = 8 << 20;
const SUPERSEDED_MESSAGE = "the header precedes a known roster change";

/**
 * Downloads the network file at `url`, and accepts it only if its ID is `expectedId`. Anyone can
 * make a valid network file, so `expectedId` must come from a trusted source. The ID does not
 * cover addresses: a false address can deny service, but forge nothing.
 */
export async function fetchNetwork(url: string, expectedId: Hex, { signal = new AbortController().signal } = {}): Promise<Network> {
  // The error of fetch would repeat the URL, and a hash cannot be told from a key, so neither argument is echoed.
  check(String(url).includes("/") || redactKeys(url) === url, "url looks like a private key, expected the URL of a network file");
  return fetchNetworkAt(url, { signal }, expectedId);
}

export async function fetchNetworkAt(url: string, request: HttpRequest, expectedId: Hex): Promise<Network> {
  const network = parseNetwork(await fetchText(url, request));
  check(network.network_id === hex32.parse(expectedId, "expectedId"), `network_id is ${network.network_id}, which differs from expectedId`);
  return network;
}

async function fetchDocument(url: string, request: HttpRequest): Promise<Record<string, unknown>> {
  return Object(parseText(await fetchText(url, { maxSize: MAX_DOCUMENT_SIZE, ...request }), "the response"));
}

export interface SignedSubmission {
  id: SubmissionId;
  bytes: Uint8Array;
}

interface SubmitResult {
  receipt?: unknown;
  problem?: Record<string, unknown>;
}

/** One of the two lists to which a round's header commits. */
export interface RoundList {
  round: number;
  name: "inputs" | "outputs";
  count: number;
  rowSize: number;
  root: Hex;
}

function formatListPath({ round, name }: RoundList): string {
  return `rounds/${round}/${name === "outputs" ? "outputs?encoding=binary" : name}`;
}

export class Endpoints {
  /** The amendments and roster changes verified so far. Requests go to the addresses that they set. */
  configuration: Configuration;
  readonly keyRing: KeyRing;
  readonly headers = new HeaderLog();
  /** Is called after `configuration` has gained a roster change, or a later proof of one. */
  onRosterChange: (() => void) | undefined;
  readonly #rosterRequests = new SharedTasks<Operator, void>();

  constructor(public network: Network) {
    this.keyRing = new KeyRing(network);
    this.configuration = new Configuration(network);
  }

  /** The round of the header that authenticates `configuration`, or 0. */
  get configurationRound(): number {
    return this.configuration.proof?.header.round ?? 0;
  }

  /** Reports whether the header of `configuration` rules out an unknown roster change up to `label`. */
  isRosterDetermined(label: number): boolean {
    return label <= this.configurationRound + KEY_DELAY;
  }

  /** Takes the addresses of another file of the same network. */
  replaceNetwork(network: Network): void {
    this.network = network;
    this.#setRosters(extendRosters(network, listRosterChanges(this.configuration.network)));
  }

  /** Verifies a roster chain, and keeps what is new in it. Throws a ForkError if it conflicts with the known one. */
  adoptRosters(changes: unknown): void {
    try {
      const network = extendRosters(this.configuration.network, changes);
      if (network === this.configuration.network) return;
      this.#setRosters(network);
      for (const { header } of listRosterChanges(network)) {
        this.headers.addHeader(header);
        this.headers.compareRosterChange(header);
        this.keyRing.adoptHeader(header); // A retired roster's key must encrypt no later label.
      }
      this.onRosterChange?.();
    } catch (error) {
      if (!(error instanceof RosterForkError)) throw error;
      this.headers.recordRosterFork(error.first, error.second);
      this.headers.throwIfForked();
    }
  }

  #setRosters(network: Network): void {
    const { proof } = this.configuration;
    this.configuration = proof ? matchConfiguration(network, proof.header, proof.amendments) : new Configuration(network);
  }

  /**
   * Reports whether a verified header is too old to prove the present configuration. Whoever has the keys of a retired
   * roster can sign such a header, with any amendments and any next key.
   */
  #isSuperseded({ round, header_hash }: Header): boolean {
    const { network } = this.configuration;
    const proof = listRosterChanges(network).at(-1)?.header;
    if (proof && round <= proof.round && header_hash !== proof.header_hash) return true;
    return round < findTerm(listTerms(network), this.headers.latestRound).first_label;
  }

  /** Returns a function that reports whether amendments have since changed where requests go. */
  watchSources(): () => boolean {
    const describeSources = (): string => [this.hasEnded, listTerms(this.configuration.network).length, ...this.#listUrls("")].join();
    const initial = describeSources();
    return () => describeSources() !== initial;
  }

  #listUrls(path: string): string[] {
    return selectRoster(this.configuration.network, getCurrentLabel(this)).operators.map((operator) => this.formatUrl(operator, path));
  }

  /** Returns the URLs of `path` at the addresses of the file, the amendments and the rosters that are not in use now. */
  listUnusedUrls(path: string): string[] {
    const urls = new Set(listKnownUrls(this.configuration).map((url) => joinLocation(url, `v1/${path}`)));
    for (const url of this.#listUrls(path)) urls.delete(url);
    return [...urls];
  }

  /** The last label by the known amendments, or 0 for none. */
  get finalRound(): number {
    return this.configuration.getSettings(Infinity).final_round;
  }

  /** A verified header shows that the network has published its last round. */
  get hasEnded(): boolean {
    return this.finalRound !== 0 && this.configurationRound > this.finalRound;
  }

  formatUrl(operator: Operator, path: string): string {
    return formatApiUrl(this, operator, path);
  }

  async #fetchDocument(operator: Operator, path: string, request: HttpRequest): Promise<Record<string, unknown>> {
    return fetchDocument(this.formatUrl(operator, path), request);
  }

  /** Returns a receipt or a refusal for each submission, in order. One invalid result makes the whole response invalid. */
  async postSubmissions(operator: Operator, signal: AbortSignal, submissions: readonly SignedSubmission[]): Promise<(Receipt | OperatorError)[]> {
    const results = await this.#fetchResults(operator, signal, submissions);
    const isUndetermined = submissions.some(({ id }) => !this.isRosterDetermined(getLabel(id)));
    return this.#verifyWithRosters(operator, signal, isUndetermined, () => submissions.map(({ id }, index) => {
      const { receipt, problem } = results[index];
      return (problem ? parseProblem(problem, problem.status, problem.retry_after_seconds) : undefined) ?? this.#verifyReceipt(id, receipt);
    }));
  }

  async #fetchResults(operator: Operator, signal: AbortSignal, submissions: readonly SignedSubmission[]): Promise<SubmitResult[]> {
    if (submissions.length === 1) {
      return [{ receipt: await this.#fetchDocument(operator, "submissions", { signal, body: submissions[0].bytes, maxSize: MAX_RECEIPT_SIZE }) }];
    }
    const body = utf8ToBytes(submissions.map(({ bytes }) => btoa(Reflect.apply(String.fromCharCode, undefined, bytes))).join("\n"));
    const operatorCount = Math.max(...listTerms(this.configuration.network).map(({ operators }) => operators.length));
    const maxSize = MAX_RECEIPT_SIZE + submissions.length * (3072 + 256 * operatorCount);
    const { results } = await this.#fetchDocument(operator, "submissions/batch", { signal, body, maxSize });
    check(Array.isArray(results), "results must be a list");
    checkEqual("the number of results", results.length, submissions.length);
    return results;
  }

  #verifyReceipt(id: SubmissionId, document: unknown): Receipt {
    const receipt = verifyReceipt(this.configuration.network, document);
    checkEqual("the receipt's submission_id", receipt.submission_id, id);
    return receipt;
  }

  /**
   * Returns the result of `verifyAnswer`. If a roster change that the client has missed can explain a failure, it first
   * asks `operator` for that. A receipt names no roster, so with `isUndetermined` any failure counts.
   */
  async #verifyWithRosters<T>(operator: Operator, signal: AbortSignal, isUndetermined: boolean, verifyAnswer: () => T): Promise<T> {
    try {
      return verifyAnswer();
    } catch (error) {
      if (!(error instanceof (isUndetermined ? VerificationError : WrongRosterError))) throw error;
      await this.#fetchRosters(operator, signal);
      return verifyAnswer();
    }
  }

  /** After a failure, the answer that needs the roster stays invalid. */
  #fetchRosters(operator: Operator, signal: AbortSignal): Promise<void> {
    return this.#rosterRequests.joinTask(operator, signal, (signal) => this.adoptAmendments(operator, signal).catch(() => undefined));
  }

  #verifyHeader(document: unknown): Header {
    const header = verifyHeader(this.configuration.network, document);
    this.headers.compareRosterChange(header);
    // A client that restarts with the last header of a roster as the proof takes no amendment from that roster.
    const changes = listRosterChanges(this.configuration.network);
    const index = isFinalHeader(header) ? changes.findIndex((change) => isSameRosterChange(change.header, header)) : -1;
    if (index >= 0) this.adoptRosters([...changes.slice(0, index), { ...changes[index], header }]);
    return header;
  }

  /** Also fetches the next roster that the header names, which the client must ask for later rounds. */
  async #verifyServedHeader(operator: Operator, signal: AbortSignal, document: unknown): Promise<Header> {
    const header = await this.#verifyWithRosters(operator, signal, false, () => this.#verifyHeader(document));
    if (!this.#knowsNextRoster(header)) await this.#fetchRosters(operator, signal);
    return header;
  }

  #knowsNextRoster({ next_roster_id }: Header): boolean {
    return next_roster_id === undefined || listTerms(this.configuration.network).some(({ id }) => id === next_roster_id);
  }

  /** Returns the operator's clock minus this device's, in milliseconds. It is an unsigned claim. */
  async fetchClockOffset(operator: Operator, signal: AbortSignal): Promise<number> {
    const { network_id, time } = await this.#fetchDocument(operator, "status", { signal });
    const offset = Date.parse(String(time)) - Date.now();
    check(network_id === this.network.network_id && Number.isFinite(offset), "the status has no time, or is of another network");
    return offset;
  }

  /** The result follows from the proof alone. An operator that has no proof yet counts as refusing with `not_found`. */
  async fetchProvenStatus(operator: Operator, signal: AbortSignal, id: SubmissionId): Promise<ProvenStatus> {
    const { status, proof } = await this.#fetchDocument(operator, `submissions/${id}`, { signal });
    if (status === "unknown" || status === "pending") throw new OperatorError("not_found", "the operator has no proof yet");
    const proven = await this.#verifyWithRosters(operator, signal, false, () => verifyLookupProof(this.configuration.network, id, proof));
    const isAfterFinalRound = proven.status === "expired" && proven.headers.length === 1;
    check(!isAfterFinalRound || !this.#isSuperseded(proven.headers[0]), SUPERSEDED_MESSAGE);
    for (const { header } of proven.proof.rounds) this.headers.compareRosterChange(header);
    return proven;
  }

  /** If the operator serves the hash of `verified`, that header is returned without more signature checks. */
  async fetchHeader(operator: Operator, signal: AbortSignal, round: number, waitSeconds = 0, verified?: Header): Promise<Header> {
    const path = waitSeconds > 0 ? `rounds/${round}?wait=${waitSeconds}s` : `rounds/${round}`;
    const document = await this.#fetchDocument(operator, path, { signal, waitMs: 1000 * waitSeconds });
    if (verified && document.header_hash === verified.header_hash) return verified;
    return checkHeaderRound(await this.#verifyServedHeader(operator, signal, document), round);
  }

  async fetchHeaderAt(url: string, request: HttpRequest, round: number): Promise<Header> {
    return checkHeaderRound(this.#verifyHeader(await fetchDocument(url, request)), round);
  }

  async fetchLatestHeader(operator: Operator, signal: AbortSignal): Promise<Header> {
    return this.#verifyServedHeader(operator, signal, await this.#fetchDocument(operator, "rounds/latest", { signal }));
  }

  async waitForHeader(operator: Operator, signal: AbortSignal, round: number): Promise<Header> {
    for (;;) {
      let nextPollAt = performance.now() + MIN_POLL_INTERVAL_MS;
      try {
        return await this.fetchHeader(operator, signal, round, LONG_POLL_SECONDS).catch((error: unknown) => {
          if (!(error instanceof OperatorError && error.code === "overloaded")) throw error;
          nextPollAt = performance.now() + REFUSED_POLL_INTERVAL_MS;
          return this.fetchHeader(operator, signal, round); // A proxy with too many long polls also refuses one for a published round.
        });
      } catch (error) {
        if (!(error instanceof OperatorError && error.code === "not_found")) throw error;
      }
      await waitForTimeout(nextPollAt - performance.now(), signal);
    }
  }

  /** Downloads a list of `count` rows of `rowSize` bytes whose Merkle root is `root`. */
  async fetchList(operator: Operator, signal: AbortSignal, list: RoundList): Promise<Uint8Array[]> {
    return this.fetchListAt(this.formatUrl(operator, formatListPath(list)), { signal }, list);
  }

  /** Returns the meter for a download of `list` that starts now. */
  createLinkMeter(list: RoundList): LinkMeter {
    const { threshold } = selectRoster(this.configuration.network, getCurrentLabel(this));
    return new LinkMeter(this.#listUrls(formatListPath(list)), threshold, 2 * list.count * list.rowSize);
  }

  async fetchListAt(url: string, request: HttpRequest, { name, count, rowSize, root }: RoundList): Promise<Uint8Array[]> {
    const maxSize = count * rowSize;
    const body = await fetchBody(url, { ...request, maxSize });
    checkEqual(`the size of the ${name}`, body.length, maxSize);
    const rows = splitBytes(body, rowSize);
    checkEqual(`the root of the ${name}`, computeMerkleRoot(rows), root);
    if (name === "inputs") check(rows.map(bytesToHex).every((id, index, ids) => index === 0 || ids[index - 1] < id), "the input IDs are not strictly ascending");
    return rows;
  }

  /** Adopts the operator's amendments if they match `header`, which defaults to the operator's latest. */
  async adoptAmendments(operator: Operator, signal: AbortSignal, header?: Header): Promise<void> {
    const isOwnNetwork = await this.adoptAmendmentsAt(this.formatUrl(operator, "amendments"), { signal }, header);
    if (isOwnNetwork) return;
    // An operator of a successor may have taken over the address.
    const isPredecessor = await this.adoptAmendmentsAt(this.formatUrl(operator, `predecessors/${this.network.network_id}`), { signal }, header).catch(() => false);
    check(isPredecessor === true || isOwnNetwork === undefined, "the amendments are those of another network");
  }

  /** Returns the file of an earlier network, as the operator holds it. */
  async fetchPredecessor(operator: Operator, signal: AbortSignal, networkId: Hex): Promise<Network> {
    const network = parseNetwork(Object((await this.#fetchDocument(operator, `predecessors/${networkId}`, { signal, maxSize: MAX_AMENDMENTS_SIZE })).network));
    checkEqual("the predecessor's network_id", network.network_id, networkId);
    return network;
  }

  /** Reports whether the header in the document at `url` names this network. Before round 1 there is none, and the result is undefined. */
  async adoptAmendmentsAt(url: string, request: HttpRequest, header?: Header): Promise<boolean | undefined> {
    const document = await fetchDocument(url, { ...request, maxSize: MAX_AMENDMENTS_SIZE });
    const isOwnNetwork = document.header ? Object(document.header).network_id === this.network.network_id : undefined;
    if (isOwnNetwork === false) return false;
    this.adoptDocument(document, header);
    return isOwnNetwork;
  }

  /** Adopts a document of /v1/amendments. Its own header replaces `required` if that is absent or superseded. */
  adoptDocument(document: Record<string, unknown>, required?: Header): void {
    this.adoptRosters(document.rosters);
    let header = required && !this.#isSuperseded(required) ? required : undefined;
    // A header that is absent or not newer can change nothing, so its signatures need no check.
    if (!header && Object(document.header).round > this.configurationRound) header = this.#verifyHeader(document.header);
    if (header && !this.#isSuperseded(header)) {
      // Without the change, the client would take the header to determine the roster of labels that it does not.
      check(this.#knowsNextRoster(header), `the change to the next roster ${header.next_roster_id} is missing`);
      const configuration = matchConfiguration(this.configuration.network, header, document.amendments);
      if (header.round > this.configurationRound) this.configuration = configuration;
      this.keyRing.adoptHeader(header);
    }
    check(this.configurationRound >= (required?.round ?? 0), SUPERSEDED_MESSAGE);
    this.keyRing.adoptCommitments(this.configuration.network, document.keys);
  }
}

function checkHeaderRound(header: Header, round: number): Header {
  checkEqual("the header's round", header.round, round);
  return header;
}
