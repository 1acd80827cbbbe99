package payout_test

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"sync"
	"testing"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/sqlfault"
)

func TestTransactionEndsAtFirstError(t *testing.T) {
	t.Parallel()
	runOnEachDatabase(t, map[string]func(*testing.T, *testLedger){
		"FailedTransaction": func(t *testing.T, l *testLedger) { testEachStatementFails(t, l, sqlfault.FailTransaction) },
	})
	// SQLite keeps the transaction open after a failed statement, so a function must return that error there.
	runOnPostgreSQL(t, map[string]func(*testing.T, *testLedger){
		"FailedStatement": func(t *testing.T, l *testLedger) { testEachStatementFails(t, l, sqlfault.FailStatement) },
		"Savepoint":       testSavepointResumesTransaction,
	})
}

// recordIgnoringErrors is recordSettlement with concurrent statements whose errors are dropped.
func recordIgnoringErrors(_ context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
	var statements sync.WaitGroup
	for _, output := range settlement.Outputs {
		statements.Go(func() { addEntry(tx, "payment", output.Payload) })
	}
	for _, charge := range settlement.Expired {
		statements.Go(func() { addEntry(tx, "refund", charge.SubmissionID) })
	}
	statements.Wait()
	return nil
}

func testEachStatementFails(t *testing.T, l *testLedger, replacement string) {
	c, injector := l.cluster, sqlfault.Open(t, l.db.Driver(), l.dataSource, replacement)
	store := cryptotest.Must(sqlstore.Open(t.Context(), injector.DB, l.dialect, recordIgnoringErrors))
	c.AddSubmissions(l.chargeSubmissions(c, 1, 4)[:3])
	c.PublishRound()
	charge := newCharge(c, c.GenerateSubmissions(1, 1)[0])
	injector.FailEachStatement(t, func() error {
		return store.AddCharge(t.Context(), charge, func(tx *sql.Tx) error {
			tx.QueryRow("SELECT count(*) FROM entries").Scan(new(int))
			addEntry(tx, "debit", charge.SubmissionID)
			return nil
		})
	}, func() {
		l.expectEntries(4, 0, 0)
		l.expectOutcome(charge, sqlstore.Outcome{Status: wire.StatusUnknown})
	})
	expectError(t, l.catchUp(interceptedStore{store, func(commit func() error) error {
		injector.FailEachStatement(t, commit, func() { l.expectEntries(5, 0, 0) })
		return nil
	}}, payout.Options{}), nil)
	injector.FailEachStatement(t, func() error { return payout.Abandon(t.Context(), store, c.ID) }, func() { l.expectEntries(5, 3, 0) })
	l.expectEntries(5, 3, 2)
}

func testSavepointResumesTransaction(t *testing.T, l *testLedger) {
	expectError(t, l.RunTransaction(t.Context(), func(tx *sql.Tx) error {
		insert := cryptotest.Must(tx.Prepare("INSERT INTO entries VALUES ($1, 'subject') RETURNING kind"))
		cryptotest.Must(insert.Exec("debit"))
		cryptotest.Must(tx.Exec("SAVEPOINT output"))
		cryptotest.Must(insert.Exec("refund"))
		tx.Exec("INSERT INTO missing_table VALUES (1)")
		if _, err := insert.Exec("refund"); err == nil {
			t.Error("a prepared statement succeeded after a failed statement")
		}
		cryptotest.Must(tx.Exec("ROLLBACK TO output"))
		tx.Exec("INSERT INTO missing_table VALUES (1)")
		if _, err := tx.Exec("/* a */ SELECT 1; /* b */ ROLLBACK TO output"); err == nil {
			t.Error("a statement between two comments succeeded after a failed statement")
		} else if _, err := tx.Exec("/* wallet **/ -- retry\nROLLBACK TO output"); err != nil {
			return err
		}
		return insert.QueryRow("payment").Scan(new(string))
	}), nil)
	l.expectEntries(1, 1, 0)
}

func TestFullSQLiteDatabaseStoresNothing(t *testing.T) {
	t.Parallel()
	l := &testLedger{t: t, dialect: sqlstore.SQLite, db: cryptotest.Must(sql.Open("sqlite", t.TempDir()+"/full.db?_pragma=max_page_count(40)"))}
	defer l.db.Close()
	cryptotest.Must(l.db.Exec("CREATE TABLE entries (kind TEXT, subject TEXT)"))
	err := l.openStore(nil).RunTransaction(t.Context(), func(tx *sql.Tx) error {
		if err := addEntry(tx, "payment", strings.Repeat("x", 1<<20)); !strings.Contains(fmt.Sprint(err), "disk is full") {
			t.Errorf("error %v of the first statement, expected a full disk", err)
		}
		return addEntry(tx, "payment", "small")
	})
	if err == nil || !strings.Contains(err.Error(), "disk is full") {
		t.Errorf("error %v, expected a full disk", err)
	}
	l.expectEntries(0, 0, 0)
}
