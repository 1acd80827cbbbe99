package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine/cascade/measurement"
)

// This file says when the operators are measured, and who is expected to delay a round.

// GetMeter returns the measurements of links, processors and disks.
func (c *Cascade) GetMeter() *measurement.Meter { return c.meter }

// GetNextProbedCutoff returns the first cutoff whose probes have not started.
func (c *Cascade) GetNextProbedCutoff() time.Time {
	return c.env.Network.Cutoff(c.env.Network.OpenRound(c.env.Wall.Add(measurement.ProbeLead)))
}

// isStraggler reports whether peer is expected to delay round, which has rowCount rows.
func (h *host) isStraggler(peer int, round uint64, rowCount int) bool {
	return peer != h.env.Self && (h.backoffs[peer].Covers(round) || h.meter.IsSlow(peer, rowCount))
}

// IsStraggler reports whether this operator will accuse operator at the start of the next round.
// It is false once that round is late, so that a minority's opinion cannot replace leaders for ever.
func (c *Cascade) IsStraggler(operator int) bool {
	next, rowCount, timeout := c.forgottenRound+1, c.meter.GetExpectedRowCount(), c.peers.GetTimeout()
	return c.env.Wall.Sub(c.env.Network.Cutoff(next)) < timeout && c.isStraggler(operator, next, rowCount) ||
		measurement.IsProbedSize(rowCount) && c.meter.FindDiagnosedPeers(next, rowCount, timeout).Contains(operator)
}

// diagnoseLateRound starts a diagnosis if the round is stalled, or if its proposal is late.
func (c *Cascade) diagnoseLateRound() {
	c.meter.CompleteDiagnosis()
	if r := c.findActiveRound(); r != nil {
		isStalled := r.detectStall()
		if isStalled && c.meter.CanDiagnose(r.input.RowCount) {
			r.pacer.hasStalled = true
			c.startDiagnosis(r.number)
		}
		return
	}
	next, rowCount, timeout := c.forgottenRound+1, c.preparation.rowCount, c.peers.GetTimeout()
	delay := c.env.Wall.Sub(c.env.Network.Cutoff(next)) - timeout/stallDivisor - c.meter.GetListTime(rowCount)
	if delay > 0 && delay < timeout && measurement.IsProbedSize(rowCount) && c.meter.CanDiagnose(rowCount) {
		c.startDiagnosis(next)
	}
}

// handleReport joins no diagnosis of a straggler, to which every round seems late.
func (c *Cascade) handleReport(sender int, report measurement.Report) {
	c.meter.HandleReport(sender, report)
	if !c.isStraggler(sender, report.Round, c.meter.GetExpectedRowCount()) {
		c.startDiagnosis(report.Round)
	}
}

func (c *Cascade) startDiagnosis(round uint64) {
	awaitedRowCount := 0
	if r := c.findActiveRound(); r != nil && slices.Index(r.attempt.Order, c.env.Self) == r.attempt.CountStages() {
		awaitedRowCount = r.input.RowCount
	}
	if round > c.forgottenRound {
		c.meter.StartDiagnosis(round, awaitedRowCount)
	}
}
