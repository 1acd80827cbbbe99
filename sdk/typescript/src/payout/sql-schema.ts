import type { SqlDatabase, SqlQuery } from "./sql-database.js";

const SCHEMA = [
  ["TABLE", "petrel_checkpoint", "(id INTEGER PRIMARY KEY, checkpoint TEXT NOT NULL)"],
  ["TABLE", "petrel_charges", "(submission_id TEXT PRIMARY KEY, network_id TEXT NOT NULL, account TEXT NOT NULL, status TEXT NOT NULL, round BIGINT NOT NULL)"],
  ["INDEX", "petrel_pending_charges", "ON petrel_charges (status) WHERE status = 'pending'"],
  ["TABLE", "petrel_withdrawals", "(account TEXT NOT NULL, withdrawal_key TEXT NOT NULL, submission_id TEXT NOT NULL, PRIMARY KEY (account, withdrawal_key))"],
  [
    "TABLE", "petrel_refused_outputs",
    "(network_id TEXT NOT NULL, round BIGINT NOT NULL, output_index BIGINT NOT NULL, payload TEXT NOT NULL, error TEXT NOT NULL, PRIMARY KEY (network_id, round, output_index))",
  ],
];

/**
 * Creates the missing relations beside the existing ones. IF NOT EXISTS is not enough in PostgreSQL:
 * it searches only the first schema of search_path, and locks the table of an existing index.
 */
export async function createSchema(query: SqlQuery, { lockStatements }: SqlDatabase): Promise<void> {
  if (lockStatements) {
    await query(lockStatements.schema);
    await query("SELECT set_config('search_path', relnamespace::regnamespace::text, true) FROM pg_class WHERE oid = to_regclass('petrel_checkpoint')");
  }
  for (const [kind, name, definition] of SCHEMA) {
    const exists = lockStatements && (await query("SELECT 1 WHERE to_regclass($1) IS NOT NULL", [name])).length > 0;
    if (!exists) await query(`CREATE ${kind} IF NOT EXISTS ${name} ${definition}`);
  }
}
