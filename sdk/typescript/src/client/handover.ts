// What a client needs from a network that has ended, when its operators may be gone: "After a handover" in docs/integration.md.
import { computeFingerprint, type Header, type Hex, type Network } from "../protocol/index.js";
import { throwIfAborted, waitForPromise, waitForTimeout } from "./abort.js";
import type { SendAttempt } from "./attempts.js";
import { type Endpoints, fetchNetwork, type RoundList } from "./endpoints.js";
import { ignoreRequestError, SuccessorError } from "./errors.js";
import { type Failover, FIRST_ANSWER_GRACE_PERIOD_MS } from "./failover.js";
import { fetchWithFallback, type ReadMirror } from "./fallback.js";
import { joinLocation } from "./http.js";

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
  constructor(
    private readonly endpoints: Endpoints,
    private readonly failover: Failover,
    private readonly options: HandoverOptions,
  ) {}

  /** Adopts the latest amendments. If no operator answers, a closing amendment from a successor or the mirror suffices. */
  async refreshConfiguration(signal: AbortSignal | undefined): Promise<void> {
    const { endpoints } = this;
    throwIfAborted(signal);
    if (endpoints.hasEnded) return;
    const controller = new AbortController();
    const answers = this.failover.askAll(controller.signal, (operator, signal) => endpoints.adoptAmendments(operator, signal));
    let hasProof = false;
    const proofs = this.#listProofUrls().map(async (url) => {
      await endpoints.adoptAmendmentsAt(url, controller.signal);
      hasProof = endpoints.finalRound !== 0;
    });
    // A minority of the old operators could hide the closing amendment, and a proof from before the last round can lack later ones.
    async function waitForAnswers(): Promise<void> {
      if (((await answers.catch(ignoreRequestError))?.length ?? 0) >= endpoints.network.threshold) return;
      await Promise.race([Promise.allSettled(proofs), waitForTimeout(FIRST_ANSWER_GRACE_PERIOD_MS, controller.signal)]);
      if (!hasProof) await answers;
    }
    const answered = waitForAnswers();
    const finalProofs = proofs.map((proof) => proof.then(() => (endpoints.hasEnded ? undefined : answered), () => answered));
    await waitForPromise(Promise.race([answered, ...finalProofs]), signal).finally(() => controller.abort());
  }

  /** Resolves once the mirror proves that the network has ended and serves `round`. Any old operator can deny both. */
  async waitForMirroredHeader(round: number, pollIntervalMs: number, signal: AbortSignal): Promise<Header> {
    for (;;) {
      await waitForTimeout(this.options.mirror === undefined ? Infinity : pollIntervalMs, signal);
      if (!this.endpoints.hasEnded) await this.#askMirror("amendments.json", signal, (url, signal) => this.endpoints.adoptAmendmentsAt(url, signal));
      const header = await this.fetchMirroredHeader(round, signal);
      if (header) return header;
    }
  }

  #listProofUrls(): string[] {
    const { network_id } = this.endpoints.network;
    const { successors = [], mirror } = this.options;
    const operators = successors.filter((successor) => successor.network_id !== network_id).flatMap((successor) => successor.operators);
    const urls = operators.map(({ api_url }) => joinLocation(api_url, `v1/predecessors/${network_id}`));
    return mirror === undefined ? urls : [...urls, joinLocation(mirror, "amendments.json")];
  }

  /** The ID does not cover addresses, so a quorum of operators must agree on the fingerprint, which does. The user has chosen the other sources. */
  async fetchSuccessor(networkId: Hex, signal: AbortSignal | undefined): Promise<Network> {
    const listed = this.options.successors?.find(({ network_id }) => network_id === networkId);
    if (listed) return listed;
    const fetchFile: SendAttempt<Network> = (operator, signal) => {
      const fetchPath = (path: string): Promise<Network> => fetchNetwork(this.endpoints.formatUrl(operator, path), networkId, { signal });
      return fetchPath("successor").catch(() => fetchPath("network")); // An operator of the successor can take over the address.
    };
    const { threshold } = this.endpoints.network;
    const askOperators = async (signal: AbortSignal | undefined): Promise<Network> => {
      const files = (await this.failover.askAll(signal, fetchFile).catch(ignoreRequestError)) ?? [];
      const fingerprints = files.map(computeFingerprint);
      const network = files.find((_, index) => fingerprints.filter((other) => other === fingerprints[index]).length >= threshold);
      if (!network) throw new SuccessorError("successor_unavailable", `fewer than ${threshold} operators serve the same file for network ${networkId}`);
      return network;
    };
    const readMirror: ReadMirror<Network> = (signal) => this.#askMirror("successor/network.json", signal, (url, signal) => fetchNetwork(url, networkId, { signal }));
    return askOperators(signal).catch((error: unknown) => {
      if (this.options.mirror === undefined || !(error instanceof SuccessorError)) throw error;
      return fetchWithFallback(FIRST_ANSWER_GRACE_PERIOD_MS, signal, readMirror, askOperators);
    });
  }

  /** Returns the mirror's header of a round of a network that has ended, or undefined. */
  async fetchMirroredHeader(round: number, signal: AbortSignal | undefined): Promise<Header | undefined> {
    if (!this.endpoints.hasEnded) return undefined;
    return this.#askMirror(`rounds/${round}/header.json`, signal, (url, signal) => this.endpoints.fetchHeaderAt(url, { signal }, round));
  }

  /** Like fetchMirroredHeader, for the round's inputs or outputs. */
  async fetchMirroredList(list: RoundList, signal: AbortSignal | undefined): Promise<Uint8Array[] | undefined> {
    if (!this.endpoints.hasEnded) return undefined;
    return this.#askMirror(`rounds/${list.round}/${list.name}.bin`, signal, (url, signal) => this.endpoints.fetchListAt(url, signal, list));
  }

  /** Returns undefined if there is no mirror, or it has no valid answer. */
  async #askMirror<T>(path: string, signal: AbortSignal | undefined, sendRequest: (url: string, signal: AbortSignal) => Promise<T>): Promise<T | undefined> {
    if (this.options.mirror === undefined) return undefined;
    return sendRequest(joinLocation(this.options.mirror, path), signal ?? new AbortController().signal).catch(() => void throwIfAborted(signal));
  }
}
