// The statements on petrel_withdrawals.
import type { SubmissionId } from "../protocol/index.js";
import { PayoutError } from "./errors.js";
import { readCharges } from "./sql-charge-rows.js";
import type { SqlRow } from "./sql-database.js";
import { PURGED_SUBMISSION_ID } from "./sql-purge.js";
import type { Transaction } from "./sql-statements.js";
import type { Charge } from "./store.js";

/**
 * Assigns the key of each charge to its submission, and refuses the charge
 * if an unexpired submission has the key. That refusal replaces any other.
 */
export async function claimWithdrawalKeys(
  tx: Transaction, charges: Charge[], refusals: Map<string, Error>,
): Promise<void> {
  // The update changes nothing, but locks and returns an existing row.
  const rows = await upsertKeys(tx, charges, "account = excluded.account RETURNING account, submission_id");
  const holderIds = new Map(rows.map((row) => [row.account, row.submission_id as SubmissionId]));
  const getHolderId = ({ account }: Charge): SubmissionId => holderIds.get(account) as SubmissionId;
  const contenders = charges.filter((charge) => charge.withdrawalKey && getHolderId(charge) !== charge.id);
  if (contenders.length === 0) return;
  const holders = await readCharges(tx, contenders.map(getHolderId));
  const successors: Charge[] = [];
  for (const charge of contenders) {
    const holderId = getHolderId(charge);
    const { status = "expired" } = holders.get(holderId) ?? {};
    const holder = holderId === PURGED_SUBMISSION_ID ? "it is published and purged" : `${holderId} is ${status}`;
    const message = `the withdrawal has another submission: ${holder}`;
    if (status === "expired") successors.push(charge);
    else refusals.set(charge.account, new PayoutError("repeated_withdrawal", message));
  }
  await upsertKeys(tx, successors, "submission_id = excluded.submission_id");
}

/** Deletes the keys that `charges` hold. */
export async function releaseWithdrawalKeys(tx: Transaction, charges: Charge[]): Promise<void> {
  await queryKeys(tx, charges, (selection) =>
    `DELETE FROM petrel_withdrawals WHERE (account, withdrawal_key, submission_id) IN (${selection})`);
}

function upsertKeys(tx: Transaction, charges: Charge[], assignment: string): Promise<SqlRow[]> {
  return queryKeys(tx, charges, (selection) => `INSERT INTO petrel_withdrawals ${selection}
    WHERE true ON CONFLICT (account, withdrawal_key) DO UPDATE SET ${assignment}`);
}

/** Runs a statement on the rows of those charges that have a key, in the order in which all transactions lock keys. */
async function queryKeys(
  { query, dialect }: Transaction, charges: Charge[], formatStatement: (selection: string) => string,
): Promise<SqlRow[]> {
  const rows = charges.flatMap(({ account, withdrawalKey, id }) =>
    withdrawalKey ? [[dialect.encodeText(account), dialect.encodeText(withdrawalKey), id]] : []);
  if (rows.length === 0) return [];
  rows.sort(([a], [b]) => (a < b ? -1 : 1));
  const columns = `${dialect.formatTextColumn(0)}, ${dialect.formatTextColumn(1)}, value->>2`;
  return query(formatStatement(`SELECT ${columns} FROM ${dialect.listedRows}`), [JSON.stringify(rows)]);
}
