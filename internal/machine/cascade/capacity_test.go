package cascade

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/protocol"
)

func TestStepCountsOnlyTheWorkersThatTheRoundNeeds(t *testing.T) {
	oneWorkerStep := newFixture().decideRound(maxRowsPerWorker).timing.Step
	for _, test := range []struct {
		rowCount, workerCount int
		expectedFactor        time.Duration
	}{{maxRowsPerWorker, 4, 1}, {3 * maxRowsPerWorker, 4, 1}, {4 * maxRowsPerWorker, 2, 2}, {3 * maxRowsPerWorker, 0, 3}} {
		f := newFixture()
		f.workerCount = test.workerCount
		if step := f.decideRound(test.rowCount).timing.Step; (step - test.expectedFactor*oneWorkerStep).Abs() > time.Microsecond {
			t.Errorf("%+v: step %v, and %v for one worker", test, step, oneWorkerStep)
		}
	}
}

func TestOnlyAnUndersizedOperatorIsLeftOut(t *testing.T) {
	const rowTime = 30 * time.Microsecond
	for name, test := range map[string]struct {
		rowCount               int
		rowTime, quorumRowTime time.Duration
		expected               bool
	}{
		"undersized":     {6_000_000, rowTime, rowTime / 4, true},
		"large enough":   {2_000_000, rowTime, 1, false},
		"half the speed": {6_000_000, rowTime, rowTime / 2, false},
		"few self-tests": {6_000_000, 0, rowTime / 4, false},
	} {
		for _, operator := range []int{1, 5} { // The fixture is operator 1.
			f := newFixture()
			f.conclusiveRowTimes, f.rowTime = map[int]time.Duration{operator: test.rowTime}, test.quorumRowTime
			if isAccused := f.decideRound(test.rowCount).accuser.hasAccused(operator); isAccused != test.expected {
				t.Errorf("%s, operator %d: isAccused is %t, expected %t", name, operator, isAccused, test.expected)
			}
		}
	}
}

// A lost worker takes the operator's files with it.
func TestOperatorThatIsDownWithdrawsOnlyWithoutItsProof(t *testing.T) {
	for _, hasProved := range []bool{false, true} {
		r, records := newOpenedRound(1), newChainRecords(decidedInput, rosterOrder...).Records
		r.receiveRecords(records[:8]...)
		r.finishShuffle()
		if own := records[17].Proof; hasProved {
			key := workspace.TaskKey{Kind: workspace.ProveTask, File: r.attempt.GetChain().GetChainFile(job.ProofFile, 1)}
			r.fixture.HandleResult(job.Done{Task: r.work.FindTask(key).Task, Hashes: []protocol.Hash{own.Proof}, Input: own.Input})
		}
		r.fixture.suspected.Add(1)
		r.work.DropFile(r.attempt.GetLastList())
		r.runFor(timing.PlanInterval)
		if r.accuser.hasAccused(1) == hasProved {
			t.Errorf("hasProved %t: hasWithdrawn is %t", hasProved, r.accuser.hasAccused(1))
		}
	}
}

func TestSilenceIsToleratedInProportionToTheAttemptsWork(t *testing.T) {
	for _, test := range []struct {
		rowCount          int
		attemptAge, pause time.Duration
		isAccused         bool
	}{
		{2_000_000, 6 * time.Second, 2500 * time.Millisecond, false},
		{400_000, 12 * time.Second, 3500 * time.Millisecond, false},
		{2_000_000, 4 * time.Second, 2500 * time.Millisecond, true},
		{2_000_000, 40 * time.Second, maxRestartAllowance, true},
		{60_000, 12 * time.Second, 2 * time.Second, true},
	} {
		r := newFixture().decideRound(test.rowCount)
		r.finishInput()
		r.announceInputList(5)
		r.runFor(test.attemptAge)
		r.fixture.suspected.Add(5)
		r.fixture.idleTimes[5] = test.pause
		r.runFor(timing.PlanInterval)
		if r.accuser.hasAccused(5) != test.isAccused {
			t.Errorf("%+v: isAccused is %t", test, r.accuser.hasAccused(5))
		}
	}
}

func TestOperatorWithoutInputIsAccusedInALargeRound(t *testing.T) {
	const dueWithSet, hasList, hasSet, hasNothing = 2, 3, 4, 5
	for rowCount, expected := range map[int][]machine.OperatorSet{
		minLongListRowCount - 1: {0, 0, 0, 0},
		2_000_000:               {0, machine.NewOperatorSet(hasNothing), machine.NewOperatorSet(hasNothing), machine.NewOperatorSet(dueWithSet, hasNothing)},
	} {
		r := newFixture().decideRound(rowCount)
		r.finishInput()
		for _, peer := range []int{hasList, 6, 7, 8, 9} {
			r.announceInputList(peer)
		}
		r.fixture.HandleMessage(dueWithSet, gossip.Status{Round: testRound})
		r.fixture.HandleMessage(hasSet, gossip.Status{Round: testRound})
		for index, duration := range []time.Duration{minInputTimeout, time.Second, 14 * time.Second, 2 * time.Second} {
			r.runFor(duration)
			accused := r.env.SelectOperators(r.accuser.hasAccused)
			if accused != expected[index] {
				t.Errorf("rowCount %d, after %v: accused %09b, expected %09b", rowCount, r.env.Uptime, accused, expected[index])
			}
		}
	}
}

func TestOperatorThatReportsAFaultIsNotAwaited(t *testing.T) {
	r := newFixture().decideRound(2_000_000)
	r.finishInput()
	r.announceInputList(5)
	r.runFor(12 * time.Second)
	r.fixture.suspected.Add(5)
	r.fixture.faulty.Add(5)
	if r.runFor(timing.PlanInterval); !r.accuser.hasAccused(5) {
		t.Error("operator 5 is not accused")
	}
}
