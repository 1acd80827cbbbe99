package cascade

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
)

// newRoundOnSharedCores returns a round in which every operator needs about 10 s for a shuffle.
func newRoundOnSharedCores() *testRun {
	r := newClosedRound()
	for peer := range selectPeers(r.env).All() {
		r.fixture.HandleMessage(peer, Status{Speed: Speed{DecodeTime: 40 * time.Microsecond}})
	}
	return r
}

func TestLinkThatOutpacesTheShufflesIsNoBottleneck(t *testing.T) {
	for sendRate, expected := range map[uint64]bool{10e6: false, 1e6: true} {
		r, own, witnessReport := newRoundOnSharedCores(), healthyReport, healthyReport
		own.SendRate, witnessReport.Unanswered = sendRate, newOperatorSet(2)
		r.fixture.HandleMessage(2, own)
		for witness := 3; witness <= 7; witness++ {
			r.fixture.HandleMessage(witness, witnessReport)
		}
		if r.runFor(maxSchedulingDelay); r.hasAccused(2) != expected {
			t.Errorf("%d bytes a second: accused is %t, expected %t", sendRate, r.hasAccused(2), expected)
		}
	}
}

func TestSharedCoresExplainAShortSilence(t *testing.T) {
	r := newRoundOnSharedCores()
	r.fixture.suspected = newOperatorSet(3, 4)
	r.fixture.idleTimes = [10]time.Duration{3: 2 * time.Second, 4: maxSchedulingDelay}
	if r.runFor(time.Second); r.hasAccused(3) || !r.hasAccused(4) {
		t.Errorf("accused %09b, expected only operator 4", selectOperators(r.env, r.hasAccused))
	}
	if r.runFor(maxSchedulingDelay); !r.hasAccused(3) {
		t.Error("operator 3 was not accused after maxSchedulingDelay")
	}
}

func TestSharedCoresStartNoDiagnosis(t *testing.T) {
	r := newRoundOnSharedCores()
	if r.runFor(time.Minute); r.diagnoser.getOwnReport().Round != 0 {
		t.Error("a round that is as slow as the quorum's processors was diagnosed")
	}
}

func TestUndialablePeersAreAccusedWhenALargeRoundStarts(t *testing.T) {
	minority := newOperatorSet(3, 5, 7)
	for name, test := range map[string]struct {
		rowCount                          int
		beforeStart, afterStart, expected machine.OperatorSet
	}{
		"minority":         {probedRowCount, minority, minority, minority},
		"quorum":           {probedRowCount, newOperatorSet(2, 3, 4, 5, 6), 0, 0},
		"during the round": {probedRowCount, 0, minority, 0},
		"small round":      {minProbedRowCount - 1, minority, minority, 0},
	} {
		f := newFixture()
		f.SetUndialablePeers(test.beforeStart)
		r := f.decideRound(test.rowCount)
		f.SetUndialablePeers(test.afterStart)
		if r.runFor(time.Second); selectOperators(r.env, r.hasAccused) != test.expected {
			t.Errorf("%s: accused %09b, expected %09b", name, selectOperators(r.env, r.hasAccused), test.expected)
		}
	}
}
