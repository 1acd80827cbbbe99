package liveness

import "time"

// ObserveTime must be called whenever Env.Uptime has advanced. pause is the monotonic time
// since the previous call that Env.Uptime does not count.
func (d *Detector) ObserveTime(pause time.Duration) {
	isIsolated := d.selectPeers(d.isHeard).Len() < d.env.Quorum()-1
	if pause > 0 || isIsolated {
		d.listeningSince = d.env.Uptime
	}
	d.mayHaveMissedRounds = d.mayHaveMissedRounds || isIsolated || pause >= minTimeout
	if pause < minTimeout {
		return
	}
	// The heartbeats that arrive next may have been queued by peers that have failed since.
	for operator := range d.peers {
		state := &d.peers[operator]
		state.markInterruption(d.env.Uptime, 0)
		state.resumeClock = state.resumeClock.Add(pause)
	}
}

// markInterruption makes those heartbeats stale that were sent more than tolerance before uptime.
func (p *peer) markInterruption(uptime, tolerance time.Duration) {
	estimate := p.clock.Add(uptime - p.reportedAt - tolerance)
	// While an earlier interruption applies, p.clock itself may be stale.
	if estimate.After(p.resumeClock) || uptime >= p.resumedAt+maxTimeout {
		p.resumeClock = estimate
	}
	p.resumedAt = uptime
}

// isStale reports whether the latest heartbeat of operator was sent before the end of an
// interruption. That ends after maxTimeout, in case the clock of operator stepped back.
func (d *Detector) isStale(operator int) bool {
	state := &d.peers[operator]
	return operator != d.env.Self && d.env.Uptime < state.resumedAt+maxTimeout && state.clock.Before(state.resumeClock)
}

func (d *Detector) hasCurrentHeartbeat(operator int) bool {
	return d.isHeard(operator) && !d.isStale(operator)
}
