// Gives up a network that has stopped or forked.
import type { Client } from "../client/client.js";
import { ForkError, LocalError, RequestError } from "../client/errors.js";
import { getCutoffTime, getLabel, type Header, type Hex, type SubmissionId } from "../protocol/index.js";
import { hex32 } from "../protocol/json.js";
import { type Checkpoint, closeNetwork, getLastConsumedRound, getLastRound, restoreCheckpoint } from "./checkpoint.js";
import { PayoutError } from "./errors.js";
import { CommitConflict, createClosingSettlement, type PayoutStore, type Settle, type Settlement, tryCommit } from "./store.js";
import { ALL_ROUNDS_UNREAD, isLabelBeforeStart, isLabelUnrecorded, mayPrecedeStart } from "./unread.js";

/** The time after its cutoff within which a working network publishes a round. */
const PUBLICATION_DEADLINE_MS = 180_000;
/** Applies to each of the three steps of describeLiveness. */
const LIVENESS_TIMEOUT_MS = 15_000;
/** Applies to the download of an unrecorded round's inputs. */
const INPUT_LIST_TIMEOUT_MS = 60_000;

export interface AbandonOptions {
  /** Turns off the error `still_publishing`, for a network that you no longer trust. */
  force?: boolean;
  /** Turns off the error `earlier_input`. It confirms that the earlier program has paid no pending charge. */
  refundImportedCharges?: boolean;
}

/**
 * Gives up a network after the last round that `store` has consumed. In one transaction, all pending charges of that network expire.
 * From then on no worker pays a round of it and the store refuses its charges, even if the network returns. It cannot be undone.
 * Repeating it changes nothing. It refuses a network in which the store has no checkpoint, option `after` or pending charge.
 * Before the store's first round, it throws `earlier_input` if a round up to `after` can have published a pending charge.
 *
 * With a network ID it contacts no operator. With a client it first asks them, and throws `still_publishing` if they show no fork, and either serve
 * a round that `store` has not consumed or have no overdue round. It needs no answer, and also accepts the successor of an abandoned network.
 * If release 0.3.0 has consumed the last round, a pending charge can be a paid input of it. With a client, such a charge
 * becomes published instead of expired, provided that an operator or the mirror serves the round's inputs.
 */
export async function abandonNetwork(store: PayoutStore, source: Client | Hex, { force, refundImportedCharges }: AbandonOptions = {}): Promise<void> {
  const client = typeof source === "object" ? source : undefined;
  const networkId = hex32.parse(client?.network.network_id ?? source, "networkId");
  if (client && !force) {
    const checkpoint = restoreCheckpoint(await store.loadCheckpoint());
    const finding = !checkpoint.closed?.[networkId] && (await describeLiveness(client, checkpoint).catch(throwLocalError));
    if (finding) throw new PayoutError("still_publishing", `the network still publishes: ${finding}`);
  }
  const inputsByRound = new Map<number, Set<SubmissionId>>();
  const settle: Settle = (stored, pending) => {
    const previous = restoreCheckpoint(stored);
    if (previous.closed?.[networkId]?.is_abandoned) throw new CommitConflict();
    const checkpoint = closeNetwork(previous, networkId, { last_round: getLastRound(previous, networkId), is_abandoned: true });
    const settlement = createClosingSettlement(pending, checkpoint);
    const isStart = previous.started_after?.[networkId] && !previous.closed?.[networkId];
    const isUnusedSuccessor = client && previous.closed?.[client.network.predecessor]?.is_abandoned && !previous.closed[networkId];
    if (networkId !== previous.network_id && !isStart && !settlement.expired.some((charge) => charge.networkId === networkId) && !isUnusedSuccessor) {
      throw new PayoutError("wrong_network", `network ${networkId} has no pending charge, and the checkpoint is in network ${previous.network_id ?? "(none)"}`);
    }
    const mayBeEarlier = mayPrecedeStart(previous, networkId, client?.network.predecessor, client && getCutoffTime(client.network, 0));
    if (mayBeEarlier) settlement.checkpoint = { ...checkpoint, started_after: { ...checkpoint.started_after, [networkId]: ALL_ROUNDS_UNREAD } };
    const imported = settlement.expired.find((charge) => charge.networkId === networkId && (mayBeEarlier || isLabelBeforeStart(previous, networkId, getLabel(charge.id))));
    if (imported && getLastConsumedRound(previous, networkId) === 0 && !refundImportedCharges) { // The first round's settlement decides all such charges.
      const finding = `the rounds up to the option after can have published pending charges, such as ${imported.id}`;
      throw new PayoutError("earlier_input", `${finding}; mark those that the earlier program has paid as published, and set refundImportedCharges`);
    }
    return client ? excludeUnrecordedInputs(settlement, previous, networkId, inputsByRound) : settlement;
  };
  for (;;) {
    try {
      return void (await tryCommit(store, settle));
    } catch (error) {
      if (!(client && error instanceof MissingInputs)) throw error;
      const download = client.getInputIdsFromAnySource(error.header, { signal: AbortSignal.timeout(INPUT_LIST_TIMEOUT_MS) });
      const inputIds = await download.catch((cause: unknown) => {
        client.reportRetry(new Error(`no operator or mirror served the inputs of round ${error.header.round}: ${cause}`, { cause }));
        if (!force) throwLocalError(cause);
        return []; // An abandonment needs no operator.
      });
      inputsByRound.set(error.header.round, new Set(inputIds));
    }
  }
}

/** Aborts an abandonment that first needs the inputs of a round. */
class MissingInputs extends Error {
  constructor(readonly header: Header) {
    super(`pending charges can be inputs of round ${header.round}, which an earlier release has paid`);
  }
}

/** Moves the inputs of the last round of `previous` from `expired` to `otherPublications`, if that round is unrecorded. */
function excludeUnrecordedInputs(settlement: Settlement, previous: Checkpoint, networkId: Hex, inputsByRound: Map<number, Set<SubmissionId>>): Settlement {
  const round = getLastRound(previous, networkId);
  const hasCandidate = settlement.expired.some((charge) => charge.networkId === networkId && getLabel(charge.id) <= round);
  if (round === 0 || !isLabelUnrecorded(previous, networkId, round) || !previous.header?.input_count || !hasCandidate) return settlement;
  const inputIds = inputsByRound.get(round);
  if (!inputIds) throw new MissingInputs(previous.header);
  const otherPublications = settlement.expired.filter(({ id }) => inputIds.has(id)).map(({ id }) => ({ networkId, id, round }));
  return { ...settlement, expired: settlement.expired.filter(({ id }) => !inputIds.has(id)), otherPublications };
}

/** A request that this machine could not send says nothing about the network. */
function throwLocalError(error: unknown): undefined {
  if (error instanceof LocalError) throw error;
}

/** Returns a text if the operators show that the network works. It throws if none reports its latest round. */
async function describeLiveness(client: Client, checkpoint: Checkpoint): Promise<string | undefined> {
  const consumedRound = getLastRound(checkpoint, client.network.network_id);
  const options = { signal: AbortSignal.timeout(LIVENESS_TIMEOUT_MS) };
  const latestRound = await client.fetchLatestRound(options).then(({ header }) => header.round, (error: unknown) => {
    if (!(error instanceof RequestError)) throw error;
    if (error.code === "not_found") return 0;
    // The latest header can have the format of a later release. The round at which the worker has stopped does not.
    return client.getRound(consumedRound + 1, options).then(({ round }) => round, () => Promise.reject(error));
  });
  const deadline = getCutoffTime(client.network, latestRound + 1) + PUBLICATION_DEADLINE_MS;
  if (latestRound <= consumedRound && Date.now() >= deadline) return undefined;
  if (consumedRound > 0 && (await findFork(client, consumedRound, checkpoint.header?.header_hash))) return undefined;
  if (latestRound <= consumedRound) return `round ${latestRound + 1} is not overdue before ${new Date(deadline).toISOString()}`;
  return (await findFork(client, latestRound)) ? undefined : `it serves round ${latestRound}, and the store has consumed only round ${consumedRound}, so run the worker first`;
}

/** Reports whether the operators' headers of `round` differ from each other or from `expectedHash`. A failed request shows no fork. */
function findFork(client: Client, round: number, expectedHash?: Hex): Promise<boolean> {
  return client.waitForRound(round, { signal: AbortSignal.timeout(LIVENESS_TIMEOUT_MS) }).then(
    ({ header_hash }) => header_hash !== (expectedHash ?? header_hash),
    (error: unknown) => error instanceof ForkError,
  );
}
