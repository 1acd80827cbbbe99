package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// countFreeSlots acquires slots until acquireSlot blocks, and then releases them. It requires synctest.
func countFreeSlots(window *batchWindow) int {
	var acquiredCount atomic.Int64
	release := make(chan struct{})
	for range window.maxSize + 1 {
		go func() {
			defer window.acquireSlot()()
			acquiredCount.Add(1)
			<-release
		}()
	}
	synctest.Wait()
	freeCount := int(acquiredCount.Load())
	close(release)
	synctest.Wait()
	return freeCount
}

func TestBatchWindowFollowsLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxSize = minWindowSize + 3
		window := newBatchWindow(1, maxSize)
		for _, step := range []struct {
			latency                    time.Duration
			requestCount, expectedSize int
		}{
			{time.Second, minWindowSize - 2, minWindowSize},
			{time.Second, 10, maxSize},
			{2 * time.Second, 10, minWindowSize},
			{7 * time.Second, 10, 1},
			{2 * time.Second, 20, minWindowSize},
		} {
			for range step.requestCount {
				releaseSlot := window.acquireSlot()
				window.recordRequest(batchSize, step.latency, nil)
				releaseSlot()
			}
			if freeCount := countFreeSlots(window); freeCount != step.expectedSize {
				t.Errorf("%d slots at latency %v, expected %d", freeCount, step.latency, step.expectedSize)
			}
		}
	})
}
