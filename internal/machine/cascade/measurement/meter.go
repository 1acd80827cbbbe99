// Package measurement finds the operators whose links, processors or disks would delay a round.
//
// In a measurement, all operators time their processors, download padding from all peers at once, and
// broadcast a Report. Each report is then compared with those of a quorum. The baseline is the measurement
// before the cutoff, and also gives the speeds from which the round's waits are derived. The diagnosis
// is the same measurement during a stalled round, and finds an operator that has slowed down since.
package measurement

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/protocol"
)

const (
	// Below MinProbedRowCount, no slow link or processor delays a round much. Above
	// MaxProbedRowCount, intake is too busy just before the cutoff for a fair measurement.
	MinProbedRowCount = 8192
	MaxProbedRowCount = 200_000
	// MeasuredRowCount takes about 50 ms on eight cores, and so outlasts the burst that a CPU quota permits.
	MeasuredRowCount = 60_000
	// ConclusiveSelfTestCount covers the first self-tests, which have too few rows, and some that the host disturbs.
	ConclusiveSelfTestCount = 12

	// decodesPerShuffle is the cost of a shuffle with precomputed pads, in decodings of one list.
	decodesPerShuffle = 4
	// An operator that needs longer than these times for one list would, in a bare quorum, use
	// much of the 180 s that a round may take.
	maxListDecodeTime  = 2 * time.Second
	maxListReceiveTime = 10 * time.Second
)

// IsProbedSize reports whether a round of rowCount rows is measured.
func IsProbedSize(rowCount int) bool {
	return rowCount >= MinProbedRowCount && rowCount <= MaxProbedRowCount
}

// Meter runs this operator's part of the measurements, and holds the reports of all operators.
type Meter struct {
	env                 *machine.Env
	usage               usageMonitor
	baseline, diagnosis measurement
	link                linkEstimate
	schedule            baselineSchedule

	// failedPeers have failed their latest probe, or have spent a budget since.
	failedPeers machine.OperatorSet
	// undialable send heartbeats, but accept no connection for batches or files.
	undialable machine.OperatorSet
	// restarted have lost their baseline since the diagnosis began. It says nothing about their new processes,
	// whose shares the round may need.
	restarted machine.OperatorSet
	// reportedRowCount is the highest Report.RowCount that more operators have reported than can be malicious.
	reportedRowCount int
	// idleSelfTestCount counts the self-tests that have ended while intake was not busy.
	idleSelfTestCount int
}

// New returns a meter that has measured nothing.
func New(env *machine.Env) *Meter {
	m := &Meter{env: env}
	m.baseline, m.diagnosis = newMeasurement(env, &m.usage), newMeasurement(env, &m.usage)
	return m
}

// HandleReport stores a peer's report.
func (m *Meter) HandleReport(sender int, report Report) {
	if report.Round == 0 {
		m.SetBaseline(sender, report)
	} else {
		m.diagnosis.reports[sender] = report
	}
}

// SetBaseline stores the part of report that belongs to a baseline.
func (m *Meter) SetBaseline(operator int, report Report) {
	if report.DecodeTime == 0 && m.baseline.reports[operator].DecodeTime > 0 {
		m.restarted.Add(operator)
	}
	m.baseline.reports[operator] = Report{RowCount: report.RowCount,
		DecodeTime: min(max(report.DecodeTime, 0), time.Second),
		ProbeRate:  report.ProbeRate}
	reports := slices.SortedFunc(slices.Values(m.baseline.reports[1:]), func(a, b Report) int {
		return cmp.Compare(b.RowCount, a.RowCount)
	})
	m.reportedRowCount = reports[m.env.GetMaxFaultCount()].RowCount
}

// GetBaseline returns this operator's latest baseline.
func (m *Meter) GetBaseline() Report { return *m.baseline.getOwnReport() }

// HandleProbe takes the result of a job.Probe.
func (m *Meter) HandleProbe(result job.ProbeEnded) {
	if result.DiagnosedRound == 0 {
		m.baseline.addProbe(result)
		m.judgeBaselineProbe(result.Peer)
	} else if result.DiagnosedRound == m.diagnosis.round {
		m.diagnosis.addProbe(result)
	}
}

// HandleSpeed takes the result of a job.MeasureSpeed.
func (m *Meter) HandleSpeed(result job.SpeedMeasured) {
	if result.DiagnosedRound == 0 {
		m.baseline.endProcessorTest(result.RowDecodeTime)
	} else if result.DiagnosedRound == m.diagnosis.round {
		m.diagnosis.endProcessorTest(result.RowDecodeTime)
	}
}

// ObserveSelfTest reports the end of a self-test.
func (m *Meter) ObserveSelfTest() {
	if !m.usage.isIntakeBusy() {
		m.idleSelfTestCount++
	}
}

// IsSelfTestConclusive reports whether the fastest self-test shows what this operator achieves after a cutoff.
func (m *Meter) IsSelfTestConclusive() bool { return m.idleSelfTestCount >= ConclusiveSelfTestCount }

// ObserveBatch reports that a batch of submissionCount submissions has arrived from sender.
func (m *Meter) ObserveBatch(sender, submissionCount int) {
	if probes := &m.baseline.probes; probes.pending.Contains(sender) {
		probes.batchSizes[sender] += int64(submissionCount) * protocol.SubmissionSize
	}
}

// SetUndialablePeers reports the peers that send heartbeats, but accept no connection for batches or files.
func (m *Meter) SetUndialablePeers(peers machine.OperatorSet) { m.undialable = peers }

// GetBlockedPeers returns the peers that can serve no list of a round of rowCount rows. Unlike a late probe, a failed
// dial is conclusive on slow processors and links too. If a quorum is undialable, the fault is this operator's.
func (m *Meter) GetBlockedPeers(rowCount int) machine.OperatorSet {
	if !IsProbedSize(rowCount) || m.undialable.Len() > m.env.GetMaxFaultCount() {
		return 0
	}
	return m.undialable
}

// RequireProbe makes peer count as slow until it has passed a probe in both directions.
func (m *Meter) RequireProbe(peer int) { m.failedPeers.Add(peer) }

// IsSlow reports whether the baseline expects peer to delay a round of rowCount rows.
func (m *Meter) IsSlow(peer, rowCount int) bool {
	return m.failedPeers.Contains(peer) || m.compare(&m.baseline, peer, rowCount).isSlow()
}

// GetSlowOperators returns the peers that have failed their latest probe, and this operator if
// its baseline is too slow for a round of the expected size.
func (m *Meter) GetSlowOperators() machine.OperatorSet {
	slow, own, rowCount := m.failedPeers, m.GetBaseline(), m.GetExpectedRowCount()
	hasSlowLink := own.ProbeRate > 0 && getTransferTime(rowCount, float64(own.ProbeRate)) > maxListReceiveTime
	if hasSlowLink || time.Duration(rowCount)*own.DecodeTime > maxListDecodeTime {
		slow.Add(m.env.Self)
	}
	return slow
}

// listDecodeTimes returns each Report.DecodeTime of the baseline, by roster index.
func (m *Meter) listDecodeTimes() []time.Duration {
	decodeTimes := make([]time.Duration, len(m.baseline.reports))
	for operator := range decodeTimes {
		decodeTimes[operator] = m.baseline.reports[operator].DecodeTime
	}
	return decodeTimes
}

// GetQuorumShuffleTime covers operators that share their cores, because all measure at the same time.
func (m *Meter) GetQuorumShuffleTime(rowCount int) time.Duration {
	decodeTimes := m.listDecodeTimes()[1:]
	slices.Sort(decodeTimes)
	return decodesPerShuffle * time.Duration(rowCount) * decodeTimes[m.env.GetMaxFaultCount()]
}
