package sqlstore

import (
	"context"
	"database/sql"
)

// RunTransaction commits the writes of update unless it fails or the database has ended the transaction.
// No network is closed meanwhile, so update can call AddChargeTx.
func (s *Store) RunTransaction(ctx context.Context, update func(*sql.Tx) error) error {
	return s.runLocked(ctx, s.dialect.lockChargesShared, update)
}

// runBulkUpdate is runLocked for a transaction of the worker that runs no statement of the wallet.
func (s *Store) runBulkUpdate(ctx context.Context, update func(*sql.Tx) error) error {
	return markBusy(s.runLocked(ctx, s.dialect.beginBulkUpdate, update))
}

// runLocked calls update in a transaction that begins with lockStatement, which can be empty.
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
	if s.dialect.continuesAfterError {
		veto, err := installCommitVeto(connection)
		if err != nil {
			return err
		}
		defer removeHooks(connection)
		update = veto.wrapUpdate(update)
	}
	tx, err := connection.BeginTx(ctx, &sql.TxOptions{Isolation: s.dialect.isolation})
	if err != nil {
		return err
	}
	defer tx.Rollback()
	if err := executeUnlessEmpty(ctx, tx, s.dialect.prepareTransaction+lockStatement); err != nil {
		return markBusy(err)
	}
	if err := update(tx); err != nil {
		return err
	}
	return tx.Commit()
}
