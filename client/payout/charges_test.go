package payout_test

import (
	"errors"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

func TestRefusedCharges(t *testing.T) {
	t.Parallel()
	runInEachMode(t, map[string]func(*testing.T, *testLedger){
		"RepeatedWithdrawal":  testRepeatedWithdrawal,
		"UnnamedSuccessor":    testUnnamedSuccessor,
		"NamedSuccessor":      testNamedSuccessor,
		"MistypedAbandonment": testMistypedAbandonment,
	})
}

func testRepeatedWithdrawal(t *testing.T, l *testLedger) {
	c := l.cluster
	chargeWithKey := func(submission *protocol.Submission, account string) error {
		return l.debitAccount(payout.Charge{NetworkID: c.ID, SubmissionID: submission.ID(c.ID), Account: account, WithdrawalKey: "order-1"})
	}
	results := make(chan error)
	for _, submission := range c.GenerateSubmissions(1, 3) {
		go func() { results <- chargeWithKey(submission, "alice") }()
	}
	expectError(t, errors.Join(<-results, <-results, <-results), sqlstore.ErrRepeatedWithdrawal)
	l.expectEntries(1, 0, 0)
	c.PublishRound()
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	retries := c.GenerateSubmissions(3, 2)
	expectError(t, errors.Join(chargeWithKey(retries[0], "alice"), chargeWithKey(retries[0], "alice")), nil)
	c.AddSubmissions(retries[:1])
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	expectError(t, chargeWithKey(retries[1], "alice"), sqlstore.ErrRepeatedWithdrawal)
	if chargeWithKey(retries[1], "bob\xff") == nil {
		t.Error("an account with invalid UTF-8 was charged")
	}
	expectError(t, chargeWithKey(retries[1], "bob"), nil)
	l.expectEntries(3, 1, 1)
}

func testUnnamedSuccessor(t *testing.T, l *testLedger) {
	successor := l.cluster
	l.cluster = apitest.Start(t, 3, apitest.WithOpenRound(2))
	l.cluster.PublishRound()
	l.chargeSubmissions(successor, 1, 1) // No worker has run yet.
	var reported error
	expectError(t, l.catchUp(l, payout.Options{Client: client.Options{OnRetry: func(err error) { reported = err }}}), nil)
	expectError(t, reported, protocol.ErrWrongNetwork)
	expectError(t, l.debitAccount(newCharge(successor, successor.GenerateSubmissions(1, 1)[0])), protocol.ErrWrongNetwork)
	expectError(t, payout.Abandon(t.Context(), l, successor.ID), nil)
	l.chargeSubmissions(l.cluster, 2, 1)
	l.expectEntries(2, 0, 1)

	// Any network can replace an abandoned one.
	expectError(t, payout.Abandon(t.Context(), l, l.cluster.ID), nil)
	expectError(t, l.debitAccount(payout.Charge{NetworkID: protocol.Hash{1}, SubmissionID: protocol.SubmissionID{Label: 1}}), nil)
}

func testNamedSuccessor(t *testing.T, l *testLedger) {
	successor := l.cluster
	l.cluster = apitest.Start(t, 3, apitest.WithOpenRound(2))
	l.cluster.PublishRound(protocol.Amendment{FinalRound: 1 + protocol.AmendmentDelay, Successor: successor.ID})
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	l.chargeSubmissions(successor, 1, 1)
}

// The pending charge has a decided label, like one whose transaction overlapped the last settlement.
func testMistypedAbandonment(t *testing.T, l *testLedger) {
	l.chargeSubmissions(l.cluster, 1, 1)
	l.cluster.PublishRound()
	l.cluster.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	cryptotest.Must(l.db.Exec("UPDATE petrel_charges SET status = 'pending'"))
	expectError(t, payout.Abandon(t.Context(), l, protocol.Hash{1}), protocol.ErrWrongNetwork)
}

// SQLite syncs only a commit that has changed a page, and data_version counts those of other connections.
func TestRepeatedCallsSyncSQLite(t *testing.T) {
	t.Parallel()
	runOnSQLite(t, map[string]func(*testing.T, *testLedger){"Sync": func(t *testing.T, l *testLedger) {
		charge := newCharge(l.cluster, l.cluster.GenerateSubmissions(1, 1)[0])
		observer := cryptotest.Must(l.db.Conn(t.Context()))
		defer observer.Close()
		for index, call := range []func() error{
			func() error { return l.debitAccount(charge) },
			func() error { return payout.Abandon(t.Context(), l, l.cluster.ID) },
		} {
			var versions [2]int
			for attempt := range versions {
				expectError(t, errors.Join(call(), observer.QueryRowContext(t.Context(), "PRAGMA data_version").Scan(&versions[attempt])), nil)
			}
			if versions[0] == versions[1] {
				t.Errorf("the repeat of call %d wrote nothing", index)
			}
		}
	}})
}
