package liveness

import "time"

// ObserveTime must be called whenever Env.Uptime has advanced. pause is the monotonic time
// since the previous call that Env.Uptime does not count.
func (d *Detector) ObserveTime(pause time.Duration) {
	if pause > 0 || d.selectPeers(d.isHeard).Len() < d.env.Quorum()-1 {
		d.listeningSince = d.env.Uptime
	}
	if pause < minTimeout {
		return
	}
	// The heartbeats that arrive next may have been queued by peers that have failed since.
	d.resumedAt = d.env.Uptime
	for operator := range d.peers {
		state := &d.peers[operator]
		if estimate := state.clock.Add(d.env.Uptime - state.reportedAt); estimate.After(state.resumeClock) {
			state.resumeClock = estimate
		}
		state.resumeClock = state.resumeClock.Add(pause)
	}
}

// isStale reports whether the latest heartbeat of operator was sent before the end of a long
// pause of this process. That ends after maxTimeout, in case the clock of operator stepped back.
func (d *Detector) isStale(operator int) bool {
	state := &d.peers[operator]
	return operator != d.env.Self && d.env.Uptime < d.resumedAt+maxTimeout && state.clock.Before(state.resumeClock)
}
