package cascade

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// fillRecordLimit sends valid stages of signer for other input sets, until no more are accepted.
func (r *testRun) fillRecordLimit(signer int) {
	for i := range r.log.GetRecordLimit() {
		r.receiveRecords(signStage(roundrecord.ChainInput{Round: testRound, RowCount: i + 1, List: decidedInput.List}.FirstStage(0, signer), protocol.Hash{1}))
	}
}

// relayRecords gives each of rounds the records of all, until none is new.
func relayRecords(rounds ...*testRun) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, recipient := range rounds {
			recordCount := len(recipient.log.ListRecords())
			for _, sender := range rounds {
				recipient.receiveRecords(sender.log.ListRecords()...)
			}
			hasChanged = hasChanged || len(recipient.log.ListRecords()) > recordCount
		}
	}
}

// Such a chain would verify and never pass the gate, and none of its shufflers would be late.
func TestStageWithZeroInputListIsNotFollowed(t *testing.T) {
	r := newDecidedRound(3)
	r.receiveRecords(signStage(r.input.FirstStage(0, 2), getTestHash(job.ListFile, 2)))
	r.finishInput()
	r.finishShuffle()
	if r.runFor(2 * r.timing.GetBudget()); r.attempt.Last != nil || !r.accuser.hasAccused(2) {
		t.Errorf("followed %d stages, and accused the first shuffler: %t", len(r.attempt.Last.GetLineage()), r.accuser.hasAccused(2))
	}
}

// The late ring inserts operator 1 before operator 3, and the withdrawal of operator 1 restores the
// first order. A proof of the first stage with the second secrets would be evidence against operator 3.
func TestLateRingOrderRevivesNoStage(t *testing.T) {
	for _, isFirstChainProved := range []bool{false, true} {
		r, records := newOpenedRound(3), newChainRecords(decidedInput, rosterOrder...).Records
		r.receiveRecords(records[0])
		if r.finishShuffle(); isFirstChainProved {
			r.receiveRecords(records[:len(rosterOrder)]...)
			own := records[len(rosterOrder)+1].Proof
			r.fixture.HandleResult(job.Done{Task: r.work.FindTask(workspace.TaskKey{Kind: workspace.ProveTask, File: r.attempt.GetChain().GetChainFile(job.ProofFile, 3)}).Task,
				Hashes: []protocol.Hash{own.Proof, own.Output.B}, Input: own.Input, Output: own.Output})
			r.receiveRecords(records...)
		}
		r.receiveRecords(signRing(2, 1, 3, 4, 5, 6, 7, 8, 9))
		r.receiveRecords(signAccusation(1, 1))
		var latest job.Shuffle
		for _, spec := range r.env.TakeEffects().Jobs {
			if shuffle, ok := spec.(job.Shuffle); ok {
				latest = shuffle
			}
		}
		if r.accuser.hasAccused(3) {
			t.Errorf("isFirstChainProved %t: operator 3 has withdrawn", isFirstChainProved)
		} else if latest.Output != r.attempt.Lists[2] {
			t.Errorf("isFirstChainProved %t: the mixer holds the secrets of another list than the attempt's", isFirstChainProved)
		}
	}
}

// Operator 2 uses up its record limit everywhere, but only some honest operators have accepted records before that.
func TestRecordLimitCannotSplitHonestOperators(t *testing.T) {
	first := signStage(decidedInput.FirstStage(0, 2), protocol.Hash{1})
	second := first.Stage.Stage.NextStage(3)
	for name, records := range map[string][]recordlog.Record{
		"stage":                      {first},
		"fifth accusation":           {signAccusation(2, 5), signAccusation(3, 5), signAccusation(4, 5), signAccusation(6, 5), signAccusation(7, 5)},
		"equivocation after a stage": {first, signStage(second, protocol.Hash{2}), signStage(second, protocol.Hash{3})},
	} {
		var rounds []*testRun
		for _, operator := range []int{1, 6, 7, 8, 9} {
			r := newOpenedRound(operator)
			if operator != 1 {
				r.receiveRecords(records...)
			}
			r.fillRecordLimit(2)
			rounds = append(rounds, r)
		}
		relayRecords(rounds...)
		if a, b := rounds[0].attempt, rounds[1].attempt; !slices.Equal(a.Order, b.Order) || len(a.Last.GetLineage()) != len(b.Last.GetLineage()) {
			t.Errorf("%s: orders %v and %v, with %d and %d stages", name, a.Order, b.Order, len(a.Last.GetLineage()), len(b.Last.GetLineage()))
		}
	}
}

func TestEquivocatorIsExcluded(t *testing.T) {
	var rounds []*testRun
	for _, operator := range []int{1, 6, 7, 8, 9} {
		r := newOpenedRound(operator)
		r.receiveRecords(signStage(decidedInput.FirstStage(0, 2), protocol.Hash{byte(operator)}))
		rounds = append(rounds, r)
	}
	if relayRecords(rounds...); !slices.Equal(rounds[0].attempt.Order, rosterOrder[1:]) {
		t.Errorf("order %v, expected %v", rounds[0].attempt.Order, rosterOrder[1:])
	}
}

func TestRecordsMayArriveBeforeTheirStages(t *testing.T) {
	r := newOpenedRound(1)
	for _, record := range slices.Backward(newChainRecords(decidedInput, 2, 3, 4, 5, 6).Records) {
		r.receiveRecords(record)
	}
	if len(r.log.ListChains()) != 1 || !r.verifier.isViable(r.log.ListChains()[0]) {
		t.Errorf("%d chains, expected one chain with all its proofs", len(r.log.ListChains()))
	}
}

// The shuffle reads its input while that arrives, so it can end before the input has been hashed.
func TestStageWaitsForTheHashOfItsInput(t *testing.T) {
	r := newOpenedRound(3)
	r.receiveRecords(newChainRecords(decidedInput, 2).Records...)
	if r.finishTask(workspace.ShuffleTask, r.attempt.Lists[2], getTestHash(job.ListFile, 3), getTestHash(job.ColumnAFile, 3)); r.log.CountRecordsOf(3) != 0 {
		t.Error("the stage was signed before its input was hashed")
	}
}

func TestStageIsSignedOnlyForTheSignedInput(t *testing.T) {
	f := newFixtureAt(3)
	f.Decide(testRound, decidedInput.InputRoot, testRowCount, 1)
	f.runJobs()
	shuffle := f.jobs[slices.IndexFunc(f.jobs, func(spec machine.Job) bool { _, ok := spec.(job.Shuffle); return ok })].(job.Shuffle)
	f.HandleResult(job.Done{Task: shuffle.Task, Hashes: []protocol.Hash{{20}, {21}}})
	stage := decidedInput.FirstStage(0, 2)
	stage.OutputList = protocol.Hash{99}
	f.HandleMessage(2, recordlog.Records{Round: testRound, Records: []recordlog.Record{{Stage: &roundrecord.SignedStage{Stage: stage, Signature: machinetest.Sign(2, stage.Statement())}}}})
	f.jobs = f.env.TakeEffects().Jobs
	if count := f.rounds[0].log.CountRecordsOf(3); count != 0 || countJobs[job.Shuffle](f) != 1 {
		t.Errorf("%d own records and %d new shuffles, expected 0 and 1", count, countJobs[job.Shuffle](f))
	}
}

func TestOnlyOldestRoundRuns(t *testing.T) {
	f := newFixture()
	for number := range uint64(50) {
		f.Decide(number+1, decidedInput.InputRoot, testRowCount, 1)
	}
	if f.runJobs(); countJobs[job.OpenInput](f) != 1 {
		t.Errorf("%d of 50 overdue rounds were opened, expected 1", countJobs[job.OpenInput](f))
	}
}

func signRing(operators ...byte) recordlog.Record {
	ring := recordlog.RingOrder{Operators: operators}
	ring.Signature = machinetest.Sign(2, ring.Statement(testRound))
	return recordlog.Record{Ring: &ring}
}

func TestLeaderCanChangeTheRingOnlyByLeavingIt(t *testing.T) {
	r := newOpenedRound(1)
	r.receiveRecords(signRing(2, 1, 3, 4, 5, 6, 7, 8, 9), signRing(2, 3, 1, 4, 5, 6, 7, 8, 9))
	if !slices.Equal(r.attempt.Order, rosterOrder[1:]) {
		t.Errorf("order %v after two ring orders, expected %v", r.attempt.Order, rosterOrder[1:])
	}
	r = newOpenedRound(1)
	if r.receiveRecords(newChainRecords(decidedInput, 2).Records[0], signRing(2, 1, 3, 4, 5, 6, 7, 8, 9)); !r.accuser.hasAccused(2) {
		t.Error("a leader that started the roster's ring and then signed another was not accused")
	}
}

func TestProofAfterAnExclusionRevivesNoChain(t *testing.T) {
	r, records := newOpenedRound(1), newChainRecords(decidedInput, rosterOrder[:8]...).Records
	r.receiveRecords(append(slices.Clone(records[:len(records)-1]), signAccusation(1, 1))...)
	abandoned := r.attempt.GetChain()
	r.receiveRecords(signAccusation(9, 9))
	if r.receiveRecords(records...); r.getSource(abandoned.GetChainFile(job.ProofFile, 2)) != 0 {
		t.Error("a deleted file of the abandoned chain is fetched again")
	}
}

func TestBrokenUnsignedListIsShuffledAgainFromItsStart(t *testing.T) {
	r := newOpenedRound(3)
	fetch, key := r.work.OpenFile(r.attempt.Lists[1]).Writer, workspace.TaskKey{Kind: workspace.ShuffleTask, File: r.attempt.Lists[2]}
	first := r.work.FindTask(key)
	r.fixture.HandleResult(job.Progress{Task: fetch.Task, HeldSize: 9, Size: 10})
	r.fixture.HandleResult(job.Rejected{Task: fetch.Task})
	if r.runFor(timing.StatusInterval); r.work.FindTask(key) == first || r.getSource(r.attempt.Lists[1]) != 2 {
		t.Error("the shuffle and the download of the partial list were not started again")
	}
}

func TestOtherDownloadsWaitOnlyForALongInputList(t *testing.T) {
	for rowCount, expected := range map[int]bool{minLongListRowCount - 1: true, minLongListRowCount: false} {
		r, input := newFixtureAt(6).decideRound(rowCount), decidedInput
		input.RowCount = rowCount
		r.finishInput()
		r.receiveRecords(newChainRecords(input, 2, 3).Records[:2]...)
		checkDownloads := func(expected bool) {
			t.Helper()
			hasColumnA := r.work.FindTask(workspace.TaskKey{Kind: workspace.FetchTask, File: r.attempt.Last.GetLineage()[0].GetFile(job.ColumnAFile)}) != nil
			hasLastList := !r.work.FindTask(workspace.TaskKey{Kind: workspace.FetchTask, File: r.attempt.Lists[9]}).IsFirstColumnOnly
			if hasColumnA != expected || hasLastList != expected {
				t.Errorf("rowCount %d: fetching column A is %t and the whole last list %t, expected %t", rowCount, hasColumnA, hasLastList, expected)
			}
		}
		checkDownloads(expected)
		r.finishShuffle()
		checkDownloads(true)
	}
}

func TestRepeatedShuffleDropsThePartialLastList(t *testing.T) {
	r := newOpenedRound(4)
	last := r.attempt.Lists[len(rosterOrder)]
	r.fixture.HandleResult(job.Progress{Task: r.work.FindTask(workspace.TaskKey{Kind: workspace.FetchTask, File: last}).Task, HeldSize: 1, Size: 2})
	r.work.DropFile(r.attempt.Lists[2])
	if r.runFor(timing.PlanInterval); r.work.FindFile(last).HasBytes || r.getSource(last) == 0 {
		t.Error("the download of the last list did not start again")
	}
}
