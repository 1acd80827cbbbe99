package payout_test

import (
	"context"
	"database/sql"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"encoding/json"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

var errConnectionLost = errors.New("connection lost")

func TestPayoutLoop(t *testing.T) {
	runInEachMode(t, map[string]func(*testing.T, *testLedger){
		"ChargeLifecycle":         testChargeLifecycle,
		"FailedCommits":           testFailedCommits,
		"ConcurrentWorkers":       testConcurrentWorkers,
		"ForkAndAbandonment":      testForkAndAbandonment,
		"ForkAfterTheStart":       testForkAfterTheStart,
		"AbandonmentDuringARound": testAbandonmentDuringARound,
		"ChargeDuringAbandonment": testChargeDuringAbandonment,
		"Handover":                testHandover,
		"HandoverOfAnotherChain":  testHandoverOfAnotherChain,
		"ClosedSuccessor":         testClosedSuccessor,
		"AddedIssuer":             testAddedIssuer,
		"KeyBoundaryAndLostKey":   testKeyBoundaryAndLostKey,
		"UnchargedInput":          testUnchargedInput,
	})
}

// interceptedStore replaces the Commit method of a store.
type interceptedStore struct {
	payout.Store
	intercept func(commit func() error) error
}

func (s interceptedStore) Commit(ctx context.Context, settle payout.SettleFunc) error {
	return s.intercept(func() error { return s.Store.Commit(ctx, settle) })
}

func expectFork(t *testing.T, err error) {
	t.Helper()
	if _, isFork := errors.AsType[*client.ForkError](err); !isFork {
		t.Fatalf("error %v, expected a *client.ForkError", err)
	}
}

func testChargeLifecycle(t *testing.T, l *testLedger) {
	c := l.cluster
	submissions := l.chargeSubmissions(c, 1, 3)
	onTime, late, unsent := newCharge(c, submissions[0]), newCharge(c, submissions[1]), newCharge(c, submissions[2])
	uncharged := newCharge(c, c.GenerateSubmissions(1, 1)[0])
	c.AddSubmissions(submissions[:1])
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	expectError(t, errors.Join(l.debitAccount(onTime), l.debitAccount(late)), nil)
	expectError(t, l.debitAccount(payout.Charge{NetworkID: c.ID, SubmissionID: late.SubmissionID, Account: "mallory"}), sqlstore.ErrOtherAccount)
	expectError(t, l.AddCharge(t.Context(), uncharged, func(*sql.Tx) error { return errConnectionLost }), errConnectionLost)
	l.expectEntries(3, 1, 0)
	l.expectOutcome(unsent, sqlstore.Outcome{Status: wire.StatusPending})
	l.expectOutcome(uncharged, sqlstore.Outcome{Status: wire.StatusUnknown})

	// Label 1 still takes charges, because round 2 can publish it.
	c.AddSubmissions(append(l.chargeSubmissions(c, 1, 1), submissions[1]))
	c.PublishRound()
	expectError(t, l.catchUp(interceptedStore{l, func(commit func() error) error {
		l.chargeSubmissions(c, 1, 1) // Round 2 is verified and not yet committed.
		return commit()
	}}, payout.Options{}), nil)
	for _, charge := range []payout.Charge{unsent, uncharged} {
		l.expectOutcome(charge, sqlstore.Outcome{Status: wire.StatusExpired})
		expectError(t, l.debitAccount(charge), sqlstore.ErrExpired)
	}
	expectError(t, l.debitAccount(onTime), nil)
	l.expectOutcome(onTime, sqlstore.Outcome{Status: wire.StatusPublished, Round: 1})
	l.expectOutcome(late, sqlstore.Outcome{Status: wire.StatusPublished, Round: 2})
	l.expectEntries(5, 3, 2)

	cryptotest.Must(l.db.Exec(`UPDATE petrel_checkpoint SET checkpoint = '{"version": 3}'`))
	expectError(t, l.catchUp(l, payout.Options{}), protocol.ErrUnsupportedVersion)
}

func testFailedCommits(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 3)[:2])
	l.cluster.PublishRound()
	l.cluster.PublishRound()
	rolledBack := l.openStore(func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
		return errors.Join(recordSettlement(ctx, tx, settlement), errConnectionLost)
	})
	unacknowledged := interceptedStore{l, func(commit func() error) error { return errors.Join(commit(), errConnectionLost) }}
	for index := range 2 {
		expectError(t, l.catchUp(rolledBack, payout.Options{}), errConnectionLost)
		l.expectEntries(3, 2*index, 0)
		expectError(t, l.catchUp(unacknowledged, payout.Options{}), errConnectionLost)
	}
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	l.expectEntries(3, 2, 1)
}

func testConcurrentWorkers(t *testing.T, l *testLedger) {
	for label := range uint64(4) {
		l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, label+1, 3)[:2])
		l.cluster.PublishRound()
	}
	options := payout.Options{AllowUnchargedInputs: true} // That check would also stop a second payment.
	// Three workers race through every round while the first one holds round 1.
	expectError(t, l.catchUp(interceptedStore{l, func(commit func() error) error {
		var workers errgroup.Group
		for range 3 {
			workers.Go(func() error { return l.catchUp(l.openStore(recordSettlement), options) })
		}
		expectError(t, workers.Wait(), nil)
		return commit()
	}}, options), nil)
	l.expectEntries(12, 8, 3)
}

func testForkAndAbandonment(t *testing.T, l *testLedger) {
	c := l.cluster
	paid, refunded := l.chargeSubmissions(c, 1, 1), l.chargeSubmissions(c, 2, 2)
	c.AddSubmissions(paid)
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	fork := c.Fork(1, 2, 3)
	fork.PublishRound()
	expectFork(t, payout.Run(t.Context(), c.Network.Network, l, payout.Options{}))

	replacement := apitest.Start(t, 3)
	expectError(t, payout.Run(t.Context(), replacement.Network.Network, l, payout.Options{}), protocol.ErrWrongNetwork)
	expectError(t, payout.Abandon(t.Context(), l, replacement.ID), protocol.ErrWrongNetwork)
	replacement.AddSubmissions(l.chargeSubmissions(replacement, 1, 1))
	for range 2 {
		expectError(t, payout.Abandon(t.Context(), l, c.ID), nil)
		l.expectEntries(4, 1, 2)
	}

	c.SetFaults(apitest.Faults{})
	c.AddSubmissions(refunded)
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{AllowUnchargedInputs: true}), payout.ErrAbandoned)
	expectError(t, l.debitAccount(newCharge(c, c.GenerateSubmissions(3, 1)[0])), sqlstore.ErrExpired)

	replacement.PublishRound()
	l.cluster = replacement
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	expectError(t, payout.Run(t.Context(), c.Network.Network, l, payout.Options{}), payout.ErrAbandoned)
	l.expectEntries(4, 2, 2)
}

// The operators confirm the checkpoint, and then serve a round 2 of another chain.
func testForkAfterTheStart(t *testing.T, l *testLedger) {
	l.chargeSubmissions(l.cluster, 1, 1)
	l.cluster.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	header := l.cluster.PublishRound().Header.Header
	header.Previous[0] ^= 1
	l.cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/2", func([]byte) []byte {
		return cryptotest.Must(json.Marshal(wire.Round{SignedHeader: l.cluster.SignHeader(header)}))
	})})
	expectFork(t, l.catchUp(l, payout.Options{}))
	l.expectEntries(1, 0, 0)
}

func testAbandonmentDuringARound(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 2))
	l.cluster.PublishRound()
	expectError(t, l.catchUp(interceptedStore{l, func(commit func() error) error {
		expectError(t, payout.Abandon(t.Context(), l, l.cluster.ID), nil)
		return commit()
	}}, payout.Options{AllowUnchargedInputs: true}), payout.ErrAbandoned)
	l.expectEntries(2, 0, 2)
}

// The transaction of a charge starts before Abandon, which must wait for it.
func testChargeDuringAbandonment(t *testing.T, l *testLedger) {
	l.chargeSubmissions(l.cluster, 1, 1)
	other, abandoned := l.openStore(recordSettlement), make(chan error, 1)
	charge := newCharge(l.cluster, l.cluster.GenerateSubmissions(1, 1)[0])
	expectError(t, l.RunTransaction(t.Context(), func(tx *sql.Tx) error {
		go func() { abandoned <- payout.Abandon(t.Context(), other, l.cluster.ID) }()
		clustertest.WaitUntil(t, time.Millisecond, func() error {
			if len(abandoned) > 0 {
				return nil
			} else if l.dialect == sqlstore.PostgreSQL {
				return tx.QueryRow("SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'petrel_charges'::regclass").Scan(new(int))
			} else if l.db.Stats().InUse < 2 {
				return errors.New("the second transaction has not started")
			}
			return nil
		})
		_, err := l.AddChargeTx(t.Context(), tx, charge)
		return errors.Join(err, addEntry(tx, "debit", charge.SubmissionID))
	}), nil)
	expectError(t, <-abandoned, nil)
	l.expectEntries(2, 0, 2)
}

func testHandover(t *testing.T, l *testLedger) {
	const finalRound = 1 + protocol.AmendmentDelay
	c := l.cluster
	c.AddSubmissions(l.chargeSubmissions(c, finalRound, 2)[:1])
	l.chargeSubmissions(c, finalRound+1, 1) // The back end did not know the final round yet.
	l.chargeSubmissions(c, finalRound+2, 1)
	successor := c.StartSuccessor(t, func(proposal *protocol.NetworkProposal) { proposal.Issuers = c.Issuers })
	successor.IssuerKey = c.IssuerKey
	early := l.chargeSubmissions(successor, 1, 1) // The old network's rounds 1 and 2 say nothing about it.
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	l.expectEntries(5, 1, 3)
	expectError(t, l.debitAccount(newCharge(c, c.GenerateSubmissions(finalRound+3, 1)[0])), sqlstore.ErrExpired)
	expectError(t, payout.Abandon(t.Context(), l, c.ID), protocol.ErrWrongNetwork)

	successor.AddSubmissions(early)
	successor.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	c.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	successor.AddSubmissions(l.chargeSubmissions(successor, 2, 1))
	successor.PublishRound()
	l.cluster = successor
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	l.expectEntries(6, 3, 3)
}

// A quorum signs a second round 1, by which the network ended before the worker's next round.
func testHandoverOfAnotherChain(t *testing.T, l *testLedger) {
	c := l.cluster
	closing := c.Fork().PublishRound(protocol.Amendment{FinalRound: 1 + protocol.AmendmentDelay})
	for range protocol.AmendmentDelay + 2 {
		c.PublishRound()
	}
	l.chargeSubmissions(c, protocol.AmendmentDelay+3, 1)
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	c.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/amendments") {
			json.NewEncoder(writer).Encode(wire.Amendments{Amendments: closing.Configuration.Amendments(1), Header: &closing.Header})
		} else {
			honest.ServeHTTP(writer, request)
		}
	}})
	expectError(t, payout.Run(t.Context(), c.Network.Network, l, payout.Options{}), protocol.ErrConfigurationMismatch)
	l.expectEntries(1, 0, 0)
}

// A network that names itself as its successor would otherwise be paid twice.
func testClosedSuccessor(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 1, 1))
	l.cluster.PublishRound(protocol.Amendment{FinalRound: 1 + protocol.AmendmentDelay, Successor: l.cluster.ID})
	for range protocol.AmendmentDelay + 1 {
		l.cluster.PublishRound()
	}
	for range 2 {
		expectError(t, payout.Run(t.Context(), l.cluster.Network.Network, l, payout.Options{AllowUnchargedInputs: true}), nil)
	}
	l.expectEntries(1, 1, 0)
}

func testAddedIssuer(t *testing.T, l *testLedger) {
	c := l.cluster
	issuer, _ := testnet.GenerateSigningKey()
	c.PublishRound(protocol.Amendment{AddIssuers: []protocol.PublicKey{issuer}})
	c.AddSubmissions(l.chargeSubmissions(c, 1+protocol.AmendmentDelay, 1))
	for range protocol.AmendmentDelay {
		c.PublishRound()
	}
	expectError(t, l.catchUp(l, payout.Options{Client: client.Options{SignaturesOnly: true}}), client.ErrUntrustedIssuer)
	l.expectEntries(1, 0, 0)
	expectError(t, l.catchUp(l, payout.Options{Client: client.Options{TrustedIssuers: []protocol.PublicKey{c.Issuers[0], issuer}}}), nil)
	l.expectEntries(1, 1, 0)
}

// An earlier program has paid round 1, so this store has no charges for it.
func testUnchargedInput(t *testing.T, l *testLedger) {
	l.cluster.AddSubmissions(l.cluster.GenerateSubmissions(1, 2))
	lastPaid := l.cluster.PublishRound().Header
	l.cluster.AddSubmissions(l.chargeSubmissions(l.cluster, 2, 1))
	l.cluster.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), payout.ErrUnchargedInput)
	for range 2 {
		expectError(t, l.catchUp(l, payout.Options{After: &lastPaid}), nil)
	}
	l.expectEntries(1, 1, 0)
}
