package cascade

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/measurement"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/protocol"
)

const probedRowCount = 60_000

// runProbes starts the probes before the cutoff of round. Those of slowPeers time out, and the others end after duration.
func (f *fixture) runProbes(round uint64, duration time.Duration, slowPeers ...int) (probes []job.Probe) {
	f.Prepare(probedRowCount)
	f.env.Wall = f.env.Network.Cutoff(round).Add(-measurement.ProbeLead)
	f.env.Uptime += timing.PlanInterval
	f.Tick()
	f.env.Uptime += duration
	for _, spec := range f.env.TakeEffects().Jobs {
		if probe, ok := spec.(job.Probe); ok {
			if probes = append(probes, probe); !slices.Contains(slowPeers, probe.Peer) {
				f.HandleResult(job.ProbeEnded{Peer: probe.Peer, IsComplete: true})
			}
		}
	}
	f.env.Uptime += measurement.ProbeTimeout - duration
	for _, peer := range slowPeers {
		f.HandleResult(job.ProbeEnded{Peer: peer})
	}
	return probes
}

// measureFastLink gives the link the highest rate.
func (f *fixture) measureFastLink() {
	f.meter.RepeatProbes(probedRowCount, true)
	for peer := range f.env.GetPeers().All() {
		f.HandleResult(job.ProbeEnded{Peer: peer, IsComplete: true})
	}
	f.env.TakeEffects()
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
		if accused := f.env.SelectOperators(f.decideRound(probedRowCount).accuser.hasAccused); accused != machine.NewOperatorSet(test.expected...) {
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

func TestStragglersLeaveAQuorumOfShufflers(t *testing.T) {
	f := newFixture()
	f.runProbes(testRound, time.Second, 3, 4, 5)
	f.suspected = machine.NewOperatorSet(8, 9)
	if accused := f.env.SelectOperators(f.decideRound(probedRowCount).accuser.hasAccused); accused != machine.NewOperatorSet(3, 4, 8, 9) {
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
		"small round":    {slices.Repeat([]time.Duration{usual}, 7), measurement.MinProbedRowCount, false},
		"four fast lies": {[]time.Duration{1, 1, 1, 1, slow, slow, slow}, probedRowCount, false},
		"few reports":    {[]time.Duration{usual, usual, usual}, probedRowCount, false},
	} {
		for _, newReport := range []func(time.Duration) measurement.Report{
			func(rowTime time.Duration) measurement.Report { return measurement.Report{DecodeTime: rowTime} },
			func(rowTime time.Duration) measurement.Report {
				return measurement.Report{ProbeRate: uint64(protocol.CiphertextSize * time.Second / (timing.DecodesPerStep * rowTime))}
			},
		} {
			f := newFixture()
			for i, reported := range append([]time.Duration{slow}, test.others...) {
				f.HandleMessage(2+i, newReport(reported))
			}
			if isAccused := f.decideRound(test.rowCount).accuser.hasAccused(2); isAccused != test.isAccused {
				t.Errorf("%s, %+v: accused is %t, expected %t", name, newReport(slow), isAccused, test.isAccused)
			}
		}
	}
}
