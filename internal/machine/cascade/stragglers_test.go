package cascade

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/protocol"
)

const probedRowCount = 60_000

// runProbes starts the probes before the cutoff of round. Those of slowPeers time out, and the others end after duration.
func (f *fixture) runProbes(round uint64, duration time.Duration, slowPeers ...int) (probes []job.Probe) {
	f.Prepare(probedRowCount)
	f.env.Wall = f.env.Network.Cutoff(round).Add(-probeLead)
	f.env.Uptime += planInterval
	f.Tick()
	f.env.Uptime += duration
	for _, spec := range f.env.TakeEffects().Jobs {
		if probe, ok := spec.(job.Probe); ok {
			if probes = append(probes, probe); !slices.Contains(slowPeers, probe.Peer) {
				f.HandleResult(job.ProbeEnded{Peer: probe.Peer, IsComplete: true})
			}
		}
	}
	f.env.Uptime += probeTimeout - duration
	for _, peer := range slowPeers {
		f.HandleResult(job.ProbeEnded{Peer: peer})
	}
	return probes
}

func TestProbeJudgesPeersOnlyBesideAFastQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		quorumTime          time.Duration
		slowPeers, expected []int
	}{
		"one slow peer":   {time.Second, []int{3}, []int{3}},
		"four slow peers": {time.Second, []int{3, 4, 5, 6}, []int{3, 4, 5, 6}},
		"own link slow":   {time.Second, []int{3, 4, 5, 6, 7}, nil},
		"evenly slow":     {2 * time.Second, []int{3}, nil},
	} {
		f := newFixture()
		f.runProbes(testRound, test.quorumTime, test.slowPeers...)
		if accused := selectOperators(f.env, f.decideRound(probedRowCount).hasAccused); accused != newOperatorSet(test.expected...) {
			t.Errorf("%s: accused %09b, expected %v", name, accused, test.expected)
		}
	}
}

func TestStragglerReturnsAfterAProbeInBothDirections(t *testing.T) {
	f := newFixture()
	f.runProbes(1, time.Second, 3)
	for _, probe := range f.runProbes(2, time.Second) {
		if (probe.UploadSize == probe.Size) != (probe.Peer == 3) {
			t.Errorf("probe %+v, expected an upload to operator 3 only", probe)
		}
	}
	if f.IsStraggler(3) {
		t.Error("operator 3 is a straggler after it has passed a probe")
	}
}

func TestDebtLeavesAQuorumOfShufflers(t *testing.T) {
	f := newFixture()
	f.runProbes(testRound, time.Second, 3, 4, 5)
	f.suspected = newOperatorSet(8, 9)
	if accused := selectOperators(f.env, f.decideRound(probedRowCount).hasAccused); accused != newOperatorSet(3, 4, 8, 9) {
		t.Errorf("accused %09b, expected the two suspected operators and two of the stragglers", accused)
	}
}

func TestReportedSpeedIsComparedWithAQuorum(t *testing.T) {
	const usual, slow = 600 * time.Nanosecond, 6 * time.Microsecond
	for name, test := range map[string]struct {
		others    []time.Duration // From operator 3 on.
		rowCount  int
		isAccused bool
	}{
		"one slow":       {slices.Repeat([]time.Duration{usual}, 7), probedRowCount, true},
		"small round":    {slices.Repeat([]time.Duration{usual}, 7), minProbedRowCount, false},
		"four fast lies": {[]time.Duration{1, 1, 1, 1, slow, slow, slow}, probedRowCount, false},
		"few reports":    {[]time.Duration{usual, usual, usual}, probedRowCount, false},
	} {
		for _, newSpeed := range []func(time.Duration) Speed{
			func(rowTime time.Duration) Speed { return Speed{DecodeTime: rowTime} },
			func(rowTime time.Duration) Speed { return Speed{ReceiveTime: decodesPerStep * rowTime} },
		} {
			f := newFixture()
			for i, reported := range append([]time.Duration{slow}, test.others...) {
				f.HandleMessage(2+i, Status{Speed: newSpeed(reported)})
			}
			if isAccused := f.decideRound(test.rowCount).hasAccused(2); isAccused != test.isAccused {
				t.Errorf("%s, %+v: accused is %t, expected %t", name, newSpeed(slow), isAccused, test.isAccused)
			}
		}
	}
}

func TestBusyEntryPassesItsProbe(t *testing.T) {
	f := newFixture()
	f.stragglers.probes.start(probedRowCount, true)
	f.ObserveBatch(3, maxProbeSize/protocol.SubmissionSize)
	for peer := 2; peer <= 9; peer++ {
		f.HandleResult(job.ProbeEnded{Peer: peer, IsComplete: peer > 3})
	}
	if actual := selectOperators(f.env, f.IsStraggler); actual != newOperatorSet(2) {
		t.Errorf("stragglers %09b, expected only operator 2", actual)
	}
}

func TestWithheldPaddingDoesNotLowerTheLinkRate(t *testing.T) {
	f := newFixture()
	f.runProbes(1, 800*time.Millisecond)
	expected := f.stragglers.probes.linkRate
	if f.runProbes(2, 800*time.Millisecond, 2, 3, 4, 5); f.stragglers.probes.linkRate != expected {
		t.Errorf("link rate %.0f, expected %.0f", f.stragglers.probes.linkRate, expected)
	}
}

func TestUnfinishedMeasurementIsReported(t *testing.T) {
	f := newFixture()
	f.stragglers.startMeasurement()
	f.env.Uptime += 600 * time.Millisecond
	f.Tick()
	messages := f.env.TakeEffects().Messages
	if len(messages) != 1 || messages[0].Message.(Status).Speed.DecodeTime != 10*time.Microsecond {
		t.Errorf("messages %+v, expected a Status with 10 µs a row", messages)
	}
}

func TestLinkRateRecoversAtOnceAfterManyFailedProbes(t *testing.T) {
	const failedRoundCount = 20
	f := newFixture()
	for round := range uint64(failedRoundCount) {
		f.runProbes(round+1, time.Second, 2, 3, 4, 5, 6, 7, 8, 9)
	}
	if f.runProbes(failedRoundCount+1, 200*time.Millisecond); f.stragglers.probes.linkRate < maxLinkRate/maxLinkSlowdown {
		t.Errorf("link rate %.0f, expected at least %.0f", f.stragglers.probes.linkRate, maxLinkRate/maxLinkSlowdown)
	}
}
