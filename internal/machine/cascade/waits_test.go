package cascade

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/protocol"
)

// announceList has each of holders report the list of origin in the current attempt.
func (r *testRun) announceList(origin int, holders ...int) {
	list := r.attempt.Lists[slices.Index(r.attempt.Order, origin)+1]
	held := []workspace.HeldFile{workspace.NewHeldFile(list, getTestHash(job.ListFile, origin))}
	for _, holder := range holders {
		r.fixture.HandleMessage(holder, gossip.Status{Round: testRound, Files: held})
	}
}

// getSource returns the peer from which file is being fetched, or 0.
func (r *testRun) getSource(file job.File) int {
	if t := r.work.FindTask(workspace.TaskKey{Kind: workspace.FetchTask, File: file}); t != nil {
		return t.Source
	}
	return 0
}

// Operators 2 to 5 keep each download exactly on its schedule, and end it with other bytes.
func TestSlowWrongListsDoNotOutlastTheReceiversBudget(t *testing.T) {
	r := newOpenedRound(6)
	r.receiveRecords(newChainRecords(decidedInput, 2, 3, 4, 5).Records...)
	r.announceList(5, 1, 2, 3, 4)
	for list := r.attempt.Lists[4]; r.getSource(list) != 1; r.runFor(timing.PlanInterval) {
		if fetch := r.work.OpenFile(list).Writer; fetch != nil {
			r.fixture.HandleResult(job.Progress{Task: fetch.Task, HeldSize: 99, Size: 100})
			r.runFor(r.timing.Step)
			if fetch.SignedHash.IsZero() {
				r.fixture.HandleResult(job.Done{Task: fetch.Task, Hashes: []protocol.Hash{{99}}})
			} else {
				r.fixture.HandleResult(job.Rejected{Task: fetch.Task, Operator: fetch.Source})
			}
		}
		if r.statuses.GetStatus(r.env.Self).Complaint.IsZero() && r.env.Uptime > r.timing.GetTurn() {
			t.Fatalf("no complaint after %v, expected one within %v", r.env.Uptime, r.timing.GetTurn())
		} else if r.env.Uptime > r.timing.GetBudget()-r.timing.GetTurn() {
			t.Fatalf("the honest holder was not asked within %v, with a budget of %v", r.env.Uptime, r.timing.GetBudget())
		}
	}
}

// newWitnessRound returns the round at operator 1, which waits for the stage of operator 7.
func newWitnessRound() *testRun {
	r := newOpenedRound(1)
	r.receiveRecords(newChainRecords(decidedInput, 2, 3, 4, 5, 6).Records[:5]...)
	return r
}

// The receiver complains, and no source serves the list of operator 6.
func TestOriginIsAccusedOnlyAfterItWasAsked(t *testing.T) {
	r := newWitnessRound()
	r.announceList(6, 2, 6, 8, 9)
	r.fixture.HandleMessage(7, gossip.Status{Round: testRound, Complaint: r.attempt.Last.StageID})
	if source := r.getSource(r.attempt.Lists[5]); source != 6 {
		t.Fatalf("the first request went to operator %d, expected 6", source)
	}
	if r.runFor(r.timing.GetBudget()); r.accuser.hasAccused(6) {
		t.Error("operator 6 was accused within its budget")
	}
	if r.runFor(2 * r.timing.GetTurn()); !r.accuser.hasAccused(6) || (r.delays.GetCharge(7) > 0) {
		t.Errorf("operator 6 is accused: %t, and the receiver was charged %v; expected true and 0", r.accuser.hasAccused(6), r.delays.GetCharge(7))
	}
}

func TestNothingRefillsABudget(t *testing.T) {
	r := newWitnessRound()
	r.runFor(r.timing.GetBudget() * 2 / 5)
	// The receiver complains, and then an exclusion after it starts a new attempt.
	r.fixture.HandleMessage(7, gossip.Status{Round: testRound, Complaint: r.attempt.Last.StageID})
	list := r.attempt.Lists[5]
	r.finishTask(workspace.FetchTask, list, getTestHash(job.ListFile, 6))
	r.fixture.HandleResult(job.Done{Task: r.work.FindTask(workspace.TaskKey{Kind: workspace.EvidenceTask, File: list, Operators: machine.NewOperatorSet(6)}).Task})
	r.runFor(r.timing.GetBudget() * 2 / 5)
	r.receiveRecords(signAccusation(9, 9))
	if r.runFor(r.timing.GetBudget() / 5); r.accuser.hasAccused(7) {
		t.Fatal("operator 7 was accused within its allowance and budget")
	}
	if r.runFor(r.timing.Step + timing.PlanInterval); !r.accuser.hasAccused(7) {
		t.Errorf("operator 7 was not accused after %v, with a budget of %v", r.env.Uptime, r.timing.GetBudget())
	}
}

// Other operators may lack the files of the crashed shuffler, and need this operator's accusation.
func TestHeldProofDelaysAnAccusationByOneBudget(t *testing.T) {
	r := newDecidedRound(1)
	r.receiveRecords(append(newChainRecords(decidedInput, rosterOrder[:8]...).Records, signAccusation(1, 1))...)
	r.fixture.runJobs()
	r.finishTask(workspace.PreloadTask, r.getInputFile())
	r.fixture.suspected.Add(4)
	if r.runFor(r.timing.GetBudget() - timing.PlanInterval); r.accuser.hasAccused(4) {
		t.Fatal("a complete chain was given up within one budget")
	}
	if r.runFor(4 * timing.PlanInterval); !r.accuser.hasAccused(4) {
		t.Error("the suspected shuffler was not accused after one budget")
	}
	r.fixture.suspected.Add(5)
	if r.receiveRecords(signAccusation(6, 5), signAccusation(7, 5), signAccusation(8, 5), signAccusation(9, 5)); !r.accuser.hasAccused(5) {
		t.Error("the fifth accusation of a suspected shuffler was delayed")
	}
}

func TestOnlyLargeRoundAccusesAfterHalfTheTimeout(t *testing.T) {
	for _, test := range []struct {
		rowCount, idleCount int
		isAccused           bool
	}{{minCostlyRestartRowCount, 1, true}, {minCostlyRestartRowCount - 1, 1, false}, {minCostlyRestartRowCount, 5, false}} {
		r := newFixture().decideRound(test.rowCount)
		r.fixture.measureFastLink()
		for i := range test.idleCount {
			r.fixture.idleTimes[2+i] = 800 * time.Millisecond
		}
		if r.runFor(timing.PlanInterval); r.accuser.hasAccused(2) != test.isAccused {
			t.Errorf("%+v: accused is %t", test, r.accuser.hasAccused(2))
		}
	}
}

func TestFailedLinkIsBypassedBeforeItsStageIsSigned(t *testing.T) {
	// Operator 6 cannot download from its predecessor, and neither can operator 7.
	for self, expected := range map[int]int{6: 8, 7: 0, 8: 5, 9: 0} {
		r := newFixtureAt(self).decideRound(defaultMinRelayedRowCount)
		r.finishInput()
		for _, operator := range []int{6, 7} {
			if operator == self {
				r.fixture.suspected.Add(5)
			} else {
				r.fixture.HandleMessage(operator, gossip.Status{Round: testRound, FailedSources: machine.NewOperatorSet(5)})
			}
		}
		if r.runFor(2 * timing.PlanInterval); r.getSource(r.attempt.Lists[4]) != expected {
			t.Errorf("operator %d fetches the list from %d, expected %d", self, r.getSource(r.attempt.Lists[4]), expected)
		}
	}
}

func TestStoppedPeerIsAccusedAfterOneStallTimeout(t *testing.T) {
	r := newFixture().decideRound(probedRowCount)
	r.fixture.measureFastLink()
	r.fixture.stopped = machine.NewOperatorSet(2, 3)
	r.fixture.idleTimes = [10]time.Duration{2: 400 * time.Millisecond, 3: 300 * time.Millisecond, 4: 400 * time.Millisecond}
	if r.runFor(timing.PlanInterval); r.env.SelectOperators(r.accuser.hasAccused) != machine.NewOperatorSet(2) {
		t.Errorf("accused %09b, expected only operator 2", r.env.SelectOperators(r.accuser.hasAccused))
	}
}
