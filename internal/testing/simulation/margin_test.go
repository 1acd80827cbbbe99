package simulation

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/protocol"
)

const (
	// statusSettleTime covers the longest timeout of the failure detector, at a peer and then at the observer.
	statusSettleTime = 13 * time.Second
	// restoreTimeout is how long an operator may take to vote again while five intact peers are up.
	restoreTimeout = time.Minute
)

// submitFullLabel sends one of entries enough submissions of the open label for a round that is not empty.
func (w *world) submitFullLabel(entries machine.OperatorSet) {
	drawItem(w, w.listNodes(entries)...).submit(w.newSubmissionIDs(w.getOpenRound(), 2*w.network.MinRoundSize)...)
}

// getAvailable returns the operators that are ready and connected by the status of n.
func (n *node) getAvailable() (available machine.OperatorSet) {
	status := n.getStatus()
	if status.Cause == "" {
		available.Add(n.index)
	}
	for _, peer := range status.Peers {
		if peer.IsAvailable {
			available.Add(peer.Operator)
		}
	}
	return available
}

// checkMargin crashes as many operators as the status of a random observer allows, and
// fails the run unless the others publish the open round. It then restarts them.
func (w *world) checkMargin() {
	var reports []machine.OperatorSet
	for _, n := range w.nodes {
		if available := n.getAvailable() &^ n.getStatus().SlowOperators; n.isResponsive() && available.Len() >= quorum {
			reports = append(reports, available)
		}
	}
	if len(reports) == 0 || w.err != nil {
		return
	}
	available := drawItem(w, reports...)
	victims := w.drawOperators(available, available.Len()-quorum)
	w.logf("margin check: %09b count as available", available)
	w.timely = 0
	w.checker.marginCheckCount++
	w.applyToNodes(victims, (*node).crash)
	w.submitFullLabel(available &^ victims)
	w.waitForPublication(available&^victims, w.getOpenRound())
	w.applyToNodes(victims, (*node).start)
}

// restoreDisk replaces the disk of n as the manual says: it waits until n reports that it is ready.
func (w *world) restoreDisk(n *node, replacement disk) {
	n.crash()
	n.replaceDisk(replacement, true)
	n.start()
	w.waitUntilReady(n)
}

func (w *world) waitUntilReady(n *node) {
	w.waitUntil("a ready operator", restoreTimeout, func() bool { return w.now%tickInterval == 0 && n.getStatus().Cause == "" })
}

// runSuccessiveLosses never has more than four faults at once, and up to nine in all.
func (w *world) runSuccessiveLosses() {
	w.applyToNodes(allOperators, w.waitUntilReady)
	w.runFor(w.drawDuration(2 * roundDuration))
	gone := w.drawOperators(allOperators, drawItem(w, 0, 1, 1, 2, 3))
	w.applyToNodes(gone, (*node).crash)
	var snapshots [operatorCount + 1]disk
	w.applyToNodes(allOperators, func(n *node) { snapshots[n.index] = n.disk.clone() })
	for range 1 + w.random.IntN(6) {
		w.submitFullLabel(allOperators &^ gone)
		w.runFor(w.drawDuration(drawItem(w, delta, roundDuration)))
		n := drawItem(w, w.listNodes(allOperators&^gone)...)
		w.restoreDisk(n, drawItem(w, newEmptyDisk(), snapshots[n.index]))
	}
	w.runFor(statusSettleTime)
	w.checkMargin()
}

func setLongRounds(network *protocol.Network) { network.RoundDuration = 10 * roundDuration }

func TestRestoresWithOneOperatorGoneKeepNetworkPublishing(t *testing.T) {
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
	w := startScenario(t, 1, setLongBatchTimeout)
	w.applyToNodes(newSet(6, 7, 8, 9), (*node).crash)
	w.getNode(5).slowdown = 100_000
	w.runFor(statusSettleTime)
	w.expect(w.getNode(1).getStatus().SlowOperators == newSet(5), "%09b are slow, expected operator 5", w.getNode(1).getStatus().SlowOperators)
}

// Operator 9 misses the probes of round 2, which must not make it slow once it is back.
func TestMarginOmitsOnlyTheSlowLinkOfALoadedNetwork(t *testing.T) {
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
