package payout_test

import (
	"context"
	"io"
	"path/filepath"
	"testing"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

func TestRolledBackStore(t *testing.T) {
	t.Parallel()
	runOnEachDatabase(t, map[string]func(*testing.T, *testLedger){
		"DuringRun":       testRollbackDuringRun,
		"BetweenRuns":     testRollbackBetweenRuns,
		"LostAbandonment": testLostAbandonment,
		"OtherBranch":     testRollbackToOtherBranch,
		"LongerBranch":    testRollbackToLongerBranch,
		"OtherStart":      testRollbackToOtherStart,
		"Abandonment":     testRollbackToAbandonment,
	})
}

// createBackup returns a function that takes the database back to its present state.
func (l *testLedger) createBackup() (restoreBackup func()) {
	tables := []string{"entries", "petrel_charges", "petrel_checkpoint"}
	for _, table := range tables {
		cryptotest.Must(l.db.Exec("CREATE TABLE backup_" + table + " AS SELECT * FROM " + table))
	}
	return func() {
		for _, table := range tables {
			cryptotest.Must(l.db.Exec("DELETE FROM " + table + "; INSERT INTO " + table + " SELECT * FROM backup_" + table))
		}
	}
}

// statelessStore is a payout.Store without a check of its own.
type statelessStore struct{ ledger *testLedger }

func (s statelessStore) LoadCheckpoint(ctx context.Context) (payout.Checkpoint, error) {
	return s.ledger.openStore(nil).LoadCheckpoint(ctx)
}

func (s statelessStore) Commit(ctx context.Context, settle payout.SettleFunc) error {
	return s.ledger.openStore(recordSettlement).Commit(ctx, settle)
}

func testRollbackDuringRun(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 1))
	restoreBackup, commitCount := l.createBackup(), 0
	l.cluster.PublishRound()
	l.cluster.PublishRound()
	expectError(t, l.catchUp(interceptedStore{statelessStore{l}, func(commit func() error) error {
		if commitCount++; commitCount == 2 {
			restoreBackup()
		}
		return commit()
	}}, payout.Options{}), payout.ErrRolledBack)
	l.expectEntries(1, 0, 0)
}

func testRollbackBetweenRuns(t *testing.T, l *testLedger) {
	path := filepath.Join(t.TempDir(), "checkpoint.json")
	l.chargeSubmissions(l.cluster, 1, 1)
	l.cluster.PublishRound()
	expectError(t, l.catchUp(payout.GuardAgainstRollback(l, path), payout.Options{}), nil)
	restoreBackup := l.createBackup()
	l.cluster.PublishRound()
	expectError(t, l.catchUp(payout.GuardAgainstRollback(l, path), payout.Options{}), nil)
	restoreBackup()
	for _, store := range []payout.Store{l, payout.GuardAgainstRollback(statelessStore{l}, path)} {
		expectError(t, l.catchUp(store, payout.Options{}), payout.ErrRolledBack)
		expectError(t, payout.Abandon(t.Context(), store, l.cluster.ID), payout.ErrRolledBack)
	}
	l.expectEntries(1, 0, 0)
	expectError(t, l.catchUp(payout.GuardAgainstRollback(statelessStore{l}, path+".new"), payout.Options{}), nil)
	expectError(t, l.catchUp(payout.GuardAgainstRollback(l, path), payout.Options{}), nil)
	l.expectEntries(1, 0, 1)
}

// The process that abandons the network ends before it saves the file, and repeats its call.
func testLostAbandonment(t *testing.T, l *testLedger) {
	path := filepath.Join(t.TempDir(), "checkpoint.json")
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 1))
	restoreBackup := l.createBackup()
	expectError(t, payout.Abandon(t.Context(), l, l.cluster.ID), nil)
	expectError(t, payout.Abandon(t.Context(), payout.GuardAgainstRollback(l, path), l.cluster.ID), nil)
	restoreBackup()
	l.cluster.PublishRound()
	expectError(t, l.catchUp(payout.GuardAgainstRollback(statelessStore{l}, path), payout.Options{}), payout.ErrRolledBack)
	l.expectEntries(1, 0, 0)
}

// interceptCommit returns a store that calls change before the commit with the given number, counted from 1.
func (l *testLedger) interceptCommit(number int, change func()) payout.Store {
	commitCount := 0
	return interceptedStore{statelessStore{l}, func(commit func() error) error {
		if commitCount++; commitCount == number {
			change()
		}
		return commit()
	}}
}

// One branch publishes the submission in round 2, and the other in round 1. The first worker has verified
// round 2 when a restore and a second worker take the store to round 1 of the other branch.
func testRollbackToOtherBranch(t *testing.T, l *testLedger) {
	submissions, options := l.chargeSubmissions(l.cluster, 1, 1), payout.Options{AllowUnchargedInputs: true}
	restoreBackup := l.createBackup()
	l.cluster.PublishRound()
	l.cluster.AddSubmissions(submissions)
	l.cluster.PublishRound()
	err := l.catchUp(l.interceptCommit(2, func() {
		restoreBackup()
		fork := l.cluster.Fork(1, 2, 3)
		fork.AddSubmissions(submissions)
		fork.PublishRound()
		expectError(t, l.catchUp(statelessStore{l}, options), nil)
	}), options)
	l.expectEntries(1, 1, 0)
	expectError(t, err, payout.ErrRolledBack)
}

// The restored store is one round ahead of the checkpoint file, on another branch.
func testRollbackToLongerBranch(t *testing.T, l *testLedger) {
	guarded := payout.GuardAgainstRollback(statelessStore{l}, filepath.Join(t.TempDir(), "checkpoint.json"))
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 1))
	restoreBackup := l.createBackup()
	l.cluster.PublishRound()
	expectError(t, l.catchUp(guarded, payout.Options{}), nil)
	restoreBackup()
	fork := l.cluster.Fork(1, 2, 3)
	fork.PublishRound()
	fork.PublishRound()
	expectError(t, l.catchUp(statelessStore{l}, payout.Options{}), nil)
	expectError(t, l.catchUp(guarded, payout.Options{}), payout.ErrRolledBack)
}

// After a restore, a worker with Options.After gives round 2 the sequence that round 1 had.
func testRollbackToOtherStart(t *testing.T, l *testLedger) {
	restoreBackup, first := l.createBackup(), l.cluster.PublishRound().Header
	l.cluster.AddSubmissions(l.cluster.GenerateSubmissions(2, 1))
	l.cluster.PublishRound()
	expectError(t, l.catchUp(l.interceptCommit(2, func() {
		restoreBackup()
		expectError(t, l.catchUp(statelessStore{l}, payout.Options{AllowUnchargedInputs: true, After: &first}), nil)
	}), payout.Options{AllowUnchargedInputs: true}), nil)
	l.expectEntries(0, 1, 0)
}

// After a restore, a worker with Options.After and an abandonment reach the first worker's sequence and round.
func testRollbackToAbandonment(t *testing.T, l *testLedger) {
	submissions, options := l.chargeSubmissions(l.cluster, 2, 1), payout.Options{AllowUnchargedInputs: true}
	restoreBackup, first := l.createBackup(), l.cluster.PublishRound().Header
	l.cluster.PublishRound()
	l.cluster.AddSubmissions(submissions)
	l.cluster.PublishRound()
	err := l.catchUp(l.interceptCommit(3, func() {
		restoreBackup()
		second := payout.Options{After: &first, OnSettlement: func(protocol.Header, uint64) error { return io.EOF }}
		expectError(t, l.catchUp(statelessStore{l}, second), io.EOF)
		expectError(t, payout.Abandon(t.Context(), statelessStore{l}, l.cluster.ID), nil)
	}), options)
	l.expectEntries(1, 0, 1)
	expectError(t, err, payout.ErrAbandoned)
}
