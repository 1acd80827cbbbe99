package measurement

import (
	"time"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timing"
)

const (
	// probeBytesPerRow is about what two operators send each other in a round.
	probeBytesPerRow = 200
	// maxProbeSize also takes the connections through TCP's slow start.
	maxProbeSize = 6 << 20
	// ProbeTimeout ends the probes of a baseline.
	ProbeTimeout = 3 * time.Second
	// On a slow link, the probes shrink until they need probeDuration together.
	probeDuration = ProbeTimeout / 3
	// warmProbeDuration is the time for the probes of planWarmProbes at the rate of the cold ones.
	warmProbeDuration = 2 * probeDuration
	// minProbeInterval precedes the first repetition of unreliable probes, and doubles with each further one.
	minProbeInterval = 2 * ProbeTimeout

	// Each step starts at its lead before the cutoff, or as soon as the round is large enough, but not after its
	// minimum lead.
	processorLead, minProcessorLead = 5 * time.Second, time.Second
	ProbeLead, minProbeLead         = 4 * time.Second, ProbeTimeout - 500*time.Millisecond
	warmUpLead, minWarmUpLead       = 2 * time.Second, time.Second

	// These times apply to planEarlyBaseline.
	earlyLeadUnit, maxEarlyLead = 30 * time.Second, 2 * time.Minute
	// An early test that finds the processor slow is repeated at this interval, since the cause may pass.
	retestInterval = 2 * time.Second
)

// baselineSchedule says when the steps of a baseline run.
type baselineSchedule struct {
	openRowCount, previousRowCount int // Of the open round so far, and of the last published one with rows.
	// These are the latest rounds for which each step has run.
	testedRound, probedRound, warmedRound uint64
	earlyTestedRound, earlyProbedRound    uint64
	nextReportAt, repeatInterval          time.Duration
	// Small probes say nothing about the rate, and those beside a running round nothing against an operator.
	measuresRate, isConclusive bool
	// areWarmProbesDue is set from the early probes until planWarmProbes has followed them.
	areWarmProbesDue bool
}

// SetOpenRowCount sets the size of the open round so far.
func (m *Meter) SetOpenRowCount(rowCount int) { m.schedule.openRowCount = rowCount }

// SetPreviousRowCount sets the size of the last published round that had rows.
func (m *Meter) SetPreviousRowCount(rowCount int) { m.schedule.previousRowCount = rowCount }

// GetExpectedRowCount also uses the peers' reports, because a slow operator holds few rows before the cutoff.
func (m *Meter) GetExpectedRowCount() int {
	return max(m.schedule.openRowCount, m.schedule.previousRowCount, m.reportedRowCount)
}

// PlanBaseline starts the steps that are due before the next cutoff, and reports whether the connections should now be
// warmed up. An operator that counts as slow is measured before every cutoff, so that it can return.
func (m *Meter) PlanBaseline(isMixing bool) (isWarmUpDue bool) {
	s, open, rowCount := &m.schedule, m.env.Network.OpenRound(m.env.Wall), m.GetExpectedRowCount()
	m.baseline.getOwnReport().RowCount = max(s.openRowCount, s.previousRowCount)
	remaining := m.env.Network.Cutoff(open).Sub(m.env.Wall)
	isUseful := rowCount >= MinProbedRowCount && s.openRowCount <= MaxProbedRowCount && !isMixing
	isDue := func(latestRound uint64, lead, minLead time.Duration, isRequired bool) bool {
		return latestRound != open && remaining <= lead && (isRequired || isUseful && remaining > minLead)
	}

	if !isMixing {
		m.planWarmProbes()
		m.planEarlyBaseline(open, remaining)
	}

	hasSlowProcessor := m.compare(&m.baseline, m.env.Self, max(rowCount, MaxProbedRowCount)).hasSlowProcessor()
	if m.baseline.isTestingProcessor && m.env.Uptime >= s.nextReportAt { // The test may not end before the cutoff.
		s.nextReportAt = m.env.Uptime + timing.StatusInterval
		m.baseline.estimateDecodeTime()
		m.baseline.sendReport()
	}
	if isDue(s.testedRound, processorLead, minProcessorLead, hasSlowProcessor) {
		s.testedRound = open
		m.startBaselineProcessorTest()
	} else if hasSlowProcessor && s.earlyTestedRound == open && m.env.Uptime >= s.nextReportAt+retestInterval {
		m.startBaselineProcessorTest()
	}

	hasSlowLink := m.compare(&m.baseline, m.env.Self, rowCount).hasSlowLink()
	if isDue(s.probedRound, ProbeLead, minProbeLead, hasSlowLink || m.failedPeers != 0) {
		s.probedRound = open
		if hasSlowLink {
			m.startBaselineProbes(max(rowCount, MinProbedRowCount), true)
		} else {
			m.startBaselineProbes(rowCount, isUseful && remaining > minProbeLead)
		}
	}

	awaitsLinkRate := m.link.rate == 0 && m.baseline.probes.pending != 0
	if awaitsLinkRate || !isDue(s.warmedRound, warmUpLead, minWarmUpLead, false) {
		return false
	}
	s.warmedRound = open
	if hasSlowProcessor { // One sample can be disturbed.
		m.startBaselineProcessorTest()
	}
	return m.link.rate > defaultLinkRate // A slow link needs no warm-up.
}

// planEarlyBaseline measures a network that may get a round of over MaxProbedRowCount rows, before the burst
// of that round. It takes the first multiple of earlyLeadUnit before the cutoff at which little arrives.
func (m *Meter) planEarlyBaseline(open uint64, remaining time.Duration) {
	s, lead := &m.schedule, remaining%earlyLeadUnit
	isUseful := m.GetExpectedRowCount() > MaxProbedRowCount ||
		m.link.rate == 0 && m.env.Configuration.Settings(open).MaxRoundSize > MaxProbedRowCount
	if !isUseful || m.usage.isIntakeBusy() || remaining < earlyLeadUnit || remaining > maxEarlyLead+processorLead ||
		s.earlyProbedRound == open {
		return
	}
	if lead <= processorLead && lead > ProbeLead && s.earlyTestedRound != open {
		s.earlyTestedRound = open
		m.startBaselineProcessorTest()
	} else if lead <= ProbeLead && lead > minProbeLead {
		s.earlyProbedRound = open
		m.startBaselineProbes(MaxProbedRowCount, true)
		s.areWarmProbesDue = true
	}
}

// planWarmProbes follows complete early probes with longer ones, which can only raise the link rate. Between regions,
// the handshakes and the slow start take half the time of the first, and every wait of a large round would show that.
func (m *Meter) planWarmProbes() {
	s, probes, peers := &m.schedule, &m.baseline.probes, m.env.GetPeers()
	if !s.areWarmProbesDue || probes.pending != 0 {
		return
	}
	if s.areWarmProbesDue = false; probes.quorumTime > 0 && m.link.rate < maxLinkRate {
		s.isConclusive, m.link.previousRate, m.link.canOnlyRise = false, m.link.rate, true
		m.startPacedProbes(int64(m.link.rate*warmProbeDuration.Seconds()) / int64(peers.Len()))
	}
}

func (m *Meter) startBaselineProcessorTest() {
	if !m.baseline.isTestingProcessor {
		m.schedule.nextReportAt = m.env.Uptime + timing.StatusInterval
		m.baseline.startProcessorTest()
	}
}

// startBaselineProbes probes all peers with their part of a round of rowCount rows, and the failed ones in both
// directions.
func (m *Meter) startBaselineProbes(rowCount int, isConclusive bool) {
	if m.baseline.probes.pending != 0 {
		return
	}
	s, peers := &m.schedule, m.env.GetPeers()
	s.measuresRate = rowCount >= MinProbedRowCount
	s.isConclusive, s.repeatInterval = s.measuresRate && isConclusive, minProbeInterval
	size := min(probeBytesPerRow*int64(rowCount), maxProbeSize)
	if s.measuresRate && m.link.rate == 0 {
		size = maxProbeSize // On cold connections, a smaller probe measures only the slow start.
	} else if m.link.rate > 0 {
		size = min(size, int64(max(m.link.rate, minProbeRate)*probeDuration.Seconds())/int64(peers.Len()))
	}
	s.areWarmProbesDue, m.link.previousRate = false, m.link.rate
	m.link.canOnlyRise = !isConclusive && m.link.rate > 0 && s.openRowCount > MaxProbedRowCount
	m.startPacedProbes(size)
}

// startPacedProbes downloads size bytes from each peer, and uploads as many to the failed ones.
func (m *Meter) startPacedProbes(size int64) {
	peers := m.env.GetPeers()
	probe := job.Probe{Size: size, Timeout: ProbeTimeout, LinkShare: 1 / float64(peers.Len())}
	m.baseline.startProbes(probe, peers, m.failedPeers)
}

// RepeatProbes measures an unreliable link rate again during a round, and an unknown one only if that round isDelayed.
func (m *Meter) RepeatProbes(rowCount int, isDelayed bool) {
	interval, probes := m.schedule.repeatInterval, &m.baseline.probes
	isDue := rowCount >= MinProbedRowCount && probes.pending == 0 && m.env.Uptime >= probes.startedAt+interval
	if isDue && (m.link.isUnreliable || m.link.rate == 0 && isDelayed) {
		m.startBaselineProbes(rowCount, false)
		m.link.canOnlyRise, m.schedule.repeatInterval = true, 2*max(interval, minProbeInterval)
	}
}

// judgeBaselineProbe follows the end of the probe of peer.
func (m *Meter) judgeBaselineProbe(peer int) {
	s, probes := &m.schedule, &m.baseline.probes
	// A busy entry passes too, since batches go before padding on its link.
	hasPassed := func(peer int) bool {
		return probes.completed.Contains(peer) || s.measuresRate && probes.batchSizes[peer] > probes.size/2
	}
	if hasPassed(peer) {
		m.failedPeers.Remove(peer)
	}
	if s.measuresRate && probes.rate > 0 {
		m.link.update(probes)
	}
	if probes.pending != 0 || !s.isConclusive || probes.rate == 0 {
		return
	}
	own := m.baseline.getOwnReport()
	if m.usage.isIntakeBusy() && (own.ProbeRate == 0 || uint64(m.link.rate) < own.ProbeRate) {
		return
	}
	if probes.quorumTime > 0 && probes.quorumTime <= ProbeTimeout/2 && !m.usage.isIntakeBusy() {
		m.failedPeers = m.env.GetPeers() &^ m.env.SelectOperators(hasPassed)
	}
	own.ProbeRate = uint64(m.link.rate)
	m.storeLinkRate()
	m.baseline.sendReport()
}
