package payout_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
)

// Workers of both kinds, payers, a purge and lookups share one store, and are cancelled at random
// moments. Meanwhile two back ends add charges, and the network publishes rounds and hands over.
func TestBooksBalanceUnderContention(t *testing.T) {
	t.Parallel()
	runOnEachDatabase(t, map[string]func(*testing.T, *testLedger){"Contention": testContention})
}

// withdrawal is a confirmed charge.
type withdrawal struct {
	payout.Charge
	isSent bool
}

// contention is the state of testContention.
type contention struct {
	*testLedger
	chargers    []*sqlstore.Charger
	mutex       sync.Mutex
	withdrawals []withdrawal
}

func testContention(t *testing.T, l *testLedger) {
	c := &contention{testLedger: l}
	c.chargers = []*sqlstore.Charger{l.NewCharger(recordDebits), l.openOutbox().NewCharger(recordDebits)}
	ctx, stopTasks := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stopTasks()
	for _, store := range []payout.Store{l.openOutbox(), l.openOutbox(), l.openStore(recordSettlement)} {
		// With uncharged inputs allowed, only the checkpoint prevents a second payment.
		tasks.Go(func() {
			repeatWithTimeouts(ctx, func(ctx context.Context) {
				payout.Run(ctx, l.cluster.Network.Network, store, payout.Options{AllowUnchargedInputs: true})
			})
		})
	}
	for _, task := range []func(context.Context){c.payUnreliably, c.payUnreliably, c.checkOutcome, c.purgeCharges} {
		tasks.Go(func() { repeatWithTimeouts(ctx, task) })
	}
	const roundCount = 4
	for label := uint64(1); label <= roundCount; label++ {
		c.addWithdrawals(l.cluster, label)
		l.cluster.PublishRound()
	}
	c.addWithdrawals(l.cluster, roundCount+1)
	successor := l.cluster.StartSuccessor(t, func(proposal *protocol.NetworkProposal) { proposal.Issuers = l.cluster.Issuers })
	successor.IssuerKey = l.cluster.IssuerKey
	clustertest.WaitUntil(t, 10*time.Millisecond, func() error {
		if checkpoint, err := l.LoadCheckpoint(ctx); err != nil || checkpoint.NetworkID != successor.ID {
			return fmt.Errorf("the checkpoint is in network %s, error %v", checkpoint.NetworkID, err)
		}
		return nil
	})
	c.addWithdrawals(successor, 1)
	successor.PublishRound()
	successor.PublishRound()
	stopTasks()
	tasks.Wait()

	expectError(t, l.catchUp(l.openOutbox(), payout.Options{}), nil)
	_, err := l.db.Exec("UPDATE petrel_outbox SET due_at = 0")
	expectError(t, err, nil)
	l.payDue()
	unsent := slices.DeleteFunc(slices.Clone(c.withdrawals), func(w withdrawal) bool { return w.isSent })
	l.expectEntries(len(c.withdrawals), len(c.withdrawals)-len(unsent), len(unsent))
	for _, w := range unsent {
		l.expectRowCount(fmt.Sprintf("entries WHERE kind = 'refund' AND subject = '%s'", w.SubmissionID), 1)
	}
}

// repeatWithTimeouts gives a few of the calls of task enough time for a whole settlement.
func repeatWithTimeouts(ctx context.Context, task func(context.Context)) {
	for ctx.Err() == nil {
		taskContext, cancel := context.WithTimeout(ctx, rand.N(4*time.Millisecond<<rand.N(10)))
		task(taskContext)
		cancel()
		time.Sleep(5 * time.Millisecond)
	}
}

// addWithdrawals sends each charge to both back ends, beside a second submission with the same withdrawal key.
func (c *contention) addWithdrawals(cluster *apitest.Cluster, label uint64) {
	submissions := cluster.GenerateSubmissions(label, 40)
	var requests []payout.Charge
	for index, submission := range submissions {
		charge := newCharge(cluster, submission)
		charge.Account, charge.WithdrawalKey = fmt.Sprint(index/2%7), fmt.Sprint(cluster.ID, label, index/2)
		requests = append(requests, charge, charge)
	}
	results := addAll(c.t.Context(), requests, c.chargers...)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var sent []*protocol.Submission
	for index, submission := range submissions {
		if first, second := results[2*index], results[2*index+1]; first != nil || second != nil {
			expectError(c.t, first, sqlstore.ErrRepeatedWithdrawal)
			expectError(c.t, second, sqlstore.ErrRepeatedWithdrawal)
			continue
		}
		isSent := index/2%4 != 0
		if c.withdrawals = append(c.withdrawals, withdrawal{requests[2*index], isSent}); isSent {
			sent = append(sent, submission)
		}
	}
	if expectedCount := len(submissions) / 2 * 3 / 4; len(sent) != expectedCount {
		c.t.Errorf("%d submissions of label %d are sent, expected %d", len(sent), label, expectedCount)
	}
	cluster.AddSubmissions(sent)
}

// payUnreliably refuses a third of the batches after it has written them.
func (c *contention) payUnreliably(ctx context.Context) {
	outbox, err := sqlstore.OpenOutbox(ctx, c.db, c.dialect)
	if err != nil {
		return
	}
	outbox.PayDue(ctx, func(ctx context.Context, tx *sql.Tx, payments sqlstore.Payments) error {
		if err := recordPayments(ctx, tx, payments); err != nil || rand.N(3) > 0 {
			return err
		}
		return errConnectionLost
	})
}

func (c *contention) purgeCharges(ctx context.Context) { c.PurgeCharges(ctx, 0) }

// checkOutcome looks up one withdrawal, and repeats its charge, which must debit nothing.
func (c *contention) checkOutcome(ctx context.Context) {
	c.mutex.Lock()
	withdrawals := c.withdrawals
	c.mutex.Unlock()
	if len(withdrawals) == 0 {
		return
	}
	w := withdrawals[rand.N(len(withdrawals))]
	wrongStatus := map[bool]wire.SubmissionStatus{true: wire.StatusExpired, false: wire.StatusPublished}[w.isSent]
	if outcome, err := c.GetOutcome(ctx, w.NetworkID, w.SubmissionID); err == nil && outcome.Status == wrongStatus {
		c.t.Errorf("%s is %s, although isSent is %t", w.SubmissionID, outcome.Status, w.isSent)
	}
	if err := c.chargers[0].AddCharge(ctx, w.Charge); w.isSent && errors.Is(err, sqlstore.ErrExpired) {
		c.t.Errorf("the repeated charge of %s, which was sent, fails with %v", w.SubmissionID, err)
	}
}
