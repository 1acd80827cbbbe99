package client

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// probeInterval is how often one request tests an operator that has failed.
const probeInterval = 2 * time.Second

// health is the circuit breaker of one operator.
type health struct {
	mutex       sync.Mutex
	nextProbe   time.Time // Zero while the operator is healthy.
	lastSuccess time.Time
}

func (h *health) setHealthy(isHealthy bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isHealthy {
		h.nextProbe, h.lastSuccess = time.Time{}, time.Now()
	} else {
		h.nextProbe = time.Now().Add(probeInterval)
	}
}

// isSilent reports whether the operator has failed, and has answered no request for duration.
func (h *health) isSilent(duration time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return !h.nextProbe.IsZero() && time.Since(h.lastSuccess) > duration
}

func (h *health) isHealthy() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.nextProbe.IsZero()
}

// claimProbe returns true for one caller in each probeInterval after a failure.
func (h *health) claimProbe() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.nextProbe.IsZero() || time.Now().Before(h.nextProbe) {
		return false
	}
	h.nextProbe = time.Now().Add(probeInterval)
	return true
}

// orderByHealth moves the endpoints that have failed to the end. At most one of
// them stays at the front as a probe, so that a probe costs one hedge delay.
func orderByHealth(endpoints []*Endpoint) []*Endpoint {
	ordered := make([]*Endpoint, 0, len(endpoints))
	var failed []*Endpoint
	for _, endpoint := range endpoints {
		if endpoint.health.isHealthy() || (len(ordered) == 0 && endpoint.health.claimProbe()) {
			ordered = append(ordered, endpoint)
		} else {
			failed = append(failed, endpoint)
		}
	}
	return append(ordered, failed...)
}

// moveToFront returns a copy of endpoints that starts with first, which is one of them.
func moveToFront(endpoints []*Endpoint, first *Endpoint) []*Endpoint {
	index := slices.Index(endpoints, first)
	return slices.Concat(endpoints[index:index+1], endpoints[:index], endpoints[index+1:])
}

// latencyAverage is an exponential moving average of successful attempts.
type latencyAverage struct{ nanoseconds atomic.Int64 }

// addSample can lose a concurrent sample, which does not matter to an average.
func (a *latencyAverage) addSample(latency time.Duration) {
	average := a.nanoseconds.Load()
	a.nanoseconds.Store(average + (int64(latency)-average)/8)
}

// getHedgeDelay stays well above the usual latency, so that hedging does not
// double the load on a network that is slow everywhere.
func (a *latencyAverage) getHedgeDelay(minDelay time.Duration) time.Duration {
	return max(minDelay, 3*time.Duration(a.nanoseconds.Load()))
}
