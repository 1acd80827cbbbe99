package cascade

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/measurement"
	"petrel.example/petrel/internal/machine/cascade/timing"
)

var healthyReport = measurement.Report{Round: testRound, DecodeTime: time.Microsecond, BusyPercent: 90, SyncDelay: time.Millisecond,
	ProbeRate: 36e6, IsComplete: true, SendRate: 25e6, ReceiveRate: 25e6}

// newClosedRound returns a round of probedRowCount rows just after its cutoff.
func newClosedRound() *testRun {
	f := newFixture()
	f.env.Wall = f.env.Network.Cutoff(testRound)
	f.measureFastLink()
	r := f.decideRound(probedRowCount)
	r.finishInput()
	return r
}

func TestDiagnosisAccusesSlowOperatorsAndNoBusyOne(t *testing.T) {
	const suspect = 2
	for name, test := range map[string]struct {
		edit      func(own, witness *measurement.Report)
		isAccused bool
	}{
		"slow uplink": {func(own, witness *measurement.Report) {
			own.SendRate, witness.Unanswered = 5e6, machine.NewOperatorSet(suspect)
		}, true},
		"busy uplink": {func(own, witness *measurement.Report) {
			own.SendRate, witness.Unanswered = 80e6, machine.NewOperatorSet(suspect)
		}, false},
		"idle uplink": {func(own, _ *measurement.Report) { own.SendRate = 5e6 }, false},
		"slow downlink": {func(own, _ *measurement.Report) {
			own.ReceiveRate, own.Unanswered = 5e6, machine.NewOperatorSet(rosterOrder[1:]...)
		}, true},
		"busy downlink": {func(own, _ *measurement.Report) {
			own.ReceiveRate, own.Unanswered = 80e6, machine.NewOperatorSet(rosterOrder[1:]...)
		}, false},
		"starved processor": {func(own, _ *measurement.Report) { own.DecodeTime, own.BusyPercent = 8*time.Microsecond, 10 }, true},
		"busy processor":    {func(own, _ *measurement.Report) { own.DecodeTime = 8 * time.Microsecond }, false},
		"shared processors": {func(own, witness *measurement.Report) {
			own.DecodeTime, own.BusyPercent, witness.BusyPercent = 8*time.Microsecond, 8, 15
		}, false},
		"slow disk":          {func(own, _ *measurement.Report) { own.SyncDelay = time.Second }, true},
		"all disks are slow": {func(own, witness *measurement.Report) { own.SyncDelay, witness.SyncDelay = time.Second, time.Second/2 }, false},
	} {
		own, witnessReport := healthyReport, healthyReport
		test.edit(&own, &witnessReport)
		r := newClosedRound()
		r.env.Monotonic += time.Minute
		r.meter.ObserveUsage(measurement.Usage{SyncTime: own.SyncDelay}) // This operator is no witness.
		r.fixture.HandleMessage(suspect, own)
		for witnessCount := 1; witnessCount <= r.env.Quorum(); witnessCount++ {
			r.fixture.HandleMessage(suspect+witnessCount, witnessReport)
			expected := test.isAccused && witnessCount == r.env.Quorum()
			if r.runFor(timing.PlanInterval); r.accuser.hasAccused(suspect) != expected {
				t.Errorf("%s, %d witnesses: accused is %t, expected %t", name, witnessCount, r.accuser.hasAccused(suspect), expected)
			}
		}
	}
}

func TestStalledRoundIsDiagnosedOnce(t *testing.T) {
	r := newClosedRound()
	countMeasurements := func() int {
		r.fixture.jobs = append(r.fixture.jobs, r.env.TakeEffects().Jobs...)
		return countJobs[job.MeasureSpeed](r.fixture)
	}
	if r.runFor(r.timing.Stall - timing.PlanInterval); countMeasurements() != 0 {
		t.Error("a diagnosis started before the stall timeout")
	}
	if r.runFor(r.timing.Stall); countMeasurements() != 1 {
		t.Error("no diagnosis started after the stall timeout")
	}
	r.fixture.HandleMessage(2, healthyReport)
	r.fixture.HandleMessage(2, measurement.Report{Round: testRound + 1})
	if r.runFor(time.Second); countMeasurements() != 1 {
		t.Errorf("%d measurements, expected 1", countMeasurements())
	}
}

func TestAwaitedShufflerDownloadsPaddingOnlyIfLittleArrives(t *testing.T) {
	for receivedSize, expected := range map[uint64]int{5e6: 8, 30e6: 0} {
		r := newClosedRound()
		r.receiveRecords(newChainRecords(r.input, rosterOrder...).Records[:len(rosterOrder)-1]...)
		r.env.Monotonic += time.Second
		r.meter.ObserveUsage(measurement.Usage{ReceivedSize: receivedSize})
		r.fixture.HandleMessage(2, healthyReport)
		if r.fixture.jobs = r.env.TakeEffects().Jobs; countJobs[job.Probe](r.fixture) != expected {
			t.Errorf("%d probes after %d bytes in a second, expected %d", countJobs[job.Probe](r.fixture), receivedSize, expected)
		}
	}
}

func TestMissingReportCountsAsNoTraffic(t *testing.T) {
	r, witnessReport := newClosedRound(), healthyReport
	witnessReport.Unanswered = machine.NewOperatorSet(2, 3)
	r.fixture.HandleMessage(2, healthyReport)
	for witness := 4; witness <= 8; witness++ {
		r.fixture.HandleMessage(witness, witnessReport)
	}
	r.env.Monotonic += measurement.DiagnosisTimeout + measurement.ReportTimeout
	if slow := r.meter.FindDiagnosedPeers(testRound, probedRowCount, time.Second); slow != machine.NewOperatorSet(3) {
		t.Errorf("slow operators %09b, expected only operator 3", slow)
	}
}

func TestRestartEndsTheDiagnosisOfAnOperator(t *testing.T) {
	r, witnessReport := newClosedRound(), healthyReport
	witnessReport.Unanswered = machine.NewOperatorSet(2, 3)
	for witness := 4; witness <= 8; witness++ {
		r.fixture.HandleMessage(witness, witnessReport)
	}
	r.meter.SetBaseline(2, healthyReport)
	r.meter.SetBaseline(3, healthyReport)
	r.env.Monotonic += measurement.DiagnosisTimeout + measurement.ReportTimeout
	r.meter.SetBaseline(2, measurement.Report{})
	if slow := r.meter.FindDiagnosedPeers(testRound, probedRowCount, time.Second); slow != machine.NewOperatorSet(3) {
		t.Errorf("slow operators %09b, expected only operator 3", slow)
	}
}
