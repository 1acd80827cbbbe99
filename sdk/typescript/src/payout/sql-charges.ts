// The statements on petrel_charges and petrel_withdrawals.
import type { SubmissionReference } from "../client/client.js";
import type { SqlQuery } from "./sql-database.js";
import type { Charge, Publication } from "./store.js";

/** The number of charges in one statement. */
const UPDATE_BATCH_SIZE = 1000;

/** The state of a submission by the rounds that the store has consumed. */
export interface Outcome {
  /** `unknown` is a submission that has no charge but can still get one. `published` and `expired` are final. */
  status: "unknown" | "pending" | "published" | "expired";
  /** The round that published the submission, or 0. */
  round: number;
}

export async function listPendingCharges(query: SqlQuery): Promise<Charge[]> {
  const rows = await query("SELECT submission_id, network_id, account FROM petrel_charges WHERE status = 'pending'");
  return rows.map((row) => ({ networkId: row.network_id, id: row.submission_id, account: row.account }) as Charge);
}

/** Reports whether the charge is new. It waits for any other transaction that has inserted the same submission. */
export async function insertCharge(query: SqlQuery, { networkId, id, account }: Charge): Promise<boolean> {
  return (await query("INSERT INTO petrel_charges VALUES ($1, $2, $3, 'pending', 0) ON CONFLICT DO NOTHING RETURNING account", [id, networkId, account])).length > 0;
}

export async function deleteCharge(query: SqlQuery, { id }: SubmissionReference): Promise<void> {
  await query("DELETE FROM petrel_charges WHERE submission_id = $1", [id]);
}

export async function readCharge(query: SqlQuery, { id }: SubmissionReference): Promise<{ account?: string; outcome: Outcome }> {
  const [row = { status: "unknown", round: 0 }] = await query("SELECT account, status, round FROM petrel_charges WHERE submission_id = $1", [id]);
  return { account: row.account as string | undefined, outcome: { status: row.status as Outcome["status"], round: Number(row.round) } };
}

/** Assigns `withdrawalKey` to the submission `id`, or describes the unexpired submission that has it. */
export async function claimWithdrawalKey(query: SqlQuery, { id, account, withdrawalKey }: Charge): Promise<string | undefined> {
  if (!withdrawalKey) return undefined;
  const [{ submission_id: holderId }] = await query(
    "INSERT INTO petrel_withdrawals VALUES ($1, $2, $3) ON CONFLICT (account, withdrawal_key) DO UPDATE SET account = excluded.account RETURNING submission_id",
    [account, withdrawalKey, id],
  );
  if (holderId === id) return undefined;
  const [holder] = await query("SELECT status FROM petrel_charges WHERE submission_id = $1 AND status <> 'expired'", [holderId as string]);
  if (holder) return `${holderId} is ${holder.status}`;
  await query("UPDATE petrel_withdrawals SET submission_id = $1 WHERE account = $2 AND withdrawal_key = $3", [id, account, withdrawalKey]);
  return undefined;
}

export async function writeOutcome(query: SqlQuery, charges: Charge[], { status, round }: Outcome): Promise<void> {
  for (let start = 0; start < charges.length; start += UPDATE_BATCH_SIZE) {
    const ids = charges.slice(start, start + UPDATE_BATCH_SIZE).map(({ id }) => id);
    await query(`UPDATE petrel_charges SET status = $1, round = $2 WHERE submission_id IN (${ids.map((_, index) => `$${index + 3}`).join()})`, [status, round, ...ids]);
  }
}

/** Gives a submission without a charge a row with an empty account. */
export async function writePublications(query: SqlQuery, publications: Publication[]): Promise<void> {
  for (let start = 0; start < publications.length; start += UPDATE_BATCH_SIZE) {
    const batch = publications.slice(start, start + UPDATE_BATCH_SIZE);
    const rows = batch.map((_, index) => `($${3 * index + 1}, $${3 * index + 2}, '', 'published', $${3 * index + 3})`);
    await query(
      `INSERT INTO petrel_charges VALUES ${rows.join()} ON CONFLICT (submission_id) DO UPDATE SET status = excluded.status, round = excluded.round WHERE petrel_charges.status = 'pending'`,
      batch.flatMap(({ id, networkId, round }) => [id, networkId, round]),
    );
  }
}

/** Leaves a charge that was added meanwhile pending, so that a later settlement refunds it. */
export async function writeSkippedInputs(query: SqlQuery, inputs: SubmissionReference[]): Promise<void> {
  for (let start = 0; start < inputs.length; start += UPDATE_BATCH_SIZE) {
    const batch = inputs.slice(start, start + UPDATE_BATCH_SIZE);
    const rows = batch.map((_, index) => `($${2 * index + 1}, $${2 * index + 2}, '', 'expired', 0)`);
    await query(`INSERT INTO petrel_charges VALUES ${rows.join()} ON CONFLICT DO NOTHING`, batch.flatMap(({ id, networkId }) => [id, networkId]));
  }
}
