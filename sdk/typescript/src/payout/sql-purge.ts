// Deletes settled charges. journal/payout-outbox.md says why no outcome becomes wrong.
import type { SubmissionReference } from "../client/client.js";
import { RANGE_SIZE } from "../client/follow.js";
import { getLabel, type Hex, type SubmissionId, ZERO_HASH } from "../protocol/index.js";
import { PayoutError } from "./errors.js";
import { deleteCharges } from "./sql-charge-rows.js";
import type { SqlDatabase, SqlQuery, SqlRow } from "./sql-database.js";
import { executeInBatches, readCheckpoint, runBulkUpdate, type Transaction } from "./sql-statements.js";

/**
 * Names a permanent, published row of petrel_charges. It holds the withdrawal
 * keys of the published charges that are purged. No submission has the label 0.
 */
export const PURGED_SUBMISSION_ID = `0-${ZERO_HASH}`;

interface PurgedLabels {
  /** Returns the highest label of a network whose charges can be deleted, or 0. */
  getLastLabel(networkId: Hex): number;
  isPurged(reference: SubmissionReference): boolean;
}

export function createPurgedError(): PayoutError {
  return new PayoutError("purged", "the charges of the submission's label are purged, so its outcome is not known");
}

/** It must follow the statement that has found no charge, because a purge can commit between the two. */
export async function readPurgedLabels(query: SqlQuery): Promise<PurgedLabels> {
  const rows = await query("SELECT network_id, label FROM petrel_purged_labels");
  const getLastLabel = (networkId: Hex): number => Number(rows.find((row) => row.network_id === networkId)?.label ?? 0);
  return { getLastLabel, isPurged: ({ networkId, id }) => getLabel(id) <= getLastLabel(networkId) };
}

export async function purgeCharges(database: SqlDatabase, retentionMs: number, signal?: AbortSignal): Promise<number> {
  const [dueRows, purgedLabels] = await runBulkUpdate(database, async ({ query }) => {
    const now = Date.now();
    await noteDecidedLabels(query, now);
    const rows = await query(
      "SELECT network_id, max(label) AS label FROM petrel_decided_labels WHERE decided_at <= $1 GROUP BY network_id",
      [Math.floor(Math.max(now - retentionMs, -1))],
    );
    return [rows, await readPurgedLabels(query)] as const;
  });
  let deletedCount = 0;
  for (const row of dueRows) {
    const [networkId, lastLabel] = [row.network_id as Hex, Number(row.label)];
    // The purge of the last purged label can have been interrupted.
    for (let label = Math.max(purgedLabels.getLastLabel(networkId), 1); label <= lastLabel; label++) {
      let ids: SubmissionId[] = [];
      do {
        signal?.throwIfAborted();
        ids = await runBulkUpdate(database, (tx) => purgeBatch(tx, networkId, label, ids.at(-1)));
        deletedCount += ids.length;
      } while (ids.length === RANGE_SIZE);
    }
    await runBulkUpdate(database, ({ query }) =>
      query("DELETE FROM petrel_decided_labels WHERE network_id = $1 AND label <= $2", [networkId, lastLabel]));
  }
  return deletedCount;
}

/** Stores the time at which each network's highest decided label was first seen. */
async function noteDecidedLabels(query: SqlQuery, now: number): Promise<void> {
  const { header, closed = {} } = (await readCheckpoint(query)) ?? {};
  const labels = new Map(Object.entries(closed).map(([id, closure]) => [id, (closure?.last_round ?? 0) + 1]));
  if (header) labels.set(header.network_id, header.round - 1);
  for (const [networkId, label] of [...labels].sort(([a], [b]) => (a < b ? -1 : 1))) {
    await query("INSERT INTO petrel_decided_labels VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
      [networkId, label, now]);
  }
}

/** Deletes up to RANGE_SIZE settled charges of `label` that follow `previousId`, and returns their IDs in order. */
async function purgeBatch(
  tx: Transaction, networkId: Hex, label: number, previousId = `${label}-`,
): Promise<SubmissionId[]> {
  // This row's lock also excludes other purges of the network.
  await tx.query(`INSERT INTO petrel_purged_labels VALUES ($1, $2) ON CONFLICT (network_id)
    DO UPDATE SET label = excluded.label WHERE petrel_purged_labels.label < excluded.label`, [networkId, label]);
  // The bounds select the index's range. The pattern is needed for a collation that ignores the hyphen.
  const rows = await tx.query(`SELECT submission_id, account, status FROM petrel_charges
    WHERE submission_id > $1 AND submission_id < $2 AND submission_id LIKE $3
    AND network_id = $4 AND status <> 'pending'
    ORDER BY submission_id LIMIT ${RANGE_SIZE}`, [previousId, `${label}-z`, `${label}-%`, networkId]);
  const ids = rows.map((row) => row.submission_id as SubmissionId);
  if (ids.length > 0) {
    await detachWithdrawalKeys(tx, rows);
    await deleteCharges(tx, ids);
  }
  return ids;
}

/** Deletes the keys of the expired charges, and moves those of the published ones to PURGED_SUBMISSION_ID. */
async function detachWithdrawalKeys({ query, dialect }: Transaction, charges: SqlRow[]): Promise<void> {
  await query("INSERT INTO petrel_charges VALUES ($1, '', '', 'published', 0) ON CONFLICT DO NOTHING",
    [PURGED_SUBMISSION_ID]);
  const selectCharges = (status: string): SqlRow[] => charges.filter((charge) => charge.status === status);
  const encodeHolder = (charge: SqlRow): unknown[] =>
    [dialect.encodeText(charge.account as string), charge.submission_id];
  // This reads the keys of each account once. IS TRUE makes the second list a hashed filter instead of a join.
  const isHeld = `account IN (SELECT ${dialect.formatTextColumn(0)} FROM ${dialect.listedRows})
    AND (submission_id IN (SELECT value->>1 FROM ${dialect.listedRows})) IS TRUE`;
  await executeInBatches(query, `DELETE FROM petrel_withdrawals WHERE ${isHeld}`,
    selectCharges("expired"), encodeHolder);
  await executeInBatches(query, `UPDATE petrel_withdrawals SET submission_id = $2 WHERE ${isHeld}`,
    selectCharges("published"), encodeHolder, PURGED_SUBMISSION_ID);
}
