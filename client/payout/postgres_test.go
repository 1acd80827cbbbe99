package payout_test

import (
	"context"
	"database/sql"
	"errors"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/clustertest"
)

func TestPostgreSQL(t *testing.T) {
	t.Parallel()
	runOnPostgreSQL(t, map[string]func(*testing.T, *testLedger){
		"TransactionSettings": testTransactionSettings,
		"NewSchema":           testNewSchemaHidesNothing,
		"OpenDuringCharge":    testOpenDuringCharge,
		"OutcomeDuringCharge": testOutcomeDuringCharge,
		"KeyIndex":            testRefusalScansNoKeys,
		"Deadlock":            testDeadlockIsRetried,
		"StatementTimeout":    testStatementTimeoutSetsNothingAside,
		"PausedWorker":        testPausedWorker,
		"OpenRepeatedCharge":  testOpenRepeatedChargeBlocksNoWorker,
	})
}

// reopenWith returns the ledger on new connections. parameters is appended to their URL.
func (l *testLedger) reopenWith(parameters string) *testLedger {
	other := *l
	other.db = cryptotest.Must(sql.Open("pgx", l.dataSource+parameters))
	l.t.Cleanup(func() { other.db.Close() })
	other.Store = other.openStore(recordSettlement)
	return &other
}

// waitForSession returns once a session matches condition, or results holds a value.
func (l *testLedger) waitForSession(condition string, results chan error) {
	clustertest.WaitUntil(l.t, time.Millisecond, func() error {
		if len(results) > 0 {
			return nil
		}
		return l.db.QueryRow("SELECT 1 FROM pg_stat_activity WHERE " + condition).Scan(new(int))
	})
}

func testTransactionSettings(t *testing.T, l *testLedger) {
	expectSettings := func(tx *sql.Tx, expected string) error {
		var actual string
		err := tx.QueryRow("SELECT concat_ws(' ', current_setting('synchronous_commit'), current_setting('lock_timeout'), current_setting('idle_in_transaction_session_timeout'))").Scan(&actual)
		if actual != expected {
			t.Errorf("settings %q, expected %q", actual, expected)
		}
		return err
	}
	for parameters, expected := range map[string]string{
		"&synchronous_commit=off":                            "on 1min 1min",
		"&synchronous_commit=local":                          "on 1min 1min",
		"&synchronous_commit=remote_apply&lock_timeout=5min": "remote_apply 5min 1min",
	} {
		expectError(t, l.reopenWith(parameters).RunTransaction(t.Context(), func(tx *sql.Tx) error { return expectSettings(tx, expected) }), nil)
	}
	l.chargeSubmissions(l.cluster, 1, 2)
	store := l.openStore(func(_ context.Context, tx *sql.Tx, _ *payout.Settlement) error {
		return expectSettings(tx, "on 1min 60010ms")
	})
	expectError(t, payout.Abandon(t.Context(), store, l.cluster.ID), nil)
}

// The role owns no table, and its own schema precedes that of the store.
func testNewSchemaHidesNothing(t *testing.T, l *testLedger) {
	charge := newCharge(l.cluster, l.chargeSubmissions(l.cluster, 1, 1)[0])
	l.db.SetMaxOpenConns(1)
	cryptotest.Must(l.db.Exec(`CREATE ROLE wallet; GRANT USAGE ON SCHEMA NewSchema TO wallet; GRANT ALL ON ALL TABLES IN SCHEMA NewSchema TO wallet;
		CREATE SCHEMA AUTHORIZATION wallet; SET ROLE wallet; SET search_path = "$user", NewSchema`))
	l.Store = l.openStore(recordSettlement)
	expectError(t, l.debitAccount(charge), nil)
	l.expectEntries(1, 0, 0)
}

// The table is so large that the planner scans it only if an expression cannot match the index.
func testRefusalScansNoKeys(t *testing.T, l *testLedger) {
	cryptotest.Must(l.db.Exec("INSERT INTO petrel_withdrawals SELECT number, 'order', repeat('0', 66) FROM generate_series(1, 100000) AS number"))
	charges := l.generateCharges(1, 2)
	for index := range charges {
		charges[index].Account, charges[index].WithdrawalKey = "alice", "order"
	}
	expectError(t, l.debitAccount(charges[0]), nil)
	expectError(t, l.reopenWith("").RunTransaction(t.Context(), func(tx *sql.Tx) error {
		_, err := l.AddChargeTx(t.Context(), tx, charges[1])
		expectError(t, err, sqlstore.ErrRepeatedWithdrawal)
		var rowCount int
		err = tx.QueryRow("SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_xact_user_tables WHERE relid = 'petrel_withdrawals'::regclass").Scan(&rowCount)
		if rowCount > 5 {
			t.Errorf("the refusal has read %d withdrawal keys, expected at most 5", rowCount)
		}
		return err
	}), nil)
}

func testOpenDuringCharge(t *testing.T, l *testLedger) {
	expectError(t, l.AddCharge(t.Context(), newCharge(l.cluster, l.cluster.GenerateSubmissions(1, 1)[0]), func(*sql.Tx) error {
		_, err := sqlstore.Open(t.Context(), l.db, l.dialect, nil)
		return err
	}), nil)
}

// Both rounds of a label are consumed while the transaction of its charge is open.
func testOutcomeDuringCharge(t *testing.T, l *testLedger) {
	charge, results := newCharge(l.cluster, l.cluster.GenerateSubmissions(1, 1)[0]), make(chan error, 1)
	device := l.reopenWith("&application_name=device")
	l.cluster.PublishRound()
	l.cluster.PublishRound()
	expectError(t, l.AddCharge(t.Context(), charge, func(*sql.Tx) error {
		err := l.catchUp(l, payout.Options{})
		go func() {
			device.expectOutcome(charge, sqlstore.Outcome{Status: wire.StatusPending})
			results <- err
		}()
		l.waitForSession("application_name = 'device' AND wait_event_type = 'Lock'", results)
		return nil
	}), nil)
	expectError(t, <-results, nil)
}

func testOpenRepeatedChargeBlocksNoWorker(t *testing.T, l *testLedger) {
	submissions := l.chargeSubmissions(l.cluster, 1, 1)
	l.cluster.AddSubmissions(submissions)
	l.cluster.PublishRound()
	worker := l.reopenWith("&lock_timeout=5s")
	expectError(t, l.RunTransaction(t.Context(), func(tx *sql.Tx) error {
		_, err := l.AddChargeTx(t.Context(), tx, newCharge(l.cluster, submissions[0]))
		return errors.Join(err, worker.catchUp(worker, payout.Options{}))
	}), nil)
	l.expectEntries(1, 1, 0)
}

// The first worker idles in its transaction until the second has reported the wait and has paid the round.
func testPausedWorker(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 1))
	l.cluster.PublishRound()
	standby := l.reopenWith("")
	standby.db.SetMaxOpenConns(1)
	cryptotest.Must(standby.db.Exec("SET lock_timeout = 50"))
	var reported error
	paused := l.openStore(func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
		expectError(t, standby.catchUp(standby, payout.Options{Client: client.Options{OnRetry: func(err error) {
			if reported == nil {
				cryptotest.Must(tx.Exec("SET LOCAL idle_in_transaction_session_timeout = 1"))
			}
			reported = err
		}}}), nil)
		return recordSettlement(ctx, tx, settlement)
	})
	if l.catchUp(paused, payout.Options{}) == nil {
		t.Error("the paused worker committed its settlement")
	}
	expectError(t, reported, payout.ErrStoreBusy)
	l.expectEntries(1, 1, 0)
}

// The settlement and a transaction of the wallet lock two tables in opposite orders. Only the worker detects that.
func testDeadlockIsRetried(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 1))
	l.cluster.PublishRound()
	other, results := cryptotest.Must(l.db.Begin()), make(chan error, 1)
	cryptotest.Must(other.Exec("SET LOCAL deadlock_timeout = '1h'; LOCK TABLE entries"))
	var once sync.Once
	var reported error
	store := l.openStore(func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
		once.Do(func() {
			go func() {
				_, err := other.Exec("LOCK TABLE petrel_checkpoint /* deadlock */")
				results <- errors.Join(err, other.Commit())
			}()
			l.waitForSession("wait_event_type = 'Lock' AND query LIKE '%deadlock%'", results)
		})
		return recordSettlement(ctx, tx, settlement)
	})
	expectError(t, l.catchUp(store, payout.Options{SetAsideRounds: []uint64{1}, Client: client.Options{OnRetry: func(err error) { reported = err }}}), nil)
	expectError(t, <-results, nil)
	expectError(t, reported, payout.ErrStoreBusy)
	l.expectEntries(1, 1, 0)
}

func testStatementTimeoutSetsNothingAside(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 1))
	l.cluster.PublishRound()
	err := l.catchUp(l.openStore(func(_ context.Context, tx *sql.Tx, settlement *payout.Settlement) (err error) {
		if len(settlement.Outputs) > 0 {
			_, err = tx.Exec("DO $$ BEGIN RAISE query_canceled; END $$")
		}
		return err
	}), payout.Options{SetAsideRounds: []uint64{1}})
	if refused := l.listRefusedOutputs(); err == nil || refused != nil {
		t.Errorf("refused outputs %v and error %v, expected only an error", refused, err)
	}
}

// No standby is connected, so each commit that waits for one waits until it is cancelled.
func TestRepeatedCallsWaitForTheStandby(t *testing.T) {
	t.Parallel()
	runOnPostgreSQL(t, map[string]func(*testing.T, *testLedger){"Standby": func(t *testing.T, l *testLedger) {
		submissions := l.chargeSubmissions(l.cluster, 1, 2)
		published, expired := newCharge(l.cluster, submissions[0]), newCharge(l.cluster, submissions[1])
		l.cluster.AddSubmissions(submissions[:1])
		l.cluster.PublishRound()
		expectError(t, errors.Join(l.catchUp(l, payout.Options{}), payout.Abandon(t.Context(), l, l.cluster.ID)), nil)
		cryptotest.Must(l.db.Exec("ALTER SYSTEM SET synchronous_standby_names = '*'"))
		cryptotest.Must(l.db.Exec("SELECT pg_reload_conf()"))
		l.db.SetMaxIdleConns(0) // New sessions have the setting, and a late cancellation reaches no other call.
		checkWaits := func(call func() error) error {
			results, waitingCount := make(chan error, 1), 0
			go func() { results <- call() }()
			l.waitForSession("wait_event = 'SyncRep' AND backend_type = 'client backend'", results)
			if len(results) > 0 {
				return errors.New("the call returned without the standby")
			}
			expectError(t, l.db.QueryRow("SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'").Scan(&waitingCount), nil)
			<-results
			return nil
		}
		clustertest.WaitUntil(t, time.Millisecond, func() error {
			return checkWaits(func() error {
				return l.RunTransaction(t.Context(), func(tx *sql.Tx) error { return addEntry(tx, "probe", "") })
			})
		})
		for name, call := range map[string]func() error{
			"AddCharge":         func() error { return l.debitAccount(published) },
			"expired AddCharge": func() error { return l.debitAccount(expired) },
			"Abandon":           func() error { return payout.Abandon(t.Context(), l, l.cluster.ID) },
			"GetOutcome": func() error {
				_, err := l.GetOutcome(t.Context(), expired.NetworkID, expired.SubmissionID)
				return err
			},
		} {
			if err := checkWaits(call); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	}})
}
