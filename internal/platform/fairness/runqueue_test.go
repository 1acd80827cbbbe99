package fairness

import (
	"context"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"testing"
)

func TestBusyClientLeavesTheRunQueueShort(t *testing.T) {
	const goroutineCount = 5000
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	limiter, samples := NewRunQueueLimiter(), []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	var started, goroutines sync.WaitGroup
	var passCount atomic.Int64
	started.Add(goroutineCount)
	for range goroutineCount {
		goroutines.Go(func() {
			started.Done()
			started.Wait()
			for limiter.YieldProcessor(ctx, "client") == nil {
				if passCount.Add(1) == 100*goroutineCount {
					metrics.Read(samples)
					cancel()
				}
			}
		})
	}
	goroutines.Wait()
	if count := samples[0].Value.Uint64(); count > goroutineCount/2 {
		t.Errorf("%d of %d goroutines were runnable", count, goroutineCount)
	}
}
