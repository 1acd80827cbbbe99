// Transactions on SQLite and PostgreSQL. No driver is imported: the caller passes its own connection.
import { POSTGRESQL, type SqlDialect, SQLITE } from "./sql-dialect.js";

/** Only PostgreSQL takes an array. */
export type SqlValue = string | number | bigint | Uint8Array | null | readonly SqlValue[];
export type SqlRow = Record<string, unknown>;

/** Runs one statement of a transaction, with `values` for $1, $2 and so on, and returns its rows. After a failed statement, it runs only ROLLBACK TO. */
export type SqlQuery = (statement: string, values?: SqlValue[]) => Promise<SqlRow[]>;

/** A result of wrapSqlite or wrapPostgres. */
export interface SqlDatabase {
  /** Commits the statements of `update` unless it throws or one of them fails. */
  runTransaction<T>(update: (query: SqlQuery) => Promise<T>): Promise<T>;
  readonly dialect: SqlDialect;
}

const SAVEPOINT_ROLLBACK_PATTERN = /^(\s|--[^\n]*\n|\/\*[^*]*\*+([^/*][^*]*\*+)*\/)*ROLLBACK\s+((TRANSACTION|WORK)\s+)?TO\s/i;
const KEEPALIVE_DELAY_MS = 30_000;
const SQLITE_BUSY = 5;
const SQLITE_LOCK_TIMEOUT_MS = 60_000;
const SQLITE_POLL_INTERVAL_MS = 5;

/**
 * Calls `update` with a query that runs one statement at a time, and none after a failed one or after the end of `update`. Either
 * could be committed on its own, because the transaction may be over: SQLite rolls it back by itself after errors such as a full disk.
 * Settles once no statement is running, and throws the first failure even if `update` ignores it.
 */
export async function runGuarded<T>(execute: SqlQuery, update: (query: SqlQuery) => Promise<T>): Promise<T> {
  let failure: { error: unknown } | undefined;
  let lateStatementError: Error | undefined;
  let hasEnded = false;
  let lastStatement: Promise<unknown> = Promise.resolve();
  const runStatement: SqlQuery = async (statement, values) => {
    // A full rollback deletes all savepoints, so a ROLLBACK TO that succeeds proves that the transaction is still open.
    if (failure && !SAVEPOINT_ROLLBACK_PATTERN.test(statement)) throw failure.error;
    try {
      const rows = await execute(statement, values);
      failure = undefined;
      return rows;
    } catch (error) {
      failure ??= { error };
      throw failure.error;
    }
  };
  let result: T;
  try {
    result = await update((statement, values) => {
      if (hasEnded) return Promise.reject((lateStatementError ??= new Error("query was called after its callback had ended; await every statement in the callback")));
      const rows = lastStatement.then(() => runStatement(statement, values));
      lastStatement = rows.catch(ignoreError);
      return rows;
    });
  } finally {
    hasEnded = true;
    await lastStatement;
  }
  if (failure) throw failure.error;
  if (lateStatementError) throw lateStatementError;
  return result;
}

interface SqliteConnection {
  exec(statements: string): unknown;
  prepare(statement: string): { all(values: Record<string, unknown>): SqlRow[] };
}

/** Polls for the write lock. SQLite's own wait blocks the event loop, which another connection of this process may need to release the lock. */
async function beginSqliteTransaction(connection: SqliteConnection): Promise<void> {
  await new Promise((resolve) => setImmediate(resolve)); // The caller of the previous transaction resumes first, and may write through another connection.
  const deadline = performance.now() + SQLITE_LOCK_TIMEOUT_MS;
  for (;;) {
    try {
      connection.exec("PRAGMA busy_timeout = 0; BEGIN IMMEDIATE");
      return;
    } catch (error) {
      const { errcode = 0 } = error as { errcode?: number };
      if ((errcode & 0xff) !== SQLITE_BUSY || performance.now() > deadline) throw error;
    } finally {
      connection.exec(`PRAGMA busy_timeout = ${SQLITE_LOCK_TIMEOUT_MS}`);
    }
    await new Promise((resolve) => setTimeout(resolve, SQLITE_POLL_INTERVAL_MS));
  }
}

/** `connection` is a DatabaseSync of "node:sqlite". Use it only through the result, because any other statement could become part of an open transaction. */
export function wrapSqlite(connection: SqliteConnection): SqlDatabase {
  connection.exec(`PRAGMA busy_timeout = ${SQLITE_LOCK_TIMEOUT_MS}; PRAGMA synchronous = EXTRA`);
  const execute: SqlQuery = async (statement, values = []) => connection.prepare(statement).all(Object.fromEntries(values.map((value, index) => [index + 1, value])));
  async function runExclusively<T>(update: (query: SqlQuery) => Promise<T>): Promise<T> {
    await beginSqliteTransaction(connection);
    try {
      const result = await runGuarded(execute, update);
      connection.exec("COMMIT");
      return result;
    } catch (error) {
      try {
        connection.exec("ROLLBACK");
      } catch {
        // After some errors, such as a full disk, SQLite has already rolled back.
      }
      throw error;
    }
  }
  let lastTransaction: Promise<unknown> = Promise.resolve();
  return {
    dialect: SQLITE,
    runTransaction(update) {
      const transaction = lastTransaction.then(() => runExclusively(update));
      lastTransaction = transaction.catch(ignoreError);
      return transaction;
    },
  };
}

interface KeepAliveSocket {
  setKeepAlive?(isEnabled: boolean, delayMs: number): unknown;
}

interface PostgresPool {
  options?: { keepAlive?: boolean };
  on(event: "error", listener: () => void): unknown;
  connect(): Promise<{
    query(statement: string, values?: SqlValue[]): Promise<{ rows: SqlRow[]; command: string }>;
    on(event: "error", listener: () => void): unknown;
    off(event: "error", listener: () => void): unknown;
    release(shouldDestroy: boolean): void;
    connection?: { stream?: object };
  }>;
}

/**
 * Each statement must see what was committed before a lock was granted. The settings make the commit durable and bound each
 * wait, but keep the timeouts that the wallet has set. Those of TCP release the locks of a host that has failed after a minute.
 */
const BEGIN_POSTGRES_TRANSACTION = `BEGIN ISOLATION LEVEL READ COMMITTED; SELECT set_config(name, value, true) FROM (VALUES
  ('synchronous_commit', 'on', '^(off|local)$'), ('lock_timeout', '1min', '^0$'), ('idle_in_transaction_session_timeout', '1min', '^0$'),
  ('tcp_keepalives_idle', '30', ''), ('tcp_keepalives_interval', '10', ''), ('tcp_keepalives_count', '3', ''), ('tcp_user_timeout', '1min', '')
  ) AS settings (name, value, replaced_pattern) WHERE current_setting(name, true) ~ replaced_pattern`;

/** `pool` is a Pool of the package "pg". */
export function wrapPostgres(pool: PostgresPool): SqlDatabase {
  pool.on("error", ignoreError); // The pool has dropped the idle connection that failed. Without a listener, the event ends the process.
  return {
    dialect: POSTGRESQL,
    async runTransaction(update) {
      const connection = await pool.connect();
      connection.on("error", ignoreError); // A lost connection also fails the next query.
      // Without probes, a query waits for ever for a host that has failed.
      if (!pool.options?.keepAlive) (connection.connection?.stream as KeepAliveSocket | undefined)?.setKeepAlive?.(true, KEEPALIVE_DELAY_MS);
      let isBroken = false;
      try {
        await connection.query(BEGIN_POSTGRES_TRANSACTION);
        const result = await runGuarded(async (statement, values) => (await connection.query(statement, values)).rows, update);
        if ((await connection.query("COMMIT")).command !== "COMMIT") throw new Error("PostgreSQL rolled the transaction back, because one of its statements failed");
        return result;
      } catch (error) {
        await connection.query("ROLLBACK").catch(() => (isBroken = true));
        throw error;
      } finally {
        connection.release(isBroken);
        connection.off("error", ignoreError);
      }
    },
  };
}

function ignoreError(): void {}
