package cascade

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/measurement"
)

// newRoundOnSharedCores returns a round in which every operator needs about 10 s for a shuffle.
func newRoundOnSharedCores() *testRun {
	r := newClosedRound()
	for peer := range r.env.GetPeers().All() {
		r.fixture.HandleMessage(peer, measurement.Report{DecodeTime: 40 * time.Microsecond})
	}
	return r
}

func TestLinkThatOutpacesTheShufflesIsNoBottleneck(t *testing.T) {
	for sendRate, expected := range map[uint64]bool{10e6: false, 1e6: true} {
		r, own, witnessReport := newRoundOnSharedCores(), healthyReport, healthyReport
		own.SendRate, witnessReport.Unanswered = sendRate, machine.NewOperatorSet(2)
		r.fixture.HandleMessage(2, own)
		for witness := 3; witness <= 7; witness++ {
			r.fixture.HandleMessage(witness, witnessReport)
		}
		if r.runFor(exclusion.MaxPauseAllowance); r.accuser.hasAccused(2) != expected {
			t.Errorf("%d bytes a second: accused is %t, expected %t", sendRate, r.accuser.hasAccused(2), expected)
		}
	}
}

func TestSharedCoresExplainAShortSilence(t *testing.T) {
	r := newRoundOnSharedCores()
	r.fixture.suspected = machine.NewOperatorSet(3, 4)
	r.fixture.idleTimes = [10]time.Duration{3: 2 * time.Second, 4: exclusion.MaxPauseAllowance}
	if r.runFor(time.Second); r.accuser.hasAccused(3) || !r.accuser.hasAccused(4) {
		t.Errorf("accused %09b, expected only operator 4", r.env.SelectOperators(r.accuser.hasAccused))
	}
	if r.runFor(exclusion.MaxPauseAllowance); !r.accuser.hasAccused(3) {
		t.Error("operator 3 was not accused after exclusion.MaxPauseAllowance")
	}
}

func TestSharedCoresStartNoDiagnosis(t *testing.T) {
	r := newRoundOnSharedCores()
	r.runFor(time.Minute)
	r.fixture.jobs = r.env.TakeEffects().Jobs
	if countJobs[job.Probe](r.fixture)+countJobs[job.MeasureSpeed](r.fixture) != 0 {
		t.Error("a round that is as slow as the quorum's processors was diagnosed")
	}
}

func TestUndialablePeersAreAccusedWhenALargeRoundStarts(t *testing.T) {
	minority := machine.NewOperatorSet(3, 5, 7)
	for name, test := range map[string]struct {
		rowCount                          int
		beforeStart, afterStart, expected machine.OperatorSet
	}{
		"minority":         {probedRowCount, minority, minority, minority},
		"quorum":           {probedRowCount, machine.NewOperatorSet(2, 3, 4, 5, 6), 0, 0},
		"during the round": {probedRowCount, 0, minority, 0},
		"small round":      {measurement.MinProbedRowCount - 1, minority, minority, 0},
	} {
		f := newFixture()
		f.meter.SetUndialablePeers(test.beforeStart)
		r := f.decideRound(test.rowCount)
		f.meter.SetUndialablePeers(test.afterStart)
		if r.runFor(time.Second); r.env.SelectOperators(r.accuser.hasAccused) != test.expected {
			t.Errorf("%s: accused %09b, expected %09b", name, r.env.SelectOperators(r.accuser.hasAccused), test.expected)
		}
	}
}

func TestDisturbedBaselineDoesNotLengthenTheStepOfALargeRound(t *testing.T) {
	const rowCount, rowTime = 320_000, 200 * time.Microsecond
	for decodeTime, expected := range map[time.Duration]time.Duration{
		10 * time.Microsecond:  4 * 10 * time.Microsecond * rowCount,
		110 * time.Microsecond: rowTime * rowCount / 2,
	} {
		f := newFixture()
		f.rowTime = rowTime
		for peer := range f.env.GetPeers().All() {
			f.HandleMessage(peer, measurement.Report{DecodeTime: decodeTime})
		}
		if step := f.decideRound(rowCount).timing.Step; step != expected {
			t.Errorf("DecodeTime %v: step %v, expected %v", decodeTime, step, expected)
		}
	}
}
