package api

import (
	"context"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/parallel"
)

const (
	// busyRequestCount is the number of requests in progress that about 2,500 a second cause across regions.
	busyRequestCount = 500
	// Few large requests can saturate a process too. So the submissions of one that has taken
	// over slowRequestTime, after which clients hedge, each count as a request in the next check.
	slowRequestTime = 400 * time.Millisecond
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
		requestCount := int(s.submitCallCount.Load() + s.slowSubmissionCount.Swap(0))
		parallel.SetServingMode(load.shouldPreferRequests(time.Now(), requestCount, s.isMixing))
	}
}

// submitAndCount calls the backend, and counts the call for followRequestLoad.
func (s *Server) submitAndCount(ctx context.Context, submissions [][]byte) []wire.SubmitResult {
	s.submitCallCount.Add(1)
	defer s.submitCallCount.Add(-1)
	startTime := time.Now()
	results := s.submit(ctx, submissions)
	if time.Since(startTime) > slowRequestTime {
		s.slowSubmissionCount.Add(int64(len(submissions)))
	}
	return results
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
