package payout_test

import (
	"context"
	"database/sql"
	"errors"
	"slices"
	"testing"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/sqlfault"
)

func TestFailedStatementOfAnyCallStoresNothing(t *testing.T) {
	t.Parallel()
	runOnEachDatabase(t, map[string]func(*testing.T, *testLedger){
		"ReturnedFailure": func(t *testing.T, l *testLedger) { testEachCallFails(t, l, sqlfault.FailStatement, recordSettlement) },
		"IgnoredRollback": func(t *testing.T, l *testLedger) {
			testEachCallFails(t, l, sqlfault.FailTransaction, recordIgnoringErrors)
		},
		"FailedCommit": testFailedCommitStoresNothing,
	})
}

// dumpTables returns the sorted rows of the store and of the wallet.
func (l *testLedger) dumpTables() (lines []string) {
	rows := cryptotest.Must(l.db.Query(`SELECT kind || subject FROM entries UNION ALL SELECT checkpoint FROM petrel_checkpoint UNION ALL
		SELECT submission_id || status FROM petrel_charges UNION ALL SELECT withdrawal_key || submission_id FROM petrel_withdrawals
		UNION ALL SELECT 'staged inputs ' || is_committed || submission_ids FROM petrel_staged_inputs
		UNION ALL SELECT 'staged outputs ' || is_committed || output_count FROM petrel_outbox_ranges
		UNION ALL SELECT 'payment ' || id FROM petrel_outbox ORDER BY 1`))
	defer rows.Close()
	for rows.Next() {
		lines = append(lines, "")
		expectError(l.t, rows.Scan(&lines[len(lines)-1]), nil)
	}
	return lines
}

func testEachCallFails(t *testing.T, l *testLedger, replacement string, apply sqlstore.ApplyFunc) {
	c, ctx, injector := l.cluster, t.Context(), sqlfault.Open(t, l.db.Driver(), l.dataSource, replacement)
	var store *sqlstore.Store
	cryptotest.Must(l.db.Exec("DROP TABLE petrel_withdrawals"))
	injector.FailEachStatement(t, func() (err error) {
		store, err = sqlstore.Open(ctx, injector.DB, l.dialect, apply)
		return err
	}, func() {})
	failEachStatement := func(operation func() error) error {
		t.Helper()
		expected := l.dumpTables()
		injector.FailEachStatement(t, operation, func() {
			if actual := l.dumpTables(); !slices.Equal(actual, expected) {
				t.Errorf("rows %q, expected %q", actual, expected)
			}
		})
		return nil
	}
	chargeOrder := func(label uint64) payout.Charge {
		charge := newCharge(c, c.GenerateSubmissions(label, 1)[0])
		charge.WithdrawalKey = "order"
		for range 2 { // The second call is a repeat.
			failEachStatement(func() error {
				return store.AddCharge(ctx, charge, func(tx *sql.Tx) error { return addEntry(tx, "debit", charge.SubmissionID) })
			})
		}
		return charge
	}
	catchUp := func() {
		expectError(t, l.catchUp(interceptedStore{store, failEachStatement}, payout.Options{AllowUnchargedInputs: true}), nil)
	}

	expired := chargeOrder(1)
	c.AddSubmissions(append(l.chargeSubmissions(c, 1, 1), c.GenerateSubmissions(1, 1)...))
	c.PublishRound()
	c.PublishRound()
	catchUp()
	for _, charge := range []payout.Charge{expired, newCharge(c, c.GenerateSubmissions(1, 1)[0])} {
		failEachStatement(func() error {
			outcome, err := store.GetOutcome(ctx, c.ID, charge.SubmissionID)
			if err == nil && outcome.Status != wire.StatusExpired {
				t.Errorf("outcome %v, expected an expiry", outcome)
			}
			return err
		})
	}
	chargeOrder(9) // It takes over the key, and only the end of the network refunds it.
	c.StartSuccessor(t)
	catchUp()
	l.expectEntries(3, 2, 2)
}

// A deferred constraint fails at COMMIT, after which SQLite keeps the transaction open.
func testFailedCommitStoresNothing(t *testing.T, l *testLedger) {
	l.db.SetMaxOpenConns(1)
	if l.dialect == sqlstore.SQLite {
		cryptotest.Must(l.db.Exec("PRAGMA foreign_keys = ON"))
	}
	cryptotest.Must(l.db.Exec("CREATE TABLE nodes (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES nodes DEFERRABLE INITIALLY DEFERRED)"))
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 2))
	l.cluster.PublishRound()
	var statementErr error
	err := l.catchUp(l.openStore(func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
		_, err := tx.Exec("INSERT INTO nodes VALUES (1, 2)")
		statementErr = errors.Join(err, recordSettlement(ctx, tx, settlement))
		return statementErr
	}), payout.Options{})
	if err == nil || statementErr != nil {
		t.Fatalf("error %v and statement error %v, expected only the commit to fail", err, statementErr)
	}
	l.expectEntries(2, 0, 0)
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	l.expectEntries(2, 2, 0)
}
