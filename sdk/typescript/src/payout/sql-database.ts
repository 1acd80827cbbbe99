// Transactions on SQLite and PostgreSQL. No driver is imported: the caller passes its own connection.

export type SqlValue = string | number | bigint | Uint8Array | null;
export type SqlRow = Record<string, unknown>;

/** Runs one statement of a transaction, with `values` for $1, $2 and so on, and returns its rows. */
export type SqlQuery = (statement: string, values?: SqlValue[]) => Promise<SqlRow[]>;

/** A result of wrapSqlite or wrapPostgres. */
export interface SqlDatabase {
  /** Commits the statements of `update` unless it throws. */
  runTransaction<T>(update: (query: SqlQuery) => Promise<T>): Promise<T>;
  /** Absent if transactions never overlap. `charges` follows `checkpoint`, and excludes `chargesShared`. */
  lockStatements?: Record<"schema" | "checkpoint" | "chargesShared" | "charges", string>;
}

interface SqliteConnection {
  exec(statements: string): unknown;
  prepare(statement: string): { all(values: Record<string, SqlValue>): SqlRow[] };
}

/** `connection` is a DatabaseSync of "node:sqlite". Use it only through the result, because any other statement could become part of an open transaction. */
export function wrapSqlite(connection: SqliteConnection): SqlDatabase {
  connection.exec("PRAGMA busy_timeout = 60000; PRAGMA synchronous = EXTRA");
  async function runExclusively<T>(update: (query: SqlQuery) => Promise<T>): Promise<T> {
    connection.exec("BEGIN IMMEDIATE");
    try {
      const result = await update(async (statement, values = []) => connection.prepare(statement).all(Object.fromEntries(values.map((value, index) => [index + 1, value]))));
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
    runTransaction(update) {
      const transaction = lastTransaction.then(() => runExclusively(update));
      lastTransaction = transaction.catch(ignoreError);
      return transaction;
    },
  };
}

interface PostgresPool {
  connect(): Promise<{
    query(statement: string, values?: SqlValue[]): Promise<{ rows: SqlRow[]; command: string }>;
    on(event: "error", listener: () => void): unknown;
    off(event: "error", listener: () => void): unknown;
    release(shouldDestroy: boolean): void;
  }>;
}

/** `pool` is a Pool of the package "pg". */
export function wrapPostgres(pool: PostgresPool): SqlDatabase {
  return {
    lockStatements: {
      schema: "SELECT pg_advisory_xact_lock(hashtext('petrel_checkpoint'))",
      checkpoint: "LOCK TABLE petrel_checkpoint IN EXCLUSIVE MODE",
      chargesShared: "LOCK TABLE petrel_charges IN ROW EXCLUSIVE MODE",
      charges: "LOCK TABLE petrel_charges IN EXCLUSIVE MODE",
    },
    async runTransaction(update) {
      const connection = await pool.connect();
      connection.on("error", ignoreError); // A lost connection also fails the next query.
      let isBroken = false;
      try {
        // Each statement must see what was committed before a lock was granted.
        await connection.query("BEGIN ISOLATION LEVEL READ COMMITTED");
        const result = await update(async (statement, values) => (await connection.query(statement, values)).rows);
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
