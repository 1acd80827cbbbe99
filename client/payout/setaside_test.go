package payout_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
)

func TestSetAsideRounds(t *testing.T) {
	t.Parallel()
	runOnEachDatabase(t, map[string]func(*testing.T, *testLedger){
		"RefusedOutputs":     testRefusedOutputsAreSetAside,
		"ConflictingOutputs": testConflictingOutputsAreSetAside,
		"Interruption":       testInterruptionSetsNothingAside,
		"DeferredConstraint": testDeferredViolationIsSetAside,
		"DeferredOnCharges":  testDeferredConstraintOnChargesSetsNothingAside,
		"ClearingAccount":    testProbesIncludeTheCharges,
		"ProbeCount":         testFewProbesIncludeTheCharges,
		"Outage":             testFailureWithoutAnOutputSetsNothingAside,
	})
	runOnSQLite(t, map[string]func(*testing.T, *testLedger){"FullDatabase": testFullDatabaseSetsNothingAside})
}

func (l *testLedger) listRefusedOutputs() (descriptions []string) {
	rows := cryptotest.Must(l.db.Query("SELECT round, output_index, length(payload), substr(error, 1, 9) FROM petrel_refused_outputs WHERE network_id = $1 ORDER BY output_index", l.cluster.ID.String()))
	defer rows.Close()
	for rows.Next() {
		var round, index, length int
		var text string
		expectError(l.t, rows.Scan(&round, &index, &length, &text), nil)
		descriptions = append(descriptions, fmt.Sprintf("%d:%d %d %s", round, index, length, text))
	}
	return descriptions
}

// The function refuses output 1 with an error that quotes its bytes, and output 4 with a failed statement.
func testRefusedOutputsAreSetAside(t *testing.T, l *testLedger) {
	l.chargeSubmissions(l.cluster, 1, 1)
	l.cluster.PublishRound()
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 2, 7))
	l.cluster.PublishRound()
	errMalformed := errors.New("malformed \x00\xff")
	store := l.openStore(func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
		expectError(t, recordSettlement(ctx, tx, settlement), nil)
		for _, output := range settlement.Outputs {
			if output.Index == 1 {
				return errMalformed
			} else if output.Index == 4 {
				_, err := tx.Exec("INSERT INTO missing_table VALUES (1)")
				return fmt.Errorf("statement: %w", err)
			}
		}
		return nil
	})
	expectError(t, l.catchUp(store, payout.Options{SetAsideRounds: []uint64{1, 3}}), errMalformed)
	l.expectEntries(8, 0, 0)
	expectError(t, l.catchUp(store, payout.Options{SetAsideRounds: []uint64{2}}), nil)
	l.expectEntries(8, 5, 1)
	if actual, expected := fmt.Sprint(l.listRefusedOutputs()), "[2:1 512 malformed 2:4 512 statement]"; actual != expected {
		t.Errorf("refused outputs %s, expected %s", actual, expected)
	}
}

// Outputs 0, 1 and 6 pay one recipient, and so do 3 and 4. The function also writes one row for the round.
func testConflictingOutputsAreSetAside(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 8))
	l.cluster.PublishRound()
	cryptotest.Must(l.db.Exec("CREATE UNIQUE INDEX subjects ON entries (kind, subject)"))
	store := l.openStore(func(_ context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
		for _, output := range settlement.Outputs {
			if err := addEntry(tx, "payment", "aabccdae"[output.Index]); err != nil {
				return fmt.Errorf("duplicate: %w", err)
			}
		}
		return addEntry(tx, "round", settlement.Header.Round)
	})
	expectError(t, l.catchUp(store, payout.Options{SetAsideRounds: []uint64{1}}), nil)
	l.expectEntries(8, 5, 0)
	if actual, expected := fmt.Sprint(l.listRefusedOutputs()), "[1:1 512 duplicate 1:4 512 duplicate 1:6 512 duplicate]"; actual != expected {
		t.Errorf("refused outputs %s, expected %s", actual, expected)
	}
}

func testFailureWithoutAnOutputSetsNothingAside(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 2))
	l.cluster.PublishRound()
	callCount := 0
	store := l.openStore(func(context.Context, *sql.Tx, *payout.Settlement) error {
		if callCount++; callCount > 3 { // The outage ends once a bisection would have blamed both outputs.
			return nil
		}
		return errConnectionLost
	})
	expectError(t, l.catchUp(store, payout.Options{SetAsideRounds: []uint64{1}}), errConnectionLost)
	if refused := l.listRefusedOutputs(); refused != nil {
		t.Errorf("refused outputs %v, expected none", refused)
	}
}

// Two of the three payments fit. SQLite undoes only the statement, because it can write several rows and has a constraint.
func testFullDatabaseSetsNothingAside(t *testing.T, l *testLedger) {
	l.db.SetMaxOpenConns(1)
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 3))
	l.cluster.PublishRound()
	cryptotest.Must(l.db.Exec("CREATE TABLE documents (content BLOB NOT NULL); PRAGMA max_page_count = 270"))
	err := l.catchUp(l.openStore(func(_ context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
		for range settlement.Outputs {
			if _, err := tx.Exec("INSERT INTO documents VALUES (zeroblob(200000)), (zeroblob(200000))"); err != nil {
				return err
			}
		}
		return nil
	}), payout.Options{SetAsideRounds: []uint64{1}})
	if refused := l.listRefusedOutputs(); refused != nil || !strings.Contains(fmt.Sprint(err), "disk is full") {
		t.Errorf("refused outputs %v and error %v, expected none and a full disk", refused, err)
	}
}

func testInterruptionSetsNothingAside(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 1))
	l.cluster.PublishRound()
	service := apitest.Start(t, 1)
	service.SetFaults(apitest.Faults{Intercept: apitest.HoldRequest})
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	for name, payOutputs := range map[string]func(*sql.Tx) error{
		"statement deadline": func(tx *sql.Tx) error {
			_, err := tx.ExecContext(expired, "SELECT 1")
			return err
		},
		"request timeout": func(*sql.Tx) error {
			_, err := (&http.Client{Timeout: time.Millisecond}).Get(service.Servers[0].URL)
			return err
		},
		"dropped connection": func(*sql.Tx) error { return &url.Error{Op: "Get", Err: io.EOF} },
		"damaged page":       func(*sql.Tx) error { return &pgconn.PgError{Code: "XX001"} },
		"refused connection": func(*sql.Tx) error { return &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED} },
	} {
		var failure error
		err := l.catchUp(l.openStore(func(_ context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
			if len(settlement.Outputs) == 0 {
				return nil
			}
			failure = payOutputs(tx)
			return fmt.Errorf("pay: %w", failure)
		}), payout.Options{SetAsideRounds: []uint64{1}})
		if refused := l.listRefusedOutputs(); refused != nil || failure == nil || !errors.Is(err, failure) {
			t.Fatalf("%s: refused outputs %v and error %v, expected none and %v", name, refused, err, failure)
		}
	}
}

// The function creates each account after its payment, except that of output 1.
func testDeferredViolationIsSetAside(t *testing.T, l *testLedger) {
	if l.db.SetMaxOpenConns(1); l.dialect == sqlstore.SQLite {
		cryptotest.Must(l.db.Exec("PRAGMA foreign_keys = ON"))
	}
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 3))
	l.cluster.PublishRound()
	cryptotest.Must(l.db.Exec("CREATE TABLE accounts (id INTEGER PRIMARY KEY); CREATE TABLE payments (account INTEGER REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)"))
	expectError(t, l.catchUp(l.openStore(func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
		for _, output := range settlement.Outputs {
			if cryptotest.Must(tx.Exec("INSERT INTO payments VALUES ($1)", output.Index)); output.Index != 1 {
				cryptotest.Must(tx.Exec("INSERT INTO accounts VALUES ($1)", output.Index))
			}
		}
		return recordSettlement(ctx, tx, settlement)
	}), payout.Options{SetAsideRounds: []uint64{1}}), nil)
	l.expectEntries(3, 2, 0)
	if refused := l.listRefusedOutputs(); len(refused) != 1 || !strings.HasPrefix(refused[0], "1:1 ") {
		t.Errorf("refused outputs %v, expected output 1", refused)
	}
}

// Each payment needs a row that the function writes only for the published charges.
func testDeferredConstraintOnChargesSetsNothingAside(t *testing.T, l *testLedger) {
	if l.db.SetMaxOpenConns(1); l.dialect == sqlstore.SQLite {
		cryptotest.Must(l.db.Exec("PRAGMA foreign_keys = ON"))
	}
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 2))
	l.cluster.PublishRound()
	cryptotest.Must(l.db.Exec("CREATE TABLE escrows (id INTEGER PRIMARY KEY); CREATE TABLE payments (escrow INTEGER REFERENCES escrows DEFERRABLE INITIALLY DEFERRED)"))
	expectError(t, l.catchUp(l.openStore(func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
		for range settlement.Outputs {
			cryptotest.Must(tx.Exec("INSERT INTO payments VALUES (1)"))
		}
		if len(settlement.Published) > 0 {
			cryptotest.Must(tx.Exec("INSERT INTO escrows VALUES (1)"))
		}
		return recordSettlement(ctx, tx, settlement)
	}), payout.Options{SetAsideRounds: []uint64{1}}), nil)
	l.expectEntries(2, 2, 0)
}

// Each published charge credits a clearing account that starts with one coin, and each payment debits it.
func testProbesIncludeTheCharges(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 5))
	l.cluster.PublishRound()
	cryptotest.Must(l.db.Exec("CREATE TABLE clearing (coins INTEGER CHECK (coins >= 0)); INSERT INTO clearing VALUES (1)"))
	expectError(t, l.catchUp(l.openStore(func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
		if _, err := tx.Exec("UPDATE clearing SET coins = coins + $1", len(settlement.Published)-len(settlement.Outputs)); err != nil {
			return err
		}
		for _, output := range settlement.Outputs {
			if output.Index == 1 {
				return errors.New("malformed")
			}
		}
		return recordSettlement(ctx, tx, settlement)
	}), payout.Options{SetAsideRounds: []uint64{1}}), nil)
	l.expectEntries(5, 4, 0)
	if actual, expected := fmt.Sprint(l.listRefusedOutputs()), "[1:1 512 malformed]"; actual != expected {
		t.Errorf("refused outputs %s, expected %s", actual, expected)
	}
}

func testFewProbesIncludeTheCharges(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 16))
	l.cluster.PublishRound()
	callCount := 0
	expectError(t, l.catchUp(l.openStore(func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
		if len(settlement.Published) > 0 {
			callCount++
		}
		for _, output := range settlement.Outputs {
			if output.Index%8 == 1 {
				return errors.New("malformed")
			}
		}
		return recordSettlement(ctx, tx, settlement)
	}), payout.Options{SetAsideRounds: []uint64{1}}), nil)
	if l.expectEntries(16, 14, 0); callCount > 6 {
		t.Errorf("%d calls with the charges, expected at most 4 and one for each of the 2 refused outputs", callCount)
	}
}
