package liveness

import (
	"time"

	"petrel.example/petrel/internal/machine"
)

// Slowness only lowers the failure margin. Readiness and the protocol do not depend on it.

const (
	// maxHeartbeatGap allows for one retransmission.
	maxHeartbeatGap = 700 * time.Millisecond
	// An operator or link is slow while it has had slowDelayCount delays within DelayWindow.
	// A single restart or pause is therefore not slowness.
	slowDelayCount = 3
	// DelayWindow is how long a delay counts.
	DelayWindow = 30 * time.Second
)

// delayHistory holds the uptimes at which the latest delays stop counting, oldest first.
type delayHistory [slowDelayCount]time.Duration

func (h *delayHistory) addDelay(uptime time.Duration) {
	copy(h[:], h[1:])
	h[len(h)-1] = uptime + DelayWindow
}

// ObserveOwnDelay records that this operator's processor or disk was late.
func (d *Detector) ObserveOwnDelay() { d.peers[d.env.Self].delays.addDelay(d.env.Uptime) }

// SetMeasuredSlow sets the operators, possibly this one, that were slow in their latest measurement.
func (d *Detector) SetMeasuredSlow(operators machine.OperatorSet) { d.measuredSlow = operators }

// GetObservedSlow returns the peers whose links to this operator are slow or lossy, and
// this operator if its own machine is slow.
func (d *Detector) GetObservedSlow() machine.OperatorSet {
	return d.measuredSlow | d.selectPeers(func(operator int) bool { return d.env.Uptime < d.peers[operator].delays[0] })
}

// FindSlowOperators returns the fewest of the available peers and this operator without
// which none of them reports slowness.
func (d *Detector) FindSlowOperators() machine.OperatorSet {
	available, own := d.findConnectedPeers(), d.GetObservedSlow()
	if d.cause == "" {
		available.Add(d.env.Self)
	}
	return machine.FindSlowOperators(available, func(operator int) machine.OperatorSet {
		if operator == d.env.Self {
			return own
		}
		return d.peers[operator].slow
	})
}
