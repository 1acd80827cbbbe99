package parallel

import (
	"context"
	"runtime"
	"sync/atomic"
)

// processorMultiplier leaves idle processors while three loops run at once.
const processorMultiplier = 4

// AddProcessors raises GOMAXPROCS above the number of workers. A goroutine that
// serves I/O then gets a thread at once, and the system's scheduler runs that
// thread ahead of the workers. Go's own would queue it for 10 ms behind each.
func AddProcessors() {
	hasAddedProcessors.Store(true)
	runtime.GOMAXPROCS(processorMultiplier * getCoreCount())
}

var hasAddedProcessors atomic.Bool

// BackgroundNiceness is the nice value of work that is done ahead of its use.
const BackgroundNiceness = 9

type nicenessKey struct{}

// WithNiceness returns a context whose loops run on threads with the given
// positive nice value. It lowers their priority only on Linux.
func WithNiceness(ctx context.Context, niceness int) context.Context {
	return context.WithValue(ctx, nicenessKey{}, niceness)
}

type busyCountKey struct{}

// WithBusyCount returns a context whose loops add their running tasks to busyCount.
func WithBusyCount(ctx context.Context, busyCount *atomic.Int64) context.Context {
	return context.WithValue(ctx, busyCountKey{}, busyCount)
}

func countRunningCalls(run func(worker, index int) error, count *atomic.Int64) func(worker, index int) error {
	return func(worker, index int) error {
		count.Add(1)
		defer count.Add(-1)
		return run(worker, index)
	}
}
