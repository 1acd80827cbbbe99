// What a client needs from a network that has ended, when its operators may be gone: "After a handover" in docs/payout-procedures.md.
import { computeFingerprint, type Header, type Hex, type Network } from "../protocol/index.js";
import { throwIfAborted, waitForPromise, waitForTimeout } from "./abort.js";
import { type Endpoints, fetchNetwork, fetchNetworkAt, type RoundList } from "./endpoints.js";
import { ignoreRequestError, SuccessorError } from "./errors.js";
import { FIRST_ANSWER_GRACE_PERIOD_MS } from "./failover.js";
import { fetchWithFallback, type ReadMirror } from "./fallback.js";
import { fetchText, type HttpRequest, joinLocation } from "./http.js";
import { findMirrorPart } from "./mirror.js";
import type { Rosters, SendToOperator } from "./rosters.js";

/** The addresses that are not in use are asked for amendments if no quorum has answered by then. */
const UNUSED_ADDRESS_DELAY_MS = 1000;
/** Lets honest operators on a slow link deliver their network files after a false one has arrived. */
const NETWORK_FILE_GRACE_PERIOD_MS = 20_000;

export interface HandoverOptions {
  /**
   * Network files of successor networks. Their operators prove the handover once the old ones are gone.
   * A file that is not listed is fetched from the old operators, or else from `mirror`.
   */
  successors?: readonly Network[];
  /** The URL of a mirror. It proves a handover, and serves the rounds of a network that has ended. createRoundVerifier uses it too. */
  mirror?: string;
}

export class Handover {
  /** The URL of this network's part of the mirror, once its network file has matched. */
  #mirrorPart: string | undefined;

  constructor(
    private readonly endpoints: Endpoints,
    private readonly rosters: Rosters,
    private readonly options: HandoverOptions,
  ) {}

  /** Adopts the latest amendments, also from the addresses that they name. */
  async refreshConfiguration(signal: AbortSignal | undefined): Promise<void> {
    let haveSourcesChanged = this.endpoints.watchSources();
    let isConfirmed = await this.#fetchAmendments(signal);
    while (!isConfirmed && haveSourcesChanged()) {
      haveSourcesChanged = this.endpoints.watchSources();
      isConfirmed = (await this.#fetchAmendments(signal).catch(ignoreRequestError)) ?? false;
    }
  }

  /** If no operator answers, a closing amendment or a new address from any other source suffices. Reports whether a quorum answered or the network has ended. */
  async #fetchAmendments(signal: AbortSignal | undefined): Promise<boolean> {
    const { endpoints, rosters } = this;
    throwIfAborted(signal);
    if (endpoints.hasEnded) return true;
    const controller = new AbortController();
    const haveSourcesChanged = endpoints.watchSources();
    const group = rosters.open;
    const answers = group.askAll(controller.signal, (operator, signal) => endpoints.adoptAmendments(operator, signal));
    const hasQuorum = answers.then(({ length }) => length >= group.threshold, () => false);
    let hasProof = false;
    const adoptProof = async (url: string, request: HttpRequest = { signal: controller.signal }): Promise<void> => {
      await endpoints.adoptAmendmentsAt(url, request);
      hasProof = endpoints.finalRound !== 0 || haveSourcesChanged();
    };
    const proofs = this.#listProofUrls().map((url) => adoptProof(url));
    if (this.options.mirror !== undefined) proofs.push(this.#askMirror("amendments.json", controller.signal, adoptProof));
    // After a mistaken change of addresses, only the former ones serve the correction.
    const unusedUrls = endpoints.listUnusedUrls("amendments");
    async function askUnusedAddresses(): Promise<void> {
      if (!(await Promise.race([hasQuorum, waitForTimeout(UNUSED_ADDRESS_DELAY_MS, controller.signal)]))) await Promise.allSettled(unusedUrls.map((url) => adoptProof(url)));
    }
    if (unusedUrls.length > 0) proofs.push(askUnusedAddresses());
    // A minority of the old operators could hide the closing amendment, and a proof from before the last round can lack later ones.
    async function waitForAnswers(): Promise<boolean> {
      await answers.catch(ignoreRequestError);
      if (await hasQuorum) return group === rosters.open; // Operators that have left know nothing of later changes.
      await Promise.race([Promise.allSettled(proofs), waitForTimeout(FIRST_ANSWER_GRACE_PERIOD_MS, controller.signal)]);
      if (!hasProof) await answers;
      return endpoints.hasEnded;
    }
    const answered = waitForAnswers();
    const finalProofs = proofs.map((proof) => proof.then(() => endpoints.hasEnded || answered, () => answered));
    return waitForPromise(Promise.race([answered, ...finalProofs]), signal).finally(() => controller.abort());
  }

  /** Resolves once the mirror proves that the network has ended and serves `round`. Any old operator can deny both. */
  async waitForMirroredHeader(round: number, pollIntervalMs: number, signal: AbortSignal): Promise<Header> {
    for (;;) {
      await waitForTimeout(this.options.mirror === undefined ? Infinity : pollIntervalMs, signal);
      if (!this.endpoints.hasEnded) await this.#askMirror("amendments.json", signal, (url, request) => this.endpoints.adoptAmendmentsAt(url, request));
      const header = await this.fetchMirroredHeader(round, signal);
      if (header) return header;
    }
  }

  #listProofUrls(): string[] {
    const { network_id } = this.endpoints.network;
    const operators = (this.options.successors ?? []).filter((successor) => successor.network_id !== network_id).flatMap((successor) => successor.operators);
    return operators.map(({ api_url }) => joinLocation(api_url, `v1/predecessors/${network_id}`));
  }

  /** A file from the mirror is provisional, because no operator has confirmed its addresses. */
  async fetchSuccessor(networkId: Hex, signal: AbortSignal | undefined): Promise<{ network: Network; isProvisional: boolean }> {
    const listed = this.options.successors?.find(({ network_id }) => network_id === networkId);
    let mirrored: Network | undefined;
    const askOperators = (signal: AbortSignal | undefined): Promise<Network> => this.fetchAgreedSuccessor(networkId, signal);
    const readMirror: ReadMirror<Network> = async (signal) =>
      (mirrored = await this.#askMirror("successor/network.json", signal, (url, request) => fetchNetworkAt(url, request, networkId)));
    const network = listed ?? await askOperators(signal).catch((error: unknown) => {
      if (this.options.mirror === undefined || !(error instanceof SuccessorError)) throw error;
      return fetchWithFallback(FIRST_ANSWER_GRACE_PERIOD_MS, signal, readMirror, askOperators);
    });
    return { network, isProvisional: network === mirrored };
  }

  fetchAgreedSuccessor(networkId: Hex, signal: AbortSignal | undefined): Promise<Network> {
    return this.#fetchAgreedNetwork(networkId, signal, (operator, signal) => {
      const fetchPath = (path: string): Promise<Network> => fetchNetwork(this.endpoints.formatUrl(operator, path), networkId, { signal });
      // An operator of the successor, or of a later network, can take over the address.
      return fetchPath("successor").catch(() => fetchPath("network")).catch(() => this.endpoints.fetchPredecessor(operator, signal, networkId));
    });
  }

  /** Returns the file of an earlier network, from the operators or else the mirror. */
  async fetchPredecessor(networkId: Hex, signal = new AbortController().signal): Promise<Network> {
    return this.#fetchAgreedNetwork(networkId, signal, (operator, signal) => this.endpoints.fetchPredecessor(operator, signal, networkId)).catch(async (error: unknown) => {
      const request = { signal, isMirror: true };
      const part = this.options.mirror && (await findMirrorPart(this.options.mirror, networkId, (url) => fetchText(url, request)));
      const network = part && (await fetchNetworkAt(joinLocation(part, "network.json"), request, networkId).catch(() => undefined));
      throwIfAborted(signal);
      if (!network) throw error;
      return network;
    });
  }

  /** The ID does not cover addresses, so a quorum of operators must agree on the fingerprint, which does. */
  async #fetchAgreedNetwork(networkId: Hex, signal: AbortSignal | undefined, fetchFile: SendToOperator<Network>): Promise<Network> {
    const group = this.rosters.active;
    const { threshold } = group;
    const findAgreedFile = (files: Network[]): Network | undefined => {
      const fingerprints = files.map(computeFingerprint);
      return files.find((_, index) => fingerprints.filter((other) => other === fingerprints[index]).length >= threshold);
    };
    const plan = { isSufficient: (files: Network[]) => findAgreedFile(files) !== undefined, gracePeriodMs: NETWORK_FILE_GRACE_PERIOD_MS };
    const network = findAgreedFile((await group.askAll(signal, fetchFile, plan).catch(ignoreRequestError)) ?? []);
    if (!network) throw new SuccessorError("successor_unavailable", `fewer than ${threshold} operators serve the same file for network ${networkId}`);
    return network;
  }

  /** Returns the mirror's header of a round of a network that has ended, or undefined. */
  async fetchMirroredHeader(round: number, signal: AbortSignal | undefined): Promise<Header | undefined> {
    if (!this.endpoints.hasEnded) return undefined;
    return this.#askMirror(`rounds/${round}/header.json`, signal, (url, request) => this.endpoints.fetchHeaderAt(url, request, round));
  }

  /** Like fetchMirroredHeader, for the round's inputs or outputs. With `allowsAnySource`, the network need not have ended. */
  async fetchMirroredList(list: RoundList, signal: AbortSignal | undefined, allowsAnySource: boolean): Promise<Uint8Array[] | undefined> {
    if (!this.endpoints.hasEnded && !allowsAnySource) return undefined;
    return this.#askMirror(`rounds/${list.round}/${list.name}.bin`, signal, (url, request) => this.endpoints.fetchListAt(url, request, list));
  }

  /** Returns undefined if there is no mirror, or it has no valid answer. */
  async #askMirror<T>(path: string, signal = new AbortController().signal, sendRequest: (url: string, request: HttpRequest) => Promise<T>): Promise<T | undefined> {
    const { mirror } = this.options;
    if (mirror === undefined) return undefined;
    const request = { signal, isMirror: true };
    const part = this.#mirrorPart ?? (await findMirrorPart(mirror, this.endpoints.network.network_id, (url) => fetchText(url, request)));
    this.#mirrorPart ??= part;
    return sendRequest(joinLocation(part ?? mirror, path), request).catch(() => void throwIfAborted(signal));
  }
}
