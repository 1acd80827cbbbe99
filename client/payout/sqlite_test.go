package payout_test

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"modernc.org/sqlite"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/sqlfault"
)

func TestSQLite(t *testing.T) {
	t.Parallel()
	runOnSQLite(t, map[string]func(*testing.T, *testLedger){
		"PreparedStatement": func(t *testing.T, l *testLedger) {
			expectError(t, l.debitWithPreparedStatement(), nil)
			l.expectEntries(1, 0, 0)
		},
		"DriverWithoutHook":       testDriverWithoutHookIsRefused,
		"HandledConstraintError":  testHandledConstraintError,
		"RollbackAtEachStatement": testRollbackAtEachStatement,
		"CancelledQuery":          testCancelledQuery,
		"UnreadReturningRow":      testUnreadRowIsCommitted,
		"OpenDuringWrite":         testOpenWaitsForAWriter,
	})
}

// wrappedDriver hides the optional methods of its connections, as a tracing library does.
type wrappedDriver struct{ driver.Driver }

func (d wrappedDriver) Open(name string) (driver.Conn, error) {
	connection, err := d.Driver.Open(name)
	return struct{ driver.Conn }{connection}, err
}

func init() { sql.Register("wrapped-sqlite", wrappedDriver{&sqlite.Driver{}}) }

func testDriverWithoutHookIsRefused(t *testing.T, l *testLedger) {
	db := cryptotest.Must(sql.Open("wrapped-sqlite", l.dataSource))
	defer db.Close()
	if _, err := sqlstore.Open(t.Context(), db, l.dialect, nil); !strings.Contains(fmt.Sprint(err), "RegisterCommitHook") {
		t.Errorf("error %v, expected one that names the missing hook", err)
	}
}

func (l *testLedger) debitWithPreparedStatement() error {
	prepared := cryptotest.Must(l.db.Prepare("INSERT INTO entries VALUES ('debit', 'subject')"))
	defer prepared.Close()
	return l.RunTransaction(l.t.Context(), func(tx *sql.Tx) error {
		_, err := tx.Stmt(prepared).Exec()
		return err
	})
}

// A callback of release 0.3.0 can find a spent token by the failure of its insertion.
func testHandledConstraintError(t *testing.T, l *testLedger) {
	cryptotest.Must(l.db.Exec("CREATE UNIQUE INDEX subjects ON entries (subject)"))
	expectError(t, l.RunTransaction(t.Context(), func(tx *sql.Tx) error {
		if err := addEntry(tx, "payment", "first"); err != nil || addEntry(tx, "payment", "first") == nil {
			return errors.New("expected only the second insertion to fail")
		}
		return addEntry(tx, "payment", "second")
	}), nil)
	l.expectEntries(0, 2, 0)
}

// The rows stay open until the commit. No savepoint can be released meanwhile.
func testUnreadRowIsCommitted(t *testing.T, l *testLedger) {
	expectError(t, l.RunTransaction(t.Context(), func(tx *sql.Tx) error {
		return tx.QueryRow("INSERT INTO entries VALUES ('debit', 'subject') RETURNING kind").Err()
	}), nil)
	l.expectEntries(1, 0, 0)
}

// The callback ignores a rollback of the whole transaction, and goes on with plain statements and savepoints.
func testRollbackAtEachStatement(t *testing.T, l *testLedger) {
	l.db.SetMaxOpenConns(1)
	cryptotest.Must(l.db.Exec("CREATE TABLE injected_faults (value INTEGER NOT NULL)"))
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 4))
	l.cluster.PublishRound()
	for faultIndex := range 5 {
		err := l.catchUp(l.openStore(func(_ context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
			for index, output := range settlement.Outputs {
				if index == faultIndex {
					tx.Exec(sqlfault.FailTransaction)
				}
				tx.Exec([]string{"SELECT 1", "SAVEPOINT first", "RELEASE first", "SAVEPOINT second"}[index])
				addEntry(tx, "payment", output.Payload)
			}
			return nil
		}), payout.Options{})
		if hasFault := faultIndex < 4; hasFault != (err != nil) {
			t.Fatalf("fault before output %d: error %v", faultIndex, err)
		} else if hasFault {
			l.expectEntries(4, 0, 0)
		}
		cryptotest.Must(l.db.Exec("INSERT INTO entries VALUES ('other', '')")) // The connection commits again.
	}
	l.expectEntries(4, 4, 0)
}

func testCancelledQuery(t *testing.T, l *testLedger) {
	l.chargeSubmissions(l.cluster, 1, 2)
	for index := range 20 {
		expectError(t, l.RunTransaction(t.Context(), func(tx *sql.Tx) error {
			ctx, cancel := context.WithCancel(t.Context())
			rows := cryptotest.Must(tx.QueryContext(ctx, "SELECT kind FROM entries"))
			rows.Next()
			cancel()
			clustertest.WaitUntil(t, time.Millisecond, func() error {
				if _, err := rows.Columns(); err == nil {
					return errors.New("the rows are open")
				}
				return nil
			})
			return addEntry(tx, "payment", index)
		}), nil)
	}
	l.expectEntries(2, 20, 0)
}

// The store lacks a table, like one of release 0.3.0, and another process holds the write lock.
func testOpenWaitsForAWriter(t *testing.T, l *testLedger) {
	cryptotest.Must(l.db.Exec("PRAGMA journal_mode = WAL; DROP TABLE petrel_withdrawals"))
	results := make(chan error, 1)
	expectError(t, l.RunTransaction(t.Context(), func(tx *sql.Tx) error {
		go func() {
			_, err := sqlstore.Open(t.Context(), l.db, l.dialect, nil)
			results <- err
		}()
		select {
		case err := <-results:
			return fmt.Errorf("the store opened without the lock, with the error %v", err)
		case <-time.After(500 * time.Millisecond):
			return addEntry(tx, "debit", "")
		}
	}), nil)
	expectError(t, <-results, nil)
}

// SQLite would read the UTF-8 bytes of each listed account as UTF-16.
func TestUTF16DatabaseIsRefused(t *testing.T) {
	t.Parallel()
	db := cryptotest.Must(sql.Open("sqlite", filepath.Join(t.TempDir(), "wallet.db")))
	defer db.Close()
	db.SetMaxIdleConns(0) // The store must find the encoding on a new connection.
	cryptotest.Must(db.Exec("PRAGMA encoding = 'UTF-16le'; CREATE TABLE entries (kind TEXT, subject TEXT)"))
	if _, err := sqlstore.OpenOutbox(t.Context(), db, sqlstore.SQLite); err == nil || !strings.Contains(err.Error(), "UTF-8") {
		t.Errorf("error %v, expected one that names UTF-8", err)
	}
}
