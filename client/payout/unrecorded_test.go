package payout_test

import (
	"encoding/json"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
)

func TestRoundsOfRelease030(t *testing.T) {
	t.Parallel()
	runInEachMode(t, map[string]func(*testing.T, *testLedger){
		"UnchargedInput":    testUnrecordedInputDoesNotExpire,
		"LateCharge":        testUnrecordedInputIsNotRefunded,
		"FailedBackfill":    testFailedBackfillStopsNoPayment,
		"DroppedExceptions": testSkippedInputStaysExpired,
		"EarlierWorker":     testRoundBetweenRecordedRounds,
	})
	runOnSQLite(t, map[string]func(*testing.T, *testLedger){"SlowDownload": testSlowInputListIsRecorded})
}

// consumeAsRelease030 pays the published rounds, and leaves only what release 0.3.0 stores of them.
// Its TypeScript worker keeps the members of a checkpoint that it does not know.
func (l *testLedger) consumeAsRelease030() {
	earlier := cryptotest.Must(l.LoadCheckpoint(l.t.Context()))
	expectError(l.t, l.catchUp(l, payout.Options{AllowUnchargedInputs: true}), nil)
	later := cryptotest.Must(l.LoadCheckpoint(l.t.Context()))
	earlier.Version, earlier.Sequence, earlier.NetworkID, earlier.Header = later.Version, later.Sequence, later.NetworkID, later.Header
	cryptotest.Must(l.db.Exec("UPDATE petrel_checkpoint SET checkpoint = $1", string(cryptotest.Must(json.Marshal(earlier)))))
	cryptotest.Must(l.db.Exec("DELETE FROM petrel_charges WHERE account = ''"))
}

func (l *testLedger) expectUnknownRound(charge payout.Charge, expected error) {
	l.t.Helper()
	_, err := l.GetOutcome(l.t.Context(), charge.NetworkID, charge.SubmissionID)
	expectError(l.t, err, expected)
	expectError(l.t, l.debitAccount(charge), expected)
}

func testUnrecordedInputDoesNotExpire(t *testing.T, l *testLedger) {
	c, submissions := l.cluster, l.cluster.GenerateSubmissions(1, 2)
	paid, unsent := newCharge(c, submissions[0]), newCharge(c, submissions[1])
	c.PublishRound()
	c.AddSubmissions(append(l.chargeSubmissions(c, 1, 1), submissions[0]))
	c.PublishRound()
	c.PublishRound()
	l.consumeAsRelease030()
	l.expectUnknownRound(paid, sqlstore.ErrUnrecordedRound)
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	l.expectOutcome(paid, sqlstore.Outcome{Status: wire.StatusPublished, Round: 2})
	l.expectOutcome(unsent, sqlstore.Outcome{Status: wire.StatusExpired})
	l.expectEntries(1, 2, 0)
}

// The back end charges for a submission that the last round of release 0.3.0 has already paid.
func testUnrecordedInputIsNotRefunded(t *testing.T, l *testLedger) {
	c, submissions := l.cluster, l.cluster.GenerateSubmissions(1, 1)
	c.AddSubmissions(submissions)
	c.PublishRound()
	l.consumeAsRelease030()
	expectError(t, l.debitAccount(newCharge(c, submissions[0])), nil)
	l.chargeSubmissions(c, 1, 1)
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	l.expectOutcome(newCharge(c, submissions[0]), sqlstore.Outcome{Status: wire.StatusPublished, Round: 1})
	l.expectEntries(2, 1, 1)
}

func testFailedBackfillStopsNoPayment(t *testing.T, l *testLedger) {
	c, submissions := l.cluster, l.cluster.GenerateSubmissions(1, 1)
	fork := c.Fork()
	c.AddSubmissions(submissions)
	c.PublishRound()
	c.PublishRound()
	l.consumeAsRelease030()
	c.AddSubmissions(l.chargeSubmissions(c, 3, 1))
	c.PublishRound()
	emptyRound := cryptotest.Must(json.Marshal(wire.Round{SignedHeader: fork.PublishRound().Header}))
	c.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/1", func([]byte) []byte { return emptyRound })})
	var reported error
	expectError(t, l.catchUp(l, payout.Options{Client: client.Options{OnRetry: func(err error) { reported = err }}}), nil)
	if l.expectEntries(1, 2, 0); reported == nil {
		t.Error("the worker did not report the header of another chain")
	}
	l.expectUnknownRound(newCharge(c, submissions[0]), sqlstore.ErrUnrecordedRound)
	c.SetFaults(apitest.Faults{})
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	l.expectOutcome(newCharge(c, submissions[0]), sqlstore.Outcome{Status: wire.StatusPublished, Round: 1})
}

// Round 1 is a skipped trial, and a worker of release 0.3.0 consumes round 2.
func testRoundBetweenRecordedRounds(t *testing.T, l *testLedger) {
	c, submissions := l.cluster, l.cluster.GenerateSubmissions(1, 2)
	c.AddSubmissions(submissions[:1])
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{SkipRounds: []uint64{1}}), nil)
	c.AddSubmissions(submissions[1:])
	c.PublishRound()
	l.consumeAsRelease030()
	l.expectUnknownRound(newCharge(c, submissions[1]), sqlstore.ErrUnrecordedRound)
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	l.expectOutcome(newCharge(c, submissions[0]), sqlstore.Outcome{Status: wire.StatusExpired})
	l.expectOutcome(newCharge(c, submissions[1]), sqlstore.Outcome{Status: wire.StatusPublished, Round: 2})
}

func testSlowInputListIsRecorded(t *testing.T, l *testLedger) {
	c, submissions := l.cluster, l.cluster.GenerateSubmissions(1, 1)
	c.AddSubmissions(submissions)
	c.PublishRound()
	l.consumeAsRelease030()
	c.PublishRound()
	c.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/1/inputs*", func(body []byte) []byte {
		time.Sleep(5200 * time.Millisecond)
		return body
	})})
	expectError(t, l.catchUp(l, payout.Options{Client: client.Options{HedgeDelay: time.Minute}}), nil)
	l.expectOutcome(newCharge(c, submissions[0]), sqlstore.Outcome{Status: wire.StatusPublished, Round: 1})
}

// Round 1 is a skipped trial. A Go worker of release 0.3.0 consumes round 2, and stores only the members that it knows.
func testSkippedInputStaysExpired(t *testing.T, l *testLedger) {
	c, submissions := l.cluster, l.cluster.GenerateSubmissions(1, 2)
	c.AddSubmissions(submissions)
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{SkipRounds: []uint64{1}}), nil)
	checkpoint := payout.Checkpoint{Version: 1, Sequence: 2, NetworkID: c.ID, Header: &c.PublishRound().Header}
	cryptotest.Must(l.db.Exec("UPDATE petrel_checkpoint SET checkpoint = $1", string(cryptotest.Must(json.Marshal(checkpoint)))))
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	for _, submission := range submissions {
		l.expectOutcome(newCharge(c, submission), sqlstore.Outcome{Status: wire.StatusExpired})
		expectError(t, l.debitAccount(newCharge(c, submission)), sqlstore.ErrExpired)
	}
	l.expectEntries(0, 0, 0)
}
