import type { RequestOptions } from "../client/abort.js";
import type { SubmissionReference } from "../client/client.js";
import { check } from "../protocol/index.js";
import { Charger } from "./charger.js";
import type { Checkpoint } from "./checkpoint.js";
import { ChargeHistogram } from "./metrics.js";
import { guardAgainstRollback } from "./rollback.js";
import type { Outcome } from "./sql-charge-rows.js";
import { addCharges, type DebitAccounts, parseCharge, parseReference, runChargeTransaction } from "./sql-charges.js";
import type { SqlDatabase, SqlQuery } from "./sql-database.js";
import { findOutcome } from "./sql-outcome.js";
import { purgeCharges } from "./sql-purge.js";
import { createSchema } from "./sql-schema.js";
import { setAsideRefusedOutputs } from "./sql-set-aside.js";
import { commitSettlement, type WritePayments } from "./sql-settlement.js";
import { readCheckpoint, runLocked, type Transaction } from "./sql-statements.js";
import { type Charge, cloneSettlement, type PayoutStore, type Settle, type Settlement } from "./store.js";

/** Gives an ApplySettlement time for $1 payments and refunds. */
const EXTEND_IDLE_TIMEOUT = `SELECT set_config('idle_in_transaction_session_timeout', (60000 + 5 * $1::bigint)::text, true)
  WHERE current_setting('idle_in_transaction_session_timeout') = '1min'`;

/** Pays the `outputs` of a settlement and refunds its `expired` charges. It must act only through `query`, because the transaction can still fail afterwards. */
export type ApplySettlement = (query: SqlQuery, settlement: Settlement) => Promise<unknown>;

/**
 * A PayoutStore in the wallet's own database, which several processes can share. The names of its tables begin with
 * "petrel_". The Go package uses the same ones, so the back end and the payout worker can be in different languages.
 */
export class SqlStore implements PayoutStore {
  /** Remembers the checkpoint across calls of runPayoutLoop. */
  private readonly guarded = guardAgainstRollback({
    loadCheckpoint: () => this.database.runTransaction(readCheckpoint),
    commit: async (settle, maxChargeCount) => {
      const { database, writePayments } = this;
      check(writePayments !== undefined, "the store was opened without applySettlement, so it can neither pay nor refund");
      await commitSettlement(database, writePayments, settle, maxChargeCount);
    },
  });
  private readonly chargeHistogram = new ChargeHistogram();

  protected constructor(
    readonly database: SqlDatabase,
    private readonly writePayments: WritePayments | undefined,
  ) {}

  /**
   * The store settles each round in one transaction with a call of `applySettlement`, so prefer SqlOutbox
   * for rounds of more than a few thousand outputs. A process that only adds charges needs no `applySettlement`.
   */
  static async open(database: SqlDatabase, applySettlement?: ApplySettlement): Promise<SqlStore> {
    await runLocked(database, undefined, createSchema);
    return new SqlStore(database, applySettlement && ((tx, settlement) => callWallet(tx, settlement, applySettlement)));
  }

  loadCheckpoint(): Promise<Checkpoint | undefined> {
    return this.guarded.loadCheckpoint();
  }

  /** In PostgreSQL, new charges wait for this transaction only if it closes a network. */
  commit(settle: Settle, maxChargeCount?: number): Promise<void> {
    return this.guarded.commit(settle, maxChargeCount);
  }

  /** Returns a charger that calls `debit` for the new charges of each of its transactions. */
  createCharger<C extends Charge = Charge>(debit: DebitAccounts<C>): Charger<C> {
    return new Charger(this.database, debit, this.chargeHistogram);
  }

  /**
   * Records `charge` and calls `debit` in a transaction of its own. A Charger is much faster under load.
   * For a charge that is pending or published it does neither, so a device can repeat its request.
   * Release the submission's signature only after this has resolved. Throws a PayoutError: `expired`,
   * `other_account`, `repeated_withdrawal`, `before_start`, `unrecorded_round`, `purged` or `wrong_network`.
   */
  addCharge(charge: Charge, debit: (query: SqlQuery) => Promise<unknown>): Promise<void> {
    return this.chargeHistogram.measureCall(async () => {
      const charges = [parseCharge(charge)];
      const refusals = await runChargeTransaction(this.database, (tx) =>
        addCharges(tx, charges, async (query) => void (await debit(query))));
      const [refusal] = refusals.values();
      if (refusal) throw refusal;
    });
  }

  /**
   * A device may encrypt its payload again once the status is `expired`.
   * Throws the PayoutError `before_start`, `unrecorded_round` or `purged` if the store cannot know.
   */
  async getOutcome(reference: SubmissionReference): Promise<Outcome> {
    reference = parseReference(reference);
    return runLocked(this.database, undefined, (tx) => findOutcome(tx, reference));
  }

  /**
   * Deletes the settled charges whose labels an earlier call found decided at least `retentionMs` ago, and returns
   * their number. Call it regularly, such as each hour, and only once no back end of release 0.4.0 runs.
   * getOutcome and addCharge then throw `purged` for those labels. The withdrawal keys of published charges stay,
   * so their withdrawals still cannot be repeated. It uses short transactions, and can be aborted at any time.
   */
  async purgeCharges(retentionMs: number, { signal }: RequestOptions = {}): Promise<number> {
    const isValid = typeof retentionMs === "number" && retentionMs >= 0;
    check(isValid, `retentionMs is ${retentionMs}, expected a number from 0`);
    return purgeCharges(this.database, retentionMs, signal);
  }

  /** Returns lines for a /metrics page, in the text format of Prometheus. */
  async formatMetrics(): Promise<string> {
    return this.chargeHistogram.formatMetrics();
  }
}

async function callWallet(tx: Transaction, settlement: Settlement, applySettlement: ApplySettlement): Promise<void> {
  const { header, closesNetwork, outputs, expired, allowsSetAside } = settlement;
  if (!header && !closesNetwork) return; // It only records the start, and the wallet would take it for an abandonment.
  if (tx.dialect.lockStatements) await tx.query(EXTEND_IDLE_TIMEOUT, [outputs.length + expired.length]);
  if (allowsSetAside && outputs.length > 0) settlement = await setAsideRefusedOutputs(tx, settlement, applySettlement);
  await applySettlement(tx.query, cloneSettlement(settlement));
}
