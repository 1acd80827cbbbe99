// Adds a group of charges in one transaction.
import type { SubmissionReference } from "../client/client.js";
import { check, parseSubmissionId } from "../protocol/index.js";
import { hex32 } from "../protocol/json.js";
import { describeUnreachableNetwork } from "./checkpoint.js";
import { PayoutError } from "./errors.js";
import { deleteCharges, getId, insertCharges, readCharges, waitForStandby } from "./sql-charge-rows.js";
import type { SqlDatabase, SqlQuery } from "./sql-database.js";
import { throwAsBusy } from "./sql-faults.js";
import { createExpiryError, findLabelRefusal } from "./sql-outcome.js";
import { createPurgedError, readPurgedLabels } from "./sql-purge.js";
import { forceSqliteSync, readCheckpoint, type Transaction } from "./sql-statements.js";
import { claimWithdrawalKeys, releaseWithdrawalKeys } from "./sql-withdrawal-keys.js";
import type { Charge } from "./store.js";

/** The errors of the refused charges, by account. */
export type Refusals = Map<string, Error>;

/**
 * Debits the accounts of `charges`, which are distinct, best with one statement. It returns an error for each account
 * that it has left unchanged, such as for insufficient funds. It must act only through `query`. If it throws,
 * it is called again with each half of the charges, so that the error reaches only the caller whose charge causes it.
 */
export type DebitAccounts<C extends Charge = Charge> =
  (query: SqlQuery, charges: C[]) => Promise<Refusals | undefined> | Promise<void>;

/** IDs are compared as text, so only the canonical form may be stored. */
export function parseReference({ networkId, id }: SubmissionReference): SubmissionReference {
  return { networkId: hex32.parse(networkId, "networkId"), id: parseSubmissionId(id) };
}

/** Returns a copy in canonical form, which keeps any other member. */
export function parseCharge<C extends Charge>(charge: C): C {
  const withdrawalKey = parseText(charge.withdrawalKey ?? "", "withdrawalKey");
  return { ...charge, ...parseReference(charge), account: parseText(charge.account, "account"), withdrawalKey };
}

/** The drivers store a lone surrogate as U+FFFD, so the text would come back changed. */
export function parseText(text: string, name: string): string {
  check(typeof text === "string" && !/\p{Surrogate}/u.test(text), `${name} must be a string without lone surrogates`);
  return text;
}

/** No network is closed while `update` runs. */
export function runChargeTransaction<T>(database: SqlDatabase, update: (tx: Transaction) => Promise<T>): Promise<T> {
  const { dialect } = database;
  return database.runTransaction(async (query) => {
    if (dialect.lockStatements) await query(dialect.lockStatements.chargesShared).catch(throwAsBusy);
    return update({ query, dialect });
  });
}

/**
 * Records and debits those charges that are new and acceptable. Their accounts must be distinct,
 * and so must their submissions. A refused charge leaves no row, and the commit makes its refusal durable too.
 */
export async function addCharges<C extends Charge>(
  tx: Transaction, charges: C[], debit: DebitAccounts<C>,
): Promise<Refusals> {
  const refusals: Refusals = new Map();
  // The rows precede the read of the checkpoint, so that getOutcome waits for this transaction.
  const insertedIds = await insertCharges(tx, charges);
  const inserted = charges.filter(({ id }) => insertedIds.has(id));
  await checkRepeatedCharges(tx, charges.filter(({ id }) => !insertedIds.has(id)), refusals);
  if (inserted.length === 0) return refusals;
  await checkLabels(tx, inserted, refusals);
  await claimWithdrawalKeys(tx, inserted, refusals);
  await debitCharges(tx.query, inserted.filter(({ account }) => !refusals.has(account)), debit, refusals);
  const refused = inserted.filter(({ account }) => refusals.has(account));
  if (refused.length > 0) await deleteCharges(tx, refused.map(getId));
  await releaseWithdrawalKeys(tx, refused);
  return refusals;
}

async function checkRepeatedCharges(tx: Transaction, charges: Charge[], refusals: Refusals): Promise<void> {
  if (charges.length === 0) return;
  await (tx.dialect.lockStatements ? waitForStandby(tx) : forceSqliteSync(tx.query));
  const storedById = await readCharges(tx, charges.map(getId));
  for (const { id, account } of charges) {
    const stored = storedById.get(id);
    if (!stored) refusals.set(account, createPurgedError()); // A purge has deleted the row since the insertion.
    else if (stored.status === "expired") refusals.set(account, createExpiryError());
    else if (stored.account !== account) {
      refusals.set(account, new PayoutError("other_account", "the submission belongs to another account"));
    }
  }
}

/** Refuses the new charges that no later settlement can publish. */
async function checkLabels({ query }: Transaction, charges: Charge[], refusals: Refusals): Promise<void> {
  const [checkpoint, now] = [await readCheckpoint(query), Date.now()];
  for (const charge of charges) {
    const finding = describeUnreachableNetwork(checkpoint, charge.networkId, now);
    const refusal = findLabelRefusal(checkpoint, charge) ?? (finding && new PayoutError("wrong_network", finding));
    if (refusal) refusals.set(charge.account, refusal);
  }
  const late = charges.filter(({ account }) => (refusals.get(account) as PayoutError | undefined)?.code === "expired");
  if (late.length === 0) return;
  const purgedLabels = await readPurgedLabels(query);
  for (const charge of late) if (purgedLabels.isPurged(charge)) refusals.set(charge.account, createPurgedError());
}

/** A refusal that it misread would release a signature without a debit, so any other result is an error. */
async function debitCharges<C extends Charge>(
  query: SqlQuery, charges: C[], debit: DebitAccounts<C>, refusals: Refusals,
): Promise<void> {
  if (charges.length === 0) return;
  const result = await debit(query, charges.map((charge) => ({ ...charge })));
  if (result === undefined) return;
  check(result instanceof Map, "debit must resolve to undefined, or to a Map from each refused account to its Error");
  const accounts = new Set(charges.map(({ account }) => account));
  for (const [account, refusal] of result) {
    check(accounts.has(account), "a key of the Map of debit is not the account of one of its charges");
    check(refusal instanceof Error, "a value of the Map of debit is not an Error");
    refusals.set(account, refusal);
  }
}
