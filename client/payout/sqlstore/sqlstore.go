// Package sqlstore is a payout.Store in the wallet's own SQLite or PostgreSQL
// database. It imports no driver. The TypeScript package uses the same tables, so
// the back end and the payout worker can be in different languages.
package sqlstore

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/wire"
)

// ApplyFunc pays the Outputs of a settlement and refunds its Expired charges. It must
// act only through tx, because the transaction can still fail after it returns. It must return
// the error of a failed statement, unless ROLLBACK TO returns to an earlier savepoint. It has its own copy of the settlement.
type ApplyFunc func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error

// Store is safe for concurrent use, also by several processes on one database.
type Store struct {
	db         *sql.DB
	dialect    Dialect
	apply      ApplyFunc
	writerSlot *semaphore.Weighted
	guarded    payout.Store // Remembers the checkpoint across calls of payout.Run.
}

// unguardedStore is a Store without its check for a rollback of the database.
type unguardedStore struct{ *Store }

// Open creates the tables petrel_checkpoint, petrel_charges, petrel_withdrawals and petrel_refused_outputs unless they exist.
// apply may be nil in a process that only adds charges.
func Open(ctx context.Context, db *sql.DB, dialect Dialect, apply ApplyFunc) (*Store, error) {
	if dialect == (Dialect{}) {
		return nil, errors.New("dialect is the zero value, expected sqlstore.SQLite or sqlstore.PostgreSQL")
	}
	s := &Store{db: db, dialect: dialect, apply: apply, writerSlot: semaphore.NewWeighted(1)}
	s.guarded = payout.GuardAgainstRollback(unguardedStore{s}, "")
	return s, s.createSchema(ctx)
}

// LoadCheckpoint implements payout.Store.
func (s *Store) LoadCheckpoint(ctx context.Context) (payout.Checkpoint, error) {
	return s.guarded.LoadCheckpoint(ctx)
}

// Commit implements payout.Store. In PostgreSQL, new charges wait for it only if it closes a network.
func (s *Store) Commit(ctx context.Context, settle payout.SettleFunc) error {
	return s.guarded.Commit(ctx, settle)
}

func (s unguardedStore) LoadCheckpoint(ctx context.Context) (checkpoint payout.Checkpoint, err error) {
	err = s.runLocked(ctx, "", func(tx *sql.Tx) error {
		checkpoint, err = readCheckpoint(ctx, tx)
		return err
	})
	return checkpoint, err
}

func (s unguardedStore) Commit(ctx context.Context, settle payout.SettleFunc) error {
	if s.apply == nil {
		return errors.New("the store was opened with a nil apply function, so it can neither pay nor refund")
	}
	var refusal error
	err := s.runLocked(ctx, s.dialect.lockCheckpoint, func(tx *sql.Tx) (err error) {
		var settlement *payout.Settlement
		computeSettlement := func() error {
			checkpoint, err := readCheckpoint(ctx, tx)
			if err != nil {
				return err
			}
			pending, err := listPendingCharges(ctx, tx)
			if err == nil {
				settlement, refusal = settle(checkpoint, pending)
			}
			return err
		}
		if err = computeSettlement(); err == nil && refusal == nil && settlement.ClosesNetwork && s.dialect.lockCharges != "" {
			// No later round would refund a charge that is being added now, so wait for those.
			if err = executeUnlessEmpty(ctx, tx, s.dialect.lockCharges); err == nil {
				err = computeSettlement()
			}
		}
		if err != nil {
			return err
		} else if refusal != nil { // A repeated Abandon takes its refusal for a success.
			return executeUnlessEmpty(ctx, tx, cmp.Or(s.dialect.rewriteCheckpoint, s.dialect.forceSync))
		} else if err := executeUnlessEmpty(ctx, tx, s.dialect.extendIdleTimeout, len(settlement.Outputs)+len(settlement.Expired)); err != nil {
			return err
		}
		if settlement.Header == nil && !settlement.ClosesNetwork { // It only records the start, and s.apply would take it for an abandonment.
			return writeSettlement(ctx, tx, settlement)
		} else if settlement.AllowsSetAside && len(settlement.Outputs) > 0 {
			if err := s.setAsideRefusedOutputs(ctx, tx, settlement); err != nil {
				return err
			}
		}
		if err := s.apply(ctx, tx, settlement.Clone()); err != nil {
			return err
		}
		return writeSettlement(ctx, tx, settlement)
	})
	return cmp.Or(markBusy(err), refusal)
}

func readCheckpoint(ctx context.Context, tx *sql.Tx) (checkpoint payout.Checkpoint, err error) {
	var text []byte
	if err = tx.QueryRowContext(ctx, "SELECT checkpoint FROM petrel_checkpoint").Scan(&text); errors.Is(err, sql.ErrNoRows) {
		return checkpoint, nil
	} else if err == nil {
		err = json.Unmarshal(text, &checkpoint)
	}
	return checkpoint, err
}

func writeSettlement(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
	if settlement.Header != nil {
		if err := writeOutcome(ctx, tx, settlement.Published, Outcome{wire.StatusPublished, settlement.Header.Round}); err != nil {
			return err
		} else if err := writeSkippedInputs(ctx, tx, settlement.Header.NetworkID, settlement.SkippedInputs); err != nil {
			return err
		}
	}
	if err := writeOutcome(ctx, tx, settlement.Expired, Outcome{Status: wire.StatusExpired}); err != nil {
		return err
	}
	if err := writePublications(ctx, tx, settlement.OtherPublications); err != nil {
		return err
	}
	text, err := json.Marshal(settlement.Checkpoint)
	if err == nil {
		_, err = tx.ExecContext(ctx, "INSERT INTO petrel_checkpoint VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET checkpoint = excluded.checkpoint", string(text))
	}
	return err
}
