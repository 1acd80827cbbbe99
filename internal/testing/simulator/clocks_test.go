package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
)

func TestClockStepConfirmedByFourLiarsClosesNoRound(t *testing.T) {
	t.Parallel()
	for _, audience := range []machine.OperatorSet{newSet(9), allOperators} {
		for _, uptime := range []time.Duration{time.Second, 4 * time.Second} {
			w := startScenario(t, 1)
			w.coalition.members, w.timely = firstLeaders, allOperators&^firstLeaders
			w.runUntil(uptime, nil)
			w.stepClock(w.getNode(9), time.Hour, 2*roundDuration, audience)
			w.runFor(2 * time.Second)
			id := w.submitForReceipt(1)
			w.expectPublicationWithin(w.timely, 3, roundDuration/2)
			w.expect(w.checker.publishedIn[id] == 1, "the submission is in round %d, expected 1", w.checker.publishedIn[id])
		}
	}
}

func TestFourClocksBehindDelayNoRoundAfterRestartOrPause(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.coalition.members, w.coalition.clockShift = firstLeaders, -time.Hour
	w.getNode(9).crash()
	w.getNode(9).start()
	w.getNode(8).pause()
	w.runFor(2 * roundDuration)
	w.getNode(8).resume()
	w.coalition.isSilent = true
	w.expectPublicationWithin(w.getHonest(), 5, 2*releaseDelay+6*delta)
}

func TestStepOfAllClocksIsFollowed(t *testing.T) {
	t.Parallel()
	for _, down := range []machine.OperatorSet{0, firstLeaders} {
		w := startScenario(t, 1)
		w.applyToNodes(down, (*node).crash)
		w.applyToNodes(allOperators, func(n *node) { n.clockOffset = 10 * roundDuration })
		w.waitUntil("round 10", 3*roundDuration, func() bool { return len(w.checker.headers) >= 10 })
	}
}
