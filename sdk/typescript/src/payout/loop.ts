// Pays each published withdrawal once, and refunds each other one once. Both follow from one chain of headers, whose end is stored with them.
import type { RequestOptions } from "../client/abort.js";
import type { Client } from "../client/client.js";
import { ForkError, SuccessorError } from "../client/errors.js";
import type { Output, RoundVerifier } from "../client/follow.js";
import { describeUntrustedIssuer, parseTrustedIssuers } from "../client/trusted-issuers.js";
import { check, type Header, headerSchema, type Hex, type SubmissionId } from "../protocol/index.js";
import { hex32 } from "../protocol/json.js";
import { appendRound, type Checkpoint, closeNetwork, getLastRound, restoreCheckpoint, selectNetwork } from "./checkpoint.js";
import { PayoutError } from "./errors.js";
import { classifyCharges, type PayoutStore, type Settle } from "./store.js";

export interface PayoutOptions extends RequestOptions {
  /**
   * `createRoundVerifier()` of "petrel-sdk/verify" checks every proof of a round before it is paid.
   * With "signatures-only", a quorum of stolen identity keys can replace the outputs with their own.
   */
  verifyRound: RoundVerifier | "signatures-only";
  /** The loop stops at a round that admits any other issuer. The default is the issuers in the client's network file. */
  trustedIssuers?: readonly Hex[];
  /** Removes that default. Set it only if each payload proves its own value, as a token does. */
  allowAnyIssuer?: boolean;
  /** Turns off the error `uncharged_input`. A stolen issuer key can then create outputs, and a store that was emptied pays every round again. */
  allowUnchargedInputs?: boolean;
  /** The last round that an earlier program has paid. A store without a checkpoint starts after it, and by default at round 1. */
  after?: Header;
}

/** Aborts a commit whose work another process has done. */
class CommitConflict extends Error {}

/** Reports whether the store has committed. */
async function tryCommit(store: PayoutStore, settle: Settle): Promise<boolean> {
  try {
    await store.commit(settle);
    return true;
  } catch (error) {
    if (error instanceof CommitConflict) return false;
    throw error;
  }
}

/**
 * Commits a settlement to `store` for each round after its checkpoint. It waits out operator failures, continues on successor networks,
 * and resolves after the last round of a network without a successor. Several workers can run on one store, and only one of them commits
 * each round. A ForkError or a PayoutError needs a person. Calling it again is safe after any error, even if the store could not tell
 * whether it has committed.
 */
export async function runPayoutLoop(client: Client, store: PayoutStore, options: PayoutOptions): Promise<void> {
  check(
    typeof options?.verifyRound === "function" || options?.verifyRound === "signatures-only",
    'verifyRound is required: pass createRoundVerifier() of "petrel-sdk/verify" to check the proofs, or "signatures-only" to skip them',
  );
  const after = options.after && headerSchema.parse(options.after, "after");
  const trustedIssuers = options.trustedIssuers ?? (options.allowAnyIssuer ? undefined : client.network.issuers);
  const trustedKeys = trustedIssuers && parseTrustedIssuers(trustedIssuers);
  for (;;) {
    let checkpoint = restoreCheckpoint(await store.loadCheckpoint());
    if (after && !checkpoint.network_id && !checkpoint.closed?.[after.network_id]) checkpoint = { ...checkpoint, network_id: after.network_id, header: after };
    const networkId = selectNetwork(checkpoint, client.network.network_id);
    if (networkId === undefined) return;
    const source = await client.retryDuringOutage(() => findRecordedNetwork(client, networkId, options), options);
    await followNetwork(source, store, checkpoint, trustedKeys, options);
  }
}

/** The checkpoint shows that the network exists, so operators that deny its handover are only an outage. */
function findRecordedNetwork(client: Client, networkId: Hex, options: RequestOptions): Promise<Client> {
  return client.findNetwork(networkId, options).catch((error: unknown) => {
    if (!(error instanceof SuccessorError && error.code === "no_successor")) throw error;
    throw new SuccessorError("successor_unavailable", `no source proves the handover to ${networkId} that the checkpoint records`);
  });
}

/** Consumes rounds until the network has ended or another process has committed. */
async function followNetwork(source: Client, store: PayoutStore, start: Checkpoint, trustedKeys: Hex[] | undefined, options: PayoutOptions): Promise<void> {
  const { network } = source;
  const waitForRound = (round: number): Promise<Header> => source.retryDuringOutage(() => source.waitForRound(round, options), options);
  if (start.header) {
    // This finds a fork during the worker's downtime without waiting for another round.
    const served = await waitForRound(start.header.round);
    if (served.header_hash !== start.header.header_hash) throw new ForkError(start.header, served);
  }
  for (let previous = start; ; ) {
    const header = await waitForRound(getLastRound(previous, network.network_id) + 1);
    const checkpoint = appendRound(previous, header, source.configuration);
    const refusal = trustedKeys && header.input_count > 0 && describeUntrustedIssuer(network, source.configuration, header.round, trustedKeys);
    if (refusal) throw new PayoutError("untrusted_issuer", refusal);
    const [outputs, inputIds] = await fetchRound(source, header, options);
    const closesNetwork = checkpoint.network_id !== network.network_id;
    const isCommitted = await tryCommit(store, (stored, pending) => {
      if (restoreCheckpoint(stored).sequence + 1 !== checkpoint.sequence) throw new CommitConflict();
      const { published, expired } = classifyCharges(pending, checkpoint, new Set(inputIds));
      if (published.length < header.input_count && !options.allowUnchargedInputs) {
        const finding = `${header.input_count - published.length} of the ${header.input_count} inputs of round ${header.round} have no charge in this store`;
        throw new PayoutError("uncharged_input", `${finding}; to pay them anyway, set allowUnchargedInputs`);
      }
      return { header, outputs, published, expired, closesNetwork, checkpoint };
    });
    if (!isCommitted || closesNetwork) return;
    previous = checkpoint;
  }
}

async function fetchRound(source: Client, header: Header, { verifyRound, signal }: PayoutOptions): Promise<[Output[], SubmissionId[]]> {
  if (header.input_count === 0) return [[], []];
  if (verifyRound !== "signatures-only") await source.retryDuringOutage(() => verifyRound(source, header, { signal }), { signal });
  return source.retryDuringOutage(() => Promise.all([source.getOutputs(header, { signal }), source.getInputIds(header, { signal })]), { signal });
}

/**
 * Gives up a network after the last round that `store` has consumed. In one transaction, all pending charges of that network expire.
 * From then on no worker pays a round of it and the store refuses its charges, even if the network returns. It contacts no operator,
 * and cannot be undone. Repeating it changes nothing. It refuses a network in which the store has neither its checkpoint nor a pending charge.
 */
export async function abandonNetwork(store: PayoutStore, networkId: Hex): Promise<void> {
  networkId = hex32.parse(networkId, "networkId");
  await tryCommit(store, (stored, pending) => {
    const previous = restoreCheckpoint(stored);
    if (previous.closed?.[networkId]?.is_abandoned) throw new CommitConflict();
    const checkpoint = closeNetwork(previous, networkId, { last_round: getLastRound(previous, networkId), is_abandoned: true });
    const charges = classifyCharges(pending, checkpoint);
    if (networkId !== previous.network_id && !charges.expired.some((charge) => charge.networkId === networkId)) {
      throw new PayoutError("wrong_network", `network ${networkId} has no pending charge, and the checkpoint is in network ${previous.network_id ?? "(none)"}`);
    }
    return { outputs: [], ...charges, closesNetwork: true, checkpoint };
  });
}
