package payout_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/sqlfault"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestOutbox(t *testing.T) {
	t.Parallel()
	runOnEachDatabase(t, map[string]func(*testing.T, *testLedger){
		"RefusedPayloads":       testRefusedPayloadsStopNoOtherPayment,
		"SeveralRanges":         testSeveralRanges,
		"UnverifiedRanges":      testUnverifiedRangesAreNotPaid,
		"EarlyInputs":           testInputsAreStagedBeforeTheOutputsArrive,
		"LateRange":             testRangeStagedAfterItsPaymentIsNotPaid,
		"StagedFork":            testRangesOfAnotherBranchAreNotPaid,
		"LostRanges":            testLostRangesAreStagedAgain,
		"RangesOfAnotherWorker": testRangesOfAnotherWorkerProveNoCharge,
		"RangesOfAnotherLoop":   testRangesOfAnotherLoopProveNoCharge,
		"UnrecordedInputs":      testUnrecordedInputsAreNotRefunded,
		"MassExpiry":            testMassExpiry,
		"UnstagedCommit":        testWrappedOutboxSettlesInOneCommit,
		"FailedStatements":      testEachOutboxStatementFails,
		"Metrics":               testMetrics,
	})
}

// interceptedOutbox replaces each call of a staging store that has a function here.
type interceptedOutbox struct {
	payout.StagingStore
	stage, commit, record func(call func() error) error
}

func interceptCall(intercept func(func() error) error, call func() error) error {
	if intercept == nil {
		return call()
	}
	return intercept(call)
}

func (o interceptedOutbox) StageRange(ctx context.Context, staged payout.Range) (ids []protocol.SubmissionID, err error) {
	err = interceptCall(o.stage, func() (err error) {
		ids, err = o.StagingStore.StageRange(ctx, staged)
		return err
	})
	return ids, err
}

func (o interceptedOutbox) CommitBounded(ctx context.Context, maxChargeCount int, settle payout.SettleFunc) error {
	return interceptCall(o.commit, func() error { return o.StagingStore.CommitBounded(ctx, maxChargeCount, settle) })
}

func (o interceptedOutbox) RecordInputs(ctx context.Context) error {
	return interceptCall(o.record, func() error { return o.StagingStore.RecordInputs(ctx) })
}

func failCall(func() error) error { return errConnectionLost }

func (l *testLedger) countRows(table string) (rowCount int) {
	l.t.Helper()
	expectError(l.t, l.db.QueryRow("SELECT count(*) FROM "+table).Scan(&rowCount), nil)
	return rowCount
}

func (l *testLedger) expectRowCount(table string, expected int) {
	l.t.Helper()
	if actual := l.countRows(table); actual != expected {
		l.t.Errorf("%s has %d rows, expected %d", table, actual, expected)
	}
}

// payDue empties the outbox.
func (l *testLedger) payDue() {
	l.t.Helper()
	expectError(l.t, l.openOutbox().PayDue(l.t.Context(), recordPayments), nil)
}

// The function fails for outputs 0 and 5 and for one refund. Outputs 2 and 3 conflict only with each other, at the commit.
func testRefusedPayloadsStopNoOtherPayment(t *testing.T, l *testLedger) {
	c, outbox := l.cluster, l.openOutbox()
	refusedRefund := newCharge(c, l.chargeSubmissions(c, 1, 3)[0])
	c.AddSubmissions(l.chargeSubmissions(c, 1, 8))
	c.PublishRound()
	c.AddSubmissions(l.chargeSubmissions(c, 2, 1))
	c.PublishRound()
	expectError(t, l.catchUp(outbox, payout.Options{}), nil)
	cryptotest.Must(l.db.Exec("CREATE TABLE spent (token INTEGER UNIQUE" + map[bool]string{true: " INITIALLY DEFERRED"}[l.dialect == sqlstore.PostgreSQL] + ")"))
	payOrRefuse := func(ctx context.Context, tx *sql.Tx, payments sqlstore.Payments) error {
		err := recordPayments(ctx, tx, payments)
		for _, output := range payments.Outputs {
			switch index := output.Index + 100*int(output.Round-1); index {
			case 0:
				return errors.New("malformed \x00\xff")
			case 5:
				return &pgconn.PgError{Code: "55P03", Message: "lock timeout on the recipient's row"}
			case 2, 3:
				_, insertErr := tx.Exec("INSERT INTO spent VALUES (1)")
				err = errors.Join(err, insertErr)
			}
		}
		if slices.Contains(payments.Refunds, refusedRefund) {
			return errors.New("closed account")
		}
		return err
	}
	expectError(t, outbox.PayDue(t.Context(), payOrRefuse), sqlstore.ErrPaymentRefused)
	l.expectOutcome(refusedRefund, sqlstore.Outcome{Status: wire.StatusPending})
	l.expectEntries(12, 6, 2)
	if backlog := cryptotest.Must(outbox.GetBacklog(t.Context())); backlog != (sqlstore.Backlog{PaymentCount: 4, RefusedCount: 4}) {
		t.Errorf("backlog %+v, expected 4 refused payments", backlog)
	}
	l.expectRowCount("petrel_outbox WHERE error LIKE 'malformed%' AND length(payload) = 512 AND attempt_count = 1", 1)

	// The payments are offered again by themselves, and a corrected function makes them.
	ctx, cancel := context.WithCancel(t.Context())
	var payers sync.WaitGroup
	for range 2 {
		payers.Go(func() { l.openOutbox().RunPayments(ctx, recordPayments, func(err error) { t.Error(err) }) })
	}
	clustertest.WaitUntil(t, 10*time.Millisecond, func() error {
		if backlog, err := outbox.GetBacklog(ctx); err != nil || backlog.PaymentCount > 0 {
			return fmt.Errorf("backlog %+v and error %v", backlog, err)
		}
		return nil
	})
	cancel()
	payers.Wait()
	l.expectEntries(12, 9, 3)
	l.expectOutcome(refusedRefund, sqlstore.Outcome{Status: wire.StatusExpired})
}

// Three workers and three payers race through a round with a partial last range. Each output must arrive with its own ID.
func testSeveralRanges(t *testing.T, l *testLedger) {
	const outputCount = 2*payout.RangeSize + 1
	c := l.cluster
	submissions := c.GenerateSubmissions(1, outputCount)
	l.chargeConcurrently(submissions)
	for batch := range slices.Chunk(submissions, payout.RangeSize) {
		c.AddSubmissions(batch)
	}
	header := c.PublishRound().Header
	expected := cryptotest.Must(client.New(c.Network.Network, client.Options{}).GetVerifiedOutputs(t.Context(), header.Header))
	var workers sync.WaitGroup
	for range 3 {
		workers.Go(func() {
			outbox := l.openOutbox()
			err := errors.Join(l.catchUp(outbox, payout.Options{AllowUnchargedInputs: true}),
				outbox.PayDue(t.Context(), func(ctx context.Context, tx *sql.Tx, payments sqlstore.Payments) error {
					for _, output := range payments.Outputs {
						if fmt.Sprint(output) != fmt.Sprint(expected[output.Index]) {
							t.Errorf("output %v, expected %v", output, expected[output.Index])
						}
					}
					return recordPayments(ctx, tx, payments)
				}))
			if err != nil {
				t.Error(err)
			}
		})
	}
	workers.Wait()
	l.expectEntries(outputCount, outputCount, 0)
	l.expectRowCount("petrel_charges WHERE status = 'published' AND round = 1", outputCount)
}

// The lists match the signed header, but every operator serves a transcript with a false proof.
func testUnverifiedRangesAreNotPaid(t *testing.T, l *testLedger) {
	c := l.cluster
	c.AddSubmissions(l.chargeSubmissions(c, 1, 3))
	transcript := *c.PublishRound()
	transcript.Files = maps.Clone(transcript.Files)
	submissions := slices.Clone(transcript.Files[protocol.SubmissionsFile])
	submissions[protocol.SubmissionSize-1] ^= 1
	transcript.Files[protocol.SubmissionsFile] = submissions
	c.SetFaults(apitest.Faults{Transcript: transcript.Publish()})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := payout.Run(ctx, c.Network.Network, l.openOutbox(), payout.Options{Client: client.Options{OnRetry: func(error) { cancel() }}})
	l.payDue()
	if l.expectEntries(3, 0, 0); err == nil {
		t.Error("the worker accepted the transcript")
	}
	c.SetFaults(apitest.Faults{})
	expectError(t, l.catchUp(l.openOutbox(), payout.Options{}), nil)
	l.payDue()
	l.expectEntries(3, 3, 0)
}

// A slow worker stages its range only after another worker has settled the round, and the wallet has paid it.
func testRangeStagedAfterItsPaymentIsNotPaid(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 2))
	l.cluster.PublishRound()
	options := payout.Options{AllowUnchargedInputs: true} // That check would also stop a second payment.
	payRound := sync.OnceValue(func() error {
		return errors.Join(l.catchUp(l.openOutbox(), options), l.openOutbox().PayDue(t.Context(), recordPayments))
	})
	expectError(t, l.catchUp(interceptedOutbox{StagingStore: l.openOutbox(), stage: func(stage func() error) error {
		return errors.Join(payRound(), stage())
	}}, options), nil)
	l.expectRowCount("petrel_outbox_ranges", 1)
	l.payDue()
	l.cluster.PublishRound()
	expectError(t, l.catchUp(l.openOutbox(), options), nil)
	l.payDue()
	l.expectEntries(2, 2, 0)
	l.expectRowCount("petrel_outbox_ranges", 0)
	l.expectRowCount("petrel_staged_inputs", 0)
}

func testInputsAreStagedBeforeTheOutputsArrive(t *testing.T, l *testLedger) {
	c, isStaged := l.cluster, make(chan struct{})
	c.AddSubmissions(l.chargeSubmissions(c, 1, 2))
	c.PublishRound()
	c.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.Contains(request.URL.Path, "outputs") {
			select {
			case <-isStaged:
			case <-request.Context().Done():
			}
		}
		honest.ServeHTTP(writer, request)
	}}, testnet.ListOperators(c.OperatorCount())...)
	releaseOutputs := sync.OnceFunc(func() { close(isStaged) })
	expectError(t, l.catchUp(interceptedOutbox{StagingStore: l.openOutbox(), stage: func(stage func() error) error {
		defer releaseOutputs()
		return stage()
	}}, payout.Options{}), nil)
	l.payDue()
	l.expectEntries(2, 2, 0)
}

// A worker stages round 1 and ends. The operators then serve another round 1, which has only one of its inputs.
func testRangesOfAnotherBranchAreNotPaid(t *testing.T, l *testLedger) {
	c := l.cluster
	submissions := l.chargeSubmissions(c, 1, 3)
	c.AddSubmissions(submissions[:2])
	c.PublishRound()
	expectError(t, l.catchUp(interceptedOutbox{StagingStore: l.openOutbox(), commit: failCall}, payout.Options{}), errConnectionLost)
	l.expectRowCount("petrel_outbox_ranges", 1)
	l.payDue()
	l.expectOutcome(newCharge(c, submissions[0]), sqlstore.Outcome{Status: wire.StatusPending})
	fork := c.Fork(1, 2, 3)
	fork.AddSubmissions(submissions[1:])
	fork.PublishRound()
	fork.PublishRound()
	expectError(t, l.catchUp(l.openOutbox(), payout.Options{}), nil)
	l.payDue()
	l.expectEntries(3, 2, 1)
	l.expectOutcome(newCharge(c, submissions[0]), sqlstore.Outcome{Status: wire.StatusExpired})
}

// A failover loses a table's staged rows just before the commit.
func testLostRangesAreStagedAgain(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 2))
	l.cluster.PublishRound()
	l.cluster.PublishRound()
	tables, lossCount := []string{"petrel_staged_inputs", "petrel_outbox_ranges"}, 0
	expectError(t, l.catchUp(interceptedOutbox{StagingStore: l.openOutbox(), commit: func(commit func() error) error {
		if lossCount < len(tables) {
			cryptotest.Must(l.db.Exec("DELETE FROM " + tables[lossCount]))
		}
		return commit()
	}}, payout.Options{Client: client.Options{OnRetry: func(err error) {
		expectError(t, err, payout.ErrRangesLost)
		lossCount++
	}}}), nil)
	l.payDue()
	if l.expectEntries(2, 2, 0); lossCount != len(tables) {
		t.Errorf("%d losses were reported, expected %d", lossCount, len(tables))
	}
}

// Each worker ends just after the commit of its round. Its paid charges are then still pending.
func testUnrecordedInputsAreNotRefunded(t *testing.T, l *testLedger) {
	c := l.cluster
	settleWithoutRecording := func(label uint64) payout.Charge {
		submissions := l.chargeSubmissions(c, label, 2)
		c.AddSubmissions(submissions[:1])
		c.PublishRound()
		expectError(t, l.catchUp(interceptedOutbox{StagingStore: l.openOutbox(), record: func(record func() error) error {
			if l.countRows("petrel_staged_inputs") > 0 {
				return errConnectionLost
			}
			return record()
		}}, payout.Options{}), errConnectionLost)
		l.expectOutcome(newCharge(c, submissions[0]), sqlstore.Outcome{Status: wire.StatusPending})
		return newCharge(c, submissions[0])
	}
	paid := settleWithoutRecording(1)
	if version := cryptotest.Must(l.LoadCheckpoint(t.Context())).Version; version != 2 {
		t.Errorf("checkpoint version %d, expected 2, which release 0.4.0 refuses", version)
	}
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil) // A worker with a callback.
	l.expectOutcome(paid, sqlstore.Outcome{Status: wire.StatusPublished, Round: 1})
	paid = settleWithoutRecording(3)
	expectError(t, payout.Abandon(t.Context(), l.openOutbox(), c.ID), nil)
	l.expectOutcome(paid, sqlstore.Outcome{Status: wire.StatusPublished, Round: 3})
	l.payDue()
	l.expectEntries(4, 2, 2)
}

// More charges expire than one commit takes. Those of labels 2 and 10, which sorts before 2 as a text, stay pending.
func testMassExpiry(t *testing.T, l *testLedger) {
	const expiredCount = 10_001
	charges := l.generateCharges(1, expiredCount)
	l.addChargesConcurrently(slices.Concat(charges, l.generateCharges(2, 1), l.generateCharges(10, 1)))
	l.cluster.PublishRound()
	l.cluster.PublishRound()
	expectError(t, l.catchUp(l.openOutbox(), payout.Options{}), nil)
	l.expectRowCount("petrel_charges WHERE status = 'pending'", 2)
	l.payDue()
	l.expectEntries(expiredCount+2, 0, expiredCount)
}

// A wrapper of the wallet hides the methods of payout.StagingStore.
func testWrappedOutboxSettlesInOneCommit(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 3)[:2])
	l.cluster.PublishRound()
	l.cluster.PublishRound()
	expectError(t, l.catchUp(interceptedOutbox{StagingStore: l.openOutbox(), commit: failCall}, payout.Options{}), errConnectionLost)
	expectError(t, l.catchUp(struct{ payout.Store }{l.openOutbox()}, payout.Options{}), nil)
	l.payDue()
	l.expectEntries(3, 2, 1)
	l.expectRowCount("petrel_staged_inputs", 0)
}

// Each statement of each step fails once, and the step is repeated.
func testEachOutboxStatementFails(t *testing.T, l *testLedger) {
	c, injector := l.cluster, sqlfault.Open(t, l.db.Driver(), l.dataSource, sqlfault.FailTransaction)
	outbox := cryptotest.Must(sqlstore.OpenOutbox(t.Context(), injector.DB, l.dialect))
	c.AddSubmissions(l.chargeSubmissions(c, 1, 3)[:2])
	c.PublishRound()
	c.PublishRound()
	var mutex sync.Mutex // The inputs and the outputs are staged at once, and the injector counts for one call.
	failEachStatement := func(call func() error) error {
		mutex.Lock()
		defer mutex.Unlock()
		expected := l.dumpTables()
		injector.FailEachStatement(t, call, func() {
			if actual := l.dumpTables(); !slices.Equal(actual, expected) {
				t.Errorf("rows %q, expected %q", actual, expected)
			}
		})
		return nil
	}
	expectError(t, l.catchUp(interceptedOutbox{outbox, failEachStatement, failEachStatement, failEachStatement}, payout.Options{}), nil)
	l.payDue()
	l.expectEntries(3, 2, 1)
}

func testMetrics(t *testing.T, l *testLedger) {
	l.cluster = apitest.Start(t, 3, apitest.WithOpenRound(4))
	outbox, metrics, registry := l.openOutbox(), new(payout.Metrics), prometheus.NewPedanticRegistry()
	registry.MustRegister(outbox, metrics)
	l.Store = outbox.Store
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 3)[:2])
	l.cluster.PublishRound()
	l.cluster.PublishRound()
	expectError(t, l.catchUp(outbox, payout.Options{Metrics: metrics}), nil)
	values := map[string]float64{}
	for _, family := range cryptotest.Must(registry.Gather()) {
		metric := family.Metric[0]
		values[strings.TrimPrefix(family.GetName(), "petrel_payout_")] = metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
	}
	roundSeconds := apitest.RoundDuration.Seconds()
	for name, bounds := range map[string][2]float64{
		"rounds_behind": {1, 1}, "cutoff_to_settlement_seconds": {roundSeconds, 2 * roundSeconds}, "charge_duration_seconds": {3, 3},
		"outbox_payments": {3, 3}, "outbox_refused_payments": {0, 0}, "outbox_oldest_seconds": {1e-9, roundSeconds},
	} {
		if value, exists := values[name]; !exists || value < bounds[0] || value > bounds[1] {
			t.Errorf("%s is %v (exported: %t), expected %v to %v", name, value, exists, bounds[0], bounds[1])
		}
	}
}

// A restore takes a charge and the first worker's ranges, after that worker has found every input charged. A second
// worker stages the round again, and stops at the uncharged input. Its ranges must not let the first one pay.
func testRangesOfAnotherWorkerProveNoCharge(t *testing.T, l *testLedger) {
	expectLostChargeToStopLoop(t, l, l.openOutbox(), l.openOutbox())
}

func testRangesOfAnotherLoopProveNoCharge(t *testing.T, l *testLedger) {
	outbox := l.openOutbox()
	expectLostChargeToStopLoop(t, l, outbox, outbox)
}

// expectLostChargeToStopLoop restores the database before the commit of a loop on first, and runs one on second.
func expectLostChargeToStopLoop(t *testing.T, l *testLedger, first, second *sqlstore.Outbox) {
	c := l.cluster
	submissions := l.chargeSubmissions(c, 1, 2)
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	c.AddSubmissions(submissions)
	c.PublishRound()
	lost, isRestored := newCharge(c, submissions[0]), false
	err := l.catchUp(interceptedOutbox{StagingStore: first, commit: func(commit func() error) error {
		if !isRestored && l.countRows("petrel_outbox_ranges") > 0 {
			isRestored = true
			cryptotest.Must(l.db.Exec("DELETE FROM petrel_staged_inputs; DELETE FROM petrel_outbox_ranges"))
			cryptotest.Must(l.db.Exec("DELETE FROM petrel_charges WHERE submission_id = $1", lost.SubmissionID.String()))
			expectError(t, l.catchUp(second, payout.Options{}), payout.ErrUnchargedInput)
		}
		return commit()
	}}, payout.Options{})
	l.payDue()
	l.expectEntries(2, 0, 0)
	l.expectOutcome(lost, sqlstore.Outcome{Status: wire.StatusUnknown})
	expectError(t, err, payout.ErrUnchargedInput)
}
