package payout_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"testing"

	_ "github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/postgrestest"
	"petrel.example/petrel/protocol"
)

// testLedger is a wallet that writes one row for each debit, payment and refund.
type testLedger struct {
	*sqlstore.Store
	t          *testing.T
	db         *sql.DB
	dialect    sqlstore.Dialect
	cluster    *apitest.Cluster
	dataSource string
	// outbox, if it is set, replaces the ledger itself as the store of catchUp. Every other call
	// still uses the callback, so the tests also cover a database that both kinds of worker share.
	outbox *sqlstore.Outbox
}

// runInEachMode is runOnEachDatabase, but runs each test a second time with an outbox.
func runInEachMode(t *testing.T, testsByName map[string]func(*testing.T, *testLedger)) {
	allTests := maps.Clone(testsByName)
	for name, runTest := range testsByName {
		allTests[name+"WithOutbox"] = func(t *testing.T, l *testLedger) {
			l.outbox = l.openOutbox()
			runTest(t, l)
		}
	}
	runOnEachDatabase(t, allTests)
}

// runOnEachDatabase runs each test with an empty database of each dialect.
func runOnEachDatabase(t *testing.T, testsByName map[string]func(*testing.T, *testLedger)) {
	t.Run("SQLite", func(t *testing.T) { runOnSQLite(t, testsByName) })
	t.Run("PostgreSQL", func(t *testing.T) { runOnPostgreSQL(t, testsByName) })
}

func runOnSQLite(t *testing.T, testsByName map[string]func(*testing.T, *testLedger)) {
	runLedgerTests(t, testsByName, sqlstore.SQLite, "sqlite", func(name string) string { return filepath.Join(t.TempDir(), name) })
}

func runOnPostgreSQL(t *testing.T, testsByName map[string]func(*testing.T, *testLedger)) {
	url := postgrestest.Start(t).FormatURL("postgres")
	runLedgerTests(t, testsByName, sqlstore.PostgreSQL, "pgx", func(name string) string {
		return url + "&default_transaction_isolation=serializable&search_path=" + name
	})
}

func runLedgerTests(t *testing.T, testsByName map[string]func(*testing.T, *testLedger), dialect sqlstore.Dialect, driverName string, formatDataSource func(name string) string) {
	for name, runTest := range testsByName {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := &testLedger{t: t, dialect: dialect, cluster: apitest.Start(t, 3), dataSource: formatDataSource(name)}
			l.db = cryptotest.Must(sql.Open(driverName, l.dataSource))
			defer l.db.Close()
			if dialect == sqlstore.PostgreSQL {
				cryptotest.Must(l.db.Exec("CREATE SCHEMA " + name))
			}
			cryptotest.Must(l.db.Exec("CREATE TABLE entries (kind TEXT, subject TEXT)"))
			l.Store = l.openStore(recordSettlement)
			runTest(t, l)
		})
	}
}

func addEntry(tx *sql.Tx, kind string, subject any) error {
	_, err := tx.Exec("INSERT INTO entries VALUES ($1, $2)", kind, fmt.Sprint(subject))
	return err
}

func recordSettlement(_ context.Context, tx *sql.Tx, settlement *payout.Settlement) (err error) {
	for _, output := range settlement.Outputs {
		err = errors.Join(err, addEntry(tx, "payment", output.Payload))
	}
	for _, charge := range settlement.Expired {
		err = errors.Join(err, addEntry(tx, "refund", charge.SubmissionID))
	}
	return err
}

func recordPayments(ctx context.Context, tx *sql.Tx, payments sqlstore.Payments) error {
	return recordSettlement(ctx, tx, &payout.Settlement{Outputs: payments.Outputs, Expired: payments.Refunds})
}

func (l *testLedger) openOutbox() *sqlstore.Outbox {
	return cryptotest.Must(sqlstore.OpenOutbox(l.t.Context(), l.db, l.dialect))
}

// openStore returns a store that shares only the database with the others, like that of another process.
func (l *testLedger) openStore(apply sqlstore.ApplyFunc) *sqlstore.Store {
	return cryptotest.Must(sqlstore.Open(l.t.Context(), l.db, l.dialect, apply))
}

func newCharge(cluster *apitest.Cluster, submission *protocol.Submission) payout.Charge {
	return payout.Charge{NetworkID: cluster.ID, SubmissionID: submission.ID(cluster.ID), Account: "o'brien"}
}

func (l *testLedger) debitAccount(charge payout.Charge) error {
	return l.AddCharge(l.t.Context(), charge, func(tx *sql.Tx) error { return addEntry(tx, "debit", charge.SubmissionID) })
}

// chargeSubmissions returns count new submissions that are charged and not yet sent.
func (l *testLedger) chargeSubmissions(cluster *apitest.Cluster, label uint64, count int) []*protocol.Submission {
	l.t.Helper()
	submissions := cluster.GenerateSubmissions(label, count)
	for _, submission := range submissions {
		expectError(l.t, l.debitAccount(newCharge(cluster, submission)), nil)
	}
	return submissions
}

// catchUp consumes the published rounds with the network file of l.cluster.
func (l *testLedger) catchUp(store payout.Store, options payout.Options) error {
	options.StopAtLatest = true
	if store != payout.Store(l) || l.outbox == nil {
		return payout.Run(l.t.Context(), l.cluster.Network.Network, store, options)
	}
	err := payout.Run(l.t.Context(), l.cluster.Network.Network, l.outbox, options)
	return errors.Join(err, l.outbox.PayDue(l.t.Context(), recordPayments))
}

// expectEntries also requires that no entry is repeated.
func (l *testLedger) expectEntries(debitCount, paymentCount, refundCount int) {
	l.t.Helper()
	for kind, expected := range map[string]int{"debit": debitCount, "payment": paymentCount, "refund": refundCount} {
		var count, distinctCount int
		expectError(l.t, l.db.QueryRow("SELECT count(*), count(DISTINCT subject) FROM entries WHERE kind = $1", kind).Scan(&count, &distinctCount), nil)
		if count != expected || distinctCount != expected {
			l.t.Errorf("%d entries of kind %s, %d of them distinct, expected %d", count, kind, distinctCount, expected)
		}
	}
}

func (l *testLedger) expectOutcome(charge payout.Charge, expected sqlstore.Outcome) {
	l.t.Helper()
	if outcome, err := l.GetOutcome(l.t.Context(), charge.NetworkID, charge.SubmissionID); err != nil || outcome != expected {
		l.t.Errorf("outcome %v and error %v, expected %v", outcome, err, expected)
	}
}

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error %v, expected %v", err, expected)
	}
}
