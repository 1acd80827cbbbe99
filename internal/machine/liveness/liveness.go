// Package liveness is the failure detector. From heartbeats it derives which
// peers are suspected, whether this operator is in a quorum, and the last cutoff
// that a quorum of clocks has passed.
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
	IsRecovering    bool
}

// MessageKind implements machine.Message.
func (Heartbeat) MessageKind() string { return "liveness/heartbeat" }

// Messages returns a zero value of each message type.
func Messages() []machine.Message { return []machine.Message{Heartbeat{}} }

// peer is the state kept for one peer. Times are values of Env.Uptime.
type peer struct {
	hasReported  bool
	isRecovering bool
	wasHealthy   bool
	heardAt      time.Duration
	healthyAt    time.Duration
	peakGap      time.Duration
	clockOffset  time.Duration
	closedRound  uint64
}

// Detector is the failure detector of one operator.
type Detector struct {
	env          *machine.Env
	peers        []peer // Indexed by roster index. Entries 0 and env.Self are unused.
	timeout      time.Duration
	isRecovering bool
	nextSendAt   time.Duration
	ownRound     uint64 // The last round whose cutoff the local clock has passed.
	closedRound  uint64
}

// New returns a detector that suspects no peer yet.
func New(env *machine.Env) *Detector {
	peers := make([]peer, env.OperatorCount()+1)
	for index := range peers {
		peers[index].healthyAt = startupGrace
	}
	return &Detector{env: env, peers: peers, timeout: minTimeout}
}

// SetRecovering sets the flag that tells peers not to wait for this operator.
func (d *Detector) SetRecovering(isRecovering bool) {
	if d.isRecovering != isRecovering {
		d.isRecovering = isRecovering
		d.nextSendAt = 0
	}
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
	heartbeat := Heartbeat{UnixNanoseconds: d.env.Wall.UnixNano(), IsRecovering: d.isRecovering}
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
	if gap := now - state.heardAt; state.hasReported && gap < maxTimeout {
		state.peakGap = max(state.peakGap, gap)
	}
	clock := time.Unix(0, heartbeat.UnixNanoseconds)
	state.hasReported, state.heardAt = true, now
	state.isRecovering = heartbeat.IsRecovering
	state.clockOffset = clock.Sub(d.env.Wall)
	if !heartbeat.IsRecovering && heartbeat.Heard.Contains(d.env.Self) && heartbeat.Heard.Len() >= d.env.Quorum()-1 {
		state.wasHealthy, state.healthyAt = true, now
	}
	state.closedRound = d.getClosedRoundAt(clock)
	if state.closedRound != d.closedRound {
		d.updateClosedRound()
	}
}

// IsSuspected reports whether, for the whole timeout, operator has been silent or
// recovering, has not heard this operator, or has heard too few peers for a quorum.
func (d *Detector) IsSuspected(operator int) bool {
	return operator != d.env.Self && d.env.Uptime-d.peers[operator].healthyAt > d.timeout
}

// HasQuorum reports whether this operator and its healthy peers form a quorum.
func (d *Detector) HasQuorum() bool {
	healthyCount := 1
	for operator := range d.peers {
		if d.peers[operator].wasHealthy && !d.IsSuspected(operator) {
			healthyCount++
		}
	}
	return healthyCount >= d.env.Quorum()
}

// GetClosedRound returns the last round whose cutoff has passed on a quorum of
// clocks. Only current reports count, so clocks that jump ahead at different times
// never add up to a quorum. The result is 0 while fewer than a quorum are heard.
func (d *Detector) GetClosedRound() uint64 { return d.closedRound }

// PeerStatus is this operator's view of one peer.
type PeerStatus struct {
	Operator     int
	IsHeard      bool
	IsSuspected  bool
	IsRecovering bool
	// ClockOffset is the peer's clock minus the local clock, less the message delay.
	ClockOffset time.Duration
}

// GetPeers returns the status of every peer, in roster order.
func (d *Detector) GetPeers() []PeerStatus {
	statuses := make([]PeerStatus, 0, len(d.peers))
	for operator, state := range d.peers {
		if operator == 0 || operator == d.env.Self {
			continue
		}
		statuses = append(statuses, PeerStatus{
			Operator:     operator,
			IsHeard:      d.isHeard(operator),
			IsSuspected:  d.IsSuspected(operator),
			IsRecovering: state.isRecovering,
			ClockOffset:  state.clockOffset,
		})
	}
	return statuses
}

func (d *Detector) isHeard(operator int) bool {
	state := &d.peers[operator]
	return state.hasReported && d.env.Uptime-state.heardAt <= d.timeout
}

func (d *Detector) getClosedRoundAt(clock time.Time) uint64 {
	return max(d.env.Network.OpenRound(clock), 1) - 1
}

func (d *Detector) updateTimeout() {
	gaps := make([]time.Duration, 0, 64)
	for operator := range d.peers {
		if state := &d.peers[operator]; state.hasReported && d.env.Uptime-state.heardAt < maxTimeout {
			gaps = append(gaps, state.peakGap)
		}
	}
	d.timeout = minTimeout
	if len(gaps) > 0 {
		slices.Sort(gaps)
		d.timeout = min(max(gapFactor*gaps[(len(gaps)-1)/2], minTimeout), maxTimeout)
	}
}

func (d *Detector) updateClosedRound() {
	rounds := append(make([]uint64, 0, 64), d.ownRound)
	for operator := range d.peers {
		if d.isHeard(operator) {
			rounds = append(rounds, d.peers[operator].closedRound)
		}
	}
	d.closedRound = 0
	if len(rounds) >= d.env.Quorum() {
		slices.Sort(rounds)
		d.closedRound = rounds[len(rounds)-d.env.Quorum()]
	}
}
