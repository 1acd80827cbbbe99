package parallel

import (
	"context"
	"sync"
	"time"
)

type workerLimitKey struct{}

// WithWorkerLimit returns a context whose loops use at most getLimit() workers, and
// at least one. A loop calls getLimit between tasks, and periodically once a worker has paused.
func WithWorkerLimit(ctx context.Context, getLimit func() int) context.Context {
	return context.WithValue(ctx, workerLimitKey{}, getLimit)
}

// workerLimitInterval is the period at which a loop with paused workers calls getLimit.
const workerLimitInterval = 5 * time.Millisecond

// workerLimiter pauses the workers of one loop. One goroutine polls the limit for all of them,
// because waking a worker that is locked to its thread takes several context switches.
type workerLimiter struct {
	getLimit         func() int
	firstWorkerEnded <-chan struct{} // No task is left once it is closed.
	resumeSignals    []chan struct{} // By worker.
	startPolling     sync.Once
}

// newWorkerLimiter returns nil unless ctx has a worker limit.
func newWorkerLimiter(ctx context.Context, workerCount int, firstWorkerEnded <-chan struct{}) *workerLimiter {
	getLimit, isSet := ctx.Value(workerLimitKey{}).(func() int)
	if !isSet {
		return nil
	}
	limiter := &workerLimiter{getLimit: getLimit, firstWorkerEnded: firstWorkerEnded}
	for range workerCount {
		limiter.resumeSignals = append(limiter.resumeSignals, make(chan struct{}))
	}
	return limiter
}

// waitForLimit returns once worker is below the limit, or no task is left.
func (l *workerLimiter) waitForLimit(worker int) {
	if worker < l.getLimit() {
		return
	}
	l.startPolling.Do(func() { go l.resumeWorkers() })
	select {
	case <-l.resumeSignals[worker]:
	case <-l.firstWorkerEnded:
	}
}

// resumeWorkers signals the paused workers that are below the limit, until no task is left.
func (l *workerLimiter) resumeWorkers() {
	for ticks := time.Tick(workerLimitInterval); ; {
		select {
		case <-ticks:
		case <-l.firstWorkerEnded:
			return
		}
		for worker := range min(l.getLimit(), len(l.resumeSignals)) {
			select {
			case l.resumeSignals[worker] <- struct{}{}:
			default:
			}
		}
	}
}
