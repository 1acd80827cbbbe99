package measurement

import "time"

// These are the time constants of the moving averages.
const (
	syncDelayPeriod   = 2 * time.Second
	receiveRatePeriod = 250 * time.Millisecond
)

// Usage is a sample of the shell's counters.
type Usage struct {
	// SentSize and ReceivedSize are the bytes exchanged with all peers since the process started.
	SentSize, ReceivedSize uint64
	// BusyTime is the CPU time of the process, divided by the number of its cores.
	BusyTime time.Duration
	// SyncTime is the age of the running sync of the store, or 0.
	SyncTime time.Duration
}

// usageMonitor holds the latest Usage, and moving averages.
type usageMonitor struct {
	Usage
	sampledAt   time.Duration // A value of Env.Monotonic.
	syncDelay   time.Duration
	receiveRate float64 // In bytes a second.
}

// ObserveUsage must be called before each tick.
func (m *Meter) ObserveUsage(usage Usage) {
	u := &m.usage
	elapsed, receivedSize := m.env.Monotonic-u.sampledAt, float64(usage.ReceivedSize-u.ReceivedSize)
	u.receiveRate = (u.receiveRate*receiveRatePeriod.Seconds() + receivedSize) / (receiveRatePeriod + elapsed).Seconds()
	weight := min(float64(elapsed)/float64(syncDelayPeriod), 1)
	u.syncDelay += time.Duration(weight * float64(usage.SyncTime-u.syncDelay))
	u.Usage, u.sampledAt = usage, m.env.Monotonic
}
