package payout_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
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
		"ImportedKey":      testPaidImportKeepsItsWithdrawalKey,
		"EarlierNetwork":   testChargesOfAnEarlierNetworkNeedAConfirmation,
		"EarlierOutcomes":  testEarlierNetworkReportsNoUnchargedExpiry,
		"LaterNetwork":     testLaterNetworkNeedsNoConfirmation,
		"FailedComparison": testFailedComparisonAllowsNoAbandonment,
		"LaterFormat":      testUnreadableLatestHeaderAllowsNoAbandonment,
		"LocalFailure":     testLocalFailureAllowsNoAbandonment,
		"UnusedSuccessor":  testUnusedSuccessorIsAbandoned,
	})
}

// Release 0.3.0 has paid a submission of round 1. The back end then charges for it, and for one that is never sent.
func TestAbandonNetworkReadsAnUnrecordedRound(t *testing.T) {
	t.Parallel()
	testsByName := map[string]func(*testing.T, *testLedger){}
	for name, scenario := range map[string]struct {
		downOperators       []int
		hasMirror, isForced bool
	}{
		"Operators":   {},
		"OneOperator": {downOperators: []int{1, 2}},
		"Forced":      {isForced: true},
		"Mirror":      {downOperators: []int{1, 2, 3}, hasMirror: true},
	} {
		testsByName[name] = func(t *testing.T, l *testLedger) {
			l.cluster = apitest.Start(t, 3, apitest.WithOpenRound(4))
			submissions := l.cluster.GenerateSubmissions(1, 1)
			paid := newCharge(l.cluster, submissions[0])
			l.cluster.AddSubmissions(submissions)
			round := l.cluster.PublishRound()
			l.consumeAsRelease030()
			expectError(t, l.debitAccount(paid), nil)
			unsent := newCharge(l.cluster, l.chargeSubmissions(l.cluster, 1, 1)[0])
			var options client.Options
			if scenario.hasMirror {
				options.Mirror = t.TempDir()
				expectError(t, os.CopyFS(wire.FormatRoundLocation(options.Mirror, 1), round.Publish()), nil)
			}
			for _, operator := range scenario.downOperators {
				l.cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, operator)
			}
			source := client.New(l.cluster.Network.Network, options)
			defer source.Close()
			for range 2 {
				expectError(t, payout.AbandonNetwork(t.Context(), l, source, payout.AbandonOptions{Force: scenario.isForced}), nil)
			}
			l.expectOutcome(paid, sqlstore.Outcome{Status: wire.StatusPublished, Round: 1})
			l.expectOutcome(unsent, sqlstore.Outcome{Status: wire.StatusExpired})
			l.expectEntries(2, 1, 1)
		}
	}
	testsByName["NoSource"] = testUnrecordedRoundNeedsNoSource
	runInEachMode(t, testsByName)
}

func testUnrecordedRoundNeedsNoSource(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 2)[:1])
	l.cluster.PublishRound()
	l.consumeAsRelease030()
	l.cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	var reported error
	source := client.New(l.cluster.Network.Network, client.Options{Mirror: t.TempDir(), OnRetry: func(err error) { reported = err }})
	defer source.Close()
	expectError(t, payout.AbandonNetwork(t.Context(), l, source, payout.AbandonOptions{}), nil)
	expectError(t, reported, client.ErrUnreachable)
	l.expectEntries(2, 1, 1)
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

// The wallet runs the guide's statement for a paid charge, and the device then repeats its withdrawal in a new network.
func testPaidImportKeepsItsWithdrawalKey(t *testing.T, l *testLedger) {
	submissions, replacement := l.cluster.GenerateSubmissions(1, 1), apitest.Start(t, 3)
	paid, repeated := newCharge(l.cluster, submissions[0]), newCharge(replacement, replacement.GenerateSubmissions(1, 1)[0])
	paid.WithdrawalKey, repeated.WithdrawalKey = "order-1", "order-1"
	expectError(t, l.debitAccount(paid), nil)
	l.cluster.AddSubmissions(submissions)
	after := l.cluster.PublishRound().Header
	l.cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	expectError(t, l.catchUp(l, payout.Options{After: &after}), client.ErrUnreachable)
	statement := regexp.MustCompile("`([^`]* petrel_charges [^`]*submission_id = 'ID')`").FindSubmatch(cryptotest.Must(os.ReadFile("../../docs/payout-procedures.md")))
	if statement == nil {
		t.Fatal("the guide has no statement for a paid charge")
	}
	cryptotest.Must(l.db.Exec(strings.NewReplacer("ROUND", "1", "'ID'", "$1").Replace(string(statement[1])), paid.SubmissionID.String()))
	source := client.New(l.cluster.Network.Network, client.Options{})
	defer source.Close()
	expectError(t, payout.AbandonNetwork(t.Context(), l, source, payout.AbandonOptions{RefundImportedCharges: true}), nil)
	expectError(t, l.debitAccount(repeated), sqlstore.ErrRepeatedWithdrawal)
	l.expectOutcome(paid, sqlstore.Outcome{Status: wire.StatusPublished, Round: 1})
	l.expectEntries(1, 0, 0)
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

// The earlier program has paid the first two networks of a chain, and the store starts in the third.
func testEarlierNetworkReportsNoUnchargedExpiry(t *testing.T, l *testLedger) {
	second := l.cluster.StartSuccessor(t)
	third := second.StartSuccessor(t)
	unsent := newCharge(l.cluster, l.chargeSubmissions(l.cluster, 1, 1)[0])
	options := payout.Options{After: &third.PublishRound().Header, StopAtLatest: true}
	expectError(t, payout.Run(t.Context(), third.Network.Network, l, options), nil)
	for _, cluster := range []*apitest.Cluster{l.cluster, second} {
		source := client.New(cluster.Network.Network, client.Options{})
		expectError(t, payout.AbandonNetwork(t.Context(), l, source, payout.AbandonOptions{Force: true, RefundImportedCharges: true}), nil)
		l.expectUnknownRound(newCharge(cluster, cluster.GenerateSubmissions(2, 1)[0]), sqlstore.ErrBeforeStart)
	}
	l.expectOutcome(unsent, sqlstore.Outcome{Status: wire.StatusExpired})
	third.AddSubmissions(l.chargeSubmissions(third, 2, 1))
	third.PublishRound()
	expectError(t, payout.Run(t.Context(), third.Network.Network, l, options), nil)
	l.expectEntries(2, 1, 1)
}

// The replacement's genesis is between the cutoffs of Options.After and of the store's last round.
func testLaterNetworkNeedsNoConfirmation(t *testing.T, l *testLedger) {
	l.cluster = apitest.Start(t, 3, apitest.WithOpenRound(5))
	options := payout.Options{After: &l.cluster.PublishRound().Header}
	for range 5 {
		l.cluster.PublishRound()
	}
	expectError(t, l.catchUp(l, options), nil)
	expectError(t, l.abandonNetwork(l.cluster, true), nil)
	replacement := apitest.Start(t, 3)
	l.chargeSubmissions(replacement, 1, 1)
	expectError(t, l.abandonNetwork(replacement, true), nil)
	l.expectOutcome(newCharge(replacement, replacement.GenerateSubmissions(1, 1)[0]), sqlstore.Outcome{Status: wire.StatusExpired})
	l.expectEntries(1, 0, 1)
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

// The network has adopted the header format of a later release in round 1.
func testUnreadableLatestHeaderAllowsNoAbandonment(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 1))
	l.cluster.PublishRound()
	l.cluster.PublishRound()
	l.cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/latest", func([]byte) []byte { return []byte("{}") })})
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
