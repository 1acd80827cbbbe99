package sqlstore

import (
	"database/sql"
	"fmt"
)

// Dialect holds what differs between database systems. Use SQLite or PostgreSQL.
type Dialect struct {
	isolation sql.IsolationLevel
	// hasSingleWriter queues this process's transactions, which would otherwise poll for the lock.
	hasSingleWriter bool
	// continuesAfterError says that the database runs the statements that follow a failed one.
	continuesAfterError bool
	// concurrency is the number of transactions that one task of the store keeps open.
	concurrency int
	// chargeConcurrency is that number for a Charger. It is higher, because its transactions mostly wait for round trips.
	chargeConcurrency int
	// paymentConcurrency is that number for the ranges of the outbox. With tokens, each occupies a core of the database.
	paymentConcurrency int

	// A list is the JSON array $1, so that no statement's text depends on its length, and no driver needs arrays.
	isListed    string // Follows a column, and compares it with an array of strings.
	listedRows  string // A table with the column "value", for an array of arrays.
	decodeText  string // Formats the expression of a text that is encoded in hexadecimal.
	decodeBytes string // The same for bytes.

	// The statements below can be empty.
	prepareConnection  string
	lockSchema         string // Excludes other calls of Open.
	lockCheckpoint     string // Excludes other commits.
	lockChargesShared  string // Excludes lockCharges.
	lockCharges        string // Follows lockCheckpoint, and excludes lockChargesShared.
	lockTokenEpochs    string // Excludes every transaction that has read petrel_token_epochs.
	skipLockedRows     string // Ends a SELECT.
	prepareTransaction string // Ends with a semicolon.
	// beginBulkUpdate starts a transaction without statements of the wallet. A burst outdates the planner's
	// statistics, and it would then scan a whole table for each range.
	beginBulkUpdate    string
	disableCompression string // Formats the statement for a table and its column.
	extendIdleTimeout  string // Gives an ApplyFunc time for $1 payments and refunds.
	selectSchema       string // Limits the transaction to the schema of an existing store.
	findRelations      string // Returns those tables and indexes of the list $1 that exist.
	checkDeferred      string // Fails, or returns a row, for each violation of a deferred constraint.
	// forceSync changes a page but no data. A killed process can leave a commit that is visible but
	// not synced, and a call that repeats it syncs the file only if it writes.
	forceSync string
	// A row can be visible before a synchronous standby has it, and only a transaction that writes waits
	// for the standby. These statements write but change no data, so that an answer survives a failover.
	rewriteCheckpoint string
	rewriteCharge     string // Uses a temporary row, because a lock on a real charge can deadlock with Commit.
}

// acquireSQLiteWriteLock changes nothing. A transaction that reads first cannot wait for the lock.
const acquireSQLiteWriteLock = "DELETE FROM petrel_checkpoint WHERE id = 0"

// listSQLiteDeferredViolations reads only the tables with a deferred foreign key.
const listSQLiteDeferredViolations = `SELECT tables.name
	FROM sqlite_master AS tables CROSS JOIN pragma_foreign_key_check(tables.name)
	WHERE tables.type = 'table' AND tables.sql LIKE '%INITIALLY%DEFERRED%'
	AND (SELECT foreign_keys FROM pragma_foreign_keys)`

// preparePostgreSQLTransaction makes the commit durable and bounds each wait. It keeps the timeouts that
// the wallet has set. The TCP settings release the locks of a host that has failed after a minute.
const preparePostgreSQLTransaction = `SELECT set_config(name, value, true) FROM (VALUES
	('synchronous_commit', 'on', '^(off|local)$'), ('lock_timeout', '1min', '^0$'),
	('idle_in_transaction_session_timeout', '1min', '^0$'), ('tcp_user_timeout', '1min', ''),
	('tcp_keepalives_idle', '30', ''), ('tcp_keepalives_interval', '10', ''), ('tcp_keepalives_count', '3', '')
	) AS settings (name, value, replaced_pattern) WHERE current_setting(name, true) ~ replaced_pattern;`

// preferPostgreSQLIndexes leaves the planner only the plans whose cost does not grow with a table.
const preferPostgreSQLIndexes = `SELECT set_config(name, 'off', true)
	FROM unnest(ARRAY['enable_seqscan', 'enable_sort', 'enable_hashjoin', 'enable_mergejoin', 'jit']) AS name;
	SET LOCAL max_parallel_workers_per_gather = 0`

// The supported database systems.
var (
	SQLite = Dialect{
		hasSingleWriter:     true,
		continuesAfterError: true,
		concurrency:         1,
		chargeConcurrency:   1,
		paymentConcurrency:  1,
		isListed:            "IN (SELECT value FROM json_each($1))",
		listedRows:          "json_each($1)",
		decodeText:          "CAST(unhex(%s) AS TEXT)",
		decodeBytes:         "unhex(%s)",
		prepareConnection:   "PRAGMA busy_timeout = 60000; PRAGMA synchronous = EXTRA",
		lockCheckpoint:      acquireSQLiteWriteLock,
		lockChargesShared:   acquireSQLiteWriteLock,
		lockTokenEpochs:     acquireSQLiteWriteLock,
		beginBulkUpdate:     acquireSQLiteWriteLock,
		checkDeferred:       listSQLiteDeferredViolations,
		forceSync:           "INSERT INTO petrel_checkpoint VALUES (0, ''); " + acquireSQLiteWriteLock,
	}
	PostgreSQL = Dialect{
		isolation:          sql.LevelReadCommitted, // A statement must see what was committed before a lock was granted.
		concurrency:        4,
		chargeConcurrency:  16,
		paymentConcurrency: 8,
		isListed:           "= ANY(ARRAY(SELECT json_array_elements_text($1::text::json)))",
		listedRows:         "jsonb_array_elements($1::text::jsonb)",
		decodeText:         `convert_from(decode(%s, 'hex'), 'UTF8') COLLATE "default"`, // Its own, "C", matches no index.
		decodeBytes:        "decode(%s, 'hex')",
		lockSchema:         "SELECT pg_advisory_xact_lock(hashtext('petrel_checkpoint'))",
		lockCheckpoint:     "LOCK TABLE petrel_checkpoint IN EXCLUSIVE MODE",
		lockChargesShared:  "LOCK TABLE petrel_charges IN ROW EXCLUSIVE MODE",
		lockCharges:        "LOCK TABLE petrel_charges IN EXCLUSIVE MODE",
		lockTokenEpochs:    "LOCK TABLE petrel_token_epochs IN ACCESS EXCLUSIVE MODE",
		skipLockedRows:     "FOR UPDATE SKIP LOCKED",
		prepareTransaction: preparePostgreSQLTransaction,
		beginBulkUpdate:    preferPostgreSQLIndexes,
		disableCompression: "ALTER TABLE %s ALTER %s SET STORAGE EXTERNAL",
		checkDeferred:      "SET CONSTRAINTS ALL IMMEDIATE", // ROLLBACK TO undoes it.
		extendIdleTimeout: `SELECT set_config('idle_in_transaction_session_timeout', (60000 + 5 * $1::bigint)::text, true)
			WHERE current_setting('idle_in_transaction_session_timeout') = '1min'`,
		selectSchema: `SELECT set_config('search_path', relnamespace::regnamespace::text, true)
			FROM pg_class WHERE oid = to_regclass('petrel_checkpoint')`,
		findRelations:     "SELECT value FROM json_array_elements_text($1::text::json) WHERE to_regclass(value) IS NOT NULL",
		rewriteCheckpoint: "UPDATE petrel_checkpoint SET id = id",
		rewriteCharge: `INSERT INTO petrel_charges VALUES ('sync-' || txid_current(), '', '', 'expired', 0);
			DELETE FROM petrel_charges WHERE submission_id = 'sync-' || txid_current()`,
	}
)

// formatTextColumn returns the expression for the element at index of a row of listedRows, which encodeText has made.
func (d Dialect) formatTextColumn(index int) string {
	return fmt.Sprintf(d.decodeText, fmt.Sprint("value->>", index))
}

// formatBytesColumn is formatTextColumn for bytes.
func (d Dialect) formatBytesColumn(index int) string {
	return fmt.Sprintf(d.decodeBytes, fmt.Sprint("value->>", index))
}
