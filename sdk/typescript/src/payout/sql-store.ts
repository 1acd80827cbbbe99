import type { SubmissionReference } from "../client/client.js";
import { check, getLabel, parseSubmissionId } from "../protocol/index.js";
import { hex32 } from "../protocol/json.js";
import { type Checkpoint, describeUnreachableNetwork, isLabelDecided } from "./checkpoint.js";
import { PayoutError } from "./errors.js";
import { guardAgainstRollback } from "./rollback.js";
import { claimWithdrawalKey, deleteCharge, insertCharge, listPendingCharges, type Outcome, readCharge, writeOutcome, writePublications, writeSkippedInputs } from "./sql-charges.js";
import { hasSqlState, type SqlDatabase, type SqlQuery } from "./sql-database.js";
import { createSchema } from "./sql-schema.js";
import { setAsideRefusedOutputs } from "./sql-set-aside.js";
import { type Charge, cloneSettlement, type PayoutStore, type Settle, type Settlement } from "./store.js";
import { isLabelBeforeStart, isLabelUnrecorded } from "./unread.js";

/** The SQLSTATEs of an expired lock_timeout and of a deadlock. */
const LOCK_CONFLICT_PATTERN = /^(55P03|40P01)$/;
/** Gives an ApplySettlement time for $1 payments and refunds. */
const EXTEND_IDLE_TIMEOUT = `SELECT set_config('idle_in_transaction_session_timeout', (60000 + 5 * $1::bigint)::text, true)
  WHERE current_setting('idle_in_transaction_session_timeout') = '1min'`;

/** Pays the `outputs` of a settlement and refunds its `expired` charges. It must act only through `query`, because the transaction can still fail afterwards. */
export type ApplySettlement = (query: SqlQuery, settlement: Settlement) => Promise<unknown>;

/**
 * A PayoutStore in the wallet's own database, which several processes can share. It creates the tables petrel_checkpoint, petrel_charges,
 * petrel_withdrawals and petrel_refused_outputs. The Go package uses the same ones, so the back end and the payout worker can be in different languages.
 */
export class SqlStore implements PayoutStore {
  /** Remembers the checkpoint across calls of runPayoutLoop. */
  private readonly guarded = guardAgainstRollback({
    loadCheckpoint: () => this.database.runTransaction(readCheckpoint),
    commit: (settle) => this.commitUnguarded(settle).catch(throwAsBusy),
  });

  private constructor(
    private readonly database: SqlDatabase,
    private readonly applySettlement: ApplySettlement | undefined,
  ) {}

  /** A process that only adds charges needs no `applySettlement`. */
  static async open(database: SqlDatabase, applySettlement?: ApplySettlement): Promise<SqlStore> {
    await database.runTransaction((query) => createSchema(query, database));
    return new SqlStore(database, applySettlement);
  }

  loadCheckpoint(): Promise<Checkpoint | undefined> {
    return this.guarded.loadCheckpoint();
  }

  /** In PostgreSQL, new charges wait for this transaction only if it closes a network. */
  commit(settle: Settle): Promise<void> {
    return this.guarded.commit(settle);
  }

  private async commitUnguarded(settle: Settle): Promise<void> {
    const { database: { lockStatements }, applySettlement } = this;
    check(applySettlement !== undefined, "the store was opened without applySettlement, so it can neither pay nor refund");
    const refusal = await this.database.runTransaction(async (query) => {
      if (lockStatements) await query(lockStatements.checkpoint);
      const stored = await readCheckpoint(query);
      const computeSettlement = async (): Promise<PromiseSettledResult<Settlement>> =>
        (await Promise.allSettled([listPendingCharges(query).then((pending) => settle(stored, pending))]))[0];
      let result = await computeSettlement();
      if (result.status === "fulfilled" && result.value.closesNetwork && lockStatements) {
        await query(lockStatements.charges); // No later round would refund a charge that is being added now, so wait for those.
        result = await computeSettlement();
      }
      if (result.status === "rejected") {
        // As in rewriteCharge. A repeated abandonNetwork takes its refusal for a success.
        await (lockStatements ? query("UPDATE petrel_checkpoint SET id = id") : forceSqliteSync(query));
        return result;
      }
      const settlement = result.value;
      const { header, outputs, published, expired, otherPublications, checkpoint } = settlement;
      if (lockStatements) await query(EXTEND_IDLE_TIMEOUT, [outputs.length + expired.length]);
      const accepted = settlement.allowsSetAside && outputs.length > 0 ? await setAsideRefusedOutputs(this.database, query, settlement, applySettlement) : settlement;
      // The function would take a settlement that only records the start for an abandonment. The charges' rows are locked last, because a repeated addCharge waits for them.
      if (header || settlement.closesNetwork) await applySettlement(query, cloneSettlement(accepted));
      await writeOutcome(query, published, { status: "published", round: header?.round ?? 0 });
      await writeOutcome(query, expired, { status: "expired", round: 0 });
      await writeSkippedInputs(query, settlement.skippedInputs ?? []);
      await writePublications(query, otherPublications);
      await query("INSERT INTO petrel_checkpoint VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET checkpoint = excluded.checkpoint", [JSON.stringify(checkpoint)]);
      return undefined;
    });
    if (refusal) throw refusal.reason;
  }

  /**
   * Records `charge` and calls `debit` in one transaction. For a charge that is pending or published it does neither, so a device can
   * repeat its request. Release the submission's signature only after this has resolved.
   * Throws a PayoutError: `expired`, `other_account`, `repeated_withdrawal`, `before_start`, `unrecorded_round` or `wrong_network`.
   */
  async addCharge(charge: Charge, debit: (query: SqlQuery) => Promise<unknown>): Promise<void> {
    charge = { ...parseReference(charge), account: parseText(charge.account, "account"), withdrawalKey: parseText(charge.withdrawalKey ?? "", "withdrawalKey") };
    const refusal = await this.database.runTransaction(async (query) => {
      if (this.database.lockStatements) await query(this.database.lockStatements.chargesShared).catch(throwAsBusy);
      // The row precedes the read of the checkpoint, so that getOutcome waits for this transaction.
      if (!(await insertCharge(query, charge))) return this.findRepeatedChargeRefusal(query, charge);
      const error = await findNewChargeRefusal(query, charge);
      await (error ? deleteCharge(query, charge) : debit(query));
      return error; // The commit makes a refusal durable too.
    });
    if (refusal) throw refusal;
  }

  /** A device may encrypt its payload again once the status is `expired`. Throws the PayoutError `before_start` or `unrecorded_round` if the store cannot know. */
  async getOutcome(reference: SubmissionReference): Promise<Outcome> {
    reference = parseReference(reference);
    return this.database.runTransaction(async (query) => {
      // In the other order, a charge that is added and published between the two reads would appear expired.
      const checkpoint = await readCheckpoint(query);
      let { outcome } = await readCharge(query, reference);
      const refusal = outcome.status === "unknown" && findLabelRefusal(checkpoint, reference);
      if (refusal && refusal.code !== "expired") throw refusal;
      if (refusal) outcome = await this.confirmUnchargedExpiry(query, reference);
      if (outcome.status === "expired") await this.rewriteCharge(query);
      return outcome;
    });
  }

  private async findRepeatedChargeRefusal(query: SqlQuery, charge: Charge): Promise<PayoutError | undefined> {
    await (this.database.lockStatements ? this.rewriteCharge(query) : forceSqliteSync(query));
    const { account, outcome } = await readCharge(query, charge);
    if (outcome.status === "expired") return createExpiryError();
    return account === charge.account ? undefined : new PayoutError("other_account", "the submission belongs to another account");
  }

  /** An open transaction may have added a charge for a decided label under an earlier checkpoint, so this waits for it. */
  private async confirmUnchargedExpiry(query: SqlQuery, reference: SubmissionReference): Promise<Outcome> {
    if (this.database.lockStatements) {
      if (!(await insertCharge(query, { ...reference, account: "" }))) return (await readCharge(query, reference)).outcome;
      await deleteCharge(query, reference);
    }
    return { status: "expired", round: 0 };
  }

  /** In PostgreSQL, a row can be visible before a synchronous standby has it, and only a transaction that writes waits for the standby. */
  private async rewriteCharge(query: SqlQuery): Promise<void> {
    if (!this.database.lockStatements) return;
    // The row is temporary, because a lock on a real charge would block the worker.
    await query("INSERT INTO petrel_charges VALUES ('sync-' || txid_current(), '', '', 'expired', 0)");
    await query("DELETE FROM petrel_charges WHERE submission_id = 'sync-' || txid_current()");
  }
}

/** IDs are compared as text, so only the canonical form may be stored. */
function parseReference({ networkId, id }: SubmissionReference): SubmissionReference {
  return { networkId: hex32.parse(networkId, "networkId"), id: parseSubmissionId(id) };
}

async function readCheckpoint(query: SqlQuery): Promise<Checkpoint | undefined> {
  const [row] = await query("SELECT checkpoint FROM petrel_checkpoint");
  return row && JSON.parse(row.checkpoint as string);
}

/** The drivers store a lone surrogate as U+FFFD, so the text would come back changed. */
function parseText(text: string, name: string): string {
  check(typeof text === "string" && !/\p{Surrogate}/u.test(text), `${name} must be a string without lone surrogates`);
  return text;
}

function throwAsBusy(error: unknown): never {
  throw hasSqlState(error, LOCK_CONFLICT_PATTERN) ? new PayoutError("store_busy", `another transaction holds the store's lock: ${error.message}`) : error;
}

/** Changes a page but no data. A killed process can leave a commit that is visible but not synced, and a call that repeats it syncs the file only if it writes. */
async function forceSqliteSync(query: SqlQuery): Promise<void> {
  await query("INSERT INTO petrel_checkpoint VALUES (0, '')");
  await query("DELETE FROM petrel_checkpoint WHERE id = 0");
}

function createExpiryError(): PayoutError {
  return new PayoutError("expired", "the submission is never paid, and nothing is owed for it");
}

/** Returns the reason why the label of a submission takes no new charge. */
function findLabelRefusal(checkpoint: Checkpoint | undefined, { networkId, id }: SubmissionReference): PayoutError | undefined {
  if (isLabelBeforeStart(checkpoint, networkId, getLabel(id))) {
    return new PayoutError("before_start", "the submission is older than the store's first round, so only the earlier program knows its outcome");
  }
  if (!isLabelDecided(checkpoint, networkId, getLabel(id))) return undefined;
  if (!isLabelUnrecorded(checkpoint, networkId, getLabel(id))) return createExpiryError();
  return new PayoutError("unrecorded_round", "the store has not yet recorded the inputs of the submission's rounds, which an earlier release has paid");
}

async function findNewChargeRefusal(query: SqlQuery, charge: Charge): Promise<PayoutError | undefined> {
  const checkpoint = await readCheckpoint(query);
  const holder = await claimWithdrawalKey(query, charge);
  if (holder) return new PayoutError("repeated_withdrawal", `the withdrawal has another submission: ${holder}`);
  const finding = describeUnreachableNetwork(checkpoint, charge.networkId, Date.now());
  return findLabelRefusal(checkpoint, charge) ?? (finding ? new PayoutError("wrong_network", finding) : undefined);
}
