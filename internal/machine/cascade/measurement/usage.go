package measurement

import "time"

// These are the time constants of the moving averages.
const (
	syncDelayPeriod   = 2 * time.Second
	receiveRatePeriod = 250 * time.Millisecond
	rowRatePeriod     = time.Second
)

// maxIdleRowRate is the number of submissions a second above which intake distorts a measurement.
const maxIdleRowRate = 25_000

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
	rowCount    int     // Of the open round.
	rowRate     float64 // The growth of rowCount in a second.
}

// ObserveUsage must be called before each tick.
func (m *Meter) ObserveUsage(usage Usage) {
	u := &m.usage
	elapsed, receivedSize := m.env.Monotonic-u.sampledAt, float64(usage.ReceivedSize-u.ReceivedSize)
	u.receiveRate = (u.receiveRate*receiveRatePeriod.Seconds() + receivedSize) / (receiveRatePeriod + elapsed).Seconds()
	addedRowCount := float64(max(m.schedule.openRowCount-u.rowCount, 0))
	u.rowRate = (u.rowRate*rowRatePeriod.Seconds() + addedRowCount) / (rowRatePeriod + elapsed).Seconds()
	u.rowCount = m.schedule.openRowCount
	weight := min(float64(elapsed)/float64(syncDelayPeriod), 1)
	u.syncDelay += time.Duration(weight * float64(usage.SyncTime-u.syncDelay))
	u.Usage, u.sampledAt = usage, m.env.Monotonic
}

// isIntakeBusy reports whether submissions arrive too fast for a fair measurement. That load ends at the cutoff,
// so a measurement beside it can clear an operator, but cannot find one slow.
func (u *usageMonitor) isIntakeBusy() bool { return u.rowRate > maxIdleRowRate }
