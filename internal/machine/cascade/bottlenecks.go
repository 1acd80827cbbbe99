package cascade

import (
	"time"

	"petrel.example/petrel/internal/machine"
)

// This file judges the reports of a diagnosis. Malicious operators can make an honest one busy, and so
// late. Each rule therefore needs the operator's own report that it achieved little, and a quorum's
// reports, of which one is honest, that they achieved much more at the same time.

const (
	// minDiagnosedSlowdown is below the factors of the probes, since the quorum measures beside the round's work.
	minDiagnosedSlowdown = 3
	// A process that uses more than maxStarvedPercent of its cores is busy, and not slow.
	maxStarvedPercent = 33
	// minSlowSyncDelay is reached if syncs of 0.2 s follow each other without a break.
	minSlowSyncDelay = 100 * time.Millisecond
	// reportTimeout is how long after diagnosisTimeout a report may arrive.
	reportTimeout = 300 * time.Millisecond
	// diagnosisLifetime ends the results, which have led to their accusations by then. Nobody downloads
	// from a slow operator meanwhile, and the round needs its shares if malicious operators withhold theirs.
	diagnosisLifetime = 10 * time.Second
)

// findBottlenecks returns the operators that the diagnosis of round, which has rowCount rows, has shown to be slow.
func (d *diagnoser) findBottlenecks(round uint64, rowCount int) machine.OperatorSet {
	if d.getOwnReport().Round != round || d.getElapsed() > diagnosisLifetime || !isProbedSize(rowCount) {
		return 0
	}
	return selectOperators(d.env, func(operator int) bool {
		report := d.reports[operator]
		if report.Round != round {
			report = Diagnosis{}
		}
		return d.hasSlowProcessor(report, rowCount) || d.hasSlowDisk(report) || d.hasSlowLink(operator, report, rowCount)
	})
}

// isConfirmed reports whether matches is true for the reports of a quorum in the current diagnosis.
func (d *diagnoser) isConfirmed(matches func(witness int, witnessReport Diagnosis) bool) bool {
	return selectOperators(d.env, func(witness int) bool {
		return d.reports[witness].Round == d.getOwnReport().Round && matches(witness, d.reports[witness])
	}).Len() >= d.env.Quorum()
}

func (d *diagnoser) hasSlowProcessor(report Diagnosis, rowCount int) bool {
	return report.BusyPercent <= maxStarvedPercent && report.DecodeTime > d.stragglers.getMaxStepTime(rowCount)/decodesPerStep/time.Duration(rowCount) &&
		d.isConfirmed(func(_ int, other Diagnosis) bool {
			return other.DecodeTime > 0 && other.DecodeTime < report.DecodeTime/minDiagnosedSlowdown && other.BusyPercent/minDiagnosedSlowdown > report.BusyPercent
		})
}

func (d *diagnoser) hasSlowDisk(report Diagnosis) bool {
	return report.SyncDelay > minSlowSyncDelay &&
		d.isConfirmed(func(_ int, other Diagnosis) bool { return other.SyncDelay < report.SyncDelay/minDiagnosedSlowdown })
}

// hasSlowLink counts a missing report as one of no traffic, because a slow link also delays its report.
func (d *diagnoser) hasSlowLink(operator int, report Diagnosis, rowCount int) bool {
	if !report.IsComplete && d.getElapsed() < diagnosisTimeout+reportTimeout {
		return false
	}
	return d.isConfirmed(func(witness int, other Diagnosis) bool {
		isLow := func(rate uint64) bool {
			return rate < other.ProbeRate/minDiagnosedSlowdown && getTransferTime(rowCount, float64(max(rate, 1))) > d.stragglers.getMaxStepTime(rowCount)
		}
		// Downloads by malicious operators can fill the witness's uplink, and so delay its padding.
		isFlooded := other.SendRate > 2*other.ProbeRate
		return other.Unanswered.Contains(operator) && isLow(report.SendRate) || report.Unanswered.Contains(witness) && isLow(report.ReceiveRate) && !isFlooded
	})
}
