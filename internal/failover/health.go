package failover

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/fetch"
)

const (
	// probeInterval is how often one request tests an operator that has failed.
	probeInterval = 2 * time.Second
	// An operator that is overtaken by more hedges a second than maxOvertakenRate is suspended for
	// suspensionDuration. A throttled operator passes every probe, and is slow again once the load returns.
	maxOvertakenRate   = 16
	suspensionDuration = 30 * time.Second
)

// Health is the circuit breaker of one operator.
type Health struct {
	mutex          sync.Mutex
	nextProbe      time.Time // Zero while the operator is healthy.
	lastSuccess    time.Time
	overtakenLimit *rate.Limiter
	suspendedUntil time.Time
	minLatency     time.Duration // Of all valid answers. It estimates the round trip.
}

func newHealth() *Health {
	return &Health{overtakenLimit: rate.NewLimiter(maxOvertakenRate, maxOvertakenRate), minLatency: fetch.StallTimeout}
}

func (h *Health) recordLatency(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.minLatency = min(h.minLatency, latency)
}

// GetMinLatency returns the time of the fastest valid answer.
func (h *Health) GetMinLatency() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.minLatency
}

func (h *Health) recordFailure() { h.setHealthy(false) }

// recordOvertaken notes that another operator answered a request first, although it was asked later.
func (h *Health) recordOvertaken() {
	h.recordFailure()
	if !h.overtakenLimit.Allow() {
		h.suspendFor(suspensionDuration)
	}
}

// suspendFor makes the operator unhealthy for at least duration, whatever it answers meanwhile.
func (h *Health) suspendFor(duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.suspendedUntil = time.Now().Add(max(duration, time.Until(h.suspendedUntil)))
}

func (h *Health) setHealthy(isHealthy bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isHealthy {
		h.nextProbe, h.lastSuccess = time.Time{}, time.Now()
	} else {
		h.nextProbe = time.Now().Add(probeInterval)
	}
}

// isSilent reports whether the operator has failed, and has answered no request for duration.
func (h *Health) isSilent(duration time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return !h.nextProbe.IsZero() && time.Since(h.lastSuccess) > duration
}

// IsHealthy is false after a failure, and during a suspension.
func (h *Health) IsHealthy() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.nextProbe.IsZero() && time.Now().After(h.suspendedUntil)
}

// claimProbe returns true for one caller in each probeInterval after a failure.
func (h *Health) claimProbe() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.nextProbe.IsZero() || time.Now().Before(h.nextProbe) || time.Now().Before(h.suspendedUntil) {
		return false
	}
	h.nextProbe = time.Now().Add(probeInterval)
	return true
}

// orderByHealth moves the endpoints that have failed to the end. At most one of
// them stays at the front as a probe, so that a probe costs one hedge delay.
func (roster *Roster) orderByHealth(endpoints []*apiclient.Endpoint) []*apiclient.Endpoint {
	ordered := make([]*apiclient.Endpoint, 0, len(endpoints))
	var failed []*apiclient.Endpoint
	for _, endpoint := range endpoints {
		if roster.GetHealth(endpoint).IsHealthy() || (len(ordered) == 0 && roster.GetHealth(endpoint).claimProbe()) {
			ordered = append(ordered, endpoint)
		} else {
			failed = append(failed, endpoint)
		}
	}
	return append(ordered, failed...)
}

// MoveToFront returns a copy of endpoints that starts with first, which is one of them.
func MoveToFront(endpoints []*apiclient.Endpoint, first *apiclient.Endpoint) []*apiclient.Endpoint {
	index := slices.Index(endpoints, first)
	return slices.Concat(endpoints[index:index+1], endpoints[:index], endpoints[index+1:])
}
