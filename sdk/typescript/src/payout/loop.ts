// Pays each published withdrawal once, and refunds each other one once. Both follow from one chain of headers, whose end is stored with them.
import type { RequestOptions } from "../client/abort.js";
import type { Client } from "../client/client.js";
import { ForkError, SuccessorError } from "../client/errors.js";
import { describeUntrustedIssuer, parseTrustedIssuers } from "../client/trusted-issuers.js";
import { check, type Header, headerSchema, type Hex } from "../protocol/index.js";
import { appendRound, type Checkpoint, describeUnreachableNetwork, getLastRound, getPendingStart, isCheckpointCurrent, isLastRound, restoreCheckpoint, selectNetwork, startNetwork } from "./checkpoint.js";
import { PayoutError } from "./errors.js";
import type { PayoutOptions } from "./options.js";
import { guardAgainstRollback } from "./rollback.js";
import { fetchRound, settleRound } from "./round.js";
import { canStageNextRound, MAX_EXPIRY_COUNT, recordInputs, waitIfBusy } from "./staging.js";
import { type Charge, classifyCharges, CommitConflict, createClosingSettlement, type PayoutStore, type Settlement, tryCommit } from "./store.js";
import { checkNotBeforeStart, type EarlierRounds, excludeEarlierInputs, searchUnreadRounds, UncheckedCharges } from "./unread.js";
import { backfillRounds } from "./unrecorded.js";

/**
 * Commits a settlement to `store` for each round after its checkpoint. It waits out operator failures, continues on successor networks,
 * and resolves after the last round of a network without a successor. Several workers can run on one store, and only one of them commits
 * each round. A ForkError or a PayoutError needs a person. Calling it again is safe after any error, even if the store could not tell
 * whether it has committed.
 */
export async function runPayoutLoop(client: Client, store: PayoutStore, options: PayoutOptions): Promise<void> {
  check(
    typeof options?.verifyRound === "function" || options?.verifyRound === "signatures-only",
    'verifyRound is required: pass createNativeVerifier() of "petrel-sdk/node" to check the proofs, or "signatures-only" to skip them',
  );
  const after = options.after && headerSchema.parse(options.after, "after");
  const trustedIssuers = options.trustedIssuers ?? (options.allowAnyIssuer || options.usesTokens ? undefined : client.network.issuers);
  const trustedKeys = trustedIssuers && parseTrustedIssuers(trustedIssuers);
  store = guardAgainstRollback(store);
  for (;;) {
    const stored = restoreCheckpoint(await store.loadCheckpoint());
    let checkpoint = stored;
    if (after && !checkpoint.network_id && !checkpoint.closed?.[after.network_id]) checkpoint = startNetwork(checkpoint, after.network_id, after);
    const networkId = selectNetwork(checkpoint, client.network.network_id);
    if (networkId === undefined) return;
    if (!checkpoint.network_id) checkpoint = startNetwork(checkpoint, networkId);
    if (!(await recordStart(client, store, stored, checkpoint, options))) continue;
    if (networkId === client.network.network_id) options.metrics?.setPosition(client.network, checkpoint);
    await recordInputs(client, store, options); // An earlier worker can have ended after the commit of a staged round.
    const source = await client.retryDuringOutage(() => findRecordedNetwork(client, networkId, options), options);
    if (!stored.network_id && !checkpoint.header) await source.retryDuringOutage(() => checkNotBeforeStart(source, stored, options), options);
    const isSuccessor = networkId !== client.network.network_id;
    options.metrics?.setPosition(source.network, checkpoint);
    await followNetwork(source, store, checkpoint, trustedKeys, isSuccessor ? { ...options, skipRounds: [], payUnchargedRounds: [], payPrunedRounds: [], setAsideRounds: [] } : options);
  }
}

/**
 * Tells the back end of the option `after` before the first round is consumed. It stores only `started_after`,
 * so that a restart can still correct the option. Reports whether `stored` was still the store's checkpoint.
 */
async function recordStart(client: Client, store: PayoutStore, stored: Checkpoint, { network_id = "", header, started_after }: Checkpoint, { signal }: RequestOptions): Promise<boolean> {
  const start = getPendingStart(stored);
  if (start && !header) throw new PayoutError("earlier_input", `the store starts after round ${start.round} of network ${start.networkId} and has consumed no round yet, so set the option after`);
  if ((stored.started_after?.[network_id] ?? 0) === (started_after?.[network_id] ?? 0)) return true;
  return tryCommit(store, (current) => {
    if (!isCheckpointCurrent(stored, current)) throw new CommitConflict();
    return { outputs: [], published: [], expired: [], otherPublications: [], closesNetwork: false, checkpoint: { ...stored, started_after } };
  }).catch((error: unknown) => waitIfBusy(client, error, signal).then(() => false));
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
  let previous = start;
  const earlierRounds: EarlierRounds = new Map();
  /** Commits the result of `settle`. Reports false if the loop must start again from the stored checkpoint. */
  async function commitSettlement(
    settle: (pending: Charge[]) => Settlement, maxChargeCount?: number,
  ): Promise<boolean> {
    let settlement!: Settlement;
    let charges: Charge[] = [];
    for (;;) {
      options.signal?.throwIfAborted();
      try {
        const isCommitted = await tryCommit(store, (stored, pending) => {
          if (!isCheckpointCurrent(previous, stored)) throw new CommitConflict();
          const recordedStart = getPendingStart(restoreCheckpoint(stored)); // recordStart keeps the sequence.
          if (recordedStart && recordedStart.round !== previous.started_after?.[recordedStart.networkId]) {
            throw new PayoutError("earlier_input", `another worker has since recorded round ${recordedStart.round} as the option after`);
          }
          charges = pending;
          return (settlement = excludeEarlierInputs(settle(pending), previous, earlierRounds, options.allowEarlierInputs));
        }, maxChargeCount);
        if (!isCommitted) return false;
        previous = settlement.checkpoint;
        reportUnreachableCharge(source, previous, charges);
        return true;
      } catch (error) {
        if (error instanceof PayoutError && error.code === "ranges_lost") {
          source.reportRetry(error);
          return false;
        }
        if (error instanceof UncheckedCharges && previous.header) await searchUnreadRounds(source, previous.header, error.ids, earlierRounds, options);
        else await waitIfBusy(source, error, options.signal);
      }
    }
  }
  /** Refunds the charges that the checkpoint has decided. It follows recordInputs, and reports as commitSettlement. */
  async function expireCharges(): Promise<boolean> {
    let expiredCount = MAX_EXPIRY_COUNT;
    const settle = (pending: Charge[]): Settlement => {
      const charges = classifyCharges(pending, previous);
      expiredCount = charges.expired.length;
      return { outputs: [], ...charges, otherPublications: [], closesNetwork: false, checkpoint: previous };
    };
    let isCurrent = true;
    while (isCurrent && expiredCount >= MAX_EXPIRY_COUNT) isCurrent = await commitSettlement(settle, MAX_EXPIRY_COUNT);
    return isCurrent;
  }
  if (start.header && isLastRound(source.configuration, start.header.round)) {
    const checkpoint = appendRound({ ...start, header: undefined }, start.header, source); // Only the option `after` can be such a header.
    await commitSettlement((pending) => createClosingSettlement(pending, checkpoint));
    return;
  }
  // An earlier worker can have ended before the refunds of a staged round.
  let isCurrent = start.header && canStageNextRound(store, start) ? await expireCharges() : true;
  while (isCurrent) {
    const header = await waitForRound(getLastRound(previous, network.network_id) + 1);
    const checkpoint = appendRound(previous, header, source);
    const refusal = trustedKeys && header.input_count > 0 && describeUntrustedIssuer(network, source.configuration, header.round, trustedKeys);
    if (refusal) throw new PayoutError("untrusted_issuer", refusal);
    const closesNetwork = checkpoint.network_id !== network.network_id; // Its settlement must see every charge.
    const staging = canStageNextRound(store, previous) && !closesNetwork ? store.staging : undefined;
    const round = await fetchRound(source, header, staging, options);
    const backfill = await backfillRounds(source, checkpoint, options);
    const settle = (pending: Charge[]): Settlement =>
      settleRound({ ...round, backfill: backfill.publications }, backfill.checkpoint, pending, options);
    const isCommitted = await commitSettlement(settle, round.isStaged ? 0 : undefined);
    if (!isCommitted) return;
    options.metrics?.recordSettlement(network, header);
    if (round.isStaged) {
      await recordInputs(source, store, options);
      isCurrent = await expireCharges();
    }
    if (isCurrent) await options.onSettlement?.(structuredClone(header));
    if (closesNetwork) return;
  }
}

/** Reports a charge that the store accepted while the worker was behind. */
function reportUnreachableCharge(source: Client, checkpoint: Checkpoint, pending: Charge[]): void {
  const charge = pending.find(({ networkId }) => networkId !== checkpoint.network_id);
  const finding = charge && describeUnreachableNetwork(checkpoint, charge.networkId, Date.now());
  if (finding) source.reportRetry(new PayoutError("wrong_network", `the charge of ${charge.id} stays pending until its network is abandoned: ${finding}`));
}
