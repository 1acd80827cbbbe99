package liveness

import "time"

// A crash during a round restarts its shuffles, so the time to detect it adds to the round. Frequent
// heartbeats shorten that time, and the peers' reports tell a stopped process from one stalled link.

const (
	frequentHeartbeatInterval = 50 * time.Millisecond
	// minIdleTime is the time without a heartbeat or bulk data after which Heartbeat.Idle names a peer.
	minIdleTime = 4 * frequentHeartbeatInterval
	// stopGapFactor is gapFactor for frequent heartbeats.
	stopGapFactor = 3
)

// SetFrequentHeartbeats chooses between frequentHeartbeatInterval and heartbeatInterval.
func (d *Detector) SetFrequentHeartbeats(isFrequent bool) {
	if isFrequent && !d.isFrequent {
		d.nextSendAt = 0
	}
	d.isFrequent = isFrequent
}

func getHeartbeatInterval(isFrequent bool) time.Duration {
	if isFrequent {
		return frequentHeartbeatInterval
	}
	return heartbeatInterval
}

// HasStopped reports whether the frequent heartbeats of operator have stopped, here and at every
// peer whose own still arrive. A malicious peer can make it false, but cannot make it true.
func (d *Detector) HasStopped(operator int) bool {
	timeout := stopGapFactor * (d.medianGap - heartbeatInterval + frequentHeartbeatInterval)
	return d.peers[operator].isFrequent && d.GetIdleTime(operator) > max(timeout, minIdleTime) && d.selectPeers(func(observer int) bool {
		return d.peers[observer].isFrequent && !d.isIdle(observer) && !d.peers[observer].idle.Contains(operator)
	}) == 0
}

func (d *Detector) isIdle(operator int) bool { return d.GetIdleTime(operator) > minIdleTime }
