package cascade

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/workspace"
)

func (r *testRun) makeLate() {
	r.env.Wall = r.env.Network.Cutoff(testRound).Add(LateRoundAge)
	r.runFor(timing.PlanInterval)
}

// listSources returns the peers from which file is downloading.
func (r *testRun) listSources(file job.File) (peers []int) {
	for _, t := range r.work.ListTasks() {
		if t.Key.Kind == workspace.FetchTask && t.IsRunning() && t.Key.File == file {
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

func TestLateRoundResumesAnOverdueListAtItsHolders(t *testing.T) {
	r, signedHash := newOpenedRound(1), getTestHash(job.ListFile, 2)
	r.makeLate()
	r.receiveRecords(newChainRecords(decidedInput, rosterOrder...).Records[0], signAccusation(7, 7))
	r.announceList(2, 5, 6, 7)
	list := r.attempt.Lists[1]
	// Operator 3 does not complain, but misses its allowance.
	if r.runFor(2 * r.timing.Step); !slices.Equal(r.listSources(list), []int{2}) {
		t.Fatalf("sources %v, expected only the origin", r.listSources(list))
	}
	deadline := r.env.Uptime + r.timing.GetBroadcastTime(8)
	for r.getSource(list) == 2 && r.env.Uptime < deadline {
		r.runFor(timing.PlanInterval)
	}
	fetch := r.work.FindTask(workspace.TaskKey{Kind: workspace.FetchTask, File: list})
	if fetch.Source != 6 || fetch.SignedHash != signedHash {
		t.Fatalf("source %d and hash %v, expected the nearest holder that is not excluded, and the signed hash",
			fetch.Source, fetch.SignedHash)
	}
	r.fixture.HandleResult(job.Progress{Task: fetch.Task, HeldSize: 1, Size: 2})
	r.fixture.HandleResult(job.Rejected{Task: fetch.Task, Operator: 6})
	r.runFor(3 * timing.PlanInterval)
	if r.getSource(list) != 5 || !r.work.FindFile(list).HasBytes || !r.downloads.GetFailedPeers().Contains(6) {
		t.Errorf("source %d after a wrong chunk from operator 6, expected operator 5 and the verified bytes",
			r.getSource(list))
	}
}

func TestLateShufflerKeepsNoUnverifiedBytesOfAnEarlierSource(t *testing.T) {
	r := newOpenedRound(3)
	r.makeLate()
	list := r.attempt.Lists[1]
	r.fixture.HandleResult(job.Progress{HeldSize: 1, Size: 2,
		Task: r.work.FindTask(workspace.TaskKey{Kind: workspace.FetchTask, File: list}).Task})
	r.receiveRecords(newChainRecords(decidedInput, rosterOrder...).Records[0])
	r.announceList(2, 5)
	r.runFor(r.timing.GetTurn() + timing.PlanInterval)
	if state := r.work.FindFile(list); r.getSource(list) != 5 || state.HasBytes || state.UnverifiedSources != 0 {
		t.Errorf("source %d and state %+v, expected an empty file from operator 5", r.getSource(list), state)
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
