package congestion

import "time"

// Rates are in bytes a second. journal/link-scheduler.md has the reasons for these values.
const (
	// A peer's incoming link counts as full above maxPeerDelay, and while it is lossy.
	maxPeerDelay = 25 * time.Millisecond
	// Each sample multiplies the rate to a peer by peerBackoff if its link is full, and otherwise by at most maxPeerGrowth.
	peerBackoff   = 0.88
	maxPeerGrowth = 1.15
	// For a slow peer, the nth sample in a row that raises the rate multiplies it by 1 + n·slowGrowthStep.
	slowGrowthStep = 0.0005
	// The floor of the rate is this operator's divided by maxPeerDivisor. The rate to a slow peer
	// can fall to minPeerRate, and that to a restarted one grows from there.
	maxPeerDivisor = 32
	minPeerRate    = 32 << 10
	// A peer is slow if its path overflows while all senders together deliver less than a quorum's capacity
	// divided by slowPeerDivisor. That ends when they deliver more, or after slowPeerLifetime without a queue.
	slowPeerDivisor  = 8
	slowPeerLifetime = 20 * time.Second
	// A path overflows if it has loss and a queue for minOverflowDuration. Time with a backlog counts backlogWeight times.
	minOverflowDuration = 300 * time.Millisecond
	backlogWeight       = 3
	// For partitionResendDuration after a peer has acknowledged nothing, retransmissions are no overflow.
	partitionResendDuration = time.Second
)

// MinBacklogSize is more than the small messages to one peer have in flight.
const MinBacklogSize = 64 << 10

// peerLimit is the rate of the writes to one peer. Several senders can fill that peer's
// incoming link together, and BBR does not yield to loss. The lost packets would stall their
// connections for seconds, and those of the peer's clients too.
type peerLimit struct {
	rate   float64 // No limit applies while rate is 0.
	isSlow bool
	isNew  bool // rate has started in this sample.
	// overflowDuration is how long the path has had loss and a queue, since the last reaction to that.
	overflowDuration time.Duration

	admittedRate   float64 // A moving average.
	growthCount    int     // Since the last decrease of rate.
	sinceQueue     time.Duration
	resendDuration time.Duration // What remains of partitionResendDuration.
}

// addSample adapts the rate. own is the part of path that is due to this operator's link.
func (l *peerLimit) addSample(path, own pathState, demand PeerDemand, linkRate, quorumCapacity float64) PeerRate {
	l.isNew = path.hasRestarted
	if path.hasRestarted { // It asks all peers at once for what it has missed.
		l.rate = minPeerRate
	}
	l.admittedRate = updateAverageRate(l.admittedRate, float64(demand.AdmittedSize))
	hasQueue := path.delay-own.delay > maxPeerDelay
	hasLowTotalRate := path.totalRate > 0 && path.totalRate < quorumCapacity/slowPeerDivisor
	// Loss stalls the readings of the delay. Without either sign of a queue, a fast path has dropped the end of a burst.
	isQueueLikely := hasQueue || path.isClockStalled && path.lossFraction > 0
	if l.sinceQueue += SampleInterval; isQueueLikely {
		l.sinceQueue = 0
	}
	if l.isSlow && (!hasLowTotalRate || l.sinceQueue > slowPeerLifetime) {
		l.isSlow, l.rate = false, 0
	}
	isOverflowing := l.detectOverflow(path, own, isQueueLikely)
	switch isFull := l.isLinkFull(path, own, hasQueue, linkRate); {
	case isOverflowing && hasLowTotalRate && path.deliveredRate < quorumCapacity/(2*slowPeerDivisor): // The report may be stale.
		l.isSlow, l.overflowDuration = true, 0
		l.decreaseRate(path.deliveredRate/2, linkRate)
	case isFull && l.rate == 0:
		l.decreaseRate(max(peerBackoff*l.admittedRate, 4*linkRate/maxPeerDivisor), linkRate)
	case isFull:
		l.decreaseRate(peerBackoff*l.rate, linkRate)
	case !l.isSlow:
		if l.rate *= maxPeerGrowth; l.rate > linkRate {
			l.rate = 0
		}
	case (demand.HasDelayedWrite || isBacklog(path.backlogSize, l.rate)) && l.rate < 2*max(path.deliveredRate, minPeerRate): // A stalled connection tests no rate.
		l.growthCount++
		l.rate *= min(1+slowGrowthStep*float64(l.growthCount), maxPeerGrowth)
	}
	return PeerRate{Limit: l.rate, IsSlow: l.isSlow, IsNew: l.isNew, NeedsSmallWrites: l.isSlow || l.isBelowFloor(linkRate)}
}

func (l *peerLimit) detectOverflow(path, own pathState, hasQueue bool) bool {
	if l.resendDuration = max(l.resendDuration-SampleInterval, 0); path.deliveredRate == 0 && path.backlogSize > minLossSize {
		l.resendDuration = partitionResendDuration
	}
	switch {
	case path.lossFraction == 0 || own.lossFraction > 0 || l.resendDuration > 0:
		l.overflowDuration = 0
	case !hasQueue:
	case isBacklog(path.backlogSize, path.deliveredRate) && !l.isSlow:
		l.overflowDuration += backlogWeight * SampleInterval
	default:
		l.overflowDuration += SampleInterval
	}
	return l.overflowDuration >= minOverflowDuration
}

// isLinkFull reports whether the rate must fall.
func (l *peerLimit) isLinkFull(path, own pathState, hasQueue bool, linkRate float64) bool {
	switch {
	case l.isSlow:
		return hasQueue || path.hasNewLoss
	case l.isBelowFloor(linkRate): // After a restart. The delay of busy cores must not stop catch-up.
		return path.hasNewLoss
	}
	return hasQueue || path.hasNewLoss && path.lossFraction-own.lossFraction >= minLossFraction
}

func (l *peerLimit) isBelowFloor(linkRate float64) bool {
	return l.rate > 0 && l.rate < linkRate/maxPeerDivisor
}

// isBacklog reports whether size unacknowledged bytes are more than a round trip at rate explains.
func isBacklog(size int64, rate float64) bool {
	return float64(size) > max(rate*lossDuration.Seconds(), MinBacklogSize)
}

func (l *peerLimit) decreaseRate(rate, linkRate float64) {
	if !l.isSlow {
		rate = max(rate, linkRate/maxPeerDivisor)
	}
	if l.rate == 0 {
		l.isNew = true
	} else {
		rate = min(rate, l.rate)
	}
	l.rate, l.growthCount = max(rate, minPeerRate), 0
}
