package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/protocol"
)

func setLongRounds(network *protocol.Network) { network.RoundDuration = 10 * roundDuration }

func TestRestoresWithOneOperatorGoneKeepNetworkPublishing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ restored, crashed machine.OperatorSet }{
		"four restores in turn":         {restored: newSet(1, 2, 3, 4)},
		"one restore and three crashes": {restored: newSet(1), crashed: newSet(6, 7, 8)},
	} {
		t.Run(name, func(t *testing.T) {
			w := startScenario(t, 1, setLongRounds)
			id := w.submitForReceipt(1)
			w.getNode(9).crash()
			w.applyToNodes(test.restored, func(n *node) { w.restoreDisk(n, newEmptyDisk()) })
			w.applyToNodes(test.crashed, (*node).crash)
			w.expectPublicationWithin(newSet(1, 5), 2, 2*releaseDelay+6*delta)
			w.expect(w.checker.publishedIn[id] == 1, "the submission is in round %d, expected 1", w.checker.publishedIn[id])
		})
	}
}

func TestMarginOmitsOperatorThatCannotFinishRound(t *testing.T) {
	t.Parallel()
	for expected, injectFault := range map[liveness.Cause]func(*node){
		"disk_full":                   func(n *node) { n.process.replica.SetImpairment("disk_full") },
		liveness.CauseWrongClock:      func(n *node) { n.clockOffset = -time.Hour },
		liveness.CausePartlyConnected: func(n *node) { n.blockLinks(newSet(n.index), newSet(3, 4)) },
		liveness.CauseAbstaining: func(n *node) {
			n.crash()
			n.wipeDisk()
			n.start()
		},
		liveness.CauseCatchingUp: func(n *node) {
			n.catchUpDelay = time.Hour
			repair := n.partition(newSet(n.index))
			n.waitForPublication(newSet(1), 2)
			repair()
		},
	} {
		t.Run(string(expected), func(t *testing.T) {
			w := startScenario(t, 1)
			w.getNode(9).crash()
			injectFault(w.getNode(2))
			w.runFor(statusSettleTime)
			available, cause := w.getNode(1).getAvailable(), w.getNode(1).getStatus().Peers[0].Cause
			w.expect(available == allOperators&^newSet(2, 9) && cause == expected, "%09b are available, and operator 2 has cause %q", available, cause)
			w.checkMargin()
		})
	}
}

func TestMarginOmitsSlowOperatorUntilItRecovers(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*node) (repair func()){
		"processor": func(n *node) func() {
			n.slowdown = 1000
			return func() { n.slowdown = 1 }
		},
		"disk": func(n *node) func() {
			n.extraSyncDelay = 5 * time.Second
			return func() { n.extraSyncDelay = 0 }
		},
		"loss":   func(n *node) func() { return n.degradeLinks(newSet(n.index), 30, 0) },
		"jitter": func(n *node) func() { return n.degradeLinks(newSet(n.index), 0, 6*delta) },
	} {
		t.Run(name, func(t *testing.T) {
			w := startScenario(t, 1, setLongRounds)
			w.getNode(9).crash()
			expectSlow := func(expected machine.OperatorSet) {
				status := w.getNode(1).getStatus()
				w.expect(status.SlowOperators == expected && w.getNode(1).getAvailable().Contains(5), "%09b are slow, expected %09b and a ready operator 5", status.SlowOperators, expected)
			}
			repair := injectFault(w.getNode(5))
			for range liveness.DelayWindow / time.Second {
				w.submitFullLabel(newSet(1))
				w.runFor(time.Second)
			}
			expectSlow(newSet(5))
			w.checkMargin()
			repair()
			w.runFor(3 * liveness.DelayWindow)
			expectSlow(0)
		})
	}
}

func TestOperatorThatSlowsDownDuringABacklogIsReported(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.applyToNodes(newSet(6, 7, 8, 9), (*node).crash) // Each round now waits for longer than roundDuration.
	for second := range 6 * roundDuration / time.Second {
		if second == 2*roundDuration/time.Second {
			w.getNode(5).slowdown = 1000
		}
		w.submitFullLabel(newSet(1))
		w.runFor(time.Second)
	}
	w.expect(w.getNode(1).getStatus().SlowOperators == newSet(5), "%09b are slow, expected operator 5", w.getNode(1).getStatus().SlowOperators)
}

func TestOperatorThatIsTooSlowForABareQuorumIsReported(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setLongBatchTimeout)
	w.applyToNodes(newSet(6, 7, 8, 9), (*node).crash)
	w.getNode(5).slowdown = 100_000
	w.runFor(statusSettleTime)
	w.expect(w.getNode(1).getStatus().SlowOperators == newSet(5), "%09b are slow, expected operator 5", w.getNode(1).getStatus().SlowOperators)
}

// Operator 9 misses the probes of round 2, which must not make it slow once it is back.
func TestMarginOmitsOnlyTheSlowLinkOfALoadedNetwork(t *testing.T) {
	t.Parallel()
	for megabits, expected := range map[float64]machine.OperatorSet{referenceMegabits: 0, 10: newSet(5)} {
		w := startReferenceScenario(t, 1)
		w.getNode(5).setLinkRate(megabits)
		for round := uint64(1); round <= 3; round++ {
			w.scheduleBurst(round, referenceRowCount, newSet(1, 2, 3))
		}
		w.schedule(w.getCutoff(2)-5*time.Second-w.now, w.getNode(9).crash)
		w.schedule(w.getCutoff(2)+10*time.Second-w.now, w.getNode(9).start)
		for w.now < w.getCutoff(3)+20*time.Second && w.err == nil {
			w.runFor(time.Second)
			status := w.getNode(1).getStatus()
			isOmitted := expected&w.getNode(1).getAvailable()&^status.SlowOperators == 0 || w.now < w.getCutoff(1)
			w.expect(status.SlowOperators&^expected == 0 && isOmitted, "at %v Mbit/s, %09b are slow, expected %09b", megabits, status.SlowOperators, expected)
		}
	}
}
