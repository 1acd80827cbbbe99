import { type RequestOptions, waitForTimeout } from "../client/abort.js";
import { check } from "../protocol/index.js";
import type { PayoutError } from "./errors.js";
import { formatGauge } from "./metrics.js";
import type { SqlDatabase } from "./sql-database.js";
import { type MakePayments, Payer } from "./sql-payer.js";
import { insertSingles } from "./sql-payment-rows.js";
import { createSchema } from "./sql-schema.js";
import { queueOutputs, recordInputs, stageRange } from "./sql-staging.js";
import { runLocked } from "./sql-statements.js";
import { SqlStore } from "./sql-store.js";
import type { Staging } from "./store.js";

const POLL_INTERVAL_MS = 100;
const FAULT_RETRY_DELAY_MS = 1000;

export interface PaymentOptions extends RequestOptions {
  /** Receives each PayoutError `payment_refused` and each failure of the database. The payments go on after both. */
  onError: (error: Error) => void;
}

/** The payments and refunds that wait in the outbox. */
export interface Backlog {
  /** It includes `refusedCount`. */
  paymentCount: number;
  refusedCount: number;
  /** The time since the oldest one that is not refused was staged, or 0. */
  oldestAgeMs: number;
}

/**
 * A store whose settlements only queue the payments and refunds, which runPayments then passes to
 * the wallet in batches. runPayoutLoop writes a round to it in ranges, while it verifies the proofs.
 */
export class SqlOutbox extends SqlStore {
  readonly staging: Staging = {
    stageRange: (header, range) => stageRange(this.database, header, range),
    recordInputs: () => recordInputs(this.database),
  };

  /** It also opens the tables of a SqlStore. Once it has settled a round, workers of release 0.4.0 refuse them. */
  static override async open(database: SqlDatabase, applySettlement?: never): Promise<SqlOutbox> {
    check(applySettlement === undefined, "SqlOutbox.open takes no applySettlement: pass a function to runPayments");
    await runLocked(database, undefined, createSchema);
    return new SqlOutbox(database, async (tx, settlement) => {
      await queueOutputs(tx.query, settlement);
      await insertSingles(tx, { outputs: [], refunds: settlement.expired }, Date.now());
    });
  }

  /**
   * Calls `pay` for the batches of the outbox as they become payable. Any number of processes can run it.
   * It resolves once `signal` is aborted and the open transactions have ended.
   */
  async runPayments(pay: MakePayments, options: PaymentOptions): Promise<void> {
    check(typeof options?.onError === "function", "onError is required: log the errors that it receives");
    const { onError, signal } = options;
    const payer = new Payer(this.database, checkPayFunction(pay), onError, signal);
    async function pollOutbox(payAll: () => Promise<void>): Promise<void> {
      while (!signal?.aborted) {
        const delayMs = await payAll().then(() => POLL_INTERVAL_MS, (error: Error) => {
          if (!signal?.aborted) onError(error);
          return FAULT_RETRY_DELAY_MS;
        });
        await waitForTimeout(delayMs, signal).catch(() => undefined); // An abort only ends the wait.
      }
    }
    // The loops are separate, so that the search for refused payloads delays no range.
    await Promise.all([pollOutbox(() => payer.payRanges()), pollOutbox(() => payer.paySingles())]);
  }

  /**
   * Like runPayments, for a program that runs on a schedule. It resolves once it has offered each payment that is due
   * and that no other process holds, and throws a failure of the database. If `pay` has refused any payment,
   * it still makes the others, and then throws the first PayoutError `payment_refused`.
   */
  async payDue(pay: MakePayments, { signal }: RequestOptions = {}): Promise<void> {
    let firstRefusal: PayoutError | undefined;
    const payer = new Payer(this.database, checkPayFunction(pay), (refusal) => (firstRefusal ??= refusal), signal);
    await payer.payRanges();
    await payer.paySingles();
    if (firstRefusal) throw firstRefusal;
  }

  async getBacklog(): Promise<Backlog> {
    const [row] = await this.database.runTransaction((query) => query(`SELECT sum(payment_count) AS payment_count,
      count(*) FILTER (WHERE attempt_count > 0) AS refused_count,
      min(created_at) FILTER (WHERE attempt_count = 0) AS created_at
      FROM (SELECT output_count AS payment_count, 0 AS attempt_count, created_at FROM petrel_outbox_ranges
      WHERE is_committed = 1 UNION ALL SELECT 1, attempt_count, created_at FROM petrel_outbox) AS payments`));
    const oldestAgeMs = Math.max(Date.now() - Number(row.created_at ?? Infinity), 0);
    return { paymentCount: Number(row.payment_count ?? 0), refusedCount: Number(row.refused_count), oldestAgeMs };
  }

  override async formatMetrics(): Promise<string> {
    const { paymentCount, refusedCount, oldestAgeMs } = await this.getBacklog();
    const refusedHelp = "Payments and refunds in the outbox that the wallet has refused.";
    const ageHelp = "Age of the oldest payment or refund in the outbox that the wallet has not refused, or 0.";
    return [
      await super.formatMetrics(),
      formatGauge("outbox_payments", "Payments and refunds in the outbox, refused ones included.", paymentCount),
      formatGauge("outbox_refused_payments", refusedHelp, refusedCount),
      formatGauge("outbox_oldest_seconds", ageHelp, oldestAgeMs / 1000),
    ].join("");
  }
}

/** Any other value would make each payment count as refused. */
function checkPayFunction(pay: MakePayments): MakePayments {
  check(typeof pay === "function", `pay has the type ${typeof pay}, expected a function`);
  return pay;
}
