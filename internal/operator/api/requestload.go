package api

import (
	"context"
	"time"

	"petrel.example/petrel/internal/platform/parallel"
)

const (
	// busyRequestCount is the number of requests in progress that about 2,500 a second cause across regions.
	busyRequestCount = 500
	// busyHoldTime keeps a varying load from changing the mode often, since each change pauses the process.
	busyHoldTime      = time.Second
	loadCheckInterval = 20 * time.Millisecond
	// A request that waits in the run queue for over maxRunQueueDelay shows that the cores are saturated.
	maxRunQueueDelay = 10 * time.Millisecond
)

// requestLoad decides when the process uses parallel.SetServingMode.
type requestLoad struct{ busyUntil time.Time }

// shouldPreferRequests is false while a round is running, so that no client can take its workers away.
func (l *requestLoad) shouldPreferRequests(now time.Time, runningRequestCount int, isRoundRunning func() bool) bool {
	if runningRequestCount >= busyRequestCount {
		l.busyUntil = now.Add(busyHoldTime)
	}
	return now.Before(l.busyUntil) && !isRoundRunning()
}

// followRequestLoad sets the serving mode until ctx is done.
func (s *Server) followRequestLoad(ctx context.Context) {
	defer parallel.SetServingMode(false)
	var load requestLoad
	for ticks := time.Tick(loadCheckInterval); ctx.Err() == nil; <-ticks {
		parallel.SetServingMode(load.shouldPreferRequests(time.Now(), int(s.submitCallCount.Load()), s.isMixing))
	}
}

// waitForProcessor passes the request of ctx through the run queue, and pauses background work if that is slow.
func (s *Server) waitForProcessor(ctx context.Context) error {
	startTime := time.Now()
	err := s.runQueue.YieldProcessor(ctx, GetClientKey(ctx))
	if time.Since(startTime) > maxRunQueueDelay {
		parallel.PauseBackgroundLoops()
	}
	return err
}
