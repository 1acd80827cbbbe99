// What a client needs from a network that has ended, when its operators may be gone: "After a handover" in docs/integration.md.
import { computeFingerprint, type Header, type Hex, type Network } from "../protocol/index.js";
import { throwIfAborted, waitForPromise } from "./abort.js";
import type { SendAttempt } from "./attempts.js";
import { type Endpoints, fetchNetwork, type RoundList } from "./endpoints.js";
import { ignoreRequestError, SuccessorError } from "./errors.js";
import type { Failover } from "./failover.js";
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
    const proofs = this.#listProofUrls().map(async (url) => {
      await endpoints.adoptAmendmentsAt(url, controller.signal);
      if (endpoints.finalRound === 0) throw new Error("the document has no closing amendment");
    });
    // A minority of the old operators could hide the closing amendment, and a proof from before the last round can lack later ones.
    const sufficientAnswers = [
      answers.then<unknown>(({ length }) => length >= endpoints.network.threshold || Promise.allSettled(proofs)),
      ...proofs.map((proof) => proof.then<unknown>(() => endpoints.hasEnded || answers.catch(ignoreRequestError))),
    ];
    await waitForPromise<unknown>(Promise.any(sufficientAnswers).catch(() => answers), signal).finally(() => controller.abort());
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
    const files = (await this.failover.askAll(signal, fetchFile).catch(ignoreRequestError)) ?? [];
    const fingerprints = files.map(computeFingerprint);
    const { threshold } = this.endpoints.network;
    const network =
      files.find((_, index) => fingerprints.filter((other) => other === fingerprints[index]).length >= threshold) ??
      (await this.#askMirror("successor/network.json", signal, (url, signal) => fetchNetwork(url, networkId, { signal })));
    if (!network) throw new SuccessorError("successor_unavailable", `fewer than ${threshold} operators serve the same file for network ${networkId}`);
    return network;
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
