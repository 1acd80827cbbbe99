// Package liveness is the failure detector. From heartbeats it derives which peers are
// suspected or silent, which operators can finish a round, and the last cutoff that a quorum of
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
	// gapDecay is the fraction of its peak gap that a peer loses in each heartbeatInterval.
	gapDecay = 32

	// startupGrace is added to the first timeout, while connections are opened.
	startupGrace = 1500 * time.Millisecond
)

// Heartbeat is an operator's periodic report.
type Heartbeat struct {
	UnixNanoseconds int64
	Heard           machine.OperatorSet // The peers that the sender hears.
	Cause           Cause               // Why the sender cannot finish a round, or empty.
	// Missing holds the peers from which the sender has received nothing for the silence timeout.
	Missing machine.OperatorSet
	// IsFrequent says that the next heartbeat follows after frequentHeartbeatInterval.
	IsFrequent bool `cbor:",omitempty"`
	// Idle holds the peers from which the sender has received nothing for minIdleTime.
	Idle machine.OperatorSet `cbor:",omitempty"`
	// HighestRound is the highest round that the sender knows to be certified.
	HighestRound uint64 `cbor:",omitempty"`
	// MaxRowCount is the size of the largest round that fits the sender's memory.
	MaxRowCount int `cbor:",omitempty"`
	// RowTime is the time that the sender's machines need for each row of a round, or 0 if it is unknown.
	RowTime time.Duration `cbor:",omitempty"`
	// IsRowTimeConclusive lets peers leave the sender out of a round that is too large for it.
	IsRowTimeConclusive bool `cbor:",omitempty"`
	// WorkerCount is the number of the sender's workers, or 0 if it mixes by itself.
	WorkerCount int `cbor:",omitempty"`
	// Slow is the sender's Detector.GetObservedSlow.
	Slow machine.OperatorSet `cbor:",omitempty"`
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
	receivedAt  time.Duration // When anything last arrived.
	peakGap     time.Duration // As if every heartbeat had heartbeatInterval.
	// resumeClock is the peer's estimated clock at the end of the last interruption:
	// a long pause of this process, or a time in which the peer was not heard.
	resumeClock time.Time
	resumedAt   time.Duration // The end of that interruption.

	wasHealthy bool // At any time since the start.
	healthyAt  time.Duration
	delays     delayHistory

	// From the latest heartbeat.
	isHealthy           bool
	isFrequent          bool
	idle                machine.OperatorSet
	heard               machine.OperatorSet
	missing             machine.OperatorSet
	slow                machine.OperatorSet
	cause               Cause
	clock               time.Time
	highestRound        uint64
	maxRowCount         int
	workerCount         int
	rowTime             time.Duration
	isRowTimeConclusive bool

	clockOffset time.Duration // From the latest heartbeat that was not stale.
}

// Detector is the failure detector of one operator.
type Detector struct {
	env         *machine.Env
	peers       []peer // Indexed by roster index. Entry 0 is unused, and that of env.Self has only its capacity and delays.
	timeout     time.Duration
	medianGap   time.Duration // Of the peers' peak gaps.
	cause       Cause
	isFrequent  bool
	nextSendAt  time.Duration
	ownRound    uint64 // The last round whose cutoff the local clock has passed.
	closedRound uint64
	// listeningSince is the end of the last pause, or of the last time with too few peers heard.
	listeningSince time.Duration

	publishedRound, highestRound uint64 // The arguments of SetRounds.
	// mayHaveMissedRounds is set from a long pause or a lost quorum until isUpToDate.
	mayHaveMissedRounds bool
	measuredSlow        machine.OperatorSet // The argument of SetMeasuredSlow.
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
	d.nextSendAt = d.env.Uptime + getHeartbeatInterval(d.isFrequent)
	d.updateTimeout()
	d.updateClosedRound()
	d.env.BroadcastHeartbeat(Heartbeat{
		UnixNanoseconds:     d.env.Wall.UnixNano(),
		Heard:               d.selectPeers(d.isHeard),
		Cause:               d.cause,
		Missing:             d.selectPeers(d.isMissing),
		IsFrequent:          d.isFrequent,
		Idle:                d.selectPeers(d.isIdle),
		HighestRound:        d.highestRound,
		MaxRowCount:         d.peers[d.env.Self].maxRowCount,
		RowTime:             d.peers[d.env.Self].rowTime,
		IsRowTimeConclusive: d.peers[d.env.Self].isRowTimeConclusive,
		WorkerCount:         d.peers[d.env.Self].workerCount,
		Slow:                d.GetObservedSlow(),
	})
}

// HandleHeartbeat records a heartbeat from the peer sender.
func (d *Detector) HandleHeartbeat(sender int, heartbeat Heartbeat) {
	state, now := &d.peers[sender], d.env.Uptime
	if !d.isHeard(sender) {
		d.nextSendAt = 0
		// A connection that has outlasted a partition delivers its old heartbeats first.
		state.markInterruption(now, minTimeout)
	}
	interval := getHeartbeatInterval(state.isFrequent)
	state.peakGap -= state.peakGap / (gapDecay * heartbeatInterval / interval)
	// A gap above maxTimeout is an outage, which says nothing about load.
	if gap := now - state.reportedAt; state.hasReported && gap < maxTimeout {
		state.peakGap = max(state.peakGap, gap-interval+heartbeatInterval)
	}
	if state.hasReported && now-state.reportedAt > maxHeartbeatGap {
		state.delays.addDelay(now)
	}
	state.hasReported, state.reportedAt = true, now
	state.heard, state.cause = heartbeat.Heard, heartbeat.Cause.sanitize()
	state.missing = heartbeat.Missing
	state.isFrequent, state.idle = heartbeat.IsFrequent, heartbeat.Idle
	state.clock = time.Unix(0, heartbeat.UnixNanoseconds)
	state.highestRound, state.maxRowCount = heartbeat.HighestRound, heartbeat.MaxRowCount
	state.slow, state.rowTime = heartbeat.Slow, heartbeat.RowTime
	state.workerCount, state.isRowTimeConclusive = heartbeat.WorkerCount, heartbeat.IsRowTimeConclusive
	if !d.isStale(sender) {
		state.clockOffset = state.clock.Sub(d.env.Wall)
	}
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
	state.heardAt, state.receivedAt = d.env.Uptime, d.env.Uptime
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
	d.medianGap = 0
	if len(gaps) > 0 {
		slices.Sort(gaps)
		d.medianGap = gaps[(len(gaps)-1)/2]
	}
	d.timeout = min(max(gapFactor*d.medianGap, minTimeout), maxTimeout)
}
