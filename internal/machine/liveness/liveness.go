// Package liveness is the failure detector. From heartbeats it derives which peers are
// suspected, which operators can finish a round, and the last cutoff that a quorum of
// clocks has passed.
package liveness

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
)

const (
	heartbeatInterval = 250 * time.Millisecond

	// The timeout is gapFactor times the median, over peers, of the longest recent
	// gap between heartbeats, within these bounds. Load that delays most heartbeats
	// therefore extends it, and a minority of slow or malicious peers does not.
	minTimeout = 1500 * time.Millisecond
	maxTimeout = 6 * time.Second
	gapFactor  = 4
	// gapDecay is the fraction of its peak gap that a peer loses with each heartbeat.
	gapDecay = 32

	// startupGrace is added to the first timeout, while connections are opened.
	startupGrace = 1500 * time.Millisecond
)

// Heartbeat is an operator's periodic report.
type Heartbeat struct {
	UnixNanoseconds int64
	Heard           machine.OperatorSet // The peers that the sender hears.
	Cause           Cause               // Why the sender cannot finish a round, or empty.
}

// MessageKind implements machine.Message.
func (Heartbeat) MessageKind() string { return "liveness/heartbeat" }

// Messages returns a zero value of each message type.
func Messages() []machine.Message { return []machine.Message{Heartbeat{}} }

// peer is the state kept for one peer. Times are values of Env.Uptime.
type peer struct {
	hasReported bool
	reportedAt  time.Duration // When the latest heartbeat arrived.
	heardAt     time.Duration // When the latest heartbeat or bulk data arrived.
	peakGap     time.Duration

	wasHealthy bool // At any time since the start.
	healthyAt  time.Duration

	// From the latest heartbeat.
	isHealthy   bool
	heard       machine.OperatorSet
	cause       Cause
	clock       time.Time
	clockOffset time.Duration
}

// Detector is the failure detector of one operator.
type Detector struct {
	env         *machine.Env
	peers       []peer // Indexed by roster index. Entries 0 and env.Self are unused.
	timeout     time.Duration
	cause       Cause
	nextSendAt  time.Duration
	ownRound    uint64 // The last round whose cutoff the local clock has passed.
	closedRound uint64
}

// New returns a detector that suspects no peer yet.
func New(env *machine.Env) *Detector {
	peers := make([]peer, env.OperatorCount()+1)
	for index := range peers {
		peers[index].healthyAt = startupGrace
	}
	return &Detector{env: env, peers: peers, timeout: minTimeout}
}

// Tick sends a heartbeat when one is due or the local clock has passed a cutoff.
func (d *Detector) Tick() {
	ownRound := d.getClosedRoundAt(d.env.Wall)
	if d.env.Uptime < d.nextSendAt && ownRound == d.ownRound {
		return
	}
	d.ownRound = ownRound
	d.nextSendAt = d.env.Uptime + heartbeatInterval
	d.updateTimeout()
	d.updateClosedRound()
	heartbeat := Heartbeat{UnixNanoseconds: d.env.Wall.UnixNano(), Cause: d.cause}
	for operator := range d.peers {
		if d.isHeard(operator) {
			heartbeat.Heard.Add(operator)
		}
	}
	d.env.BroadcastHeartbeat(heartbeat)
}

// HandleHeartbeat records a heartbeat from the peer sender.
func (d *Detector) HandleHeartbeat(sender int, heartbeat Heartbeat) {
	state, now := &d.peers[sender], d.env.Uptime
	if !d.isHeard(sender) {
		d.nextSendAt = 0
	}
	state.peakGap -= state.peakGap / gapDecay
	// A gap above maxTimeout is an outage, which says nothing about load.
	if gap := now - state.reportedAt; state.hasReported && gap < maxTimeout {
		state.peakGap = max(state.peakGap, gap)
	}
	state.hasReported, state.reportedAt = true, now
	state.heard, state.cause = heartbeat.Heard, heartbeat.Cause.sanitize()
	state.clock = time.Unix(0, heartbeat.UnixNanoseconds)
	state.clockOffset = state.clock.Sub(d.env.Wall)
	state.isHealthy = state.cause != CauseRecovering && heartbeat.Heard.Contains(d.env.Self) && heartbeat.Heard.Len() >= d.env.Quorum()-1
	d.ObserveActivity(sender)
	if d.estimateClosedRound(sender) != d.closedRound {
		d.updateClosedRound()
	}
}

// ObserveActivity records that data has arrived from the peer sender. That extends the
// validity of its latest heartbeat, whose successors can be queued behind the data.
func (d *Detector) ObserveActivity(sender int) {
	state := &d.peers[sender]
	state.heardAt = d.env.Uptime
	if state.isHealthy {
		state.wasHealthy, state.healthyAt = true, d.env.Uptime
	}
}

// IsSuspected reports whether, for the whole timeout, operator has been silent or
// recovering, has not heard this operator, or has heard too few peers for a quorum.
func (d *Detector) IsSuspected(operator int) bool {
	return operator != d.env.Self && d.env.Uptime-d.peers[operator].healthyAt > d.timeout
}

func (d *Detector) isHeard(operator int) bool {
	state := &d.peers[operator]
	return state.hasReported && d.env.Uptime-state.heardAt <= d.timeout
}

func (d *Detector) updateTimeout() {
	gaps := make([]time.Duration, 0, 64)
	for operator := range d.peers {
		if state := &d.peers[operator]; state.hasReported && d.env.Uptime-state.reportedAt < maxTimeout {
			gaps = append(gaps, state.peakGap)
		}
	}
	d.timeout = minTimeout
	if len(gaps) > 0 {
		slices.Sort(gaps)
		d.timeout = min(max(gapFactor*gaps[(len(gaps)-1)/2], minTimeout), maxTimeout)
	}
}
