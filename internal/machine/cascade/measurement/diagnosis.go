package measurement

import (
	"cmp"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/cascade/timing"
)

const (
	// DiagnosisTimeout ends the probes, which need diagnosisProbeTime together at the known link rate.
	DiagnosisTimeout      = 500 * time.Millisecond
	diagnosisProbeTime    = DiagnosisTimeout / 4
	maxDiagnosisProbeSize = 2 << 20
	// ReportTimeout is how long after DiagnosisTimeout a report may arrive.
	ReportTimeout = 300 * time.Millisecond
	// DiagnosisLifetime ends the results, which have led to their accusations by then. Nobody downloads
	// from a slow operator meanwhile, and the round needs its shares if malicious operators withhold theirs.
	DiagnosisLifetime = 10 * time.Second
	// largeRoundStallFactor lets a passing slowdown end by itself, where an exclusion would discard much work.
	largeRoundStallFactor = 2
)

// CanDiagnose is false if the quorum's processors are slow. Operators that share their cores and disk look idle
// and stalled in every round, and starve each other for longer than DiagnosisTimeout. The budgets still exclude a
// slow one there.
func (m *Meter) CanDiagnose(rowCount int) bool {
	return rowCount >= MinProbedRowCount && m.GetQuorumShuffleTime(min(rowCount, MaxProbedRowCount)) <= maxStepTime
}

// StartDiagnosis does nothing unless round is the latest closed one, and has had no diagnosis. awaitedRowCount
// is 0 unless the round waits for this operator's stage, and is then the size of its list.
func (m *Meter) StartDiagnosis(round uint64, awaitedRowCount int) {
	d, peers := &m.diagnosis, m.env.GetPeers()
	if round <= d.round || round+1 != m.env.Network.OpenRound(m.env.Wall) {
		return
	}
	size := int64(cmp.Or(m.link.rate, maxLinkRate)*diagnosisProbeTime.Seconds()) / int64(peers.Len())
	// The padding would slow down the list that everybody awaits, and a downlink at this rate passes anyway.
	if awaitedRowCount > 0 && getTransferTime(awaitedRowCount, max(m.usage.receiveRate, 1)) < maxStepTime {
		peers = 0
	}
	d.round, *d.getOwnReport() = round, Report{Round: round, SyncDelay: max(m.usage.syncDelay, 1)}
	m.restarted = 0
	d.sendReport()
	m.env.RecordEvent(round, timeline.EventDiagnosisStarted, 0)
	d.startProcessorTest()
	d.startProbes(job.Probe{Size: min(size, maxDiagnosisProbeSize), Timeout: DiagnosisTimeout}, peers, 0)
}

// CompleteDiagnosis sends the final report once DiagnosisTimeout has passed. It waits for no job.
func (m *Meter) CompleteDiagnosis() {
	d := &m.diagnosis
	own, elapsed := d.getOwnReport(), d.getTimeSince(d.probes.startedAt)
	if !d.isDiagnosis() || own.IsComplete || elapsed < DiagnosisTimeout {
		return
	}
	d.estimateDecodeTime()
	own.IsComplete, own.Unanswered, own.ProbeRate = true, d.probes.requested&^d.probes.completed, uint64(d.probes.rate)
	own.SendRate = uint64(float64(m.usage.SentSize-d.startUsage.SentSize) / elapsed.Seconds())
	own.ReceiveRate = uint64(float64(m.usage.ReceivedSize-d.startUsage.ReceivedSize) / elapsed.Seconds())
	own.SyncDelay = max(own.SyncDelay, m.usage.syncDelay)
	d.sendReport()
}

// FindDiagnosedPeers returns the peers that a diagnosis of round, at most maxAge ago, has shown to be slow for
// rowCount rows.
func (m *Meter) FindDiagnosedPeers(round uint64, rowCount int, maxAge time.Duration) machine.OperatorSet {
	d := &m.diagnosis
	if d.round != round || d.getTimeSince(d.probes.startedAt) > maxAge || rowCount < MinProbedRowCount {
		return 0
	}
	return m.env.SelectOperators(func(peer int) bool {
		return peer != m.env.Self && !m.restarted.Contains(peer) && m.compare(d, peer, rowCount).isSlow()
	})
}

// StallDetector finds the moment at which a round needs a diagnosis.
type StallDetector struct {
	// These are from when the round last advanced, or had a known reason not to.
	eventCount int
	markedAt   timing.ProgressTime
	busyTime   time.Duration
}

// DetectStall reports whether eventCount has not changed for too long, although this operator's cores were mostly free.
// A round has rowCount rows, of which rowsPerLink cross the link of one worker.
func (s *StallDetector) DetectStall(m *Meter, t *timing.Timing, rowCount, rowsPerLink, eventCount int) bool {
	elapsed, timeout := t.Now.Since(s.markedAt), max(t.Stall, m.GetListTime(rowsPerLink), m.GetQuorumShuffleTime(rowCount)/2)
	if rowCount > MaxProbedRowCount {
		timeout *= largeRoundStallFactor
	}
	isOverdue := elapsed > timeout
	if eventCount != s.eventCount || isOverdue && m.usage.BusyTime-s.busyTime > elapsed/2 {
		*s = StallDetector{eventCount, t.Now, m.usage.BusyTime}
		return false
	}
	return isOverdue
}
