package parallel

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestWorkerLimitLeavesNoTaskOut(t *testing.T) {
	const taskCount = 1000
	for limit := range 3 {
		var runCount atomic.Int64
		err := For(WithWorkerLimit(t.Context(), func() int { return limit }), taskCount, func(worker, _ int) error {
			if runtime.Gosched(); worker >= max(limit, 1) {
				return fmt.Errorf("worker %d ran", worker)
			}
			runCount.Add(1)
			return nil
		})
		if err != nil || runCount.Load() != taskCount {
			t.Errorf("limit %d: error %v after %d of %d tasks", limit, err, runCount.Load(), taskCount)
		}
	}
}

func TestPausedWorkerResumesWhenTheLimitRises(t *testing.T) {
	if CountWorkers(2) < 2 {
		t.Skip("needs two cores")
	}
	var limit, callCount atomic.Int64
	getLimit := func() int {
		if callCount.Add(1) > 2 {
			limit.Store(2)
		}
		return int(limit.Load())
	}
	var bothRunning sync.WaitGroup
	bothRunning.Add(2)
	err := For(WithWorkerLimit(t.Context(), getLimit), 2, func(int, int) error {
		bothRunning.Done()
		bothRunning.Wait()
		return nil
	})
	if err != nil || callCount.Load() < 3 {
		t.Errorf("error %v after %d calls of getLimit, expected at least 3", err, callCount.Load())
	}
}
