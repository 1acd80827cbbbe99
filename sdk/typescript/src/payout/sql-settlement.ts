// The transaction that stores a settlement.
import type { Checkpoint } from "./checkpoint.js";
import { formatOutcomeUpdate, getId } from "./sql-charge-rows.js";
import type { SqlDatabase, SqlQuery, SqlValue } from "./sql-database.js";
import { throwAsBusy } from "./sql-faults.js";
import { recordRemainingInputs } from "./sql-staging.js";
import { executeInBatches, forceSqliteSync, readCheckpoint, runLocked, type Transaction } from "./sql-statements.js";
import type { Charge, Settle, Settlement } from "./store.js";

/** Makes the payments and refunds of a settlement, or queues them. */
export type WritePayments = (tx: Transaction, settlement: Settlement) => Promise<void>;

export async function commitSettlement(
  database: SqlDatabase, writePayments: WritePayments, settle: Settle, maxChargeCount: number | undefined,
): Promise<void> {
  const { lockStatements, beginBulkUpdate } = database.dialect;
  const refusal = await runLocked(database, lockStatements?.checkpoint, async (tx) => {
    const { query } = tx;
    if (beginBulkUpdate && maxChargeCount !== undefined) await query(beginBulkUpdate);
    // The inputs of a staged round are paid, but pending until they are recorded. None of them may expire.
    await recordRemainingInputs(tx);
    const stored = await readCheckpoint(query);
    async function computeSettlement(): Promise<{ settlement: Settlement } | { error: unknown }> {
      const pending = await (maxChargeCount === undefined
        ? listPendingCharges(query)
        : listDecidedCharges(query, stored, maxChargeCount));
      try {
        return { settlement: settle(stored, pending) };
      } catch (error) {
        return { error };
      }
    }
    let result = await computeSettlement();
    if ("settlement" in result && result.settlement.closesNetwork && lockStatements) {
      // No later round would refund a charge that is being added now, so wait for those.
      await query(lockStatements.charges);
      result = await computeSettlement();
    }
    if ("error" in result) {
      // As in waitForStandby. A repeated abandonNetwork takes its refusal for a success.
      await (lockStatements ? query("UPDATE petrel_checkpoint SET id = id") : forceSqliteSync(query));
      return result;
    }
    await writePayments(tx, result.settlement);
    await writeSettlement(tx, result.settlement); // It is last, because a repeated charge waits for the rows' locks.
    return undefined;
  }).catch(throwAsBusy);
  if (refusal) throw refusal.error;
}

async function listPendingCharges(query: SqlQuery, condition = "", values: SqlValue[] = []): Promise<Charge[]> {
  const statement = `SELECT submission_id, network_id, account FROM petrel_charges
    WHERE status = 'pending' ${condition}`;
  const rows = await query(statement, values);
  return rows.map((row) => ({ networkId: row.network_id, id: row.submission_id, account: row.account }) as Charge);
}

/** Returns the charges that PayoutStore.commit passes for `maxCount`. */
async function listDecidedCharges(
  query: SqlQuery, stored: Checkpoint | undefined, maxCount: number,
): Promise<Charge[]> {
  if (maxCount === 0 || !stored?.header) return [];
  const { network_id, round } = stored.header;
  const label = "CAST(substr(submission_id, 1, length(submission_id) - 65) AS BIGINT)";
  const condition = `AND network_id = $1 AND ${label} < $2 LIMIT $3`;
  const decided = await listPendingCharges(query, condition, [network_id, round, maxCount]);
  if (decided.length === maxCount) return decided;
  return decided.concat(await listPendingCharges(query, "AND network_id <> $1 LIMIT 1", [network_id]));
}

async function writeSettlement(tx: Transaction, settlement: Settlement): Promise<void> {
  const { query, dialect: { listedRows } } = tx;
  const { header, published, expired, skippedInputs = [], otherPublications, checkpoint } = settlement;
  await executeInBatches(query, formatOutcomeUpdate(tx), published, getId, "published", header?.round ?? 0);
  await executeInBatches(query, formatOutcomeUpdate(tx), expired, getId, "expired", 0);
  // A charge that was added meanwhile stays pending, so that a later settlement refunds it.
  await executeInBatches(
    query,
    `INSERT INTO petrel_charges SELECT value->>0, value->>1, '', 'expired', 0 FROM ${listedRows}
      WHERE true ON CONFLICT DO NOTHING`,
    skippedInputs, ({ id, networkId }) => [id, networkId],
  );
  // A submission without a charge gets a row with an empty account.
  await executeInBatches(
    query,
    `INSERT INTO petrel_charges SELECT value->>0, value->>1, '', 'published', CAST(value->>2 AS BIGINT)
      FROM ${listedRows} WHERE true ON CONFLICT (submission_id)
      DO UPDATE SET status = excluded.status, round = excluded.round WHERE petrel_charges.status = 'pending'`,
    otherPublications, ({ id, networkId, round }) => [id, networkId, round],
  );
  await query(
    "INSERT INTO petrel_checkpoint VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET checkpoint = excluded.checkpoint",
    [JSON.stringify(checkpoint)],
  );
}
