// What differs between SQLite and PostgreSQL.
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";

/** A list is the JSON array $1, so that no statement's text depends on its length. */
export interface SqlDialect {
  /** The number of transactions that one task of the store keeps open. */
  concurrency: number;
  /** That number for a Charger, whose transactions mostly wait for round trips. A Pool of "pg" has ten connections. */
  chargeConcurrency: number;
  /** That number for the ranges of the outbox. With tokens, each occupies a core of the database. */
  paymentConcurrency: number;
  /** Follows a column, and compares it with a list of strings. */
  isListed: string;
  /** A table with the column `value`, for a list of arrays. */
  listedRows: string;
  /** Returns the element of a row for a text of the wallet. */
  encodeText(text: string): string;
  /** Returns the expression for the element at `index` of a row of `listedRows`, which encodeText has made. */
  formatTextColumn(index: number): string;
  /** The same for bytes in hexadecimal. */
  formatBytesColumn(index: number): string;
  /** Ends a SELECT. */
  skipLockedRows: string;
  /**
   * Absent in SQLite, whose transactions never overlap.
   * `charges` follows `checkpoint`, and excludes `chargesShared`. `tokenEpochs` excludes each reader of that table.
   */
  lockStatements?: Record<"schema" | "checkpoint" | "chargesShared" | "charges" | "tokenEpochs", string>;
  /**
   * Starts a transaction without statements of the wallet. A burst outdates the planner's
   * statistics, and it would then scan a whole table for each range.
   */
  beginBulkUpdate?: string;
}

export const SQLITE: SqlDialect = {
  concurrency: 1,
  chargeConcurrency: 1,
  paymentConcurrency: 1,
  isListed: "IN (SELECT value FROM json_each($1))",
  listedRows: "json_each($1)",
  encodeText: (text) => bytesToHex(utf8ToBytes(text)), // Some versions cut a JSON string at a null character.
  formatTextColumn: (index) => `CAST(unhex(value->>${index}) AS TEXT)`,
  formatBytesColumn: (index) => `unhex(value->>${index})`,
  skipLockedRows: "",
};

export const POSTGRESQL: SqlDialect = {
  concurrency: 4,
  chargeConcurrency: 8,
  paymentConcurrency: 8,
  isListed: "= ANY(ARRAY(SELECT json_array_elements_text($1::text::json)))",
  listedRows: "jsonb_array_elements($1::text::jsonb)",
  encodeText: (text) => text,
  formatTextColumn: (index) => `value->>${index}`,
  formatBytesColumn: (index) => `decode(value->>${index}, 'hex')`,
  skipLockedRows: "FOR UPDATE SKIP LOCKED",
  lockStatements: {
    schema: "SELECT pg_advisory_xact_lock(hashtext('petrel_checkpoint'))",
    checkpoint: "LOCK TABLE petrel_checkpoint IN EXCLUSIVE MODE",
    chargesShared: "LOCK TABLE petrel_charges IN ROW EXCLUSIVE MODE",
    charges: "LOCK TABLE petrel_charges IN EXCLUSIVE MODE",
    tokenEpochs: "LOCK TABLE petrel_token_epochs IN ACCESS EXCLUSIVE MODE",
  },
  beginBulkUpdate: `SELECT set_config(name, 'off', true), set_config('max_parallel_workers_per_gather', '0', true)
    FROM unnest(ARRAY['enable_seqscan', 'enable_sort', 'enable_hashjoin', 'enable_mergejoin', 'jit']) AS name`,
};
