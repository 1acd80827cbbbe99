package sqlstore

import (
	"context"
	"database/sql"
)

// Dialect holds what differs between database systems. Use SQLite or PostgreSQL.
type Dialect struct {
	isolation sql.IsolationLevel
	// hasSingleWriter queues this process's transactions, which would otherwise poll for the lock.
	hasSingleWriter bool
	// continuesAfterError says that the database runs the statements that follow a failed one.
	continuesAfterError bool
	// The statements below can be empty.
	prepareConnection string
	lockSchema        string // Excludes other calls of Open.
	lockCheckpoint    string // Excludes other commits.
	lockChargesShared string // Excludes lockCharges.
	lockCharges       string // Follows lockCheckpoint, and excludes lockChargesShared.
}

// acquireSQLiteWriteLock changes nothing. A transaction that reads first cannot wait for the lock.
const acquireSQLiteWriteLock = "DELETE FROM petrel_checkpoint WHERE id = 0"

// The supported database systems.
var (
	SQLite = Dialect{
		hasSingleWriter:     true,
		continuesAfterError: true,
		prepareConnection:   "PRAGMA busy_timeout = 60000; PRAGMA synchronous = EXTRA",
		lockCheckpoint:      acquireSQLiteWriteLock,
		lockChargesShared:   acquireSQLiteWriteLock,
	}
	PostgreSQL = Dialect{
		isolation:         sql.LevelReadCommitted, // Each statement must see what was committed before a lock was granted.
		lockSchema:        "SELECT pg_advisory_xact_lock(hashtext('petrel_checkpoint'))",
		lockCheckpoint:    "LOCK TABLE petrel_checkpoint IN EXCLUSIVE MODE",
		lockChargesShared: "LOCK TABLE petrel_charges IN ROW EXCLUSIVE MODE",
		lockCharges:       "LOCK TABLE petrel_charges IN EXCLUSIVE MODE",
	}
)

// RunTransaction commits the writes of update unless it or one of its statements fails.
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
	tx, err := connection.BeginTx(ctx, &sql.TxOptions{Isolation: s.dialect.isolation})
	if err != nil {
		return err
	}
	defer tx.Rollback()
	if lockStatement != "" {
		if _, err := tx.ExecContext(ctx, lockStatement); err != nil {
			return err
		}
	}
	if s.dialect.continuesAfterError {
		err = runGuarded(ctx, tx, update)
	} else {
		err = update(tx)
	}
	if err != nil {
		return err
	}
	return tx.Commit()
}
