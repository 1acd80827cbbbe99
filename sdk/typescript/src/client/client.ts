import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import {
  AMENDMENT_DELAY, checkRange, computeIssuerId, computeSubmissionId, type Configuration, decodeSubmissionId, getCutoffTime, getLabel,
  getOpenRound, type Header, type Hex, MAX_INTEGER, type Network, type Operator, parseSubmissionId, PAYLOAD_SIZE, type ProofScope,
  type ProvenStatus, type Receipt, splitSubmission, SUBMISSION_ID_SIZE, type SubmissionId, verifyReceipt, ZERO_HASH,
} from "../protocol/index.js";
import { hex32, int } from "../protocol/json.js";
import { raceTasks, type RequestOptions, throwIfAborted, waitForPromise, waitForTimeout } from "./abort.js";
import { getCurrentLabel, getNextRound } from "./addresses.js";
import { checkIssuer, checkLabel, prepareMessage, setAuthorization } from "./authorize.js";
import { Batcher } from "./batcher.js";
import { fetchNetworkTime } from "./clock.js";
import { encryptPayload } from "./encrypt.js";
import { Endpoints, type RoundList } from "./endpoints.js";
import { ClockError, ignoreRequestError, OperatorError, RequestError, SuccessorError } from "./errors.js";
import { type BroadcastPlan, type FailoverPlan, FIRST_ANSWER_GRACE_PERIOD_MS } from "./failover.js";
import { fetchWithFallback, type ReadMirror } from "./fallback.js";
import { type FollowOptions, followOutputs, followRounds, type Output, type PublishedRound } from "./follow.js";
import { Handover, type HandoverOptions } from "./handover.js";
import { joinLocation } from "./http.js";
import { proveFromInputs } from "./input-lookup.js";
import { fetchLatestRound, type LatestRound } from "./latest.js";
import type { LinkMeter } from "./link-meter.js";
import { RosterStore } from "./roster-store.js";
import { askGroups, type OperatorGroup, Rosters, type SendToOperator } from "./rosters.js";
import { type Destination, encryptOnce, type SavedSubmission } from "./saved.js";
import { SharedTasks } from "./shared-tasks.js";
import type { SubmissionStore } from "./store.js";
import { UploadWindow } from "./upload-window.js";

const OUTAGE_RETRY_DELAY_MS = 1000;
const DEFAULT_RETRY_TIMEOUT_MS = 60_000;
const REFRESH_TIMEOUT_MS = 5000;
/** A request for a round with an undetermined roster also fetches the amendments after this delay. Operators that have left can hold it. */
const ROSTER_CHECK_DELAY_MS = 1000;

export interface ClientOptions extends HandoverOptions {
  /** The roster indexes of the operators to try first, in order. The others follow in random order. */
  preferredEntries?: readonly number[];
  /** The least time that an operator has to answer before the next one is also asked. Default 400. */
  hedgeDelayMs?: number;
  /** How long a request is retried while operators refuse it with a retry hint. Default 60,000. */
  retryTimeoutMs?: number;
  /**
   * Keeps the verified roster changes across runs. A new client then finds the present operators, and refuses what the keys of a
   * retired roster sign. The default is the store of the first call of encryptOnce. `onRetry` hears of a failure to read or write it.
   */
  rosterStore?: SubmissionStore;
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
  readonly #rosters: Rosters;
  readonly #rosterStore: RosterStore;
  readonly #handover: Handover;
  readonly #batchers = new Map<Operator, Batcher>();
  readonly #uploadWindow = new UploadWindow();
  readonly #hedgeDelayMs: number;
  /** An exponential moving average of successful attempts. */
  #submitLatencyMs = 0;
  #successor: Client | undefined;
  #predecessor: Client | undefined;
  /** Set while the addresses in `network` are only a mirror's claim. */
  #fetchAgreedFile: ((signal: AbortSignal | undefined) => Promise<Network>) | undefined;
  /** A browser has six connections to an operator, which separate long polls would fill. */
  readonly #roundWaits = new SharedTasks<number, Header>();
  readonly #sourceRefreshes = new SharedTasks<undefined, unknown>();
  #sourceRefreshTime = -Infinity;
  /** Follows the last pruned round for which an absent operator did not return. It is a time of performance.now. */
  #skipHolderWaitUntil = -Infinity;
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
    this.#rosters = new Rosters(this.#endpoints, preferredEntries, retryTimeoutMs);
    this.#handover = new Handover(this.#endpoints, this.#rosters, options);
    this.#rosterStore = new RosterStore(this.#endpoints, (error) => this.reportRetry(error));
    this.#rosterStore.attachStore(options.rosterStore);
    this.#hedgeDelayMs = hedgeDelayMs;
  }

  /** The amendments that the client has verified so far. Its `network` knows the roster changes. */
  get configuration(): Configuration {
    return this.#endpoints.configuration;
  }

  /** The URL of the mirror in the options, or of a part of it that contains this network's. */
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
    // Operators that join can start late, and those that leave can be gone.
    const listGroups = (): OperatorGroup[] => [this.#rosters.open, this.#rosters.active];
    return this.#followMoves(signal, () => askGroups(listGroups, (group) => fetchNetworkTime(group, this.#endpoints, signal)));
  }

  /** Like #fetchTime, but skips each network that has ended, because its operators may be gone. It refreshes the amendments. */
  async #fetchLiveNetworkTime(signal: AbortSignal | undefined): Promise<number> {
    await this.refreshConfiguration({ signal }).catch(ignoreRequestError);
    return this.#endpoints.hasEnded ? (await this.#openSuccessor({ signal })).#fetchLiveNetworkTime(signal) : this.#fetchTime(signal);
  }

  /**
   * Returns an unsigned submission for a payload of 256 bytes, offline. Every call makes a
   * new submission, and each can be published, so prefer encryptOnce. In a network with key epochs, call
   * refreshConfiguration first: it uses the keys known so far, and a submission under a stale key is refused.
   */
  encrypt(payload: Uint8Array, label = this.getOpenRound()): Uint8Array<ArrayBuffer> {
    const network = this.#endpoints.keyRing.getKeyedNetwork(int.parse(label, "label"));
    this.#endpoints.headers.throwIfRosterForked();
    return encryptPayload(network, label, payload);
  }

  /** Returns the network ID, and the key ID of `label` by the headers known so far. Offline. */
  getProofScope(label: number): ProofScope {
    return this.#endpoints.keyRing.getProofScope(label);
  }

  /**
   * Returns the submission that `store` holds under `key`. If there is none, it encrypts `payload`
   * for the open round of the open network and saves the result first. So each key is published
   * at most once, however often the caller crashes or retries. The device's clock alone never selects
   * the round, so a new submission needs either the operators or `label`.
   */
  encryptOnce(store: SubmissionStore, key: string, payload: Uint8Array, { label, signal }: EncryptOptions = {}): Promise<SavedSubmission> {
    this.#rosterStore.attachStore(store);
    const findDestination = async (): Promise<Destination> => {
      if (label !== undefined) {
        if (!this.#endpoints.keyRing.hasKey(int.parse(label, "label"))) await this.#refreshIfStale({ signal });
        return { client: this, label };
      }
      const time = await this.#fetchLiveNetworkTime(signal);
      const client = await this.#findOpenNetwork(time, { signal });
      return { client, label: client.getOpenRound(time) };
    };
    const findClient = async (networkId: Hex, options: RequestOptions): Promise<Client> => (await this.#searchChain(networkId, options)).findNetwork(networkId, options);
    return encryptOnce(store, key, payload, findDestination, findClient, { signal });
  }

  /**
   * Returns a signed copy of `submission`, after checking its proof, that its label is within one of `round`, and that
   * `issuerKey` is an issuer by the amendments and keys known so far. Offline. An Issuer is asynchronous, and fetches amendments itself.
   */
  authorize(submission: Uint8Array, issuerKey: Uint8Array, round = this.getOpenRound()): Uint8Array<ArrayBuffer> {
    const signed = new Uint8Array(submission);
    const { label } = splitSubmission(signed);
    const publicKey = ed25519.getPublicKey(issuerKey);
    checkLabel(label, int.parse(round, "round"));
    checkIssuer(this.configuration, label, publicKey);
    setAuthorization(signed, computeIssuerId(publicKey), ed25519.sign(prepareMessage(this.getProofScope(label), signed), issuerKey));
    return signed;
  }

  /** The ID is the same before and after authorization. */
  getSubmissionId(submission: Uint8Array): SubmissionId {
    return computeSubmissionId(this.network, splitSubmission(submission));
  }

  /**
   * Sends a signed submission until an operator returns a valid receipt. After an error it can still
   * be published. Concurrent calls share batch requests, wait for room on the link, and each gets its own receipt or error.
   */
  async submit(submission: Uint8Array, { signal }: RequestOptions = {}): Promise<Receipt> {
    const signed = { id: this.getSubmissionId(submission), bytes: new Uint8Array(submission) };
    return this.#uploadWindow.useSlot(signal, ({ acquireSlot, measureAttempt }) => {
      // Well above the usual latency, so that hedging does not double the load on a network that is slow everywhere.
      const hedgeDelayMs = Math.max(this.#hedgeDelayMs, 3 * this.#submitLatencyMs);
      const sendSubmission: SendToOperator<Receipt> = (operator, signal) => measureAttempt(signal, async () => {
        const start = performance.now();
        const receipt = await this.#getBatcher(operator).sendSubmission(signed, signal);
        this.#submitLatencyMs += (performance.now() - start - this.#submitLatencyMs) / 8;
        return receipt;
      });
      // The window cannot tell a slow link from a slow operator, so the next submissions try another one.
      const plan = { hedgeDelayMs, signal, acquireSlot, maxLatencyMs: this.#uploadWindow.maxLatencyMs };
      const label = getLabel(signed.id);
      return this.#followMoves(signal, () => this.#askAny(label, plan, sendSubmission, () => [this.#rosters.findSigners(label)]));
    });
  }

  #getBatcher(operator: Operator): Batcher {
    const batcher = this.#batchers.get(operator) ?? new Batcher((signal, batch) => this.#endpoints.postSubmissions(operator, signal, batch));
    this.#batchers.set(operator, batcher);
    return batcher;
  }

  /**
   * Checks offline that a quorum signed for the `submission_id` of `receipt`, a result of JSON.parse. It goes by the
   * roster changes known so far, so call refreshConfiguration before it checks a receipt from another source.
   */
  verifyReceipt(receipt: unknown): Receipt {
    return verifyReceipt(this.configuration.network, receipt);
  }

  /**
   * Returns published or expired, each with a verified proof, and otherwise pending. An ID that was never sent also expires.
   * Before it reports an expiry it asks every operator, and throws a ForkError if one holds a conflicting header.
   */
  async lookup({ networkId, id }: SubmissionReference, { signal }: RequestOptions = {}): Promise<Lookup> {
    return (await this.#searchChain(networkId, { signal })).#fetchLookup(parseSubmissionId(id), { signal });
  }

  async #fetchLookup(id: SubmissionId, plan: Partial<FailoverPlan>): Promise<Lookup> {
    const { signal } = plan;
    const endpoints = this.#endpoints;
    const readMirror: ReadMirror<ProvenStatus> = async (signal) =>
      this.mirror !== undefined && endpoints.hasEnded ? proveFromInputs(this, id, { signal }).catch(ignoreRequestError) : undefined;
    const askOperators = (signal: AbortSignal): Promise<ProvenStatus> => this.#askAny(getLabel(id) + 1, { ...plan, signal }, (operator, signal) => endpoints.fetchProvenStatus(operator, signal, id));
    const proven = await this.#fetchFromAnySource(0, signal, readMirror, askOperators).catch((error: unknown) => {
      if (!(error instanceof RequestError && error.code === "not_found")) throw error;
      // An unsigned "pending" counts only while no verified header contradicts it.
      return endpoints.hasEnded || endpoints.configurationRound > getLabel(id) ? proveFromInputs(this, id, { signal }) : undefined;
    });
    if (proven?.status === "expired") {
      // An expiry leads to a refund, and the other side of a fork, whose operators may have moved, may have published the submission.
      await this.#refreshSources(signal);
      await Promise.all(proven.headers.map((header) => this.#compareHeader(header, signal, { isSufficient: () => false })));
    }
    return proven ?? { status: "pending" };
  }

  /** Throws a ForkError if an operator serves a quorum-signed header that conflicts with `header` or with a recent one. */
  async #compareHeader(header: Header, signal: AbortSignal | undefined, plan: BroadcastPlan<unknown> = { includesFailedOperators: true }): Promise<void> {
    const holders: Operator[] = [];
    const laggingRounds = new Set<number>();
    const compareAnswer: SendToOperator<unknown> = async (operator, signal) => {
      const other = await this.#endpoints.fetchHeader(operator, signal, header.round, 0, header).catch(async (error: unknown) => {
        // The operator may be on a branch that publishes each round later.
        if (error instanceof OperatorError && error.code === "not_found") {
          const latest = await this.#endpoints.fetchLatestHeader(operator, signal);
          this.#endpoints.headers.addHeader(latest);
          if (latest.round + 1 < header.round) laggingRounds.add(latest.round); // The log compares only equal and adjacent rounds.
        }
        throw error;
      });
      if (other.header_hash !== header.header_hash) this.#endpoints.headers.recordFork(header, other);
      holders.push(operator);
    };
    const askOperators = (signal: AbortSignal | undefined): Promise<unknown> =>
      askGroups(() => this.#rosters.listHolders(header.round), (group) => group.askAll(signal, compareAnswer, plan));
    if (!this.#endpoints.hasEnded) await askOperators(signal);
    // The operators may be gone, so they get only a grace period to show a fork.
    else await raceTasks(signal, (signal) => [askOperators(signal).catch(ignoreRequestError), waitForTimeout(FIRST_ANSWER_GRACE_PERIOD_MS, signal)]);
    if (laggingRounds.size > 0) await this.#logHeaders(holders, [...laggingRounds], signal);
    this.#endpoints.headers.addHeader(header);
    this.#endpoints.headers.throwIfForked();
  }

  /** Adds the headers of `rounds` that `operators` serve within a grace period to the log. */
  async #logHeaders(operators: Operator[], rounds: number[], signal: AbortSignal | undefined): Promise<void> {
    const logHeader = (operator: Operator, round: number, signal: AbortSignal): Promise<void> =>
      this.#endpoints.fetchHeader(operator, signal, round).then((header) => this.#endpoints.headers.addHeader(header), () => undefined);
    await raceTasks<unknown>(signal, (signal) => [
      Promise.all(operators.flatMap((operator) => rounds.map((round) => logHeader(operator, round, signal)))),
      waitForTimeout(FIRST_ANSWER_GRACE_PERIOD_MS, signal),
    ]);
  }

  /**
   * Like lookup, but waits, also through outages, until `id` is published or expired. If the network has
   * ended and there is no mirror, its operators may be gone for good, so an outage ends it after `retryTimeoutMs`.
   */
  async waitForPublication({ networkId, id }: SubmissionReference, { signal }: RequestOptions = {}): Promise<ProvenStatus> {
    id = parseSubmissionId(id);
    const label = getLabel(id);
    const source = await this.retryDuringOutage(() => this.#searchChain(networkId, { signal }), { signal });
    const deadline = performance.now() + (this.#options.retryTimeoutMs ?? DEFAULT_RETRY_TIMEOUT_MS);
    const isFinal = (): boolean => source.#endpoints.hasEnded && source.mirror === undefined && performance.now() > deadline;
    for (let round = label; ; round++) {
      // Just after a round is published, only one operator may have the proof.
      const lookup = await source.#retryRequest(() => source.#fetchLookup(id, { signal, isExhaustive: round > label }), signal, isFinal);
      if (lookup.status !== "pending") return lookup;
      const ignoreEnd = (error: unknown): void => {
        if (!(error instanceof RequestError && source.#isAfterEnd(round))) throw error;
      };
      if (round > label + 1) await waitForTimeout(OUTAGE_RETRY_DELAY_MS, signal);
      else await source.#retryRequest(() => source.waitForRound(round, { signal }).catch(ignoreEnd), signal, isFinal);
    }
  }

  /** Returns the verified header of `round`. If it is not published yet, the error's code is `not_found`. */
  async getRound(round: number, { signal }: RequestOptions = {}): Promise<Header> {
    checkRound(round);
    const askOperators = (signal: AbortSignal): Promise<Header> => this.#askAny(round, { signal }, (operator, signal) => this.#endpoints.fetchHeader(operator, signal, round));
    return this.#fetchFromAnySource(0, signal, (signal) => this.#handover.fetchMirroredHeader(round, signal), askOperators);
  }

  /** Like getRound, for the highest published round. It fails if too few operators answer to rule out a later one. */
  async getLatestRound(options: RequestOptions = {}): Promise<Header> {
    const { header, unconfirmedError } = await this.fetchLatestRound(options);
    if (unconfirmedError) throw unconfirmedError;
    return header;
  }

  /** Like getLatestRound, for a job that handles the rounds that are served before it fails. */
  async fetchLatestRound({ signal }: RequestOptions = {}): Promise<LatestRound> {
    const endpoints = this.#endpoints;
    let latest: LatestRound | undefined;
    const fetchConfirmedRound = async (): Promise<LatestRound> => {
      const lastHeader = endpoints.hasEnded && endpoints.configuration.proof?.header;
      latest = lastHeader ? { header: lastHeader } : await this.#askForLatestRound(signal);
      if (latest.unconfirmedError) throw latest.unconfirmedError;
      return latest;
    };
    return this.#followMoves(signal, fetchConfirmedRound).catch((error: unknown) => {
      if (!latest || !(error instanceof RequestError)) throw error;
      return latest;
    });
  }

  /** If the answers show that a later roster publishes the next round, it asks that one. */
  async #askForLatestRound(signal: AbortSignal | undefined): Promise<LatestRound> {
    const rosters = this.#rosters;
    const listGroups = (): OperatorGroup[] => rosters.listHolders(getNextRound(this.#endpoints));
    for (;;) {
      const { active } = rosters;
      const latest = await askGroups(listGroups, (group) => fetchLatestRound(group, this.#endpoints, signal));
      if (rosters.active === active) return latest;
    }
  }

  /**
   * Like getRound, but waits until `round` is published. It also adopts the round's
   * amendments, and throws a ForkError if operators serve different headers. If the network turns out to end before `round`, the error's code is `not_found`.
   */
  async waitForRound(round: number, { signal }: RequestOptions = {}): Promise<Header> {
    checkRound(round);
    return this.#roundWaits.joinTask(round, signal, (signal) => this.#pollRound(round, signal));
  }

  #isAfterEnd(round: number): boolean {
    return round > (this.#endpoints.finalRound || Infinity) + 1;
  }

  async #pollRound(round: number, signal: AbortSignal): Promise<Header> {
    // The cap keeps a slow device clock from leaving the request with one silent operator.
    const expectedTime = Math.min(getCutoffTime(this.network, round), Date.now() + 1000 * this.network.round_duration_seconds);
    const longPollUntil = round <= this.#endpoints.configurationRound ? 0 : expectedTime;
    const pollOperators = (signal: AbortSignal): Promise<Header> =>
      this.#askAny(round, { signal, longPollUntil }, (operator, signal) => this.#endpoints.waitForHeader(operator, signal, round));
    const pollIntervalMs = Math.max(this.#options.retryTimeoutMs ?? DEFAULT_RETRY_TIMEOUT_MS, OUTAGE_RETRY_DELAY_MS);
    // A server at an operator's old address can deny the round for ever, so no failure would lead to the new sources.
    const pollSources = async (signal: AbortSignal): Promise<Header> => {
      for (;;) {
        await waitForTimeout(pollIntervalMs, signal);
        await this.#refreshSources(signal);
        if (this.#isAfterEnd(round)) {
          const error = new OperatorError("not_found", `the network ends before round ${round}`);
          throw Object.assign(new RequestError([{ operator: 0, error }], false), { message: error.message });
        }
        // With a slow device clock, the long poll may still be waiting at one stale operator.
        const header = round <= this.#endpoints.configurationRound && (await this.getRound(round, { signal }).catch(ignoreRequestError));
        if (header) return header;
      }
    };
    const header = await this.#fetchFromAnySource(
      0, signal,
      (signal) => this.#handover.fetchMirroredHeader(round, signal),
      (signal) => raceTasks(signal, (signal) => [pollOperators(signal), pollSources(signal), this.#handover.waitForMirroredHeader(round, pollIntervalMs, signal)]),
    );
    const matchesHeader = (): boolean => this.configuration.computeHash(round) === header.configuration_hash;
    if (!matchesHeader() && this.#endpoints.configurationRound < round) {
      await this.#askAny(round, { signal }, (operator, signal) => this.#endpoints.adoptAmendments(operator, signal, header)).catch(async (error: unknown) => {
        await this.#compareHeader(header, signal);
        throw error;
      });
    }
    // Amendments that another signed header covers, and this one does not, show a fork.
    if (!matchesHeader() && this.configuration.proof) this.#endpoints.headers.recordFork(header, this.configuration.proof.header);
    await this.#compareHeader(header, signal);
    return header;
  }

  /** Returns the sorted outputs of a round, checked against `header`, a result of getRound or waitForRound. It checks no proof. */
  async getOutputs({ network_id, round, input_count, output_root, header_hash }: Header, { signal }: RequestOptions = {}): Promise<Output[]> {
    const payloads = await this.#fetchList({ round, name: "outputs", count: input_count, rowSize: PAYLOAD_SIZE, root: output_root }, signal);
    return payloads.map((payload, index) => ({ id: `${network_id}:${round}:${index}`, round, index, payload, headerHash: header_hash }));
  }

  /** Like getOutputs, for the sorted IDs of the round's submissions. */
  getInputIds(header: Header, { signal }: RequestOptions = {}): Promise<SubmissionId[]> {
    return this.#fetchInputIds(header, signal, false);
  }

  /** Like getInputIds, but also asks the mirror of a network that has not ended. */
  getInputIdsFromAnySource(header: Header, { signal }: RequestOptions = {}): Promise<SubmissionId[]> {
    return this.#fetchInputIds(header, signal, true);
  }

  async #fetchInputIds({ round, input_count, input_root }: Header, signal: AbortSignal | undefined, allowsAnySource: boolean): Promise<SubmissionId[]> {
    const encodings = await this.#fetchList({ round, name: "inputs", count: input_count, rowSize: SUBMISSION_ID_SIZE, root: input_root }, signal, allowsAnySource);
    return encodings.map((encoding) => decodeSubmissionId(bytesToHex(encoding)));
  }

  async #fetchList(list: RoundList, signal: AbortSignal | undefined, allowsAnySource = false): Promise<Uint8Array[]> {
    const hedgeDelayMs = this.#hedgeDelayMs + (list.count * list.rowSize) / 2000; // The download time at 2 MB/s.
    const endpoints = this.#endpoints;
    const askOperators = (signal: AbortSignal): Promise<Uint8Array[]> =>
      this.#askAny(list.round, { signal, hedgeDelayMs, isExhaustive: true, linkMeter: endpoints.createLinkMeter(list) }, (operator, signal) => endpoints.fetchList(operator, signal, list));
    return this.#fetchFromAnySource(hedgeDelayMs, signal, (signal) => this.#handover.fetchMirroredList(list, signal, allowsAnySource), askOperators, endpoints.createLinkMeter(list));
  }

  /** `downloadTimeMs` extends the time for which only the mirror is asked. */
  #fetchFromAnySource<T>(
    downloadTimeMs: number, signal: AbortSignal | undefined, readMirror: ReadMirror<T>, askOperators: (signal: AbortSignal) => Promise<T>, linkMeter?: LinkMeter,
  ): Promise<T> {
    return this.#followMoves(signal, () => fetchWithFallback(FIRST_ANSWER_GRACE_PERIOD_MS + downloadTimeMs, signal, readMirror, askOperators, linkMeter));
  }

  /** Repeats a failed request if the operators turn out to have moved, or the network to have ended. */
  async #followMoves<T>(signal: AbortSignal | undefined, sendRequest: () => Promise<T>): Promise<T> {
    await this.#rosterStore.waitUntilCurrent();
    const haveSourcesChanged = this.#endpoints.watchSources();
    try {
      return await sendRequest();
    } catch (error) {
      if (!(error instanceof ClockError || error instanceof SuccessorError || (error instanceof RequestError && this.#suggestsMove(error)))) throw error;
      await this.#refreshSources(signal);
      if (!haveSourcesChanged()) this.#throwFailure(error);
      return await sendRequest();
    } finally {
      await this.#rosterStore.waitUntilCurrent();
    }
  }

  /** Throws `error`, or the known fork if that can be the cause of an invalid response. */
  #throwFailure(error: unknown): never {
    if (error instanceof RequestError && error.code === "invalid_response") this.#endpoints.headers.throwIfForked();
    throw error;
  }

  /** A quorum's refusal rules out a move, except that a successor at the same addresses denies this network's data. That is checked twice a round. */
  #suggestsMove({ failures, code }: RequestError): boolean {
    if (failures.filter(({ error }) => error.isRefusal || ["overloaded", "round_full", "too_early"].includes(error.code)).length < this.#rosters.active.threshold) return true;
    return code === "not_found" && performance.now() - this.#sourceRefreshTime > 500 * this.network.round_duration_seconds;
  }

  /** Refreshes the amendments as far as that succeeds within REFRESH_TIMEOUT_MS. */
  async #refreshSources(signal: AbortSignal | undefined): Promise<void> {
    await this.#sourceRefreshes.joinTask(undefined, signal, (signal) =>
      raceTasks(signal, (signal) => [this.refreshConfiguration({ signal }).catch(ignoreRequestError), waitForTimeout(REFRESH_TIMEOUT_MS, signal)]),
    );
    this.#sourceRefreshTime = performance.now();
  }

  /**
   * Yields outputs in order as they are published. It waits out operator failures, follows
   * amendments and successor networks, and throws a ForkError on a fork and an UntrustedIssuerError
   * at a round that admits an issuer outside `trustedIssuers`. It ends after the last round
   * of a network without a successor. It checks the proofs only if `verifyRound` is set. Do not pay from it: use
   * runPayoutLoop of "petrel-sdk/payout". `after` must end in `:HEADER_HASH`, by which it finds a fork between two calls.
   */
  followOutputs(options: FollowOptions = {}): AsyncGenerator<Output, void> {
    return followOutputs(this, this.#addDefaultIssuers(options));
  }

  /** Like followOutputs, but yields whole rounds, the empty ones too, each with its header. It checks the chain from `after` on. */
  followRounds(options: FollowOptions<Header> = {}): AsyncGenerator<PublishedRound, void> {
    return followRounds(this, this.#addDefaultIssuers(options));
  }

  #addDefaultIssuers<Cursor>(options: FollowOptions<Cursor>): FollowOptions<Cursor> {
    if (options.trustedIssuers || options.allowAnyIssuer || options.verifyRound?.checksIssuers || this.network.open_admission) return options;
    return { ...options, trustedIssuers: [this.network, ...(this.#options.successors ?? [])].flatMap(({ issuers }) => issuers) };
  }

  /**
   * Repeats `sendRequest` for as long as it fails because of the operators. If a quorum has pruned a transcript while
   * another operator is down and may hold it, it retries for half of `retryTimeoutMs`, once for a series of such rounds.
   */
  retryDuringOutage<T>(sendRequest: () => Promise<T>, { signal }: RequestOptions = {}): Promise<T> {
    return this.#retryRequest(sendRequest, signal, () => false);
  }

  async #retryRequest<T>(sendRequest: () => Promise<T>, signal: AbortSignal | undefined, isFinal: () => boolean): Promise<T> {
    let holderDeadline: number | undefined;
    for (;;) {
      try {
        return await sendRequest();
      } catch (error) {
        if (error instanceof Error && mayHaveAbsentHolder(error.cause)) {
          const [now, retryTimeoutMs] = [performance.now(), this.#options.retryTimeoutMs ?? DEFAULT_RETRY_TIMEOUT_MS];
          holderDeadline ??= now + retryTimeoutMs / 2;
          if (now >= holderDeadline || now < this.#skipHolderWaitUntil) {
            this.#skipHolderWaitUntil = now + retryTimeoutMs;
            throw error;
          }
        } else if (!(error instanceof RequestError || (error instanceof SuccessorError && error.code === "successor_unavailable"))) throw error;
        if (isFinal()) throw Object.assign(error, { message: `network ${this.network.network_id} has ended, so set the option mirror: ${error.message}` });
        this.reportRetry(error);
      }
      await Promise.all([waitForTimeout(OUTAGE_RETRY_DELAY_MS, signal), this.#refreshSources(signal), this.#confirmAddresses(signal)]);
    }
  }

  /** Replaces the addresses of a network file from a mirror by those on which the predecessor's operators agree. */
  async #confirmAddresses(signal: AbortSignal | undefined): Promise<void> {
    const fetchFile = this.#fetchAgreedFile;
    const network = fetchFile && (await raceTasks(signal, (signal) => [fetchFile(signal).catch(() => undefined), waitForTimeout(REFRESH_TIMEOUT_MS, signal).then(() => undefined)]));
    if (!network) return;
    this.#endpoints.replaceNetwork(network);
    this.#fetchAgreedFile = undefined;
  }

  /** Passes `error` to the option `onRetry`. */
  reportRetry(error: Error): void {
    this.#options.onRetry?.(error);
  }

  /** Adopts the latest amendments, keys and roster changes that any responsive operator can prove. Later requests use the amended addresses. */
  async refreshConfiguration({ signal }: RequestOptions = {}): Promise<void> {
    await this.#rosterStore.waitUntilCurrent();
    await this.#handover.refreshConfiguration(signal).catch((error: unknown) => this.#throwFailure(error));
    await this.#rosterStore.waitUntilCurrent();
  }

  /**
   * Like refreshConfiguration, but offline: `document` is the result of JSON.parse for a saved /v1/amendments, such as one that ships
   * with the app. Throws a VerificationError, or a ForkError if its roster changes conflict with the known ones.
   */
  adoptAmendments(document: unknown): void {
    this.#endpoints.adoptDocument(Object(document));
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
    const { finalRound, hasEnded, headers } = this.#endpoints;
    headers.throwIfRosterForked();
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
    if (this.#endpoints.finalRound === 0) {
      await this.refreshConfiguration(options);
      const { finalRound, configurationRound } = this.#endpoints;
      // An amendment after a recent header cannot have closed the network yet.
      const openRound = finalRound === 0 ? await this.#estimateOpenRound(options) : 0;
      if (configurationRound + AMENDMENT_DELAY < openRound) {
        const finding = `the latest round that is served is ${configurationRound}, but round ${openRound} is open`;
        throw new SuccessorError("successor_unavailable", `a successor of network ${this.network.network_id} cannot be ruled out: ${finding}`);
      }
    }
    return (await this.#openSuccessor(options)).#resolveNetwork(networkId, options);
  }

  /** Like fetchOpenRound, but falls back on the device's clock. */
  #estimateOpenRound(options: RequestOptions): Promise<number> {
    return this.fetchOpenRound(options).catch((error: unknown) => {
      if (!(error instanceof ClockError || error instanceof RequestError)) throw error;
      return this.getOpenRound();
    });
  }

  /** Like #resolveNetwork, but also finds an earlier network, for a submission from before the network file was replaced. */
  async #searchChain(networkId: Hex, options: RequestOptions): Promise<Client> {
    networkId = hex32.parse(networkId, "networkId");
    if (networkId === this.network.predecessor && networkId !== ZERO_HASH) return this.#openPredecessor(this, options);
    return this.#resolveNetwork(networkId, options).catch(async (error: unknown) => {
      const client = error instanceof SuccessorError && (await this.#searchPredecessors(this, networkId, options));
      if (!client) throw error;
      return client;
    });
  }

  async #searchPredecessors(later: Client, networkId: Hex, options: RequestOptions): Promise<Client | undefined> {
    if (later.network.predecessor === ZERO_HASH) return undefined;
    const client = await this.#openPredecessor(later, options);
    return client.network.network_id === networkId ? client : this.#searchPredecessors(client, networkId, options);
  }

  /** This network's operators supply the file, because those of `later` may be gone. */
  async #openPredecessor(later: Client, { signal }: RequestOptions): Promise<Client> {
    const options = { ...this.#options, successors: [this.network, ...(this.#options.successors ?? [])] };
    return (later.#predecessor ??= new Client(await this.#fetchEarlierFile(later.network.predecessor, signal), options));
  }

  /** A successor's operators also hold the file, and outlast those of this network. */
  #fetchEarlierFile(networkId: Hex, signal: AbortSignal | undefined): Promise<Network> {
    return this.#followMoves(signal, () => this.#handover.fetchPredecessor(networkId, signal)).catch(async (error: unknown) => {
      const successor = await this.refreshConfiguration({ signal }).then(() => this.#openSuccessor({ signal })).catch(() => throwIfAborted(signal));
      if (!successor) throw error;
      return successor.#fetchEarlierFile(networkId, signal);
    });
  }

  async #openSuccessor({ signal }: RequestOptions): Promise<Client> {
    if (this.#successor) return this.#successor;
    const { successor } = this.configuration.getSettings(Infinity);
    if (successor === ZERO_HASH) throw new SuccessorError("no_successor", `network ${this.network.network_id} has no successor`);
    const { network, isProvisional } = await this.#handover.fetchSuccessor(successor, signal);
    const client = new Client(network, { ...this.#options, mirror: this.mirror && joinLocation(this.mirror, "successor") });
    if (isProvisional) client.#fetchAgreedFile = (signal) => this.#handover.fetchAgreedSuccessor(successor, signal);
    return (this.#successor ??= client);
  }

  /** Asks any operator of the rosters that `listGroups` returns, by default those that can hold the data of `round`. */
  #askAny<T>(
    round: number, plan: Partial<FailoverPlan>, sendAttempt: SendToOperator<T>, listGroups = () => this.#rosters.listHolders(round),
  ): Promise<T> {
    return askGroups(listGroups, (group) => {
      const sendRequest = (signal: AbortSignal | undefined): Promise<T> => group.askAny({ hedgeDelayMs: this.#hedgeDelayMs, ...plan, signal }, sendAttempt);
      // No header can determine the roster of a label far in the future.
      if (this.#endpoints.isRosterDetermined(Math.min(round, getCurrentLabel(this) + 1))) return sendRequest(plan.signal);
      return raceTasks(plan.signal, (signal) => [sendRequest(signal), this.#failIfReplaced(round, signal)]);
    });
  }

  /** Throws a RequestError if the amendments show that another roster signs for `round`. Otherwise it waits for `signal`. */
  async #failIfReplaced(round: number, signal: AbortSignal): Promise<never> {
    const signers = this.#rosters.findSigners(round);
    await waitForTimeout(ROSTER_CHECK_DELAY_MS, signal);
    await this.#refreshIfStale({ signal });
    while (this.#rosters.findSigners(round) === signers) await waitForTimeout(Infinity, signal);
    throw new RequestError([{ operator: 0, error: new OperatorError("unreachable", `another roster signs for round ${round}`) }], false);
  }
}

/** Reports whether `cause` is the refusal of a pruned transcript while an operator is unreachable. After a timeout, that one was already retried. */
function mayHaveAbsentHolder(cause: unknown): boolean {
  return cause instanceof RequestError && cause.code === "pruned" && !cause.isTimeout && cause.failures.some(({ error }) => error.code === "unreachable");
}

function checkRound(round: number): void {
  checkRange("round", int.parse(round, "round"), 1, MAX_INTEGER);
}
