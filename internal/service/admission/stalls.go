package admission

import (
	"sync/atomic"
	"time"
)

const (
	// stallLifetime is the time in which a remembered stall shrinks by a factor of e.
	stallLifetime = 15 * time.Minute
	// maxStallDuration separates stalls from pauses of the process, which no margin could cover.
	maxStallDuration = time.Second
)

// stallMeter remembers the longest recent time in which this process did not run. On shared cores, a garbage
// collection can wait that long for a thread of low priority. journal/worker-loss.md has the measurements.
type stallMeter struct {
	lastTickTime time.Time    // Used only by addTick.
	peak         atomic.Int64 // A time.Duration.
}

// addTick must be called every loadCheckInterval, by one goroutine.
func (m *stallMeter) addTick(now time.Time) {
	peak := time.Duration(m.peak.Load())
	peak -= peak / (stallLifetime / loadCheckInterval)
	if stall := now.Sub(m.lastTickTime) - loadCheckInterval; stall > maxTimeoutLag && stall < maxStallDuration {
		peak = max(peak, stall)
	}
	m.lastTickTime = now
	m.peak.Store(int64(peak))
}

// limitExtension shortens the extension of a reply timeout, so that the reply is in time after another such stall.
func (m *stallMeter) limitExtension(extension time.Duration) time.Duration {
	return max(extension-time.Duration(m.peak.Load()), 0)
}
