package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/publish"
)

func TestOperatorIsNotReadyWhileItLacksMissedRounds(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*node) (repair func()){
		"pause": func(n *node) func() {
			n.pause()
			return n.resume
		},
		"isolation":        func(n *node) func() { return n.partition(newSet(9)) },
		"minority of four": func(n *node) func() { return n.partition(newSet(6, 7, 8, 9)) },
	} {
		for _, lastRound := range []uint64{1, 3} {
			w := startScenario(t, lastRound)
			n := w.getNode(9)
			repair := interrupt(n)
			w.waitForPublication(newSet(1, 2, 3, 4, 5), lastRound)
			n.catchUpDelay = time.Second
			repair()
			w.waitUntil("a step", time.Second, func() bool { return n.getStatus().Monotonic == w.now })
			w.waitUntil("a ready operator", time.Minute, n.isReady)
			w.expect(n.getPublishedRound() >= lastRound, "%s: ready with round %d, expected %d", name, n.getPublishedRound(), lastRound)
		}
	}
}

func TestOnlyFullyConnectedQuorumIsReady(t *testing.T) {
	t.Parallel()
	w, connected := startScenario(t, 1), newSet(1, 2, 3, 6, 8)
	for _, ends := range [][]int{{1, 4}, {2, 7}, {3, 4}, {3, 7}, {3, 9}, {5, 8}, {6, 9}} {
		w.blockLinks(newSet(ends[0]), newSet(ends[1]))
		w.blockLinks(newSet(ends[1]), newSet(ends[0]))
	}
	w.runFor(statusSettleTime)
	w.applyToNodes(connected, func(n *node) {
		w.expect(n.getAvailable() == connected, "operator %d counts %09b, expected %09b", n.index, n.getAvailable(), connected)
	})
}

// Operator 6 gets the decision of lastRound while it has published nothing, so it cannot store that label yet.
func TestDecidedBatchesAreFetchedAfterCatchUp(t *testing.T) {
	t.Parallel()
	const lastRound = 18
	w, isLagging := startScenario(t, 1), true
	w.applyToNodes(newSet(7, 8, 9), (*node).crash)
	w.filterLink = func(_, recipient int, message machine.Message) bool {
		switch message.(type) {
		case publish.Endorsement, publish.Headers:
			return recipient != 6 || !isLagging
		case intake.TipGossip:
			return recipient != 6
		}
		return true
	}
	w.runUntil(w.getCutoff(lastRound)-roundDuration/2, nil)
	id := w.submitForReceipt(1)
	w.measureDecision(6, lastRound+1)
	w.waitForPublication(newSet(1), lastRound-1)
	w.getNode(5).crash()
	isLagging = false
	w.expectPublicationWithin(newSet(1, 2, 3, 4, 6), lastRound, publicationDeadline)
	w.expect(w.checker.publishedIn[id] == lastRound, "the submission is in round %d, expected %d", w.checker.publishedIn[id], lastRound)
}
