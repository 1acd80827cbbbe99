package client

import (
	"sync"
	"time"
)

// targetBatchLatency separates a round trip across regions from queueing at the operators.
const targetBatchLatency = 1500 * time.Millisecond

// batchWindow limits the batches in flight. A fixed limit either caps the rate at
// limit/latency on fast operators or overloads slow ones, so it grows by one with
// each batch that ends within targetBatchLatency and shrinks with each other one.
type batchWindow struct {
	freeSlots chan struct{} // Its capacity is the maximum size.

	mutex         sync.Mutex
	size, minSize int
}

func newBatchWindow(minSize, maxSize int) *batchWindow {
	w := &batchWindow{freeSlots: make(chan struct{}, max(minSize, maxSize)), size: minSize, minSize: minSize}
	for range minSize {
		w.freeSlots <- struct{}{}
	}
	return w
}

// acquireSlot waits until a batch may start.
func (w *batchWindow) acquireSlot() (releaseSlot func()) {
	<-w.freeSlots
	start := time.Now()
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		size := max(w.size-1, w.minSize)
		if time.Since(start) < targetBatchLatency {
			size = min(w.size+1, cap(w.freeSlots))
		}
		for range 1 + size - w.size {
			w.freeSlots <- struct{}{}
		}
		w.size = size
	}
}
