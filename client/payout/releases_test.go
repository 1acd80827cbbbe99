package payout_test

import (
	"errors"
	"os"
	"testing"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

// The code of each release wrote its dump in testdata.
func TestStoresOfEarlierReleases(t *testing.T) {
	t.Parallel()
	runInEachMode(t, map[string]func(*testing.T, *testLedger){
		"Go030":         func(t *testing.T, l *testLedger) { testStoreOfRelease030(t, l, "store-0.3.0.sql") },
		"TypeScript030": func(t *testing.T, l *testLedger) { testStoreOfRelease030(t, l, "store-0.3.0-typescript.sql") },
		"Go040":         testStoreOfRelease040,
	})
}

// loadDump replaces all tables of the store, and opens it. It returns the network of its checkpoint.
func (l *testLedger) loadDump(name string) protocol.Hash {
	for _, table := range []string{"checkpoint", "charges", "withdrawals", "refused_outputs", "staged_inputs",
		"outbox_ranges", "outbox", "decided_labels", "purged_labels"} {
		cryptotest.Must(l.db.Exec("DROP TABLE petrel_" + table))
	}
	cryptotest.Must(l.db.Exec(string(cryptotest.Must(os.ReadFile("testdata/" + name)))))
	if l.Store = l.openStore(recordSettlement); l.outbox != nil {
		l.outbox = l.openOutbox()
		l.Store = l.outbox.Store
	}
	return cryptotest.Must(l.LoadCheckpoint(l.t.Context())).NetworkID
}

// findCharge returns one row of petrel_charges that matches condition.
func (l *testLedger) findCharge(condition string) (charge payout.Charge) {
	l.t.Helper()
	var id, networkID []byte
	expectError(l.t, l.db.QueryRow("SELECT submission_id, network_id, account FROM petrel_charges WHERE "+condition).Scan(&id, &networkID, &charge.Account), nil)
	expectError(l.t, errors.Join(charge.SubmissionID.UnmarshalText(id), charge.NetworkID.UnmarshalText(networkID)), nil)
	return charge
}

func testStoreOfRelease030(t *testing.T, l *testLedger, dumpName string) {
	networkID := l.loadDump(dumpName)
	for _, expected := range []sqlstore.Outcome{{Status: wire.StatusPublished, Round: 3}, {Status: wire.StatusExpired}, {Status: wire.StatusPending}} {
		l.expectOutcome(l.findCharge("status = '"+string(expected.Status)+"'"), expected)
	}
	for range 2 {
		l.expectUnknownRound(payout.Charge{NetworkID: networkID, SubmissionID: protocol.SubmissionID{Label: 2}, WithdrawalKey: "key"}, sqlstore.ErrBeforeStart)
		l.expectUnknownRound(payout.Charge{NetworkID: networkID, SubmissionID: protocol.SubmissionID{Label: 3}}, sqlstore.ErrUnrecordedRound)
		expectError(t, payout.Abandon(t.Context(), l, networkID), nil)
	}
	l.expectOutcome(payout.Charge{NetworkID: networkID, SubmissionID: protocol.SubmissionID{Label: 5}}, sqlstore.Outcome{Status: wire.StatusExpired})
	l.payDue()
	l.expectEntries(0, 0, 1)
}

func testStoreOfRelease040(t *testing.T, l *testLedger) {
	networkID := l.loadDump("store-0.4.0.sql")
	for condition, expected := range map[string]sqlstore.Outcome{
		"status = 'published' AND account <> ''": {Status: wire.StatusPublished, Round: 2},
		"status = 'published' AND account = ''":  {Status: wire.StatusPublished, Round: 2},
		"status = 'expired' AND account <> ''":   {Status: wire.StatusExpired},
		"status = 'expired' AND account = ''":    {Status: wire.StatusExpired},
		"status = 'pending'":                     {Status: wire.StatusPending},
	} {
		l.expectOutcome(l.findCharge(condition), expected)
	}
	l.expectExceptions(payout.Exception{NetworkID: networkID, Round: 1, Kind: "skipped"}, payout.Exception{NetworkID: networkID, Round: 2, Kind: "paid_uncharged"})
	l.expectRowCount("petrel_refused_outputs WHERE error = 'malformed payload'", 1)
	pending, charger := l.findCharge("status = 'pending'"), l.NewCharger(recordDebits)
	expectError(t, charger.AddCharge(t.Context(), pending), nil)
	for key, expected := range map[string]error{"paid": sqlstore.ErrRepeatedWithdrawal, "pending": sqlstore.ErrRepeatedWithdrawal, "expired": nil} {
		charge := l.generateCharges(4, 1)[0]
		charge.NetworkID, charge.Account, charge.WithdrawalKey = networkID, pending.Account, key
		expectError(t, charger.AddCharge(t.Context(), charge), expected)
	}
	if count := cryptotest.Must(l.PurgeCharges(t.Context(), 0)); count != 5 {
		t.Errorf("%d charges purged, expected the 5 of labels 1 and 2", count)
	}
	expectError(t, payout.Abandon(t.Context(), l, networkID), nil)
	l.payDue()
	l.expectEntries(1, 0, 2)
}
