package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/testing/knownbug"
)

func TestLinksTooSlowForAnyProbeExcludeNobody(t *testing.T) {
	t.Parallel()
	w := startReferenceScenario(t, 1)
	for range referenceRowCount / referenceRowsPerID {
		drawItem(w, w.nodes...).submit(w.newSubmissionID(1))
	}
	w.runUntil(w.getCutoff(1)-10*time.Second, nil)
	w.applyToNodes(allOperators, func(n *node) { n.setLinkRate(10) })
	t.Log(w.measurePublication(1))
	w.expectShufflers(1, allOperators)
}

func TestFalselyAccusedOperatorSurvivesAShortPause(t *testing.T) {
	t.Parallel()
	const victim = 6
	w := startScenario(t, 1)
	w.submitForReceipt(1)
	w.coalition.members, w.coalition.strategy = alternateShufflers, newMixStrategy(withholdStage)
	w.schedule(w.getCutoff(1)+3*time.Second-w.now, func() { w.schedule(2*time.Second, w.faults.pauseNode(w.getNode(victim))) })
	w.waitForPublication(w.getHonest(), 1)
	w.expect(!w.getNode(victim).process.excluded[1].Contains(victim), "operator %d was excluded", victim)
}

// Its silence causes no accusation, so only its wait budget excludes the victim. The crashes cover the whole mix.
func TestFalselyAccusedOperatorIsExcludedAfterItCrashes(t *testing.T) {
	t.Parallel()
	const victim = 6
	for crashTime := time.Duration(0); crashTime <= time.Second; crashTime += 250 * time.Millisecond {
		w := startScenario(t, 1)
		w.submitForReceipt(1)
		w.coalition.members, w.coalition.strategy = alternateShufflers, newMixStrategy()
		w.schedule(w.getCutoff(1)+crashTime-w.now, w.getNode(victim).crash)
		w.expectPublicationWithin(w.getHonest()&^newSet(victim), 1, 10*time.Second)
	}
}

func TestShortPauseExcludesNoShuffler(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.submitForReceipt(1)
	w.runUntil(w.getCutoff(1), nil)
	w.schedule(3*time.Second, w.faults.pauseNode(w.getNode(6)))
	w.waitForPublication(allOperators, 1)
	var violation error
	if shufflers := w.checker.getRound(1).shufflers; shufflers != allOperators {
		violation = fmt.Errorf("round 1 was shuffled by %09b, expected all operators", shufflers)
	}
	knownbug.ExpectFailure(t, "honest-shuffler-excluded", "was shuffled by 111011111", violation)
}

// Each operator restarts when it begins its proof, unless another one is down or four are not ready.
func TestRestartsInTurnMeetTheDeadline(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	w, isOneDown := startScenario(t, 1), false
	w.submitForReceipt(1)
	w.observeJob = func(n *node, spec machine.Job) {
		if _, isProof := spec.(job.Prove); !isProof || isOneDown {
			return
		}
		unready := slices.DeleteFunc(slices.Clone(w.nodes), func(other *node) bool { return other.getStatus().Cause == "" })
		if isOneDown = len(unready) < maxFaultCount; isOneDown {
			w.schedule(0, n.crash)
			w.schedule(delta, func() {
				n.start()
				isOneDown = false
			})
		}
	}
	var violation error
	if !w.runUntil(w.getCutoff(1)+publicationDeadline, func() bool { return len(w.checker.headers) > 0 }) {
		violation = fmt.Errorf("round 1 is unpublished %v after its cutoff", publicationDeadline)
	}
	knownbug.ExpectFailure(t, "restarts-in-turn-block-round", "is unpublished", violation)
}
