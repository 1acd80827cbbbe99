package link

import "time"

const (
	// The link is congested while the unacknowledged batches occupy it for more than maxBatchDelay.
	maxBatchDelay = 300 * time.Millisecond
	// For headroomDuration after that, replies to clients need room on the link.
	headroomDuration = 3 * time.Second
	// Replies to clients never wait. They take at most maxReplyShare of the rate from the other writes, so that a flood of requests stops no round.
	maxReplyShare = 0.5
	// GetAvailableRate is within these fractions of the capacity.
	minAvailableShare, maxAvailableShare = 0.05, 0.8
)

// IsCongested reports whether a new batch would wait for the link, or displace a reply to a client. It does not block.
func (s *Scheduler) IsCongested() bool { return s.isCongested.Load() }

// NeedsHeadroom reports whether the link has been congested within headroomDuration. It does not block.
func (s *Scheduler) NeedsHeadroom() bool { return s.needsHeadroom.Load() }

// GetAvailableRate returns the bytes a second that can arrive beside intake without a queue. It assumes
// that the incoming link is as fast as the outgoing one, and at most as fast as initialCapacity.
func (s *Scheduler) GetAvailableRate() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// replyRate estimates the rate of the requests, which are about as large.
	capacity := min(s.estimator.capacity, initialCapacity)
	return max(maxAvailableShare*capacity-s.replyRate-s.receivedBatchRate, minAvailableShare*capacity)
}

// CountPublicBytes records size bytes sent to a client, admitted or not. It does not block.
func (s *Scheduler) CountPublicBytes(size int) { s.replySize.Add(int64(size)) }

// updateCongestion sets the results of IsCongested and NeedsHeadroom. The caller holds the mutex.
func (s *Scheduler) updateCongestion(measurement Measurement, quorumCapacity float64) {
	// If most links have become as slow, clients have no better entry.
	isNewlyThrottled := s.estimator.isDraining && s.estimator.capacity < quorumCapacity/slowPeerDivisor
	s.isCongested.Store(isNewlyThrottled || s.getBatchDelay(measurement) > maxBatchDelay)
	if s.IsCongested() {
		s.congestedAt = time.Now()
	}
	s.needsHeadroom.Store(time.Since(s.congestedAt) < headroomDuration)
}

// getBatchDelay returns how long the link needs until a quorum has all batches. Peers take
// turns, so the longer backlogs of slow peers add nothing. The caller holds the mutex.
func (s *Scheduler) getBatchDelay(measurement Measurement) time.Duration {
	size := findSharedValue(s, measurement, measurement.Deliveries, func(d Delivery) int64 { return d.BatchBacklogSize })
	return getTransferTime(float64(size)*float64(len(measurement.Deliveries)), s.rate)
}
