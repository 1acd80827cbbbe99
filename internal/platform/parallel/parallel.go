// Package parallel runs the iterations of a CPU-bound loop on all cores.
package parallel

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

// CountWorkers returns the number of goroutines that For uses for taskCount
// tasks. It is at least 1, and is the same for the life of the process.
func CountWorkers(taskCount int) int {
	return max(1, min(taskCount, getCoreCount()))
}

// getCoreCount is read once, because the runtime may change GOMAXPROCS between
// a caller's CountWorkers and its For.
var getCoreCount = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

// For calls run for every index in [0, taskCount), starting the calls in
// ascending order. worker is in [0, CountWorkers(taskCount)), and calls with
// the same worker never overlap, so it can index reusable buffers.
//
// No call starts after one has failed or ctx is done. For waits for the running
// calls and returns the error of the lowest index, so the result does not
// depend on scheduling.
func For(ctx context.Context, taskCount int, run func(worker, index int) error) error {
	var (
		nextIndex   atomic.Int64
		mutex       sync.Mutex
		failedIndex = taskCount
		failure     error
		workers     sync.WaitGroup
	)
	niceness, _ := ctx.Value(nicenessKey{}).(int)
	if busyCount, isSet := ctx.Value(busyCountKey{}).(*atomic.Int64); isSet {
		run = countRunningCalls(run, busyCount)
	}
	firstWorkerEnded := make(chan struct{})
	limiter := newWorkerLimiter(ctx, CountWorkers(taskCount), firstWorkerEnded)
	runWorker := func(worker int) {
		if worker == 0 {
			defer close(firstWorkerEnded)
		}
		for {
			if worker > 0 && limiter != nil && int(nextIndex.Load()) < taskCount {
				limiter.waitForLimit(worker)
			}
			if niceness >= BackgroundNiceness && int(nextIndex.Load()) < taskCount {
				waitWhileServing(worker, firstWorkerEnded)
			}
			index := int(nextIndex.Add(1) - 1)
			if index >= taskCount {
				return
			}
			err := ctx.Err()
			if err == nil {
				err = run(worker, index)
			}
			if err != nil {
				nextIndex.Store(int64(taskCount))
				mutex.Lock()
				if index < failedIndex {
					failedIndex, failure = index, err
				}
				mutex.Unlock()
			}
		}
	}
	for worker := CountWorkers(taskCount) - 1; worker >= 0; worker-- {
		switch {
		case niceness > 0:
			workers.Add(1)
			startWithNiceness(niceness, func() { runWorker(worker); workers.Done() })
		case worker > 0:
			workers.Go(func() { runWorker(worker) })
		default:
			runWorker(worker)
		}
	}
	workers.Wait()
	return failure
}

// CountBlocks returns the number of blocks of blockSize that cover itemCount.
func CountBlocks(itemCount, blockSize int) int {
	return (itemCount + blockSize - 1) / blockSize
}

// ForBlocks is For over the ranges [start, end) that split [0, itemCount) into
// blocks of blockSize. Only the last block may be shorter.
func ForBlocks(ctx context.Context, itemCount, blockSize int, run func(worker, start, end int) error) error {
	return For(ctx, CountBlocks(itemCount, blockSize), func(worker, block int) error {
		start := block * blockSize
		return run(worker, start, min(start+blockSize, itemCount))
	})
}
