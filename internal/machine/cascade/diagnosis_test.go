package cascade

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/cascade/job"
)

var healthyReport = Diagnosis{Round: testRound, DecodeTime: time.Microsecond, BusyPercent: 90, SyncDelay: time.Millisecond,
	ProbeRate: 36e6, IsComplete: true, SendRate: 25e6, ReceiveRate: 25e6}

// newClosedRound returns a round of probedRowCount rows just after its cutoff.
func newClosedRound() *testRun {
	f := newFixture()
	f.env.Wall, f.stragglers.probes.linkRate = f.env.Network.Cutoff(testRound), maxLinkRate
	r := f.decideRound(probedRowCount)
	r.finishInput()
	return r
}

func TestDiagnosisAccusesSlowOperatorsAndNoBusyOne(t *testing.T) {
	const suspect = 2
	for name, test := range map[string]struct {
		edit      func(own, witness *Diagnosis)
		isAccused bool
	}{
		"slow uplink":       {func(own, witness *Diagnosis) { own.SendRate, witness.Unanswered = 5e6, newOperatorSet(suspect) }, true},
		"busy uplink":       {func(own, witness *Diagnosis) { own.SendRate, witness.Unanswered = 80e6, newOperatorSet(suspect) }, false},
		"idle uplink":       {func(own, _ *Diagnosis) { own.SendRate = 5e6 }, false},
		"slow downlink":     {func(own, _ *Diagnosis) { own.ReceiveRate, own.Unanswered = 5e6, newOperatorSet(rosterOrder[1:]...) }, true},
		"busy downlink":     {func(own, _ *Diagnosis) { own.ReceiveRate, own.Unanswered = 80e6, newOperatorSet(rosterOrder[1:]...) }, false},
		"starved processor": {func(own, _ *Diagnosis) { own.DecodeTime, own.BusyPercent = 8*time.Microsecond, 10 }, true},
		"busy processor":    {func(own, _ *Diagnosis) { own.DecodeTime = 8 * time.Microsecond }, false},
		"shared processors": {func(own, witness *Diagnosis) {
			own.DecodeTime, own.BusyPercent, witness.BusyPercent = 8*time.Microsecond, 8, 15
		}, false},
		"slow disk":          {func(own, _ *Diagnosis) { own.SyncDelay = time.Second }, true},
		"all disks are slow": {func(own, witness *Diagnosis) { own.SyncDelay, witness.SyncDelay = time.Second, time.Second/2 }, false},
	} {
		own, witnessReport := healthyReport, healthyReport
		test.edit(&own, &witnessReport)
		r := newClosedRound()
		r.diagnoser.syncDelay = own.SyncDelay // This operator is no witness.
		r.fixture.HandleMessage(suspect, own)
		for witnessCount := 1; witnessCount <= r.env.Quorum(); witnessCount++ {
			r.fixture.HandleMessage(suspect+witnessCount, witnessReport)
			expected := test.isAccused && witnessCount == r.env.Quorum()
			if r.runFor(planInterval); r.hasAccused(suspect) != expected {
				t.Errorf("%s, %d witnesses: accused is %t, expected %t", name, witnessCount, r.hasAccused(suspect), expected)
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
	if r.runFor(r.timing.stall - planInterval); countMeasurements() != 0 {
		t.Error("a diagnosis started before the stall timeout")
	}
	if r.runFor(r.timing.stall); countMeasurements() != 1 {
		t.Error("no diagnosis started after the stall timeout")
	}
	r.fixture.HandleMessage(2, healthyReport)
	r.fixture.HandleMessage(2, Diagnosis{Round: testRound + 1})
	if r.runFor(time.Second); countMeasurements() != 1 {
		t.Errorf("%d measurements, expected 1", countMeasurements())
	}
}

func TestOperatorWithoutRowsMeasuresItselfBesideAQuorum(t *testing.T) {
	f := newFixture()
	f.env.Wall = f.env.Network.Cutoff(testRound).Add(-speedLead)
	for reporterCount := 1; reporterCount <= f.env.Quorum(); reporterCount++ {
		f.HandleMessage(1+reporterCount, Status{Speed: Speed{RowCount: probedRowCount}})
		f.env.Uptime += planInterval
		if f.Tick(); f.stragglers.isMeasuring != (reporterCount == f.env.Quorum()) {
			t.Errorf("after %d reports, isMeasuring is %t", reporterCount, f.stragglers.isMeasuring)
		}
	}
}

func TestAwaitedShufflerDownloadsPaddingOnlyIfLittleArrives(t *testing.T) {
	for receivedSize, expected := range map[uint64]int{5e6: 8, 30e6: 0} {
		r := newClosedRound()
		r.receiveRecords(newChainRecords(r.input, rosterOrder...).Records[:len(rosterOrder)-1]...)
		r.env.Monotonic += time.Second
		r.fixture.ObserveUsage(Usage{ReceivedSize: receivedSize})
		r.fixture.HandleMessage(2, healthyReport)
		if r.fixture.jobs = r.env.TakeEffects().Jobs; countJobs[job.Probe](r.fixture) != expected {
			t.Errorf("%d probes after %d bytes in a second, expected %d", countJobs[job.Probe](r.fixture), receivedSize, expected)
		}
	}
}

func TestMissingReportCountsAsNoTraffic(t *testing.T) {
	r, witnessReport := newClosedRound(), healthyReport
	witnessReport.Unanswered = newOperatorSet(2, 3)
	r.fixture.HandleMessage(2, healthyReport)
	for witness := 4; witness <= 8; witness++ {
		r.fixture.HandleMessage(witness, witnessReport)
	}
	r.env.Monotonic += diagnosisTimeout + reportTimeout
	if slow := r.diagnoser.findBottlenecks(testRound, probedRowCount); slow != newOperatorSet(3) {
		t.Errorf("slow operators %09b, expected only operator 3", slow)
	}
}
