// What the store's statements share.
import type { Checkpoint } from "./checkpoint.js";
import { splitIntoBatches } from "./ranges.js";
import type { SqlDatabase, SqlQuery, SqlValue } from "./sql-database.js";
import type { SqlDialect } from "./sql-dialect.js";
import { throwAsBusy } from "./sql-faults.js";

/**
 * Selects the pending rows of petrel_charges without the use of their index,
 * which a planner with outdated statistics would prefer to the primary key.
 */
export const IS_UNDECIDED = "status <> 'published' AND status <> 'expired'";

export interface Transaction {
  query: SqlQuery;
  dialect: SqlDialect;
}

/** Calls `update` in a transaction that begins with `firstStatement`. */
export function runLocked<T>(
  database: SqlDatabase, firstStatement: string | undefined, update: (tx: Transaction) => Promise<T>,
): Promise<T> {
  return database.runTransaction(async (query) => {
    if (firstStatement) await query(firstStatement);
    return update({ query, dialect: database.dialect });
  });
}

/** Runs a transaction of the worker that has no statement of the wallet. */
export function runBulkUpdate<T>(database: SqlDatabase, update: (tx: Transaction) => Promise<T>): Promise<T> {
  return runLocked(database, database.dialect.beginBulkUpdate, update).catch(throwAsBusy);
}

/** Runs `statement` for each part of `items`, whose encodings are the list $1. */
export async function executeInBatches<T>(
  query: SqlQuery, statement: string, items: T[], encodeItem: (item: T) => unknown, ...otherValues: SqlValue[]
): Promise<void> {
  for (const batch of splitIntoBatches(items)) await query(statement, [encodeList(batch, encodeItem), ...otherValues]);
}

/** Returns the value for `isListed` or `listedRows` of a dialect. */
export function encodeList<T>(items: T[], encodeItem: (item: T) => unknown): string {
  return JSON.stringify(items.map(encodeItem));
}

export async function readCheckpoint(query: SqlQuery): Promise<Checkpoint | undefined> {
  const [row] = await query("SELECT checkpoint FROM petrel_checkpoint");
  return row && JSON.parse(row.checkpoint as string);
}

/**
 * Changes a page but no data. A killed process can leave a commit that is visible
 * but not synced, and a call that repeats it syncs the file only if it writes.
 */
export async function forceSqliteSync(query: SqlQuery): Promise<void> {
  await query("INSERT INTO petrel_checkpoint VALUES (0, '')");
  await query("DELETE FROM petrel_checkpoint WHERE id = 0");
}
