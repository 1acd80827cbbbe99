package payout_test

import (
	"errors"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// startRosterChange adopts a roster without the first operator, and returns its first label.
func (l *testLedger) startRosterChange() (firstLabel uint64) {
	l.cluster.PublishRound(protocol.KeyEpochMarker.Amendment())
	l.cluster.PublishThrough(1 + protocol.AmendmentDelay)
	_, firstLabel = l.cluster.ChangeRoster(l.t, []int{3, testnet.NewOperator, testnet.NewOperator}, 2)
	return firstLabel
}

// submitCharged charges for count submissions under the key of label, and gives them receipts.
func (l *testLedger) submitCharged(label uint64, count int) {
	submissions := l.cluster.FindKey(label).GenerateSubmissions(label, count)
	for _, submission := range submissions {
		expectError(l.t, l.debitAccount(newCharge(l.cluster, submission)), nil)
	}
	l.cluster.AddSubmissions(submissions)
}

// Each run of the loop starts with only the network file.
func TestPayoutCrossesARosterChange(t *testing.T) {
	t.Parallel()
	runOnSQLite(t, map[string]func(*testing.T, *testLedger){"Boundary": func(t *testing.T, l *testLedger) {
		settleRounds := func(lastRound uint64, debitCount, paymentCount, refundCount int) {
			t.Helper()
			l.cluster.PublishThrough(lastRound)
			expectError(t, l.catchUp(l, payout.Options{}), nil)
			l.expectEntries(debitCount, paymentCount, refundCount)
		}
		label := l.startRosterChange()
		l.submitCharged(label-1, 2)
		settleRounds(label-1, 2, 2, 0)
		l.submitCharged(label-1, 1) // It has missed the last round of its roster.
		l.submitCharged(label, 2)
		settleRounds(label, 5, 4, 1)

		l.cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 1, 2)
		_, label = l.cluster.AdoptKey()
		l.submitCharged(label-1, 1)
		l.submitCharged(label, 1)
		settleRounds(label, 7, 6, 1)
	}})
}

func TestAbandonmentAfterRosterChange(t *testing.T) {
	t.Parallel()
	abandonNetwork := func(l *testLedger) error {
		source := client.New(l.cluster.Network.Network, client.Options{})
		defer source.Close()
		return payout.AbandonNetwork(l.t.Context(), l, source, payout.AbandonOptions{})
	}
	// The first roster has no quorum left, and the network still publishes.
	prepareNetwork := func(l *testLedger) (nextLabel uint64) {
		label := l.startRosterChange()
		l.submitCharged(label, 2)
		l.cluster.PublishThrough(label)
		l.cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 1, 2)
		expectError(l.t, l.catchUp(l, payout.Options{}), nil)
		l.submitCharged(label+1, 1)
		expectError(l.t, abandonNetwork(l), payout.ErrStillPublishing)
		return label + 1
	}
	expectAbandonment := func(l *testLedger) {
		expectError(l.t, abandonNetwork(l), nil)
		l.cluster.SetFaults(apitest.Faults{})
		l.cluster.PublishRound()
		expectError(l.t, l.catchUp(l, payout.Options{}), payout.ErrAbandoned)
		l.expectEntries(3, 2, 1)
	}
	runOnSQLite(t, map[string]func(*testing.T, *testLedger){
		"Stopped": func(_ *testing.T, l *testLedger) {
			prepareNetwork(l)
			l.cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
			expectAbandonment(l)
		},
		// The retired roster goes on alone, and the worker restarts without a stored roster.
		"ForkedByRetiredRoster": func(t *testing.T, l *testLedger) {
			label := prepareNetwork(l)
			l.cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
			l.cluster.Fork(1, 2, 3).PublishThrough(label + 1)
			if err := l.catchUp(l, payout.Options{}); !errors.As(err, new(*client.ForkError)) {
				t.Fatalf("the loop ends with %v, expected a fork", err)
			}
			expectAbandonment(l)
		},
	})
}
