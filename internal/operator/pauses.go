package operator

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	pauseCheckInterval = 100 * time.Millisecond
	// maxPauseCheckGap is the longest time between two checks that counts as running time.
	maxPauseCheckGap = 500 * time.Millisecond
)

// runPauseChecks keeps pauses of the process out of the timers of hasExceeded. The event
// loop cannot do that, because a disk that hangs stops it too.
func (n *node) runPauseChecks(ctx context.Context) error {
	ticks := time.Tick(pauseCheckInterval)
	for {
		n.deductPause(time.Now())
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticks:
		}
	}
}

// deductPause moves the start of each running timer past the pause that has ended at now, if any.
func (n *node) deductPause(now time.Time) {
	pause := n.measurePause(now)
	for _, timer := range []*atomic.Pointer[time.Time]{&n.syncStart, &n.probeStart, &n.progressTime} {
		if start := timer.Load(); start != nil && pause > 0 {
			timer.CompareAndSwap(start, new(start.Add(min(pause, now.Sub(*start)))))
		}
	}
	n.pauseCheckTime.Store(&now)
}

// measurePause returns the part of the time until now that deductPause has yet to deduct.
func (n *node) measurePause(now time.Time) time.Duration {
	if checkTime := n.pauseCheckTime.Load(); checkTime != nil {
		return max(0, now.Sub(*checkTime)-maxPauseCheckGap)
	}
	return 0
}

// hasExceeded reports whether the process has run for more than timeout since start, which may hold nil.
func (n *node) hasExceeded(start *atomic.Pointer[time.Time], timeout time.Duration) bool {
	now := time.Now()
	pause := n.measurePause(now) // Before start is loaded, so that a concurrent deductPause cannot hide the pause.
	startTime := start.Load()
	return startTime != nil && now.Sub(*startTime)-pause > timeout
}
