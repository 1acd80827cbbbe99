package link

import "time"

const (
	// A peer's link counts as slow after minLossyPeriodCount lossy periods in a row. In a lossy period,
	// it acknowledges from minSlowRate/2 to maxSlowRate/2, so it is neither cut off nor fast. And TCP resends
	// at least minLossSize bytes, and a tenth as many as were acknowledged.
	lossPeriod          = 500 * time.Millisecond
	minLossyPeriodCount = 3
	minLossSize         = 4 << 10
	// The limit stays above minSlowRate. It ends above maxSlowRate, or after slowLinkLifetime without a queue.
	minSlowRate      = 32 << 10
	maxSlowRate      = 8 << 20
	slowLinkLifetime = 20 * time.Second
	// Below minFastRate, this operator's own link is about as slow, and may be the one that loses the packets.
	minFastRate = 6 * maxSlowRate
	// A sample with a queue or a loss multiplies the rate by slowBackoff. Any other in which the limit has delayed a write
	// adds slowIncrement, and the fraction slowGrowth of the rate for each second of such samples.
	slowBackoff   = 0.8
	slowGrowth    = 0.01
	slowIncrement = 2 << 10
	// slowWriteSize is small enough that one write of every sender fits the queue of a slow link.
	slowWriteSize = 8 << 10
)

// Delivery counts the bytes of all connections to one peer.
type Delivery struct{ AcknowledgedSize, RetransmittedSize int64 }

// slowLinkLimit keeps a peer's incoming link below saturation, if it is far slower than this operator's.
// Eight senders at the lowest rate of a plain receiverLimit still overflow such a link, and BBR does not
// yield to loss. The peer would lose half of all packets, its clients' requests included.
// Only loss starts the limit, because busy cores cause delay too.
type slowLinkLimit struct {
	receiverLimit
	hasDelayedWrite bool // Since the last sample.

	period           Delivery
	periodDuration   time.Duration
	lossyPeriodCount int
	// Both count from the last sample with a queue.
	idleDuration, growthDuration time.Duration
}

func (l *slowLinkLimit) isActive() bool { return l.rate > 0 }

func (l *slowLinkLimit) addSample(delay time.Duration, delivery Delivery) {
	l.idleDuration += SampleInterval
	switch {
	case !l.isActive():
	case delay > maxReceiverDelay || delivery.RetransmittedSize >= minLossSize: // Loss also stalls the readings of the delay.
		l.reduceRate(slowBackoff * l.rate)
	case l.rate > maxSlowRate || l.idleDuration > slowLinkLifetime:
		l.rate = 0
	case l.hasDelayedWrite:
		l.growthDuration += SampleInterval
		l.rate += slowIncrement + slowGrowth*l.growthDuration.Seconds()*l.rate
	}
	l.hasDelayedWrite = false
	l.addDelivery(delivery)
}

func (l *slowLinkLimit) addDelivery(delivery Delivery) {
	l.period.AcknowledgedSize += delivery.AcknowledgedSize
	l.period.RetransmittedSize += delivery.RetransmittedSize
	if l.periodDuration += SampleInterval; l.periodDuration < lossPeriod {
		return
	}
	deliveredRate := float64(l.period.AcknowledgedSize) / lossPeriod.Seconds()
	if l.lossyPeriodCount++; deliveredRate < minSlowRate/2 || deliveredRate >= maxSlowRate/2 || l.period.RetransmittedSize < max(minLossSize, l.period.AcknowledgedSize/10) {
		l.lossyPeriodCount = 0
	}
	if l.lossyPeriodCount >= minLossyPeriodCount && (!l.isActive() || deliveredRate/2 < l.rate) {
		l.reduceRate(deliveredRate / 2)
	}
	l.period, l.periodDuration = Delivery{}, 0
}

func (l *slowLinkLimit) reduceRate(rate float64) {
	if !l.isActive() {
		l.tokens = 0
	}
	l.rate, l.idleDuration, l.growthDuration = max(rate, minSlowRate), 0, 0
}

// updateSlowLinks adds measurement to each limit. sharedDelay is that of this operator's own link. The caller holds the mutex.
func (s *Scheduler) updateSlowLinks(measurement Measurement, sharedDelay time.Duration) {
	s.slowLinkCount = 0
	for peer := range s.slowLinks {
		limit := &s.slowLinks[peer]
		if limit.addSample(measurement.Delays[peer].Outgoing-sharedDelay, measurement.Deliveries[peer]); limit.isActive() {
			s.slowLinkCount++
		}
	}
	s.isSlowPeerNeeded = s.slowLinkCount+measurement.DisconnectedCount > (s.config.OperatorCount-1)/2
}

// getSlowLinkLimit returns the limit on writes of class to peer, or nil. A sender below minFastRate has none. If no quorum remains
// without the slow peers, batches and the round take their whole links. The caller holds the mutex.
func (s *Scheduler) getSlowLinkLimit(class Class, peer int) *slowLinkLimit {
	if limit := &s.slowLinks[peer]; limit.isActive() && s.rate >= minFastRate && (class == Spare || class != Control && !s.isSlowPeerNeeded) {
		return limit
	}
	return nil
}

// HasSlowLink reports whether the writes to some peer are limited, which needs its delay in every Measurement.
func (s *Scheduler) HasSlowLink() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.slowLinkCount > 0
}

// GetPacingRate returns the rate at which TCP may send the bytes that were admitted for peer, or 0 for any rate.
func (s *Scheduler) GetPacingRate(peer int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if limit := s.getSlowLinkLimit(Round, peer); limit != nil {
		return int(limit.rate)
	}
	return 0
}

// getWriteSize returns the most that one admission of class to peer may cover.
func (s *Scheduler) getWriteSize(class Class, peer int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getSlowLinkLimit(class, peer) != nil {
		return slowWriteSize
	}
	return maxWriteSize
}
