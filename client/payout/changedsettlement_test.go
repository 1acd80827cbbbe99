package payout_test

import (
	"context"
	"database/sql"
	"testing"

	"petrel.example/petrel/client/payout"
)

func eraseSettlement(settlement *payout.Settlement) {
	for _, output := range settlement.Outputs {
		clear(output.Payload)
	}
	clear(settlement.Outputs)
	clear(settlement.Expired)
	*settlement = payout.Settlement{}
}

// busyOnceStore stands for a wallet's own store whose function changes the first settlement, and then meets a deadlock.
type busyOnceStore struct {
	payout.Store
	hasFailed bool
}

func (s *busyOnceStore) Commit(ctx context.Context, settle payout.SettleFunc) error {
	return s.Store.Commit(ctx, func(stored payout.Checkpoint, pending []payout.Charge) (*payout.Settlement, error) {
		settlement, err := settle(stored, pending)
		if err != nil || s.hasFailed {
			return settlement, err
		}
		s.hasFailed = true
		eraseSettlement(settlement)
		return nil, payout.ErrStoreBusy
	})
}

func TestWalletMayChangeItsSettlement(t *testing.T) {
	t.Parallel()
	recordAndErase := func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
		defer eraseSettlement(settlement)
		return recordSettlement(ctx, tx, settlement)
	}
	newTest := func(openStore func(*testLedger) payout.Store, options payout.Options) func(*testing.T, *testLedger) {
		return func(t *testing.T, l *testLedger) {
			l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 4)[:3])
			for range 3 {
				l.cluster.PublishRound()
			}
			expectError(t, l.catchUp(openStore(l), options), nil)
			l.expectEntries(4, 3, 1)
		}
	}
	openErasingStore := func(l *testLedger) payout.Store { return l.openStore(recordAndErase) }
	runOnSQLite(t, map[string]func(*testing.T, *testLedger){
		"Commit":   newTest(openErasingStore, payout.Options{}),
		"SetAside": newTest(openErasingStore, payout.Options{SetAsideRounds: []uint64{1}}),
		"Retry":    newTest(func(l *testLedger) payout.Store { return &busyOnceStore{Store: l} }, payout.Options{}),
	})
}
