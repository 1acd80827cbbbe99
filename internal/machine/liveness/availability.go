package liveness

import (
	"regexp"
	"time"

	"petrel.example/petrel/internal/machine"
)

// Cause says why an operator cannot finish a round. It is empty if the operator can, and
// otherwise 1 to 32 lowercase letters and underscores. The shell defines further values.
type Cause string

// The causes that the state machines detect.
const (
	CauseRecovering      Cause = "recovering"       // It is comparing its disk with its peers.
	CauseHalted          Cause = "halted"           // It has seen a fork.
	CauseAbstaining      Cause = "abstaining"       // It lost its data and casts no votes yet.
	CauseCatchingUp      Cause = "catching_up"      // It lacks rounds that a quorum has certified.
	CauseWrongClock      Cause = "wrong_clock"      // Its clock is far from those of most peers.
	CauseNoKeyShare      Cause = "no_key_share"     // It has lost its share of a key that is in use.
	CausePartlyConnected Cause = "partly_connected" // It lacks a link to another available operator.
	CauseUnknown         Cause = "unknown"          // It reported a malformed cause.
)

var causePattern = regexp.MustCompile(`^[a-z_]{1,32}$`)

// sanitize makes an untrusted cause safe for logs, pages and metric labels.
func (c Cause) sanitize() Cause {
	if c != "" && !causePattern.MatchString(string(c)) {
		return CauseUnknown
	}
	return c
}

// SetCause sets the cause that this operator reports in its heartbeats.
func (d *Detector) SetCause(cause Cause) {
	if d.cause != cause {
		d.cause, d.nextSendAt = cause, 0
	}
}

// HasQuorum reports whether a quorum of operators is available. This operator need not be one of them.
func (d *Detector) HasQuorum() bool {
	availableCount := 0
	for operator := range d.peers {
		if d.isAvailable(operator) {
			availableCount++
		}
	}
	return availableCount >= d.env.Quorum()
}

// IsExcluded reports whether operator, which may be this one, gets no turn in a cascade:
// it is suspected, or it reports a cause while a quorum is available without it. Without
// that quorum, a round is attempted with every operator that can be reached.
func (d *Detector) IsExcluded(operator int) bool {
	// A cascade uses no wall clock.
	cause := d.getCause(operator)
	return d.IsSuspected(operator) || cause != "" && cause != CauseWrongClock && d.HasQuorum()
}

// PeerStatus is this operator's view of one peer.
type PeerStatus struct {
	Operator     int
	IsHeard      bool
	IsSuspected  bool
	IsRecovering bool
	// IsAvailable is set if the peer can vote, mix and sign now.
	IsAvailable bool
	// Cause says why the peer cannot finish a round. It is empty while the peer is not heard.
	Cause Cause
	// ClockOffset is the peer's clock minus the local clock, less the message delay.
	ClockOffset time.Duration
}

// GetPeers returns the status of every peer, in roster order.
func (d *Detector) GetPeers() []PeerStatus {
	statuses, connected := make([]PeerStatus, 0, len(d.peers)), d.findConnectedPeers()
	for operator, state := range d.peers {
		if operator == 0 || operator == d.env.Self {
			continue
		}
		cause := d.getCause(operator)
		if d.isAvailable(operator) && !connected.Contains(operator) {
			cause = CausePartlyConnected
		}
		statuses = append(statuses, PeerStatus{
			Operator:     operator,
			IsHeard:      d.hasCurrentHeartbeat(operator),
			IsSuspected:  d.IsSuspected(operator),
			IsRecovering: state.cause == CauseRecovering,
			IsAvailable:  connected.Contains(operator),
			Cause:        cause,
			ClockOffset:  state.clockOffset,
		})
	}
	return statuses
}

// findConnectedPeers returns the most available peers that all hear each other, so that any
// quorum of them could go on alone.
func (d *Detector) findConnectedPeers() machine.OperatorSet {
	available := d.selectPeers(d.isAvailable)
	available.Remove(d.env.Self)
	return machine.FindLargestClique(available, func(operator, peer int) bool { return d.peers[operator].heard.Contains(peer) })
}

func (d *Detector) isAvailable(operator int) bool {
	return d.getCause(operator) == "" && (operator == d.env.Self || d.peers[operator].wasHealthy && !d.IsSuspected(operator) && !d.isStale(operator))
}

func (d *Detector) getCause(operator int) Cause {
	switch {
	case operator == d.env.Self:
		return d.cause
	case d.isHeard(operator):
		return d.peers[operator].cause
	}
	return ""
}

// GetIdleTime returns how long ago a heartbeat or bulk data arrived from the peer operator.
func (d *Detector) GetIdleTime(operator int) time.Duration {
	return d.env.Uptime - d.peers[operator].heardAt
}

// GetTimeout returns the idle time after which a peer is suspected.
func (d *Detector) GetTimeout() time.Duration { return d.timeout }

// GetClockOffset returns PeerStatus.ClockOffset of operator.
func (d *Detector) GetClockOffset(operator int) time.Duration { return d.peers[operator].clockOffset }
