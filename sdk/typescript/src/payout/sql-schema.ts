// The tables of the store, which the Go package shares. journal/payout-outbox.md describes them.
import { check } from "../protocol/index.js";
import type { Transaction } from "./sql-statements.js";

/** The primary key of both tables of ranges. */
export const RANGE_KEY = "round, header_hash, first_index";
const RANGE_COLUMNS =
  "round BIGINT NOT NULL, header_hash TEXT NOT NULL, first_index BIGINT NOT NULL, is_committed INTEGER NOT NULL";

/** `packedColumn` holds a whole range, and is not compressed. */
export type Relation = [kind: string, name: string, definition: string, packedColumn?: string];

const SCHEMA: Relation[] = [
  ["TABLE", "petrel_checkpoint", "(id INTEGER PRIMARY KEY, checkpoint TEXT NOT NULL)"],
  ["TABLE", "petrel_charges", `(submission_id TEXT PRIMARY KEY, network_id TEXT NOT NULL, account TEXT NOT NULL,
    status TEXT NOT NULL, round BIGINT NOT NULL)`],
  ["INDEX", "petrel_pending_charges", "ON petrel_charges (status) WHERE status = 'pending'"],
  ["TABLE", "petrel_withdrawals", `(account TEXT NOT NULL, withdrawal_key TEXT NOT NULL, submission_id TEXT NOT NULL,
    PRIMARY KEY (account, withdrawal_key))`],
  ["TABLE", "petrel_refused_outputs", `(network_id TEXT NOT NULL, round BIGINT NOT NULL, output_index BIGINT NOT NULL,
    payload TEXT NOT NULL, error TEXT NOT NULL, PRIMARY KEY (network_id, round, output_index))`],
  ["TABLE", "petrel_staged_inputs", `(${RANGE_COLUMNS}, submission_ids TEXT NOT NULL, PRIMARY KEY (${RANGE_KEY}))`,
    "submission_ids"],
  ["TABLE", "petrel_outbox_ranges", `(${RANGE_COLUMNS}, network_id TEXT NOT NULL, output_count BIGINT NOT NULL,
    created_at BIGINT NOT NULL, payloads BYTEA NOT NULL, PRIMARY KEY (${RANGE_KEY}))`, "payloads"],
  ["TABLE", "petrel_outbox", `(id TEXT PRIMARY KEY, network_id TEXT NOT NULL, account TEXT NOT NULL,
    round BIGINT NOT NULL, header_hash TEXT NOT NULL, output_index BIGINT NOT NULL, payload TEXT NOT NULL,
    created_at BIGINT NOT NULL, due_at BIGINT NOT NULL, attempt_count BIGINT NOT NULL, error TEXT NOT NULL)`],
  ["INDEX", "petrel_outbox_order", "ON petrel_outbox (attempt_count, due_at)"],
  ["TABLE", "petrel_decided_labels", `(network_id TEXT NOT NULL, label BIGINT NOT NULL, decided_at BIGINT NOT NULL,
    PRIMARY KEY (network_id, label))`],
  ["TABLE", "petrel_purged_labels", "(network_id TEXT PRIMARY KEY, label BIGINT NOT NULL)"],
];

/**
 * Creates the missing relations beside the existing ones. IF NOT EXISTS is not enough in PostgreSQL:
 * it searches only the first schema of search_path, and locks the table of an existing index.
 */
export async function createSchema({ query, dialect }: Transaction, relations = SCHEMA): Promise<void> {
  await checkTextEncoding({ query, dialect });
  const { lockStatements } = dialect;
  let missing = relations;
  if (lockStatements) {
    await query(lockStatements.schema);
    await query(`SELECT set_config('search_path', relnamespace::regnamespace::text, true)
      FROM pg_class WHERE oid = to_regclass('petrel_checkpoint')`);
    const names = relations.map(([, name]) => name);
    const rows = await query("SELECT name FROM unnest($1::text[]) AS name WHERE to_regclass(name) IS NULL", [names]);
    missing = relations.filter(([, name]) => rows.some((row) => row.name === name));
  }
  for (const [kind, name, definition, packedColumn] of missing) {
    await query(`CREATE ${kind} IF NOT EXISTS ${name} ${definition}`);
    if (lockStatements && packedColumn) await query(`ALTER TABLE ${name} ALTER ${packedColumn} SET STORAGE EXTERNAL`);
  }
}

/** Refuses a database that would change each listed account, as a SQLite file in UTF-16 does. */
async function checkTextEncoding({ query, dialect }: Transaction): Promise<void> {
  const statement = `SELECT ${dialect.formatTextColumn(0)} AS text FROM ${dialect.listedRows}`;
  const [{ text }] = await query(statement, [JSON.stringify([[dialect.encodeText("petrel")]])]);
  const advice = "convert a SQLite file with `sqlite3 OLD .dump | sqlite3 NEW`";
  check(text === "petrel", `the database does not store text as UTF-8; ${advice}`);
}
