package operator

import "time"

const (
	// busyRequestCount is the number of requests in progress that about 4,000 a second cause across regions.
	busyRequestCount = 500
	// busyHoldTime keeps a varying load from changing the mode often, since each change pauses the process.
	busyHoldTime = time.Second
)

// requestLoad decides when the operator uses parallel.SetServingMode.
type requestLoad struct{ busyUntil time.Time }

// shouldPreferRequests is false while a round is running, so that no client can take its workers away.
func (l *requestLoad) shouldPreferRequests(now time.Time, runningRequestCount int, isRoundRunning bool) bool {
	if runningRequestCount >= busyRequestCount {
		l.busyUntil = now.Add(busyHoldTime)
	}
	return now.Before(l.busyUntil) && !isRoundRunning
}
