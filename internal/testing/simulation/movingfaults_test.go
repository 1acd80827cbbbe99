package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/testing/knownbug"
)

// This file has faults that move from operator to operator, with at most four at a time.

// addMovingFaults gives lastingCount operators a lasting fault. The other ones fail in turn, in the remaining
// fault slots. A restarted process lasts for at least minLifetime.
func (p *planner) addMovingFaults(newLastingFault func(actors operatorDigits) fault, lastingCount int, minLifetime seconds, kinds ...string) {
	lasting := p.drawOperators(allOperators, lastingCount)
	if lasting != 0 {
		p.addFault(newLastingFault(operatorDigits{lasting}))
	}
	var victims []int
	for _, offset := range p.random.Perm(operatorCount) {
		if !lasting.Contains(offset + 1) {
			victims = append(victims, offset+1)
		}
	}
	kind, duration := drawItem(p.world, kinds...), seconds(p.drawLogarithmic(1, 30))
	interval := (duration + 0.5) / seconds(drawItem(p.world, maxFaultCount-lasting.Len(), 1+p.random.IntN(maxFaultCount-lasting.Len())))
	if kind == "crash" {
		interval = max(interval, (duration+minLifetime)/seconds(len(victims)))
	}
	p.RowCount = drawItem(p.world, referenceRowsPerID, referenceRowCount, referenceRowCount)
	p.Faults = append(p.Faults, listFaultsInTurn(kind, victims, duration, seconds(roundToThousandths(float64(interval))))...)
}

// newBlockedUploads returns the fault of operators whose messages arrive, and whose files do not.
func newBlockedUploads(actors operatorDigits) fault {
	return fault{Kind: "delayUploads", Actors: actors, Peers: operatorDigits{allOperators}, Subjects: uploadSubjects, Amount: maxDelaySeconds, Round: 1}
}

// newOutage returns the fault of operators that are down from before the cutoff.
func newOutage(actors operatorDigits) fault {
	return fault{Kind: "crash", Actors: actors, Round: 1, Start: -15}
}

// listFaultsInTurn starts a fault of the next of victims after each interval, from the cutoff to the deadline.
func listFaultsInTurn(kind string, victims []int, duration, interval seconds) (faults []fault) {
	for index, victim := range victims {
		faults = append(faults, fault{Kind: kind, Actors: operatorDigits{newSet(victim)}, Peers: operatorDigits{allOperators &^ newSet(victim)},
			Subjects: faultKinds[kind].subjects, Round: 1, Start: seconds(index) * interval, Duration: duration, Period: seconds(len(victims)) * interval})
	}
	return faults
}

// reserveFaultSlot reports whether the periodic fault f may begin. An operator is faulty until it is ready again.
func (r *planRun) reserveFaultSlot(f fault) bool {
	faulty := f.Actors.OperatorSet | r.Liars.OperatorSet
	for _, other := range r.Faults {
		for _, n := range r.listNodes(other.Actors.OperatorSet) {
			if other.Period == 0 || r.now <= r.faultEndsAt[n.index] || n.getStatus().Cause != "" {
				faulty.Add(n.index)
			}
		}
	}
	if faulty.Len() > maxFaultCount {
		return false
	}
	for actor := range f.Actors.All() {
		r.faultEndsAt[actor] = r.now + f.Duration.toDuration()
	}
	return true
}

func expectPlanWithin(t *testing.T, rowCount int, limit time.Duration, faults ...fault) {
	t.Helper()
	result := runPlan(plan{Seed: 1, RoundCount: 1, RowCount: rowCount, Faults: faults})
	if t.Log(result); result.err != nil || result.fromCutoff > limit || result.leftOut != 0 {
		t.Errorf("expected a round with every healthy operator within %v", limit)
	}
}

func TestShortPausesDoNotReadmitBlockedOperators(t *testing.T) {
	t.Parallel()
	expectPlanWithin(t, referenceRowsPerID, time.Minute, append(listFaultsInTurn("freeze", []int{6, 8}, 3, 5), newBlockedUploads(operatorDigits{newSet(3, 5, 7)}))...)
}

// The operators that were cut off during the probes are needed to exclude the straggler.
func TestCutDuringProbesLengthensNoBudget(t *testing.T) {
	t.Parallel()
	for _, start := range []seconds{-10, -3.9} {
		cut := fault{Kind: "cut", Actors: operatorDigits{newSet(6, 7, 8, 9)}, Peers: operatorDigits{allOperators}, Subjects: directions, Round: 1, Start: start, Duration: -start - 0.8}
		expectPlanWithin(t, referenceRowCount, 15*time.Second, cut, newBlockedUploads(operatorDigits{newSet(5)}))
	}
}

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
	knownbug.ExpectFailure(t, "honest-shuffler-excluded", violation)
}

// Each operator restarts when it begins its proof, unless another one is down or four are not ready.
func TestRestartsInTurnMeetTheDeadline(t *testing.T) {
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
	knownbug.ExpectFailure(t, "restarts-in-turn-block-round", violation)
}

// No process of the restarting operators lasts until it has charged a blocked one its budget, and the fifth accuser is one of them.
func TestRestartingOperatorsExcludeBlockedOnes(t *testing.T) {
	t.Parallel()
	expectPlanWithin(t, referenceRowsPerID, time.Minute, append(listFaultsInTurn("crash", []int{1, 3, 5, 7}, 0.3, 0.7), newBlockedUploads(operatorDigits{newSet(2)}))...)
}

// The restarts end each epoch before all three blocked operators have spent their budgets.
func TestRestartsDoNotReadmitBlockedOperators(t *testing.T) {
	t.Parallel()
	expectPlanWithin(t, referenceRowsPerID, time.Minute, append(listFaultsInTurn("crash", []int{7, 3, 4, 8, 6, 5}, 2.3, 2.8), newBlockedUploads(operatorDigits{newSet(1, 2, 9)}))...)
}
