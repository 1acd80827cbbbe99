// The statements on petrel_charges that several kinds of transaction use.
import type { SubmissionId } from "../protocol/index.js";
import { encodeList, IS_UNDECIDED, type Transaction } from "./sql-statements.js";
import type { Charge } from "./store.js";

/** The state of a submission by the rounds that the store has consumed. */
export interface Outcome {
  /** `unknown` is a submission that has no charge but can still get one. `published` and `expired` are final. */
  status: "unknown" | "pending" | "published" | "expired";
  /** The round that published the submission, or 0. */
  round: number;
}

export interface StoredCharge extends Outcome {
  account: string;
}

export const getId = ({ id }: { id: SubmissionId }): SubmissionId => id;

/**
 * Returns the IDs of the charges that are new. It waits for any other transaction that has inserted
 * one of the submissions. All transactions insert in one order, so that those waits form no cycle.
 */
export async function insertCharges({ query, dialect }: Transaction, charges: Charge[]): Promise<Set<SubmissionId>> {
  // A longer ID has a higher label.
  const sorted = charges.toSorted((a, b) => a.id.length - b.id.length || (a.id < b.id ? -1 : 1));
  const rows = await query(
    `INSERT INTO petrel_charges SELECT value->>0, value->>1, ${dialect.formatTextColumn(2)}, 'pending', 0
      FROM ${dialect.listedRows} WHERE true ON CONFLICT DO NOTHING RETURNING submission_id`,
    [encodeList(sorted, ({ id, networkId, account }) => [id, networkId, dialect.encodeText(account)])],
  );
  return new Set(rows.map((row) => row.submission_id as SubmissionId));
}

export async function deleteCharges({ query, dialect }: Transaction, ids: SubmissionId[]): Promise<void> {
  await query(`DELETE FROM petrel_charges WHERE submission_id ${dialect.isListed}`, [JSON.stringify(ids)]);
}

export async function readCharges(tx: Transaction, ids: SubmissionId[]): Promise<Map<SubmissionId, StoredCharge>> {
  const rows = await tx.query(
    `SELECT submission_id, account, status, round FROM petrel_charges WHERE submission_id ${tx.dialect.isListed}`,
    [JSON.stringify(ids)],
  );
  return new Map(rows.map(({ submission_id, account, status, round }) =>
    [submission_id as SubmissionId, { account, status, round: Number(round) } as StoredCharge]));
}

/** Returns the statement that gives the pending charges of the list $1 the status $2 and the round $3. */
export function formatOutcomeUpdate({ dialect }: Transaction): string {
  return `UPDATE petrel_charges SET status = $2, round = $3
    WHERE submission_id ${dialect.isListed} AND ${IS_UNDECIDED}`;
}

/**
 * In PostgreSQL, a row can be visible before a synchronous standby has it, and only a transaction that
 * writes waits for the standby. The row is temporary, because a lock on a real charge would block the worker.
 */
export async function waitForStandby({ query, dialect }: Transaction): Promise<void> {
  if (!dialect.lockStatements) return;
  await query("INSERT INTO petrel_charges VALUES ('sync-' || txid_current(), '', '', 'expired', 0)");
  await query("DELETE FROM petrel_charges WHERE submission_id = 'sync-' || txid_current()");
}
