package payout_test

import (
	"context"
	"net"
	"net/http"
	"syscall"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

func TestAbandonNetwork(t *testing.T) {
	t.Parallel()
	runOnSQLite(t, map[string]func(*testing.T, *testLedger){
		"Publishing":       testPublishingNetworkNeedsForce,
		"Stalled":          testStalledNetworkIsAbandoned,
		"Forked":           testForkedNetworkIsAbandoned,
		"ImportedCharges":  testImportedChargesNeedAConfirmation,
		"EarlierNetwork":   testChargesOfAnEarlierNetworkNeedAConfirmation,
		"FailedComparison": testFailedComparisonAllowsNoAbandonment,
		"LocalFailure":     testLocalFailureAllowsNoAbandonment,
		"UnusedSuccessor":  testUnusedSuccessorIsAbandoned,
	})
}

func (l *testLedger) abandonNetwork(cluster *apitest.Cluster, isForced bool) error {
	source := client.New(cluster.Network.Network, client.Options{})
	defer source.Close()
	return payout.AbandonNetwork(l.t.Context(), l, source, payout.AbandonOptions{Force: isForced})
}

func testPublishingNetworkNeedsForce(t *testing.T, l *testLedger) {
	l.chargeSubmissions(l.cluster, 1, 1)
	expectError(t, l.abandonNetwork(l.cluster, false), payout.ErrStillPublishing)
	l.cluster.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	expectError(t, l.abandonNetwork(l.cluster, false), payout.ErrStillPublishing)
	l.expectEntries(1, 0, 0)
	expectError(t, l.abandonNetwork(l.cluster, true), nil)
	expectError(t, l.abandonNetwork(l.cluster, false), nil)
	l.expectEntries(1, 0, 1)
}

// The network has published a withdrawal before it stalled.
func testStalledNetworkIsAbandoned(t *testing.T, l *testLedger) {
	l.cluster = apitest.Start(t, 3, apitest.WithOpenRound(4))
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 2)[:1])
	l.cluster.PublishRound()
	expectError(t, l.abandonNetwork(l.cluster, false), payout.ErrStillPublishing)
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	expectError(t, l.abandonNetwork(l.cluster, false), nil)
	l.expectEntries(2, 1, 1)
}

func testForkedNetworkIsAbandoned(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 2)[:1])
	l.cluster.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	fork := l.cluster.Fork(1, 2, 3)
	fork.PublishRound()
	fork.PublishRound()
	expectError(t, l.abandonNetwork(l.cluster, false), nil)
	l.expectEntries(2, 1, 1)
}

// A device has encrypted for the successor, but the back end has charged nobody for it.
func testUnusedSuccessorIsAbandoned(t *testing.T, l *testLedger) {
	l.chargeSubmissions(l.cluster, 1, 1)
	successor := l.cluster.StartSuccessor(t)
	expectError(t, l.abandonNetwork(successor, true), protocol.ErrWrongNetwork)
	l.cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	expectError(t, l.abandonNetwork(l.cluster, false), nil)
	expectError(t, l.abandonNetwork(apitest.Start(t, 3), true), protocol.ErrWrongNetwork)
	expectError(t, l.abandonNetwork(successor, true), nil)
	l.expectOutcome(newCharge(successor, successor.GenerateSubmissions(1, 1)[0]), sqlstore.Outcome{Status: wire.StatusExpired})
}

// The earlier program has paid round 1, and the network dies before round 2.
func testImportedChargesNeedAConfirmation(t *testing.T, l *testLedger) {
	imported := l.chargeSubmissions(l.cluster, 1, 2)
	paid := newCharge(l.cluster, imported[0])
	l.cluster.AddSubmissions(imported[:1])
	after := l.cluster.PublishRound().Header
	l.cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	expectError(t, l.catchUp(l, payout.Options{After: &after}), client.ErrUnreachable)
	expectError(t, payout.Abandon(t.Context(), l, l.cluster.ID), payout.ErrEarlierInput)
	expectError(t, l.abandonNetwork(l.cluster, true), payout.ErrEarlierInput)
	l.expectEntries(2, 0, 0)
	cryptotest.Must(l.db.Exec("DELETE FROM petrel_charges WHERE submission_id = $1", paid.SubmissionID.String()))
	source := client.New(l.cluster.Network.Network, client.Options{})
	defer source.Close()
	expectError(t, payout.AbandonNetwork(t.Context(), l, source, payout.AbandonOptions{RefundImportedCharges: true}), nil)
	l.expectEntries(2, 0, 1)
	l.expectUnknownRound(paid, sqlstore.ErrBeforeStart)
}

// The earlier program has paid the predecessor's rounds, and the store starts in the successor.
func testChargesOfAnEarlierNetworkNeedAConfirmation(t *testing.T, l *testLedger) {
	successor := l.cluster.StartSuccessor(t)
	later := successor.StartSuccessor(t)
	l.chargeSubmissions(l.cluster, 1, 1)
	l.chargeSubmissions(later, 1, 1)
	after := successor.PublishRound().Header
	successor.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	expectError(t, payout.Run(t.Context(), successor.Network.Network, l, payout.Options{After: &after, StopAtLatest: true}), client.ErrUnreachable)
	expectError(t, payout.Abandon(t.Context(), l, l.cluster.ID), payout.ErrEarlierInput)
	expectError(t, l.abandonNetwork(l.cluster, true), payout.ErrEarlierInput)
	expectError(t, l.abandonNetwork(later, true), nil)
	l.expectEntries(2, 0, 1)
}

// The operators report their latest round, and every later request for a header fails.
func testFailedComparisonAllowsNoAbandonment(t *testing.T, l *testLedger) {
	l.chargeSubmissions(l.cluster, 2, 1)
	l.cluster.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	l.cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/[12]", func([]byte) []byte { panic(http.ErrAbortHandler) })})
	expectError(t, l.abandonNetwork(l.cluster, false), payout.ErrStillPublishing)
	l.cluster.PublishRound()
	expectError(t, l.abandonNetwork(l.cluster, false), payout.ErrStillPublishing)
	l.expectEntries(1, 0, 0)
}

func testLocalFailureAllowsNoAbandonment(t *testing.T, l *testLedger) {
	l.chargeSubmissions(l.cluster, 1, 1)
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, syscall.EMFILE }}
	source := client.New(l.cluster.Network.Network, client.Options{Transport: transport})
	expectError(t, payout.AbandonNetwork(t.Context(), l, source, payout.AbandonOptions{}), syscall.EMFILE)
	l.expectEntries(1, 0, 0)
}
