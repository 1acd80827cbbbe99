package measurement

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/protocol"
)

const testRowCount = 60_000

func newTestMeter() *Meter { return New(machinetest.NewEnv(1, 9)) }

// runProbes lets the probes of slowPeers time out, and ends the others after duration.
func (m *Meter) runProbes(duration time.Duration, slowPeers ...int) {
	m.startBaselineProbes(testRowCount, true)
	m.env.Uptime += duration
	for peer := range m.env.GetPeers().All() {
		if !slices.Contains(slowPeers, peer) {
			m.HandleProbe(job.ProbeEnded{Peer: peer, IsComplete: true})
		}
	}
	m.env.Uptime += ProbeTimeout - duration
	for _, peer := range slowPeers {
		m.HandleProbe(job.ProbeEnded{Peer: peer})
	}
}

func TestBusyEntryPassesItsProbe(t *testing.T) {
	m := newTestMeter()
	m.startBaselineProbes(testRowCount, true)
	m.ObserveBatch(3, maxProbeSize/protocol.SubmissionSize)
	for peer := 2; peer <= 9; peer++ {
		m.HandleProbe(job.ProbeEnded{Peer: peer, IsComplete: peer > 3})
	}
	slow := m.env.SelectOperators(func(peer int) bool { return m.IsSlow(peer, testRowCount) })
	if slow != machine.NewOperatorSet(2) {
		t.Errorf("slow peers %09b, expected only operator 2", slow)
	}
}

func TestWithheldPaddingDoesNotLowerTheLinkRate(t *testing.T) {
	m := newTestMeter()
	m.runProbes(800 * time.Millisecond)
	expected := m.link.rate
	m.runProbes(800*time.Millisecond, 2, 3, 4, 5)
	if m.link.rate != expected {
		t.Errorf("link rate %.0f, expected %.0f", m.link.rate, expected)
	}
}

func TestUnfinishedProcessorTestIsReported(t *testing.T) {
	m := newTestMeter()
	m.startBaselineProcessorTest()
	m.env.Uptime += 600 * time.Millisecond
	m.PlanBaseline(false)
	messages := m.env.TakeEffects().Messages
	if len(messages) != 1 || messages[0].Message.(Report).DecodeTime != 10*time.Microsecond {
		t.Errorf("messages %+v, expected a Report with 10 µs a row", messages)
	}
}

func TestLinkRateRecoversAtOnceAfterManyFailedProbes(t *testing.T) {
	m := newTestMeter()
	for range 20 {
		m.runProbes(time.Second, 2, 3, 4, 5, 6, 7, 8, 9)
	}
	m.runProbes(200 * time.Millisecond)
	if m.link.rate < maxLinkRate/linkSlowdown {
		t.Errorf("link rate %.0f, expected at least %.0f", m.link.rate, maxLinkRate/linkSlowdown)
	}
}

func TestOperatorWithoutRowsMeasuresItselfBesideAQuorum(t *testing.T) {
	m := newTestMeter()
	m.env.Wall = m.env.Network.Cutoff(1).Add(-processorLead)
	for reporterCount := 1; reporterCount <= m.env.Quorum(); reporterCount++ {
		m.HandleReport(1+reporterCount, Report{RowCount: testRowCount})
		m.PlanBaseline(false)
		if m.baseline.isTestingProcessor != (reporterCount == m.env.Quorum()) {
			t.Errorf("after %d reports, isTestingProcessor is %t", reporterCount, m.baseline.isTestingProcessor)
		}
	}
}

func TestLargeNetworkIsMeasuredOnceBeforeItsBurst(t *testing.T) {
	for name, test := range map[string]struct {
		maxRoundSize int
		busyUntil    time.Duration // Before the cutoff.
		expected     []time.Duration
	}{
		"default size": {MaxProbedRowCount, time.Hour, nil},
		"idle":         {2_000_000, time.Hour, []time.Duration{maxEarlyLead + ProbeLead}},
		"early burst":  {2_000_000, 80 * time.Second, []time.Duration{time.Minute + ProbeLead}},
		"always busy":  {2_000_000, 0, nil},
	} {
		m := newTestMeter()
		m.env.Network.RoundDuration, m.env.Network.MaxRoundSize = 10*time.Minute, test.maxRoundSize
		m.env.Configuration = protocol.NewConfiguration(m.env.Network)
		var leads []time.Duration
		for lead := 5 * time.Minute; lead > 0; lead -= time.Second / 2 {
			m.env.Wall, m.usage.rowRate = m.env.Network.Cutoff(1).Add(-lead), 0
			if lead > test.busyUntil {
				m.usage.rowRate = 2 * maxIdleRowRate
			}
			m.PlanBaseline(false)
			if m.baseline.probes.pending != 0 {
				leads, m.baseline.probes.pending = append(leads, lead), 0
			}
		}
		if !slices.Equal(leads, test.expected) {
			t.Errorf("%s: probes at %v before the cutoff, expected %v", name, leads, test.expected)
		}
	}
}

// endProbes completes the running probes at linkRate, after setupTime.
func (m *Meter) endProbes(setupTime time.Duration, linkRate float64) {
	probes := &m.baseline.probes
	m.env.Uptime += setupTime + time.Duration(float64(probes.size)*float64(probes.pending.Len())/linkRate*float64(time.Second))
	for peer := range probes.pending.All() {
		m.HandleProbe(job.ProbeEnded{Peer: peer, IsComplete: true, ReceivedSize: probes.size})
	}
}

func TestColdConnectionsAndBurstsDoNotLowerTheLinkRate(t *testing.T) {
	const linkRate = 100e6
	m := newTestMeter()
	m.env.Network.RoundDuration = 10 * time.Minute
	m.SetPreviousRowCount(2_000_000)
	m.env.Wall = m.env.Network.Cutoff(1).Add(-maxEarlyLead - ProbeLead)
	m.PlanBaseline(false)
	m.endProbes(750*time.Millisecond, linkRate)
	coldRate := m.GetLinkRate()
	m.PlanBaseline(false)
	m.endProbes(100*time.Millisecond, linkRate)
	warmRate := m.GetLinkRate()
	if coldRate > linkRate/2 || warmRate < 0.85*linkRate || warmRate > linkRate {
		t.Errorf("rates %.0f and %.0f, expected under 50%% and then 85%% to 100%% of %.0f", coldRate, warmRate, linkRate)
	}
	if m.PlanBaseline(false); m.baseline.probes.pending != 0 {
		t.Error("a third set of probes has started")
	}

	m.RequireProbe(9)
	m.SetOpenRowCount(2_000_000)
	m.env.Wall = m.env.Network.Cutoff(1).Add(-ProbeLead)
	if m.PlanBaseline(false); m.baseline.probes.pending == 0 {
		t.Fatal("operator 9 gets no probe before the cutoff")
	}
	if m.endProbes(0, linkRate/4); m.GetLinkRate() != warmRate {
		t.Errorf("rate %.0f after probes beside a burst, expected %.0f", m.GetLinkRate(), warmRate)
	}
}
