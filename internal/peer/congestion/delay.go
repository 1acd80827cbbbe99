package congestion

import (
	"sync"
	"time"
)

const (
	// The lowest round-trip time is forgotten after one to two baseLifetime, since a route can become longer.
	baseLifetime = 10 * time.Second
	// A round trip within idleTolerance of the lowest one has met no queue.
	idleTolerance = 5 * time.Millisecond
)

// Delay is how long packets wait in queues on the way to a peer, and on the way back.
type Delay struct{ Outgoing, Incoming time.Duration }

// DelayMeter derives the Delay to one peer from readings of the peer's clock. The clocks
// need not agree: their offset is taken from each round trip that meets no queue.
// The zero value is ready, and safe for concurrent use.
type DelayMeter struct {
	mutex sync.Mutex
	// minRoundTrips holds the lowest round-trip times before and since rotatedAt.
	minRoundTrips [2]time.Duration
	rotatedAt     time.Duration
	baseOffset    time.Duration
	latest, peak  Delay
	hasNewReading bool
	updatedAt     time.Duration // Zero before the first reading.
}

// AddReading records that the peer's clock showed peerTime between the local times sentAt and receivedAt.
func (m *DelayMeter) AddReading(sentAt, peerTime, receivedAt time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	roundTrip, offset := receivedAt-sentAt, peerTime-sentAt
	if m.updatedAt == 0 {
		m.minRoundTrips, m.rotatedAt = [2]time.Duration{roundTrip, roundTrip}, receivedAt
	} else if receivedAt-m.rotatedAt > baseLifetime {
		m.minRoundTrips, m.rotatedAt = [2]time.Duration{m.minRoundTrips[1], roundTrip}, receivedAt
	}
	m.minRoundTrips[1] = min(m.minRoundTrips[1], roundTrip)
	total := roundTrip - min(m.minRoundTrips[0], m.minRoundTrips[1])
	if total <= idleTolerance {
		m.baseOffset = offset
	}
	outgoing := min(max(offset-m.baseOffset, 0), total)
	m.latest, m.updatedAt = Delay{outgoing, total - outgoing}, receivedAt
	if !m.hasNewReading {
		m.peak = Delay{}
	}
	m.peak, m.hasNewReading = Delay{max(m.peak.Outgoing, outgoing), max(m.peak.Incoming, total-outgoing)}, true
}

// HasReadingAfter reports whether a reading has been received after minTime.
func (m *DelayMeter) HasReadingAfter(minTime time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.updatedAt > max(minTime, 0)
}

// CollectDelay returns the highest delays since its last call, or else the latest ones.
// It returns false if no reading has been received after minTime.
func (m *DelayMeter) CollectDelay(minTime time.Duration) (Delay, bool) {
	isKnown := m.HasReadingAfter(minTime)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delay := m.peak
	m.peak, m.hasNewReading = m.latest, false
	return delay, isKnown
}
