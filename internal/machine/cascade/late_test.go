package cascade

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/protocol"
)

func (r *testRun) makeLate() {
	r.env.Wall = r.env.Network.Cutoff(testRound).Add(LateRoundAge)
	r.runFor(planInterval)
}

// listSources returns the peers from which file or a copy of it is downloading.
func (r *testRun) listSources(file job.File) (peers []int) {
	for _, t := range r.work.tasks {
		if t.key.kind == fetchTask && t.state == taskRunning && t.key.file.GetOriginal() == file {
			peers = append(peers, t.source)
		}
	}
	return slices.Sorted(slices.Values(peers))
}

func TestDelayerIsAccusedOnlyInLateRound(t *testing.T) {
	r := newOpenedRound(1)
	r.fixture.ReportDelayers(testRound, newOperatorSet(5))
	if r.runFor(planInterval); r.hasAccused(5) {
		t.Error("accused in a round that is not late")
	}
	if r.makeLate(); !r.hasAccused(5) {
		t.Error("not accused in a late round")
	}
	large := newFixture().decideRound(2_000_000)
	large.fixture.ReportDelayers(testRound, newOperatorSet(5))
	if large.makeLate(); large.hasAccused(5) || !large.usesRelays() {
		t.Error("a large round follows the rules of a late round")
	}
}

func TestLateRoundDownloadsOverdueListFromAllHolders(t *testing.T) {
	r, signedHash := newOpenedRound(1), getTestHash(job.ListFile, 2)
	r.makeLate()
	r.receiveRecords(newChainRecords(decidedInput, rosterOrder...).Records[0], signAccusation(7, 7))
	r.announceList(2, 4, 5, 6, 7)
	list := r.attempt.lists[1]
	// Operator 3 does not complain, but misses its allowance.
	if r.runFor(2 * r.timing.step); !slices.Equal(r.listSources(list), []int{2}) {
		t.Fatalf("sources %v, expected only the origin", r.listSources(list))
	}
	if r.runFor(r.timing.getBroadcastTime(8)); !slices.Equal(r.listSources(list), []int{2, 4, 5, 6}) {
		t.Fatalf("sources %v, expected the origin and the holders that are not excluded", r.listSources(list))
	}
	wrongCopy, signedCopy := list, list
	wrongCopy.Holder, signedCopy.Holder = 4, 5
	r.finishTask(fetchTask, wrongCopy, protocol.Hash{1})
	if r.runFor(retryDelay - planInterval); !slices.Equal(r.listSources(list), []int{2, 5, 6}) || r.work.isHeld(wrongCopy) {
		t.Fatalf("sources %v after a wrong copy from operator 4, which is held: %t", r.listSources(list), r.work.isHeld(wrongCopy))
	}
	if r.runFor(planInterval); !slices.Equal(r.listSources(list), []int{2, 4, 5, 6}) {
		t.Fatalf("sources %v, expected operator 4 again after retryDelay", r.listSources(list))
	}
	r.finishTask(fetchTask, signedCopy, signedHash)
	r.runFor(planInterval)
	if r.finishTask(copyTask, list, signedHash); r.work.getHash(list) != signedHash || r.listSources(list) != nil {
		t.Errorf("hash %v and sources %v, expected the signed hash and no download", r.work.getHash(list), r.listSources(list))
	}
}

func TestLateShufflerTakesItsWholeInputFromOneSource(t *testing.T) {
	r := newOpenedRound(3)
	r.makeLate()
	r.receiveRecords(newChainRecords(decidedInput, rosterOrder...).Records[0])
	r.announceList(2, 5)
	r.runFor(r.timing.getTurn())
	if sources := r.work.openFile(r.attempt.lists[1]).supply.sources; sources != newOperatorSet(5) {
		t.Errorf("the input has bytes from %09b, expected only from operator 5", sources)
	}
}

// Malicious operators can lengthen the step, and then waste a turn each of an honest shuffler.
func TestShorterStepOfLateRoundSpendsNoBudget(t *testing.T) {
	r := newOpenedRound(1)
	r.work.hasProved, r.work.shuffleTime = true, 2*MaxLateStep
	r.runFor(planInterval)
	r.budgets.charges[5] = 4 * r.timing.getTurn()
	if r.makeLate(); !r.timing.isLate || r.hasAccused(5) || !r.budgets.hasSpent(5, 3*r.timing.getTurn()) {
		t.Errorf("charge %v with timing %+v, expected four turns of a late round and no accusation", r.budgets.charges[5], r.timing)
	}
}
