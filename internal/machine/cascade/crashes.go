package cascade

import "time"

// From minCostlyRestartRowCount rows on, an idle peer counts as unreachable before it is suspected.
const minCostlyRestartRowCount = 30_000

// NeedsFrequentHeartbeats reports whether peers can use them to detect a crash of this operator earlier.
func (c *Cascade) NeedsFrequentHeartbeats() bool {
	r := c.findActiveRound()
	return r != nil && r.input.RowCount >= minCostlyRestartRowCount && r.getStopTimeout() < c.peers.GetTimeout()
}

// getStopTimeout returns the idle time after which a peer that no operator hears is unreachable.
// Slow links queue its heartbeats for longer, and operators that share their cores pause for longer.
func (r *round) getStopTimeout() time.Duration {
	return max(r.timing.stall, r.stragglers.probes.getListTime(r.input.RowCount)/2, r.stragglers.getQuorumShuffleTime(r.input.RowCount))
}

// updateUnreachable chooses the operators that the round does not wait for. A restart repeats
// the round's work, so a large round does not wait for the failure detector's whole timeout.
func (r *round) updateUnreachable() {
	r.unreachable = selectOperators(r.env, r.peers.IsSuspected)
	stopTimeout := r.getStopTimeout()
	idleTimeout := max(2*stopTimeout, r.timing.step)
	idle := selectOperators(r.env, func(operator int) bool {
		idleTime := r.peers.GetIdleTime(operator)
		return operator != r.env.Self && (idleTime > idleTimeout || idleTime > stopTimeout && r.peers.HasStopped(operator))
	})
	if r.input.RowCount >= minCostlyRestartRowCount && (r.unreachable|idle).Len() <= r.timing.maxFaultCount {
		r.unreachable |= idle
	}
	if r.exclusions.epoch > 0 {
		return // The history carries the diagnosis.
	}
	// Excluding a bottleneck is worth a new epoch, unless that would lack a quorum of fast operators too.
	observed, slow := &r.history.observations[0], r.diagnoser.findBottlenecks(r.number, r.input.RowCount)&selectPeers(r.env)
	late := r.exclusions.excluded & selectOperators(r.env, func(operator int) bool { return observed.getLateness(r.exclusions, 0, operator) > predictionScore })
	if (late | r.unreachable | slow).Len() <= r.timing.maxFaultCount {
		observed.Diagnosed |= slow &^ r.unreachable &^ observed.Interrupted
		r.unreachable |= slow
	}
}
