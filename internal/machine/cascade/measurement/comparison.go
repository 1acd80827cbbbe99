package measurement

import (
	"time"

	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/protocol"
)

const (
	// maxStepTime is the time for one list below which no link or processor is slow.
	maxStepTime = time.Second
	// maxSyncDelay is reached if syncs of 0.2 s follow each other without a break.
	maxSyncDelay = 100 * time.Millisecond

	// A slow operator needs this many times as long as a quorum. The portable kernel needs four times as long
	// as the fastest one. The factor of a diagnosis is lower, since the quorum measures beside the round's work.
	processorSlowdown, linkSlowdown, diagnosedSlowdown = 5, 4, 3
	// A process that uses more than maxStarvedPercent of its cores is busy, and not slow.
	maxStarvedPercent = 33
)

// comparison holds one operator's report against those of a quorum, of which one is honest.
//
// During a round, malicious operators can make an honest one busy, and so late. A diagnosis therefore also
// needs the operator's own report that it achieved little: little traffic, or little CPU time.
type comparison struct {
	*measurement
	operator int
	report   Report
	rowCount float64
	maxStep  time.Duration
}

// compare raises maxStepTime to the quorum's shuffle time. Operators that share their
// cores starve each other for moments, which delays a slow round very little.
func (m *Meter) compare(measured *measurement, operator, rowCount int) comparison {
	c := comparison{measured, operator, Report{}, float64(rowCount), max(maxStepTime, m.GetQuorumShuffleTime(rowCount))}
	if measured.reports[operator].Round == measured.round {
		c.report = measured.reports[operator]
	}
	return c
}

func (c comparison) isSlow() bool {
	return c.hasSlowProcessor() || c.hasSlowLink() || c.hasSlowDisk()
}

// exceedsQuorum reports whether seconds exceeds limit, and factor times the seconds of a quorum
// of witnesses. getWitnessSeconds returns 0 for a report that is no evidence.
func (c comparison) exceedsQuorum(seconds float64, limit time.Duration, factor float64,
	getWitnessSeconds func(witness int, report *Report) float64) bool {
	if c.isDiagnosis() {
		factor = diagnosedSlowdown
	}
	return seconds > limit.Seconds() && c.env.SelectOperators(func(witness int) bool {
		witnessSeconds := getWitnessSeconds(witness, &c.reports[witness])
		return c.reports[witness].Round == c.round && witnessSeconds > 0 && factor*witnessSeconds < seconds
	}).Len() >= c.env.Quorum()
}

func (c comparison) hasSlowProcessor() bool {
	getSeconds := func(report *Report) float64 { return timing.DecodesPerStep * c.rowCount * report.DecodeTime.Seconds() }
	return c.exceedsQuorum(getSeconds(&c.report), c.maxStep, processorSlowdown, func(_ int, other *Report) float64 {
		isStarved := c.report.BusyPercent <= maxStarvedPercent && c.report.BusyPercent < other.BusyPercent/diagnosedSlowdown
		if c.isDiagnosis() && !isStarved {
			return 0
		}
		return getSeconds(other)
	})
}

func (c comparison) hasSlowDisk() bool {
	return c.exceedsQuorum(c.report.SyncDelay.Seconds(), maxSyncDelay, diagnosedSlowdown,
		func(_ int, other *Report) float64 { return other.SyncDelay.Seconds() })
}

func (c comparison) hasSlowLink() bool {
	if !c.isDiagnosis() { // Each peer judges the uplink for itself, by its own probe.
		return c.report.ProbeRate > 0 && c.isRateLow(c.report.ProbeRate, func(int, *Report) bool { return true })
	}
	// A slow link also delays its report, so a missing one counts as one of no traffic.
	if !c.report.IsComplete && c.getTimeSince(c.probes.startedAt) < DiagnosisTimeout+ReportTimeout {
		return false
	}
	return c.isRateLow(c.report.SendRate, func(_ int,
		other *Report) bool {
		return other.Unanswered.Contains(c.operator)
	}) ||
		c.isRateLow(c.report.ReceiveRate, func(witness int, other *Report) bool {
			// Downloads by malicious operators can fill the witness's uplink, and so delay its padding.
			return c.report.Unanswered.Contains(witness) && other.SendRate <= 2*other.ProbeRate
		})
}

// isRateLow compares rate with the Report.ProbeRate of each operator for which isWitness is true.
func (c comparison) isRateLow(rate uint64, isWitness func(operator int, report *Report) bool) bool {
	getSeconds := func(rate uint64) float64 { return c.rowCount * protocol.CiphertextSize / float64(max(rate, 1)) }
	return c.exceedsQuorum(getSeconds(rate), c.maxStep, linkSlowdown, func(witness int, other *Report) float64 {
		if !isWitness(witness, other) {
			return 0
		}
		return getSeconds(other.ProbeRate)
	})
}
