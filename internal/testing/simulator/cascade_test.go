package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/timeline"
)

func newMixStrategy(tactics ...mixTactic) (attack strategy) {
	for _, tactic := range append(tactics, complainFalsely) {
		attack.mixPercents[tactic] = 100
	}
	return attack
}

// The checker also fails a run with evidence against an honest operator.
func TestFourLiarsGetNoHonestOperatorSkipped(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		attack      strategy
		hasEvidence bool
	}{
		"tagged column":                      {newMixStrategy(tagColumn), true},
		"tag behind a false input":           {newMixStrategy(tagColumn, claimFalseInput), true},
		"tag behind a false output":          {newMixStrategy(tagColumn, claimFalseOutput), true},
		"undecodable list":                   {newMixStrategy(signUndecodableList), true},
		"invalid shares":                     {newMixStrategy(sendInvalidShare), true},
		"wrong plaintexts":                   {newMixStrategy(sendWrongPlaintexts), false},
		"other bytes than the signed ones":   {newMixStrategy(serveOtherBytes), false},
		"content of other files":             {newMixStrategy(serveOtherFile), false},
		"input as output":                    {newMixStrategy(signInputAsOutput), false},
		"false complaints":                   {newMixStrategy(), false},
		"false complaints, and then no list": {newMixStrategy(withholdStage), false},
		"withheld proof":                     {newMixStrategy(withholdProof), false},
		"two stages":                         {newMixStrategy(signTwoRecords), false},
		"withheld files":                     {strategy{deniedDownloads: allOperators}, false},
		"files withheld from most":           {strategy{deniedDownloads: allOperators &^ newSet(7)}, false},
		"only heartbeats":                    {strategy{isSilent: true}, false},
		"early shares":                       {strategy{assistsDecryption: true, isSilent: true}, false},
	} {
		coalitions := []machine.OperatorSet{newSet(3, 5, 8, 1), firstLeaders, newSet(2, 6, 9, 1)}
		if testing.Short() {
			coalitions = coalitions[:1]
		}
		for _, members := range coalitions {
			t.Run(fmt.Sprintf("%s by %09b", name, members), func(t *testing.T) {
				w := startScenario(t, 1)
				for range 12 {
					w.submitForReceipt(7)
				}
				w.coalition.members, w.coalition.strategy = members, test.attack
				w.expectPublicationWithin(w.getHonest(), 1, time.Minute)
				t.Log("published after", w.now-w.getCutoff(1))
				for _, n := range w.listNodes(w.getHonest()) {
					w.expect(n.process.excluded[1]&^members == 0, "operator %d skipped %09b", n.index, n.process.excluded[1])
				}
				w.expect(!test.hasEvidence || w.checker.accused != 0, "no operator has evidence")
			})
		}
	}
}

// TestFailureAtEachPhaseAndPosition logs the worst time of each kind of failure.
func TestFailureAtEachPhaseAndPosition(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*node){
		"kill":                     (*node).crash,
		"freeze":                   (*node).pause,
		"outbound cut":             func(n *node) { n.blockLinks(newSet(n.index), allOperators) },
		"inbound cut":              func(n *node) { n.blockLinks(allOperators, newSet(n.index)) },
		"cut to the next shuffler": func(n *node) { n.blockLinks(newSet(n.index), newSet(n.index%operatorCount+1)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var worstTime time.Duration
			var worstCase string
			for _, phase := range []string{timeline.EventInputOpened, timeline.EventShuffled, timeline.EventProved, timeline.EventChainVerified,
				timeline.EventShared, timeline.EventSliceCombined, timeline.EventDecrypted} {
				for victim := 1; victim <= operatorCount; victim++ {
					w, hasFailed := startScenario(t, uint64(victim)), false
					for range operatorCount {
						w.submitForReceipt(1)
					}
					w.observeEvent = func(n *node, event machine.Event) {
						if !hasFailed && n.index == victim && event.Name == phase && (event.Operator == 0 || event.Operator == victim) {
							hasFailed = true
							w.schedule(0, func() { injectFault(n) })
						}
					}
					w.expectPublicationWithin(allOperators&^newSet(victim), 1, 7*time.Second)
					shufflers := w.checker.getRound(1).shufflers
					w.expect(hasFailed && shufflers|newSet(victim) == allOperators, "%s of operator %d at %s: shufflers %09b", name, victim, phase, shufflers)
					if elapsed := w.now - w.getCutoff(1); elapsed > worstTime {
						worstTime, worstCase = elapsed, fmt.Sprintf("operator %d at %s", victim, phase)
					}
				}
			}
			t.Logf("%s: %v, for %s", name, worstTime, worstCase)
		})
	}
}

func TestEvenlyOverloadedNetworkSkipsNobody(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.submitForReceipt(1)
	w.applyToNodes(allOperators, func(n *node) { n.slowdown = 200 })
	w.waitForPublication(allOperators, 1)
	w.expectShufflers(1, allOperators)
}

func TestExcludedOperatorReturnsWhenTheQuorumNeedsIt(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.submitForReceipt(1)
	w.runUntil(w.getCutoff(1), nil)
	slow, survivors := w.getNode(3), newSet(1, 3, 5, 7, 9)
	w.observeEvent = func(n *node, event machine.Event) {
		if n == slow && event.Name == timeline.EventInputOpened {
			slow.slowdown = 10_000
		}
	}
	w.waitUntil("the exclusion", time.Minute, func() bool { return w.getNode(1).process.excluded[1].Contains(slow.index) })
	slow.slowdown = 1
	w.applyToNodes(allOperators&^survivors, (*node).crash)
	w.expectPublicationWithin(survivors, 1, 30*time.Second)
	w.expectShufflers(1, survivors)
}

func TestStragglerCostsOneWaitAndReturnsByItself(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	slow, others := w.getNode(6), allOperators&^newSet(6)
	slow.slowdown = 150
	for round := uint64(1); round <= 4; round++ {
		w.submitForReceipt(1)
		w.runUntil(w.getCutoff(round), nil)
	}
	w.expectPublicationWithin(others, 4, 2*delta+1500*time.Millisecond)
	w.expectShufflers(4, others)
	slow.slowdown = 1
	for round := uint64(5); round <= 6; round++ {
		w.submitForReceipt(1)
		w.waitForPublication(allOperators, round)
	}
	w.expectShufflers(6, allOperators)
}

func TestRingEntersEachRegionOnce(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.updateLinks(allOperators, allOperators, func(l *link) { l.delay = 100 * time.Millisecond })
	for first := 1; first <= 3; first++ {
		region := newSet(first, first+3, first+6)
		w.updateLinks(region, region, func(l *link) { l.delay = timeStep })
	}
	w.waitForPublication(allOperators, 1)
	var regions []int
	w.observeEvent = func(n *node, event machine.Event) {
		if n.index == 1 && event.Name == timeline.EventShuffled {
			regions = append(regions, event.Operator%3)
		}
	}
	w.submitForReceipt(1)
	w.waitForPublication(allOperators, 2)
	w.expect(len(regions) == operatorCount && len(slices.Compact(slices.Clone(regions))) == 3, "the list visited the regions %v", regions)
}
