package payout_test

import (
	"context"
	"testing"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/internal/operator/api/apitest"
)

func TestStartInASuccessor(t *testing.T) {
	t.Parallel()
	runOnSQLite(t, map[string]func(*testing.T, *testLedger){
		"NewWorker":     func(t *testing.T, l *testLedger) { testPredecessorWorkerNeedsAfter(t, l, false) },
		"RunningWorker": func(t *testing.T, l *testLedger) { testPredecessorWorkerNeedsAfter(t, l, true) },
		"Abandoned":     testAbandonedStartStopsAnEarlierNetwork,
		"Correction":    testCorrectedStartReplacesAnotherNetwork,
	})
}

// hookedStore calls beforeCommit before each commit.
type hookedStore struct {
	payout.Store
	beforeCommit func()
}

func (s hookedStore) Commit(ctx context.Context, settle payout.SettleFunc) error {
	s.beforeCommit()
	return s.Store.Commit(ctx, settle)
}

func testPredecessorWorkerNeedsAfter(t *testing.T, l *testLedger, isRunning bool) {
	l.cluster.AddSubmissions(l.cluster.GenerateSubmissions(1, 1))
	successor := l.cluster.StartSuccessor(t)
	options := payout.Options{After: &successor.PublishRound().Header, StopAtLatest: true}
	store := hookedStore{l, func() { expectError(t, payout.Run(t.Context(), successor.Network.Network, l, options), nil) }}
	if !isRunning {
		store.beforeCommit()
		store.beforeCommit = func() {}
	}
	expectError(t, l.catchUp(store, payout.Options{AllowUnchargedInputs: true}), payout.ErrEarlierInput)
	l.expectEntries(0, 0, 0)
}

func testCorrectedStartReplacesAnotherNetwork(t *testing.T, l *testLedger) {
	corrected := payout.Options{After: &l.cluster.PublishRound().Header, AllowAnyIssuer: true}
	successor := l.cluster.StartSuccessor(t)
	expectError(t, payout.Run(t.Context(), successor.Network.Network, l, payout.Options{After: &successor.PublishRound().Header, StopAtLatest: true}), nil)
	expectError(t, l.catchUp(l, corrected), nil)
	successor.AddSubmissions(l.chargeSubmissions(successor, 1, 1))
	successor.PublishRound()
	expectError(t, l.catchUp(l, corrected), nil)
	l.expectEntries(1, 1, 0)
}

func testAbandonedStartStopsAnEarlierNetwork(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.cluster.GenerateSubmissions(1, 1))
	second := l.cluster.StartSuccessor(t)
	third := second.StartSuccessor(t)
	expectError(t, payout.Run(t.Context(), third.Network.Network, l, payout.Options{After: &third.PublishRound().Header, StopAtLatest: true}), nil)
	expectError(t, payout.Abandon(t.Context(), l, third.ID), nil)
	for _, l.cluster = range []*apitest.Cluster{l.cluster, second} {
		expectError(t, l.catchUp(l, payout.Options{AllowUnchargedInputs: true}), payout.ErrEarlierInput)
	}
	l.cluster = apitest.Start(t, 3)
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 1))
	l.cluster.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	l.expectEntries(1, 1, 0)
}
