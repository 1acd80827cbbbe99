// Gives up a network that has stopped or forked.
import type { Client } from "../client/client.js";
import { RequestError } from "../client/errors.js";
import { getCutoffTime, type Hex } from "../protocol/index.js";
import { hex32 } from "../protocol/json.js";
import { type Checkpoint, closeNetwork, getLastRound, restoreCheckpoint } from "./checkpoint.js";
import { PayoutError } from "./errors.js";
import { CommitConflict, createClosingSettlement, type PayoutStore, tryCommit } from "./store.js";

/** The time after its cutoff within which a working network publishes a round. */
const PUBLICATION_DEADLINE_MS = 180_000;
const LIVENESS_TIMEOUT_MS = 15_000;

export interface AbandonOptions {
  /** Turns off the error `still_publishing`, for a network that you no longer trust. No operator is then contacted. */
  force?: boolean;
}

/**
 * Gives up a network after the last round that `store` has consumed. In one transaction, all pending charges of that network expire.
 * From then on no worker pays a round of it and the store refuses its charges, even if the network returns. It cannot be undone.
 * Repeating it changes nothing. It refuses a network in which the store has neither its checkpoint nor a pending charge.
 *
 * With a network ID it contacts no operator. With a client it first asks them, and throws `still_publishing` if they show no fork, and either serve
 * a round that `store` has not consumed or have no overdue round. It needs no answer, and also accepts the successor of an abandoned network.
 */
export async function abandonNetwork(store: PayoutStore, source: Client | Hex, { force }: AbandonOptions = {}): Promise<void> {
  const client = typeof source === "object" ? source : undefined;
  const networkId = hex32.parse(client?.network.network_id ?? source, "networkId");
  if (client && !force) {
    const checkpoint = restoreCheckpoint(await store.loadCheckpoint());
    const finding = !checkpoint.closed?.[networkId] && (await describeLiveness(client, checkpoint).catch(() => undefined));
    if (finding) throw new PayoutError("still_publishing", `the network still publishes: ${finding}`);
  }
  await tryCommit(store, (stored, pending) => {
    const previous = restoreCheckpoint(stored);
    if (previous.closed?.[networkId]?.is_abandoned) throw new CommitConflict();
    const checkpoint = closeNetwork(previous, networkId, { last_round: getLastRound(previous, networkId), is_abandoned: true });
    const settlement = createClosingSettlement(pending, checkpoint);
    const isUnusedSuccessor = client && previous.closed?.[client.network.predecessor]?.is_abandoned && !previous.closed[networkId];
    if (networkId !== previous.network_id && !settlement.expired.some((charge) => charge.networkId === networkId) && !isUnusedSuccessor) {
      throw new PayoutError("wrong_network", `network ${networkId} has no pending charge, and the checkpoint is in network ${previous.network_id ?? "(none)"}`);
    }
    return settlement;
  });
}

/** Returns a text if the operators show that the network works. It throws after a failed request or a fork among them. */
async function describeLiveness(client: Client, checkpoint: Checkpoint): Promise<string | undefined> {
  const options = { signal: AbortSignal.timeout(LIVENESS_TIMEOUT_MS) };
  const consumedRound = getLastRound(checkpoint, client.network.network_id);
  const latestRound = await client.fetchLatestRound(options).then(({ header }) => header.round, (error: unknown) => {
    if (error instanceof RequestError && error.code === "not_found") return 0;
    throw error;
  });
  if (consumedRound > 0 && (await client.waitForRound(consumedRound, options)).header_hash !== checkpoint.header?.header_hash) return undefined;
  if (latestRound > consumedRound) {
    await client.waitForRound(latestRound, options); // It compares the header across operators.
    return `it serves round ${latestRound}, and the store has consumed only round ${consumedRound}, so run the worker first`;
  }
  const deadline = getCutoffTime(client.network, latestRound + 1) + PUBLICATION_DEADLINE_MS;
  return Date.now() < deadline ? `round ${latestRound + 1} is not overdue before ${new Date(deadline).toISOString()}` : undefined;
}
