// The requests of docs/http-api.md, each sent once to one operator and verified.
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import {
  check,
  checkEqual,
  computeMerkleRoot,
  Configuration,
  getOpenRound,
  type Header,
  type Hex,
  matchConfiguration,
  type Network,
  parseNetwork,
  type ProvenStatus,
  type Receipt,
  splitBytes,
  type SubmissionId,
  verifyHeader,
  verifyLookupProof,
  verifyReceipt,
} from "../protocol/index.js";
import { hex32, parseText, redactKeys } from "../protocol/json.js";
import { waitForTimeout } from "./abort.js";
import { OperatorError, parseProblem } from "./errors.js";
import { fetchBody, fetchText, type HttpRequest, joinLocation } from "./http.js";
import { KeyRing } from "./key-ring.js";
import { LinkMeter } from "./link-meter.js";

const LONG_POLL_SECONDS = 30;
const MIN_POLL_INTERVAL_MS = 1000;
const REFUSED_POLL_INTERVAL_MS = 5000;
const MAX_RECEIPT_SIZE = 64 << 10;
/** The limit for a round, a lookup or a status. */
const MAX_DOCUMENT_SIZE = 1 << 20;
const MAX_AMENDMENTS_SIZE = 8 << 20;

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

/** Returns the URL of `path` in the API of `operator`, at the address that the amendments give it now. A verified header overrules a slow clock. */
export function formatApiUrl({ network, configuration }: { network: Network; configuration: Configuration }, operator: number, path: string): string {
  const { operators } = configuration.getSettings(Math.max(getOpenRound(network, Date.now()), (configuration.proof?.header.round ?? 0) + 1));
  return `${operators[operator - 1].api_url.replace(/\/$/, "")}/v1/${path}`;
}

async function fetchDocument(url: string, request: HttpRequest): Promise<Record<string, unknown>> {
  return Object(parseText(await fetchText(url, { maxSize: MAX_DOCUMENT_SIZE, ...request }), "the response"));
}

export interface SignedSubmission {
  id: SubmissionId;
  bytes: Uint8Array;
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
  /** The amendments verified so far. Requests go to the addresses that they set. */
  configuration: Configuration;
  readonly keyRing: KeyRing;

  constructor(public network: Network) {
    this.keyRing = new KeyRing(network);
    this.configuration = new Configuration(network);
  }

  /** The round of the header that authenticates `configuration`, or 0. */
  get configurationRound(): number {
    return this.configuration.proof?.header.round ?? 0;
  }

  /** Takes the addresses of another file of the same network. */
  replaceNetwork(network: Network): void {
    const { proof } = this.configuration;
    this.network = network;
    this.configuration = proof ? matchConfiguration(network, proof.header, proof.amendments) : new Configuration(network);
  }

  /** Returns a function that reports whether amendments have since changed where requests go. */
  watchSources(): () => boolean {
    const describeSources = (): string => [this.hasEnded, ...this.#listUrls("")].join();
    const initial = describeSources();
    return () => describeSources() !== initial;
  }

  #listUrls(path: string): string[] {
    return this.network.operators.map(({ index }) => this.formatUrl(index, path));
  }

  /** Returns the URLs of `path` at the addresses of the file and the amendments that are not in use now. */
  listUnusedUrls(path: string): string[] {
    const addresses = [...this.network.operators, ...(this.configuration.proof?.amendments ?? []).flatMap(({ amendment }) => amendment.addresses)];
    const urls = new Set(addresses.filter(({ api_url }) => api_url !== "").map(({ api_url }) => joinLocation(api_url, `v1/${path}`)));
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

  formatUrl(operator: number, path: string): string {
    return formatApiUrl(this, operator, path);
  }

  async #fetchDocument(operator: number, path: string, request: HttpRequest): Promise<Record<string, unknown>> {
    return fetchDocument(this.formatUrl(operator, path), request);
  }

  /** Returns a receipt or a refusal for each submission, in order. One invalid result makes the whole response invalid. */
  async postSubmissions(operator: number, signal: AbortSignal, submissions: readonly SignedSubmission[]): Promise<(Receipt | OperatorError)[]> {
    if (submissions.length === 1) {
      const [{ id, bytes }] = submissions;
      return [this.#verifyReceipt(id, await this.#fetchDocument(operator, "submissions", { signal, body: bytes, maxSize: MAX_RECEIPT_SIZE }))];
    }
    const body = utf8ToBytes(submissions.map(({ bytes }) => btoa(Reflect.apply(String.fromCharCode, undefined, bytes))).join("\n"));
    const maxSize = MAX_RECEIPT_SIZE + submissions.length * (3072 + 256 * this.network.operators.length);
    const { results } = await this.#fetchDocument(operator, "submissions/batch", { signal, body, maxSize });
    check(Array.isArray(results), "results must be a list");
    checkEqual("the number of results", results.length, submissions.length);
    return submissions.map(({ id }, index) => {
      const { receipt, problem } = results[index];
      return (problem ? parseProblem(problem, problem.status, problem.retry_after_seconds) : undefined) ?? this.#verifyReceipt(id, receipt);
    });
  }

  #verifyReceipt(id: SubmissionId, document: unknown): Receipt {
    const receipt = verifyReceipt(this.network, document);
    checkEqual("the receipt's submission_id", receipt.submission_id, id);
    return receipt;
  }

  /** Returns the operator's clock minus this device's, in milliseconds. It is an unsigned claim. */
  async fetchClockOffset(operator: number, signal: AbortSignal): Promise<number> {
    const { network_id, time } = await this.#fetchDocument(operator, "status", { signal });
    const offset = Date.parse(String(time)) - Date.now();
    check(network_id === this.network.network_id && Number.isFinite(offset), "the status has no time, or is of another network");
    return offset;
  }

  /** The result follows from the proof alone. An operator that has no proof yet counts as refusing with `not_found`. */
  async fetchProvenStatus(operator: number, signal: AbortSignal, id: SubmissionId): Promise<ProvenStatus> {
    const { status, proof } = await this.#fetchDocument(operator, `submissions/${id}`, { signal });
    if (status === "unknown" || status === "pending") throw new OperatorError("not_found", "the operator has no proof yet");
    return verifyLookupProof(this.network, id, proof);
  }

  /** If the operator serves the hash of `verified`, that header is returned without more signature checks. */
  async fetchHeader(operator: number, signal: AbortSignal, round: number, waitSeconds = 0, verified?: Header): Promise<Header> {
    const path = waitSeconds > 0 ? `rounds/${round}?wait=${waitSeconds}s` : `rounds/${round}`;
    return this.fetchHeaderAt(this.formatUrl(operator, path), { signal, waitMs: 1000 * waitSeconds }, round, verified);
  }

  async fetchHeaderAt(url: string, request: HttpRequest, round: number, verified?: Header): Promise<Header> {
    const document = await fetchDocument(url, request);
    if (verified && document.header_hash === verified.header_hash) return verified;
    const header = verifyHeader(this.network, document);
    checkEqual("the header's round", header.round, round);
    return header;
  }

  async fetchLatestHeader(operator: number, signal: AbortSignal): Promise<Header> {
    return verifyHeader(this.network, await this.#fetchDocument(operator, "rounds/latest", { signal }));
  }

  async waitForHeader(operator: number, signal: AbortSignal, round: number): Promise<Header> {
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
  async fetchList(operator: number, signal: AbortSignal, list: RoundList): Promise<Uint8Array[]> {
    return this.fetchListAt(this.formatUrl(operator, formatListPath(list)), { signal }, list);
  }

  /** Returns the meter for a download of `list` that starts now. */
  createLinkMeter(list: RoundList): LinkMeter {
    return new LinkMeter(this.#listUrls(formatListPath(list)), this.network.threshold, 2 * list.count * list.rowSize);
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
  async adoptAmendments(operator: number, signal: AbortSignal, header?: Header): Promise<void> {
    const isOwnNetwork = await this.adoptAmendmentsAt(this.formatUrl(operator, "amendments"), { signal }, header);
    if (isOwnNetwork) return;
    // An operator of a successor may have taken over the address.
    const isPredecessor = await this.adoptAmendmentsAt(this.formatUrl(operator, `predecessors/${this.network.network_id}`), { signal }, header).catch(() => false);
    check(isPredecessor === true || isOwnNetwork === undefined, "the amendments are those of another network");
  }

  /** Returns the file of an earlier network, as the operator holds it. */
  async fetchPredecessor(operator: number, signal: AbortSignal, networkId: Hex): Promise<Network> {
    const network = parseNetwork(Object((await this.#fetchDocument(operator, `predecessors/${networkId}`, { signal, maxSize: MAX_AMENDMENTS_SIZE })).network));
    checkEqual("the predecessor's network_id", network.network_id, networkId);
    return network;
  }

  /** Reports whether the header in the document at `url` names this network. Before round 1 there is none, and the result is undefined. */
  async adoptAmendmentsAt(url: string, request: HttpRequest, header?: Header): Promise<boolean | undefined> {
    const document = await fetchDocument(url, { ...request, maxSize: MAX_AMENDMENTS_SIZE });
    const isOwnNetwork = document.header ? Object(document.header).network_id === this.network.network_id : undefined;
    if (isOwnNetwork === false) return false;
    this.#adoptDocument(document, header);
    this.keyRing.adoptCommitments(document.keys);
    return isOwnNetwork;
  }

  #adoptDocument(document: Record<string, unknown>, header: Header | undefined): void {
    // A header that is absent or not newer can change nothing, so its signatures need no check.
    if (!header && !(Object(document.header).round > this.configurationRound)) return;
    header ??= verifyHeader(this.network, document.header);
    const configuration = matchConfiguration(this.network, header, document.amendments);
    if (header.round > this.configurationRound) this.configuration = configuration;
    this.keyRing.adoptHeader(header);
  }
}
