package payout_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"testing"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/knownbug"
)

func TestOpenBugs(t *testing.T) {
	t.Parallel()
	runOnSQLite(t, map[string]func(*testing.T, *testLedger){
		"RestoredStore":           testRestoredStoreRefundsOnce,
		"AbandonedHealthyNetwork": testAbandonedChargeIsPaidByNoStore,
		"AbandonedLateCharge":     testAbandonmentRefundsNoUnrecordedInput,
	})
}

// The worker restarts on the backup, and has no copy of the checkpoint outside it.
func testRestoredStoreRefundsOnce(t *testing.T, l *testLedger) {
	l.chargeSubmissions(l.cluster, 1, 1)
	backup, refundCount := *l, 0
	backup.dataSource += "-backup"
	cryptotest.Must(l.db.Exec("VACUUM INTO $1", backup.dataSource))
	backup.db = cryptotest.Must(sql.Open("sqlite", backup.dataSource))
	defer backup.db.Close()
	l.cluster.PublishRound()
	l.cluster.PublishRound()
	for _, ledger := range []*testLedger{l, &backup} {
		expectError(t, ledger.catchUp(ledger.openStore(func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
			refundCount += len(settlement.Expired)
			return recordSettlement(ctx, tx, settlement)
		}), payout.Options{}), nil)
		ledger.expectEntries(1, 0, 1) // The balances inside the database stay right.
	}
	var violation error
	if refundCount != 1 {
		violation = fmt.Errorf("%d committed refunds of one charge, expected 1", refundCount)
	}
	knownbug.ExpectFailure(t, "store-rolled-back", "2 committed refunds", violation)
}

func testAbandonedChargeIsPaidByNoStore(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 1))
	l.cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}) // Only the wallet is cut off.
	expectError(t, l.abandonNetwork(l.cluster, false), nil)
	l.cluster.SetFaults(apitest.Faults{})
	l.cluster.PublishRound()
	l.expectEntries(1, 0, 1)
	db := cryptotest.Must(sql.Open("sqlite", l.dataSource+"-second"))
	defer db.Close()
	var violation error
	second := cryptotest.Must(sqlstore.Open(t.Context(), db, l.dialect, func(_ context.Context, _ *sql.Tx, settlement *payout.Settlement) error {
		if len(settlement.Outputs) > 0 {
			violation = errors.New("a second store paid the refunded withdrawal")
		}
		return nil
	}))
	expectError(t, l.catchUp(second, payout.Options{AllowUnchargedInputs: true}), nil)
	knownbug.ExpectFailure(t, "abandon-healthy-network", "a second store paid", violation)
}

// The back end charges for a submission that the last round of release 0.3.0 has paid, and the network then dies.
func testAbandonmentRefundsNoUnrecordedInput(t *testing.T, l *testLedger) {
	submissions := l.cluster.GenerateSubmissions(1, 1)
	charge := newCharge(l.cluster, submissions[0])
	l.cluster.AddSubmissions(submissions)
	l.cluster.PublishRound()
	l.consumeAsRelease030()
	expectError(t, l.debitAccount(charge), nil)
	expectError(t, payout.Abandon(t.Context(), l, l.cluster.ID), nil)
	var violation error
	if cryptotest.Must(l.GetOutcome(t.Context(), charge.NetworkID, charge.SubmissionID)).Status == wire.StatusExpired {
		violation = errors.New("a paid submission was refunded")
	}
	knownbug.ExpectFailure(t, "abandon-refunds-unrecorded-input", "was refunded", violation)
}
