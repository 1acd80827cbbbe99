// Package runclock measures the time during which the process has run. Its timeouts do not
// expire because the process was paused, as by SIGSTOP or the migration of its machine.
package runclock

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	checkInterval = 100 * time.Millisecond
	// maxCheckGap is the longest time between two checks that counts as running time.
	maxCheckGap = 500 * time.Millisecond
)

// Clock advances only while Run does. It is safe for concurrent use.
type Clock struct{ lastCheck atomic.Pointer[check] }

type check struct {
	time        time.Time
	runningTime time.Duration
}

func (c *check) getRunningTime(now time.Time) time.Duration {
	return c.runningTime + min(now.Sub(c.time), maxCheckGap)
}

// New returns a clock at 0.
func New() *Clock {
	c := new(Clock)
	c.lastCheck.Store(&check{time: time.Now()})
	return c
}

// Run advances the clock until ctx is done. It needs a goroutine that nothing else can block.
func (c *Clock) Run(ctx context.Context) error {
	ticks := time.Tick(checkInterval)
	for {
		now := time.Now()
		c.lastCheck.Store(&check{now, c.lastCheck.Load().getRunningTime(now)})
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticks:
		}
	}
}

// Now returns the running time since New.
func (c *Clock) Now() time.Duration { return c.lastCheck.Load().getRunningTime(time.Now()) }

// Stopwatch measures running time. It is safe for concurrent use.
type Stopwatch struct {
	clock *Clock
	start atomic.Pointer[time.Duration] // Nil while it is stopped.
}

// NewStopwatch returns a stopped Stopwatch.
func (c *Clock) NewStopwatch() *Stopwatch { return &Stopwatch{clock: c} }

// Restart measures from now on.
func (s *Stopwatch) Restart() { s.start.Store(new(s.clock.Now())) }

// Stop makes GetElapsed return 0 until the next Restart.
func (s *Stopwatch) Stop() { s.start.Store(nil) }

// GetElapsed returns the running time since Restart.
func (s *Stopwatch) GetElapsed() time.Duration {
	if start := s.start.Load(); start != nil {
		return max(0, s.clock.Now()-*start)
	}
	return 0
}
