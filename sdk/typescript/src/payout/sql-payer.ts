// Passes the outbox to the wallet's function. A payment leaves the outbox in the transaction of that function.
import { RANGE_SIZE } from "../client/follow.js";
import { runConcurrently } from "./concurrent.js";
import { PayoutError } from "./errors.js";
import { splitInHalf } from "./ranges.js";
import type { SqlDatabase, SqlQuery, SqlRow, SqlValue } from "./sql-database.js";
import { formatRefusal } from "./sql-faults.js";
import { decodeRanges, decodeSingles, insertSingles, type Payments } from "./sql-payment-rows.js";
import { RANGE_KEY } from "./sql-schema.js";
import { getRangeKey, IS_COMMITTED_RANGE } from "./sql-staging.js";
import { encodeList, runLocked } from "./sql-statements.js";

/** A refused payment is due again after 2^attempts seconds, but at most after this time. */
const MAX_RETRY_DELAY_MS = 600_000;

/**
 * Makes all of `payments`, which leave the outbox when the transaction of `query` commits. It is called concurrently.
 * Whatever it does outside `query` can be repeated, and needs an idempotency key: the `id` of the output or refund.
 *
 * If it throws, it is called with parts of the batch, until the payments that it refuses are isolated.
 * Those stay in the table petrel_outbox with their errors, and are offered again later.
 * After the PayoutError `payments_suspended`, the batch is not split, and is offered again after a second.
 */
export type MakePayments = (query: SqlQuery, payments: Payments) => Promise<unknown>;

interface BatchResult {
  rows: SqlRow[];
  /** Any failure of the wallet's function or of the commit. One recipient can cause even a lock timeout. */
  refusal?: { error: unknown };
}

/** One call of runPayments or payDue. */
export class Payer {
  constructor(
    private readonly database: SqlDatabase,
    private readonly pay: MakePayments,
    private readonly onRefusal: (error: PayoutError) => void,
    private readonly signal: AbortSignal | undefined,
  ) {}

  /** Pays the committed ranges. An idle outbox costs one transaction. */
  async payRanges(): Promise<void> {
    const hasRanges = await this.#payFirstRange();
    await runConcurrently(hasRanges ? this.database.dialect.paymentConcurrency : 0, async (failure) => {
      for (let isTaken = true; isTaken && !failure.aborted; ) isTaken = await this.#payFirstRange();
    });
  }

  /** Pays the rows of petrel_outbox that are due at its start, first those with the fewest attempts. */
  async paySingles(): Promise<void> {
    const now = Date.now();
    const condition = `id IN (SELECT id FROM petrel_outbox WHERE due_at <= $1
      ORDER BY attempt_count, due_at LIMIT ${RANGE_SIZE} ${this.database.dialect.skipLockedRows})`;
    for (let isTaken = true; isTaken; ) isTaken = await this.#paySelectedSingles(condition, now);
  }

  /** Passes the rows that `deletion` returns to the wallet, in the same transaction. */
  async #payBatch(
    deletion: string, values: SqlValue[], decodeRows: (rows: SqlRow[]) => Payments,
  ): Promise<BatchResult> {
    this.signal?.throwIfAborted();
    const { pay } = this;
    let rows: SqlRow[] = [];
    try {
      await this.database.runTransaction(async (query) => {
        rows = await query(deletion, values);
        if (rows.length > 0) await pay(query, decodeRows(rows));
      });
      return { rows };
    } catch (error) {
      const isSuspended = error instanceof PayoutError && error.code === "payments_suspended";
      if (rows.length === 0 || isSuspended || this.signal?.aborted) throw error;
      return { rows, refusal: { error } };
    }
  }

  /**
   * Pays the first range that no other transaction holds, and reports whether
   * there was one. After a refusal, it splits the range into single payments.
   */
  async #payFirstRange(): Promise<boolean> {
    const formatDeletion = (condition: string): string =>
      `DELETE FROM petrel_outbox_ranges WHERE ${condition} RETURNING ${RANGE_KEY}, network_id, created_at, payloads`;
    const isFirst = `(${RANGE_KEY}) = (SELECT ${RANGE_KEY} FROM petrel_outbox_ranges WHERE is_committed = 1
      ORDER BY ${RANGE_KEY} LIMIT 1 ${this.database.dialect.skipLockedRows})`;
    const { rows, refusal } = await this.#payBatch(formatDeletion(isFirst), [], decodeRanges);
    if (refusal) {
      await runLocked(this.database, undefined, async (tx) => {
        const [row] = await tx.query(formatDeletion(IS_COMMITTED_RANGE), getRangeKey(rows[0]));
        if (row) await insertSingles(tx, decodeRanges([row]), Number(row.created_at));
      });
    }
    return rows.length > 0;
  }

  /** Reports whether a row matched `condition`. It bisects a refused batch, and postpones a refused row. */
  async #paySelectedSingles(condition: string, value: SqlValue): Promise<boolean> {
    const deletion = `DELETE FROM petrel_outbox WHERE ${condition}
      RETURNING id, attempt_count, network_id, account, round, header_hash, output_index, payload`;
    const { rows, refusal } = await this.#payBatch(deletion, [value], decodeSingles);
    if (refusal && rows.length === 1) await this.#postponePayment(rows[0], refusal.error);
    for (const half of refusal && rows.length > 1 ? splitInHalf(rows) : []) {
      await this.#paySelectedSingles(`id ${this.database.dialect.isListed}`, encodeList(half, ({ id }) => id));
    }
    return rows.length > 0;
  }

  async #postponePayment({ id, attempt_count }: SqlRow, cause: unknown): Promise<void> {
    const attemptCount = Number(attempt_count) + 1;
    const dueTime = Date.now() + Math.min(1000 * 2 ** attemptCount, MAX_RETRY_DELAY_MS);
    const text = formatRefusal(cause);
    await this.database.runTransaction((query) => query(
      "UPDATE petrel_outbox SET attempt_count = $2, due_at = $3, error = $4 WHERE id = $1",
      [id as string, attemptCount, dueTime, text],
    ));
    const message = `the payment stays in the outbox: attempt ${attemptCount} of ${id}: ${text}`;
    this.onRefusal(new PayoutError("payment_refused", message, { cause }));
  }
}
