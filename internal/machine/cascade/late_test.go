package cascade

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/protocol"
)

func (r *testRun) makeLate() {
	r.env.Wall = r.env.Network.Cutoff(testRound).Add(LateRoundAge)
	r.runFor(timing.PlanInterval)
}

// listSources returns the peers from which file or a copy of it is downloading.
func (r *testRun) listSources(file job.File) (peers []int) {
	for _, t := range r.work.ListTasks() {
		if t.Key.Kind == workspace.FetchTask && t.IsRunning() && t.Key.File.GetOriginal() == file {
			peers = append(peers, t.Source)
		}
	}
	return slices.Sorted(slices.Values(peers))
}

func TestDelayerIsAccusedOnlyInLateRound(t *testing.T) {
	r := newOpenedRound(1)
	r.fixture.ReportDelayers(testRound, machine.NewOperatorSet(5))
	if r.runFor(timing.PlanInterval); r.accuser.hasAccused(5) {
		t.Error("accused in a round that is not late")
	}
	if r.makeLate(); !r.accuser.hasAccused(5) {
		t.Error("not accused in a late round")
	}
	large := newFixture().decideRound(2_000_000)
	large.fixture.ReportDelayers(testRound, machine.NewOperatorSet(5))
	if large.makeLate(); large.accuser.hasAccused(5) || !large.relays.AreUsed() {
		t.Error("a large round follows the rules of a late round")
	}
}

func TestLateRoundDownloadsOverdueListFromAllHolders(t *testing.T) {
	r, signedHash := newOpenedRound(1), getTestHash(job.ListFile, 2)
	r.makeLate()
	r.receiveRecords(newChainRecords(decidedInput, rosterOrder...).Records[0], signAccusation(7, 7))
	r.announceList(2, 4, 5, 6, 7)
	list := r.attempt.Lists[1]
	// Operator 3 does not complain, but misses its allowance.
	if r.runFor(2 * r.timing.Step); !slices.Equal(r.listSources(list), []int{2}) {
		t.Fatalf("sources %v, expected only the origin", r.listSources(list))
	}
	if r.runFor(r.timing.GetBroadcastTime(8)); !slices.Equal(r.listSources(list), []int{2, 4, 5, 6}) {
		t.Fatalf("sources %v, expected the origin and the holders that are not excluded", r.listSources(list))
	}
	wrongCopy, signedCopy := list, list
	wrongCopy.Holder, signedCopy.Holder = 4, 5
	r.finishTask(workspace.FetchTask, wrongCopy, protocol.Hash{1})
	if r.runFor(workspace.RetryDelay - timing.PlanInterval); !slices.Equal(r.listSources(list), []int{2, 5, 6}) || r.work.IsHeld(wrongCopy) {
		t.Fatalf("sources %v after a wrong copy from operator 4, which is held: %t", r.listSources(list), r.work.IsHeld(wrongCopy))
	}
	if r.runFor(timing.PlanInterval); !slices.Equal(r.listSources(list), []int{2, 4, 5, 6}) {
		t.Fatalf("sources %v, expected operator 4 again after retryDelay", r.listSources(list))
	}
	r.finishTask(workspace.FetchTask, signedCopy, signedHash)
	r.runFor(timing.PlanInterval)
	if r.finishTask(workspace.CopyTask, list, signedHash); r.work.GetHash(list) != signedHash || r.listSources(list) != nil {
		t.Errorf("hash %v and sources %v, expected the signed hash and no download", r.work.GetHash(list), r.listSources(list))
	}
}

func TestLateShufflerTakesItsWholeInputFromOneSource(t *testing.T) {
	r := newOpenedRound(3)
	r.makeLate()
	r.receiveRecords(newChainRecords(decidedInput, rosterOrder...).Records[0])
	r.announceList(2, 5)
	r.runFor(r.timing.GetTurn())
	if sources := r.work.OpenFile(r.attempt.Lists[1]).Supply.Sources; sources != machine.NewOperatorSet(5) {
		t.Errorf("the input has bytes from %09b, expected only from operator 5", sources)
	}
}

// Malicious operators can lengthen the step, and then waste a turn each of an honest shuffler.
func TestShorterStepOfLateRoundSpendsNoBudget(t *testing.T) {
	r := newOpenedRound(1)
	proof := r.work.PlanTask(workspace.TaskKey{Kind: workspace.ProveTask}, func(t *workspace.Task) job.Job { return t.Task })
	r.fixture.HandleResult(job.Done{Task: proof.Task, DecodeTime: 2 * MaxLateStep / timing.DecodesPerStep})
	r.runFor(timing.PlanInterval)
	r.delays.AwaitOverdueWork(5)
	r.delays.ChargeWaits(4*r.timing.GetTurn(), 0)
	if r.makeLate(); !r.timing.IsLate || r.accuser.hasAccused(5) || r.delays.GetCharge(5) <= 3*r.timing.GetTurn() {
		t.Errorf("charge %v with timing %+v, expected four turns of a late round and no accusation", r.delays.GetCharge(5), r.timing)
	}
}
