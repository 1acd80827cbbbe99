package parallel

import (
	"fmt"
	"runtime"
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
