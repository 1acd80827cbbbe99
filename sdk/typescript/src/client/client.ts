import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import {
  checkRange, computeIssuerId, computeSubmissionId, type Configuration, decodeSubmissionId, getCutoffTime, getLabel,
  getOpenRound, type Header, type Hex, MAX_INTEGER, type Network, parseSubmissionId, PAYLOAD_SIZE, type ProvenStatus, type Receipt,
  splitSubmission, SUBMISSION_ID_SIZE, type SubmissionId, verifyReceipt, ZERO_HASH,
} from "../protocol/index.js";
import { hex32, int } from "../protocol/json.js";
import { raceTasks, type RequestOptions, waitForPromise, waitForTimeout } from "./abort.js";
import type { SendAttempt } from "./attempts.js";
import { checkIssuer, checkLabel, prepareMessage, setAuthorization } from "./authorize.js";
import { Batcher } from "./batcher.js";
import { fetchNetworkTime } from "./clock.js";
import { encryptPayload } from "./encrypt.js";
import { Endpoints, type RoundList } from "./endpoints.js";
import { ForkError, ignoreRequestError, RequestError, SuccessorError } from "./errors.js";
import { Failover, type FailoverPlan, FIRST_ANSWER_GRACE_PERIOD_MS } from "./failover.js";
import { fetchWithFallback } from "./fallback.js";
import { type FollowOptions, followOutputs, followRounds, type Output, type PublishedRound } from "./follow.js";
import { Handover, type HandoverOptions } from "./handover.js";
import { joinLocation } from "./http.js";
import { type Destination, encryptOnce, type SavedSubmission } from "./saved.js";
import type { SubmissionStore } from "./store.js";

const OUTAGE_RETRY_DELAY_MS = 1000;
const DEFAULT_RETRY_TIMEOUT_MS = 60_000;

export interface ClientOptions extends HandoverOptions {
  /** The roster indexes of the operators to try first, in order. The others follow in random order. */
  preferredEntries?: readonly number[];
  /** The least time that an operator has to answer before the next one is also asked. Default 400. */
  hedgeDelayMs?: number;
  /** How long a request is retried while operators refuse it with a retry hint. Default 60,000. */
  retryTimeoutMs?: number;
  /** Receives each error after which followOutputs or waitForPublication waits and tries again. */
  onRetry?: (error: Error) => void;
}

export interface EncryptOptions extends RequestOptions {
  /** The open round of this client's network, from a source that you trust, such as your back end. The default is to ask the operators. */
  label?: number;
}

/**
 * Names a submission, as a SavedSubmission does. An ID alone is not enough: labels restart in a
 * successor network, and each network can prove that an ID of another one has expired.
 */
export interface SubmissionReference {
  networkId: Hex;
  id: SubmissionId;
}

export type Lookup = ProvenStatus | { status: "pending" };

/**
 * Talks to the operators of one network, and trusts only its network file. Share one
 * client, so that requests avoid failed operators. A request that fails at the operators
 * throws a RequestError, and an offline check that fails throws a VerificationError.
 */
export class Client {
  readonly #options: ClientOptions;
  readonly #endpoints: Endpoints;
  readonly #failover: Failover;
  readonly #handover: Handover;
  /** `#batchers[i]` sends to operator i + 1. */
  readonly #batchers: Batcher[];
  readonly #hedgeDelayMs: number;
  /** An exponential moving average of successful attempts. */
  #submitLatencyMs = 0;
  #successor: Client | undefined;
  /** Kept, so that a retry does not succeed merely because the holder of the other header is then down. */
  #fork: ForkError | undefined;
  /** The latest request for amendments, which callers share during `round` and until `expiryTime`, a time of performance.now. */
  #refresh = { result: Promise.resolve(), round: 0, expiryTime: 0 };

  /** `network` is a result of parseNetwork or fetchNetwork. Nothing is sent. */
  constructor(
    readonly network: Network,
    options: ClientOptions = {},
  ) {
    const { preferredEntries = [], hedgeDelayMs = 400, retryTimeoutMs = DEFAULT_RETRY_TIMEOUT_MS } = options;
    this.#options = options;
    this.#endpoints = new Endpoints(network);
    this.#failover = new Failover(network.operators.length, network.threshold, preferredEntries, retryTimeoutMs);
    this.#handover = new Handover(this.#endpoints, this.#failover, options);
    this.#batchers = network.operators.map(({ index }) => new Batcher((signal, batch) => this.#endpoints.postSubmissions(index, signal, batch)));
    this.#hedgeDelayMs = hedgeDelayMs;
  }

  /** The amendments that the client has verified so far. */
  get configuration(): Configuration {
    return this.#endpoints.configuration;
  }

  /** The URL of this network's part of the mirror in the options. */
  get mirror(): string | undefined {
    return this.#options.mirror;
  }

  /** Returns the round that is open at `time`, by default by the local clock. On a user's device, prefer fetchOpenRound. */
  getOpenRound(time = Date.now()): number {
    return Math.max(getOpenRound(this.network, time), 1);
  }

  /** Returns the open round by the operators' clocks. Throws a ClockError if too few agree. */
  async fetchOpenRound({ signal }: RequestOptions = {}): Promise<number> {
    return this.getOpenRound(await this.#fetchTime(signal));
  }

  #fetchTime(signal: AbortSignal | undefined): Promise<number> {
    return fetchNetworkTime(this.#failover, this.#endpoints, this.network.threshold, signal);
  }

  /** Like #fetchTime, but skips each network that has ended, because its operators may be gone. It refreshes the amendments. */
  async #fetchLiveNetworkTime(signal: AbortSignal | undefined): Promise<number> {
    await this.refreshConfiguration({ signal }).catch(ignoreRequestError);
    return this.#endpoints.hasEnded ? (await this.#openSuccessor({ signal })).#fetchLiveNetworkTime(signal) : this.#fetchTime(signal);
  }

  /**
   * Returns an unsigned submission for a payload of 256 bytes, offline. Every call makes a
   * new submission, and each can be published, so prefer encryptOnce.
   */
  encrypt(payload: Uint8Array, label = this.getOpenRound()): Uint8Array<ArrayBuffer> {
    return encryptPayload(this.network, label, payload);
  }

  /**
   * Returns the submission that `store` holds under `key`. If there is none, it encrypts `payload`
   * for the open round of the open network and saves the result first. So each key is published
   * at most once, however often the caller crashes or retries. The device's clock alone never selects
   * the round, so a new submission needs either the operators or `label`.
   */
  encryptOnce(store: SubmissionStore, key: string, payload: Uint8Array, { label, signal }: EncryptOptions = {}): Promise<SavedSubmission> {
    const findDestination = async (): Promise<Destination> => {
      if (label !== undefined) return { client: this, label: int.parse(label, "label") };
      const time = await this.#fetchLiveNetworkTime(signal);
      const client = await this.#findOpenNetwork(time, { signal });
      return { client, label: client.getOpenRound(time) };
    };
    return encryptOnce(this, store, key, payload, findDestination, { signal });
  }

  /**
   * Returns a signed copy of `submission`, after checking its proof, that its label is within one of `round`, and that
   * `issuerKey` is an issuer by the amendments known so far. Offline. An Issuer is asynchronous, and fetches amendments itself.
   */
  authorize(submission: Uint8Array, issuerKey: Uint8Array, round = this.getOpenRound()): Uint8Array<ArrayBuffer> {
    const signed = new Uint8Array(submission);
    const { label } = splitSubmission(signed);
    const publicKey = ed25519.getPublicKey(issuerKey);
    checkLabel(label, int.parse(round, "round"));
    checkIssuer(this.configuration, label, publicKey);
    setAuthorization(signed, computeIssuerId(publicKey), ed25519.sign(prepareMessage(this.network.network_id, signed), issuerKey));
    return signed;
  }

  /** The ID is the same before and after authorization. */
  getSubmissionId(submission: Uint8Array): SubmissionId {
    return computeSubmissionId(this.network, splitSubmission(submission));
  }

  /**
   * Sends a signed submission until an operator returns a valid receipt. After an error it can still
   * be published. Concurrent calls share batch requests, and each gets its own receipt or error.
   */
  async submit(submission: Uint8Array, { signal }: RequestOptions = {}): Promise<Receipt> {
    const signed = { id: this.getSubmissionId(submission), bytes: new Uint8Array(submission) };
    // Well above the usual latency, so that hedging does not double the load on a network that is slow everywhere.
    const hedgeDelayMs = Math.max(this.#hedgeDelayMs, 3 * this.#submitLatencyMs);
    return this.#askAny({ hedgeDelayMs, signal }, async (operator, signal) => {
      const start = performance.now();
      const receipt = await this.#batchers[operator - 1].sendSubmission(signed, signal);
      this.#submitLatencyMs += (performance.now() - start - this.#submitLatencyMs) / 8;
      return receipt;
    });
  }

  /** Checks offline that a quorum signed for the `submission_id` of `receipt`, a result of JSON.parse. */
  verifyReceipt(receipt: unknown): Receipt {
    return verifyReceipt(this.network, receipt);
  }

  /**
   * Returns published or expired, each with a verified proof, and otherwise pending. An ID that was never sent also expires.
   * Before it reports an expiry it asks every operator, and throws a ForkError if one holds a conflicting header.
   */
  async lookup({ networkId, id }: SubmissionReference, { signal }: RequestOptions = {}): Promise<Lookup> {
    return (await this.#resolveNetwork(networkId, { signal })).#fetchLookup(parseSubmissionId(id), { signal });
  }

  async #fetchLookup(id: SubmissionId, plan: Partial<FailoverPlan>): Promise<Lookup> {
    let proven: ProvenStatus;
    try {
      proven = await this.#askAny(plan, (operator, signal) => this.#endpoints.fetchProvenStatus(operator, signal, id));
    } catch (error) {
      if (error instanceof RequestError && error.code === "not_found") return { status: "pending" };
      throw error;
    }
    // An expiry leads to a refund, and the other side of a fork may have published the submission.
    if (proven.status === "expired") await Promise.all(proven.headers.map((header) => this.#compareHeader(header, plan.signal, () => false)));
    return proven;
  }

  /** Throws a ForkError if an operator serves another quorum-signed header for the round of `header`. */
  async #compareHeader(header: Header, signal: AbortSignal | undefined, isSufficient?: () => boolean): Promise<void> {
    const compareAnswer: SendAttempt<void> = async (operator, signal) => {
      const other = await this.#endpoints.fetchHeader(operator, signal, header.round, 0, header);
      if (other.header_hash !== header.header_hash) this.#fork ??= new ForkError(header, other);
    };
    await this.#failover.askAll(signal, compareAnswer, isSufficient);
    if (this.#fork) throw this.#fork;
  }

  /** Like lookup, but waits, also through outages, until `id` is published or expired. */
  async waitForPublication({ networkId, id }: SubmissionReference, { signal }: RequestOptions = {}): Promise<ProvenStatus> {
    id = parseSubmissionId(id);
    const label = getLabel(id);
    const source = await this.retryDuringOutage(() => this.#resolveNetwork(networkId, { signal }), { signal });
    for (let round = label; ; round++) {
      // Just after a round is published, only one operator may have the proof.
      const lookup = await this.retryDuringOutage(() => source.#fetchLookup(id, { signal, isExhaustive: round > label }), { signal });
      if (lookup.status !== "pending") return lookup;
      if (round > label + 1) await waitForTimeout(OUTAGE_RETRY_DELAY_MS, signal);
      else await this.retryDuringOutage(() => source.waitForRound(round, { signal }), { signal });
    }
  }

  /** Returns the verified header of `round`. If it is not published yet, the error's code is `not_found`. */
  async getRound(round: number, { signal }: RequestOptions = {}): Promise<Header> {
    checkRound(round);
    const askOperators = (signal: AbortSignal): Promise<Header> => this.#askAny({ signal }, (operator, signal) => this.#endpoints.fetchHeader(operator, signal, round));
    return fetchWithFallback(FIRST_ANSWER_GRACE_PERIOD_MS, signal, (signal) => this.#handover.fetchMirroredHeader(round, signal), askOperators);
  }

  /** Like getRound, for the highest round that any responsive operator has published. */
  async getLatestRound({ signal }: RequestOptions = {}): Promise<Header> {
    const headers = await this.#failover.askAll(signal, (operator, signal) => this.#endpoints.fetchLatestHeader(operator, signal));
    return headers.reduce((latest, header) => (header.round > latest.round ? header : latest));
  }

  /**
   * Like getRound, but waits until `round` is published. It also adopts the round's
   * amendments, and throws a ForkError if operators serve different headers.
   */
  async waitForRound(round: number, { signal }: RequestOptions = {}): Promise<Header> {
    checkRound(round);
    // The cap keeps a slow device clock from leaving the request with one silent operator.
    const longPollUntil = Math.min(getCutoffTime(this.network, round), Date.now() + 1000 * this.network.round_duration_seconds);
    const compareMirrored = async (header: Header, signal: AbortSignal): Promise<Header> => {
      // The operators may be gone, so they get only a grace period to show a fork.
      await raceTasks(signal, (signal) => [this.#compareHeader(header, signal).catch(ignoreRequestError), waitForTimeout(FIRST_ANSWER_GRACE_PERIOD_MS, signal)]);
      if (this.#fork) throw this.#fork;
      return header;
    };
    const pollOperators = async (signal: AbortSignal): Promise<Header> => {
      const header = await this.#askAny({ signal, longPollUntil }, (operator, signal) => this.#endpoints.waitForHeader(operator, signal, round)).catch(async (error: unknown) => {
        // If the network has ended meanwhile, the next call uses the mirror.
        if (this.mirror && error instanceof RequestError) await this.refreshConfiguration({ signal });
        throw error;
      });
      await this.#compareHeader(header, signal);
      return header;
    };
    const pollIntervalMs = Math.max(this.#options.retryTimeoutMs ?? DEFAULT_RETRY_TIMEOUT_MS, OUTAGE_RETRY_DELAY_MS);
    const pollMirror = async (signal: AbortSignal): Promise<Header> => compareMirrored(await this.#handover.waitForMirroredHeader(round, pollIntervalMs, signal), signal);
    const header = await fetchWithFallback(
      FIRST_ANSWER_GRACE_PERIOD_MS, signal,
      (signal) => this.#handover.fetchMirroredHeader(round, signal).then((mirrored) => mirrored && compareMirrored(mirrored, signal)),
      (signal) => raceTasks(signal, (signal) => [pollOperators(signal), pollMirror(signal)]),
    );
    if (this.configuration.computeHash(round) !== header.configuration_hash) {
      await this.#askAny({ signal }, (operator, signal) => this.#endpoints.adoptAmendments(operator, signal, header));
    }
    return header;
  }

  /** Returns the sorted outputs of a round, checked against `header`, a result of getRound or waitForRound. It checks no proof. */
  async getOutputs({ network_id, round, input_count, output_root }: Header, { signal }: RequestOptions = {}): Promise<Output[]> {
    const payloads = await this.#fetchList({ round, name: "outputs", count: input_count, rowSize: PAYLOAD_SIZE, root: output_root }, signal);
    return payloads.map((payload, index) => ({ id: `${network_id}:${round}:${index}`, round, index, payload }));
  }

  /** Like getOutputs, for the sorted IDs of the round's submissions. */
  async getInputIds({ round, input_count, input_root }: Header, { signal }: RequestOptions = {}): Promise<SubmissionId[]> {
    const encodings = await this.#fetchList({ round, name: "inputs", count: input_count, rowSize: SUBMISSION_ID_SIZE, root: input_root }, signal);
    return encodings.map((encoding) => decodeSubmissionId(bytesToHex(encoding)));
  }

  async #fetchList(list: RoundList, signal: AbortSignal | undefined): Promise<Uint8Array[]> {
    const hedgeDelayMs = this.#hedgeDelayMs + (list.count * list.rowSize) / 2000; // The download time at 2 MB/s.
    const askOperators = (signal: AbortSignal): Promise<Uint8Array[]> =>
      this.#askAny({ signal, hedgeDelayMs, isExhaustive: true }, (operator, signal) => this.#endpoints.fetchList(operator, signal, list));
    return fetchWithFallback(FIRST_ANSWER_GRACE_PERIOD_MS + hedgeDelayMs, signal, (signal) => this.#handover.fetchMirroredList(list, signal), askOperators);
  }

  /**
   * Yields outputs in order as they are published. It waits out operator failures, follows
   * amendments and successor networks, and throws a ForkError on a fork. It ends after the last round
   * of a network without a successor. It checks the proofs only if `verifyRound` is set. Do not pay from it: use
   * runPayoutLoop of "petrel-sdk/payout". An `id` names no header, so a fork between two calls goes unnoticed and can repeat a payload.
   */
  followOutputs(options: FollowOptions = {}): AsyncGenerator<Output, void> {
    return followOutputs(this, options);
  }

  /** Like followOutputs, but yields whole rounds, the empty ones too, each with its header. It checks the chain from `after` on. */
  followRounds(options: FollowOptions<Header> = {}): AsyncGenerator<PublishedRound, void> {
    return followRounds(this, options);
  }

  /** Repeats `sendRequest` for as long as it fails because of the operators. */
  async retryDuringOutage<T>(sendRequest: () => Promise<T>, { signal }: RequestOptions = {}): Promise<T> {
    for (;;) {
      try {
        return await sendRequest();
      } catch (error) {
        if (!(error instanceof RequestError || (error instanceof SuccessorError && error.code === "successor_unavailable"))) throw error;
        this.reportRetry(error);
      }
      await waitForTimeout(OUTAGE_RETRY_DELAY_MS, signal);
    }
  }

  /** Passes `error` to the option `onRetry`. */
  reportRetry(error: Error): void {
    this.#options.onRetry?.(error);
  }

  /** Adopts the latest amendments that any responsive operator can prove. Later requests use the amended addresses. */
  async refreshConfiguration({ signal }: RequestOptions = {}): Promise<void> {
    await this.#handover.refreshConfiguration(signal);
  }

  /** Refreshes the amendments twice a round, so that each is known before it applies. If no operator answers, the known ones stay. */
  #refreshIfStale({ signal }: RequestOptions): Promise<void> {
    const round = this.getOpenRound();
    if (round !== this.#refresh.round || performance.now() >= this.#refresh.expiryTime) {
      const expireAfter = (delayMs: number) => () => void (this.#refresh.expiryTime = performance.now() + delayMs);
      const result = this.refreshConfiguration().then(expireAfter(500 * this.network.round_duration_seconds), expireAfter(0));
      this.#refresh = { result, round, expiryTime: Infinity };
    }
    return waitForPromise(this.#refresh.result, signal);
  }

  /**
   * Returns the client of the network that takes submissions now, by the local clock: this one, or after
   * its final cutoff a successor's. If no operator answers, it relies on the amendments known so far.
   */
  async findOpenNetwork(options: RequestOptions = {}): Promise<Client> {
    if (!this.#successor) await this.refreshConfiguration(options).catch(ignoreRequestError);
    return this.#findOpenNetwork(Date.now(), options);
  }

  /** The caller has refreshed this network's amendments. */
  async #findOpenNetwork(time: number, options: RequestOptions): Promise<Client> {
    const { finalRound, hasEnded } = this.#endpoints;
    if (finalRound === 0 || (!hasEnded && this.getOpenRound(time) <= finalRound)) return this;
    const successor = await this.#openSuccessor(options);
    if (!successor.#successor) await successor.refreshConfiguration(options).catch(ignoreRequestError);
    return successor.#findOpenNetwork(time, options);
  }

  /** Returns the client of network `networkId`, which is this network or one in its chain of successors, with its current amendments. */
  async findNetwork(networkId: Hex, options: RequestOptions = {}): Promise<Client> {
    const client = await this.#resolveNetwork(networkId, options);
    await client.#refreshIfStale(options);
    return client;
  }

  async #resolveNetwork(networkId: Hex, options: RequestOptions): Promise<Client> {
    if (hex32.parse(networkId, "networkId") === this.network.network_id) return this;
    if (this.configuration.getSettings(Infinity).final_round === 0) await this.refreshConfiguration(options);
    return (await this.#openSuccessor(options)).#resolveNetwork(networkId, options);
  }

  async #openSuccessor({ signal }: RequestOptions): Promise<Client> {
    if (this.#successor) return this.#successor;
    const { successor } = this.configuration.getSettings(Infinity);
    if (successor === ZERO_HASH) throw new SuccessorError("no_successor", `network ${this.network.network_id} has no successor`);
    const network = await this.#handover.fetchSuccessor(successor, signal);
    return (this.#successor ??= new Client(network, { ...this.#options, mirror: this.mirror && joinLocation(this.mirror, "successor") }));
  }

  #askAny<T>(plan: Partial<FailoverPlan>, sendAttempt: SendAttempt<T>): Promise<T> {
    return this.#failover.askAny({ hedgeDelayMs: this.#hedgeDelayMs, ...plan }, sendAttempt);
  }
}

function checkRound(round: number): void {
  checkRange("round", int.parse(round, "round"), 1, MAX_INTEGER);
}
