// Package sqlstore is a payout.Store in the wallet's own SQLite or PostgreSQL
// database. It imports no driver. The TypeScript package uses the same tables, so
// the back end and the payout worker can be in different languages.
//
// A wallet calls [OpenOutbox], adds charges through a [Charger], passes the store to
// payout.Run, and pays from [Outbox.RunPayments].
package sqlstore

import (
	"context"
	"database/sql"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/client/payout"
)

// ApplyFunc pays the Outputs of a settlement and refunds its Expired charges. It must
// act only through tx, because the transaction can still fail after it returns. It must return
// the error of a failed statement, unless ROLLBACK TO returns to an earlier savepoint.
// It has its own copy of the settlement.
type ApplyFunc func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error

// Store is safe for concurrent use, also by several processes on one database.
type Store struct {
	db      *sql.DB
	dialect Dialect
	apply   ApplyFunc
	// writePayments makes the payments and refunds of a settlement. It is nil in a store that only adds charges.
	writePayments  ApplyFunc
	writerSlot     *semaphore.Weighted
	guarded        payout.StagingStore // Remembers the checkpoint across calls of payout.Run.
	chargeDuration prometheus.Histogram
}

// unguardedStore is a Store without its check for a rollback of the database.
type unguardedStore struct{ *Store }

// Open creates the store's tables, whose names begin with "petrel_", unless they exist. The store settles each
// round in one transaction with a call of apply, so prefer OpenOutbox for rounds of more than a few thousand outputs.
// apply may be nil in a process that only adds charges.
func Open(ctx context.Context, db *sql.DB, dialect Dialect, apply ApplyFunc) (*Store, error) {
	if dialect == (Dialect{}) {
		return nil, errors.New("dialect is the zero value, expected sqlstore.SQLite or sqlstore.PostgreSQL")
	}
	s := &Store{db: db, dialect: dialect, apply: apply, writerSlot: semaphore.NewWeighted(1),
		chargeDuration: newChargeHistogram()}
	if apply != nil {
		s.writePayments = s.applySettlement
	}
	s.guarded = payout.GuardAgainstRollback(unguardedStore{s}, "").(payout.StagingStore)
	return s, s.createSchema(ctx, schema)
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
	return s.commitSettlement(ctx, listPendingCharges, settle)
}

// applySettlement calls the wallet's ApplyFunc.
func (s *Store) applySettlement(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
	if settlement.Header == nil && !settlement.ClosesNetwork {
		return nil // It only records the start, and s.apply would take it for an abandonment.
	}
	paymentCount := len(settlement.Outputs) + len(settlement.Expired)
	if err := executeUnlessEmpty(ctx, tx, s.dialect.extendIdleTimeout, paymentCount); err != nil {
		return err
	}
	if settlement.AllowsSetAside && len(settlement.Outputs) > 0 {
		if err := s.setAsideRefusedOutputs(ctx, tx, settlement); err != nil {
			return err
		}
	}
	return s.apply(ctx, tx, settlement.Clone())
}
