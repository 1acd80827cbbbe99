package cascade

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/protocol"
)

func TestWaitingRoundIsPreparedAfterTheFirstStage(t *testing.T) {
	f := newFixtureAt(9)
	f.Decide(testRound, decidedInput.InputRoot, decidedInput.RowCount, 1)
	f.Decide(testRound+1, protocol.Hash{1}, 0, 0)
	f.Decide(testRound+2, protocol.Hash{2}, 77, 1)
	isPrepared := func() bool {
		f.env.Uptime += precomputeInterval
		f.Prepare(5)
		f.runJobs()
		return slices.ContainsFunc(f.jobs, func(started machine.Job) bool {
			precompute, _ := started.(job.Precompute)
			return precompute == job.Precompute{RowCount: 77, IsDuringRound: true}
		})
	}
	if isPrepared() {
		t.Error("the waiting round is prepared before the first stage")
	}
	leader := f.rounds[0].attempt.Order[0]
	f.HandleMessage(leader, recordlog.Records{Round: testRound, Records: newChainRecords(decidedInput, leader).Records[:1]})
	if !isPrepared() {
		t.Errorf("jobs %v, expected pads for the waiting round", f.jobs)
	}
}
