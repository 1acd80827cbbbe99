package sqlstore

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/client/payout"
)

// Dialect holds what differs between database systems. Use SQLite or PostgreSQL.
type Dialect struct {
	isolation sql.IsolationLevel
	// hasSingleWriter queues this process's transactions, which would otherwise poll for the lock.
	hasSingleWriter bool
	// continuesAfterError says that the database runs the statements that follow a failed one.
	continuesAfterError bool
	// The statements below can be empty.
	prepareConnection  string
	lockSchema         string // Excludes other calls of Open.
	lockCheckpoint     string // Excludes other commits.
	lockChargesShared  string // Excludes lockCharges.
	lockCharges        string // Follows lockCheckpoint, and excludes lockChargesShared.
	prepareTransaction string
	extendIdleTimeout  string // Gives an ApplyFunc time for $1 payments and refunds.
	selectSchema       string // Limits the transaction to the schema of an existing store.
	findRelation       string // Returns whether the table or index $1 exists.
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
const listSQLiteDeferredViolations = `SELECT tables.name FROM sqlite_master AS tables CROSS JOIN pragma_foreign_key_check(tables.name)
	WHERE tables.type = 'table' AND tables.sql LIKE '%INITIALLY%DEFERRED%' AND (SELECT foreign_keys FROM pragma_foreign_keys)`

// preparePostgreSQLTransaction makes the commit durable and bounds each wait. It keeps the timeouts that
// the wallet has set. The TCP settings release the locks of a host that has failed after a minute.
const preparePostgreSQLTransaction = `SELECT set_config(name, value, true) FROM (VALUES
	('synchronous_commit', 'on', '^(off|local)$'), ('lock_timeout', '1min', '^0$'), ('idle_in_transaction_session_timeout', '1min', '^0$'),
	('tcp_keepalives_idle', '30', ''), ('tcp_keepalives_interval', '10', ''), ('tcp_keepalives_count', '3', ''), ('tcp_user_timeout', '1min', '')
	) AS settings (name, value, replaced_pattern) WHERE current_setting(name, true) ~ replaced_pattern`

// lockConflictStates are the SQLSTATEs of an expired lock_timeout and of a deadlock.
var lockConflictStates = []string{"55P03", "40P01"}

// The supported database systems.
var (
	SQLite = Dialect{
		forceSync:           "INSERT INTO petrel_checkpoint VALUES (0, ''); " + acquireSQLiteWriteLock,
		hasSingleWriter:     true,
		checkDeferred:       listSQLiteDeferredViolations,
		continuesAfterError: true,
		prepareConnection:   "PRAGMA busy_timeout = 60000; PRAGMA synchronous = EXTRA",
		lockCheckpoint:      acquireSQLiteWriteLock,
		lockChargesShared:   acquireSQLiteWriteLock,
	}
	PostgreSQL = Dialect{
		isolation:          sql.LevelReadCommitted, // Each statement must see what was committed before a lock was granted.
		lockSchema:         "SELECT pg_advisory_xact_lock(hashtext('petrel_checkpoint'))",
		lockCheckpoint:     "LOCK TABLE petrel_checkpoint IN EXCLUSIVE MODE",
		lockChargesShared:  "LOCK TABLE petrel_charges IN ROW EXCLUSIVE MODE",
		lockCharges:        "LOCK TABLE petrel_charges IN EXCLUSIVE MODE",
		checkDeferred:      "SET CONSTRAINTS ALL IMMEDIATE", // ROLLBACK TO undoes it.
		prepareTransaction: preparePostgreSQLTransaction,
		extendIdleTimeout: `SELECT set_config('idle_in_transaction_session_timeout', (60000 + 5 * $1::bigint)::text, true)
			WHERE current_setting('idle_in_transaction_session_timeout') = '1min'`,
		selectSchema:      "SELECT set_config('search_path', relnamespace::regnamespace::text, true) FROM pg_class WHERE oid = to_regclass('petrel_checkpoint')",
		findRelation:      "SELECT to_regclass($1) IS NOT NULL",
		rewriteCheckpoint: "UPDATE petrel_checkpoint SET id = id",
		rewriteCharge: `INSERT INTO petrel_charges VALUES ('sync-' || txid_current(), '', '', 'expired', 0);
			DELETE FROM petrel_charges WHERE submission_id = 'sync-' || txid_current()`,
	}
)

// RunTransaction commits the writes of update unless it fails or the database has ended the transaction.
// No network is closed meanwhile, so update can call AddChargeTx.
func (s *Store) RunTransaction(ctx context.Context, update func(*sql.Tx) error) error {
	return s.runLocked(ctx, s.dialect.lockChargesShared, update)
}

func (s *Store) runLocked(ctx context.Context, lockStatement string, update func(*sql.Tx) error) error {
	if s.dialect.hasSingleWriter {
		if err := s.writerSlot.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.writerSlot.Release(1)
	}
	connection, err := s.db.Conn(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	if s.dialect.prepareConnection != "" {
		if _, err := connection.ExecContext(ctx, s.dialect.prepareConnection); err != nil {
			return err
		}
	}
	var veto *commitVeto
	if s.dialect.continuesAfterError {
		if veto, err = installCommitVeto(connection); err != nil {
			return err
		} else if veto != nil {
			defer removeHooks(connection)
		}
	}
	tx, err := connection.BeginTx(ctx, &sql.TxOptions{Isolation: s.dialect.isolation})
	if err != nil {
		return err
	}
	defer tx.Rollback()
	if err := executeUnlessEmpty(ctx, tx, s.dialect.prepareTransaction); err != nil {
		return err
	} else if err := executeUnlessEmpty(ctx, tx, lockStatement); err != nil {
		return markBusy(err)
	}
	if veto != nil {
		err = veto.runVetoed(tx, update)
	} else if s.dialect.continuesAfterError {
		err = runGuarded(ctx, tx, update)
	} else {
		err = update(tx)
	}
	if err != nil {
		return err
	}
	return tx.Commit()
}

func executeUnlessEmpty(ctx context.Context, tx *sql.Tx, statement string, arguments ...any) (err error) {
	if statement != "" {
		_, err = tx.ExecContext(ctx, statement, arguments...)
	}
	return err
}

// stateError is the error type of the PostgreSQL drivers.
type stateError interface {
	error
	SQLState() string
}

// markBusy adds payout.ErrStoreBusy to the error of a lock conflict.
func markBusy(err error) error {
	failure, hasState := errors.AsType[stateError](err)
	if hasState && slices.Contains(lockConflictStates, failure.SQLState()) && !errors.Is(err, payout.ErrStoreBusy) {
		return fmt.Errorf("%w: %w", payout.ErrStoreBusy, err)
	}
	return err
}
