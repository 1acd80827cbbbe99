package payout_test

import (
	"context"
	"database/sql"
	"errors"
	"slices"
	"sync"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestRoundExceptions(t *testing.T) {
	t.Parallel()
	runInEachMode(t, map[string]func(*testing.T, *testLedger){
		"UnchargedRounds":     testUnchargedRounds,
		"PrunedRounds":        testPrunedRounds,
		"UnchargedOutcome":    testUnchargedInputIsPublished,
		"ImportedCharges":     testImportedCharges,
		"BeforeTheFirstRound": testStartIsKnownBeforeTheFirstRound,
		"RunningWorker":       func(t *testing.T, l *testLedger) { testRunningWorkerRespectsARecordedStart(t, l, nil) },
		"RunningWorkerWithAfter": func(t *testing.T, l *testLedger) {
			testRunningWorkerRespectsARecordedStart(t, l, &l.cluster.PublishRound().Header)
		},
		"AfterTheLastRound": testAfterTheLastRound,
	})
}

func (l *testLedger) expectExceptions(expected ...payout.Exception) {
	l.t.Helper()
	if actual := cryptotest.Must(l.LoadCheckpoint(l.t.Context())).Exceptions; !slices.Equal(actual, expected) {
		l.t.Errorf("exceptions %v, expected %v", actual, expected)
	}
}

// Round 2 is a trial, and round 3 has one input with a charge and one without.
func testUnchargedRounds(t *testing.T, l *testLedger) {
	c := l.cluster
	l.chargeSubmissions(c, 1, 1)
	c.PublishRound()
	c.AddSubmissions(c.GenerateSubmissions(2, 2))
	c.PublishRound()
	c.AddSubmissions(append(c.GenerateSubmissions(3, 1), l.chargeSubmissions(c, 3, 1)...))
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{SkipRounds: []uint64{1, 3}}), payout.ErrUnchargedInput)
	l.expectEntries(2, 0, 0)
	expectError(t, l.catchUp(l, payout.Options{SkipRounds: []uint64{2, 3}}), payout.ErrUnchargedInput)
	l.expectEntries(2, 0, 1)
	expectError(t, l.catchUp(l, payout.Options{PayUnchargedRounds: []uint64{3}}), nil)
	l.expectEntries(2, 2, 1)
	l.expectExceptions(payout.Exception{NetworkID: c.ID, Round: 2, Kind: "skipped"}, payout.Exception{NetworkID: c.ID, Round: 3, Kind: "paid_uncharged"})
}

func testPrunedRounds(t *testing.T, l *testLedger) {
	c := l.cluster
	c.AddSubmissions(c.GenerateSubmissions(1, 1))
	c.PublishRound()
	c.AddSubmissions(l.chargeSubmissions(c, 2, 2))
	c.PublishRound()
	c.SetFaults(apitest.Faults{TranscriptError: wire.NewProblem(wire.CodePruned, "pruned")})
	for _, options := range []payout.Options{{}, {SkipRounds: []uint64{1, 2}}} {
		if err := l.catchUp(l, options); client.GetProblemCode(err) != wire.CodePruned {
			t.Fatalf("error %v, expected the code %s", err, wire.CodePruned)
		}
	}
	otherIssuer, _ := testnet.GenerateSigningKey()
	expectError(t, l.catchUp(l, payout.Options{PayPrunedRounds: []uint64{2}, Client: client.Options{TrustedIssuers: []protocol.PublicKey{otherIssuer}}}), client.ErrUntrustedIssuer)
	l.expectEntries(2, 0, 0)
	expectError(t, l.catchUp(l, payout.Options{PayPrunedRounds: []uint64{2}}), nil)
	l.expectEntries(2, 2, 0)
	l.expectExceptions(payout.Exception{NetworkID: c.ID, Round: 1, Kind: "skipped"}, payout.Exception{NetworkID: c.ID, Round: 2, Kind: "paid_pruned"})
}

func testUnchargedInputIsPublished(t *testing.T, l *testLedger) {
	c, submissions := l.cluster, l.cluster.GenerateSubmissions(1, 2)
	c.AddSubmissions(submissions)
	c.PublishRound()
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{AllowUnchargedInputs: true}), nil)
	for _, submission := range submissions {
		l.expectOutcome(newCharge(c, submission), sqlstore.Outcome{Status: wire.StatusPublished, Round: 1})
	}
}

// An earlier program has paid rounds 1 to 3, and does not know which of its charges they published.
func testImportedCharges(t *testing.T, l *testLedger) {
	c := l.cluster
	notImported, old, recent := c.GenerateSubmissions(3, 1), l.chargeSubmissions(c, 1, 2), l.chargeSubmissions(c, 3, 3)
	c.PublishRound()
	c.AddSubmissions(old[:1])
	c.PublishRound()
	c.AddSubmissions(append(notImported, recent[0]))
	after := c.PublishRound().Header
	c.AddSubmissions(recent[1:2])
	c.PublishRound()
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{After: &after}), payout.ErrEarlierInput)
	l.expectEntries(5, 0, 0)
	expectError(t, l.catchUp(l, payout.Options{After: &after, AllowEarlierInputs: true}), nil)
	l.expectEntries(5, 1, 2)
	l.expectOutcome(newCharge(c, old[0]), sqlstore.Outcome{Status: wire.StatusPublished, Round: 2})
	l.expectOutcome(newCharge(c, recent[0]), sqlstore.Outcome{Status: wire.StatusPublished, Round: 3})
	l.expectOutcome(newCharge(c, c.GenerateSubmissions(4, 1)[0]), sqlstore.Outcome{Status: wire.StatusExpired})
	l.expectUnknownRound(newCharge(c, notImported[0]), sqlstore.ErrBeforeStart)
}

// The earlier program has paid round 2. The first worker has a wrong Options.After.
func testStartIsKnownBeforeTheFirstRound(t *testing.T, l *testLedger) {
	c := l.cluster
	c.PublishRound()
	paid := c.GenerateSubmissions(2, 1)
	c.AddSubmissions(paid)
	imported := l.chargeSubmissions(c, 2, 1)
	after := c.PublishRound().Header
	late := after
	late.Round = 3
	c.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	for _, header := range []*protocol.SignedHeader{&late, &after} {
		store := l.openStore(func(context.Context, *sql.Tx, *payout.Settlement) error { return errors.New("no round is consumed") })
		expectError(t, l.catchUp(store, payout.Options{After: header}), client.ErrUnreachable)
		_, err := l.GetOutcome(t.Context(), c.ID, paid[0].ID(c.ID))
		expectError(t, err, sqlstore.ErrBeforeStart)
		expectError(t, l.debitAccount(newCharge(c, paid[0])), sqlstore.ErrBeforeStart)
		expectError(t, l.debitAccount(newCharge(c, imported[0])), nil)
	}
	c.SetFaults(apitest.Faults{})
	expectError(t, l.catchUp(l, payout.Options{AllowUnchargedInputs: true}), payout.ErrEarlierInput)
	c.AddSubmissions(l.chargeSubmissions(c, 3, 1))
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{After: &after}), nil)
	l.expectEntries(2, 1, 1)
}

// A worker with wrongAfter waits out an outage while another one records the right Options.After.
func testRunningWorkerRespectsARecordedStart(t *testing.T, l *testLedger, wrongAfter *protocol.SignedHeader) {
	c := l.cluster
	c.AddSubmissions(l.chargeSubmissions(c, 1, 1))
	after := c.PublishRound().Header
	c.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	recordStart := sync.OnceFunc(func() {
		expectError(t, l.catchUp(l, payout.Options{After: &after}), client.ErrUnreachable)
		c.SetFaults(apitest.Faults{})
	})
	store := l.openStore(func(context.Context, *sql.Tx, *payout.Settlement) error { return errors.New("a round is paid again") })
	expectError(t, payout.Run(t.Context(), c.Network.Network, store, payout.Options{After: wrongAfter, Client: client.Options{OnRetry: func(error) { recordStart() }}}), payout.ErrEarlierInput)
}

func testAfterTheLastRound(t *testing.T, l *testLedger) {
	const lastRound = 2 + protocol.AmendmentDelay
	c := l.cluster
	l.chargeSubmissions(c, lastRound, 1)
	successor := c.StartSuccessor(t)
	successor.AddSubmissions(l.chargeSubmissions(successor, 1, 1))
	successor.PublishRound()
	after := cryptotest.Must(client.New(c.Network.Network, client.Options{}).GetRound(t.Context(), lastRound))
	expectError(t, l.catchUp(l, payout.Options{After: &after.SignedHeader, AllowAnyIssuer: true}), nil)
	l.expectEntries(2, 1, 1)
}
