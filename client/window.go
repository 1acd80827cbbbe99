package client

import (
	"sync"
	"time"

	"petrel.example/petrel/internal/fetch"
)

const (
	// targetBatchLatency separates a round trip across regions from queueing at the operators.
	targetBatchLatency = 1500 * time.Millisecond
	// An operator answers within maxAnswerLatency of receiving a request, so a latency
	// above congestedLatency is mostly that of the client's link.
	maxAnswerLatency = 3 * time.Second
	congestedLatency = 6 * time.Second
	// minRequestSize is the fewest submissions into which a batch is split.
	minRequestSize = 16
)

// batchWindow limits the batches in flight, and the submissions in one request. A fixed limit
// either caps the rate at limit/latency on fast operators, or overloads slow ones or the client's link.
// It grows by one with each fast request, so it doubles with each round trip. Slow operators
// reduce it to minWindowSize, and only a congested link below that.
type batchWindow struct {
	mutex                  sync.Mutex
	hasChanged             sync.Cond
	size, minSize, maxSize int
	usedCount, requestSize int
	isFast                 bool // The last request was a whole batch, and ended within targetBatchLatency.
}

// newBatchWindow returns a window for a network in which no batch gets a receipt
// before its label has minRoundSize submissions.
func newBatchWindow(minRoundSize, maxSize int) *batchWindow {
	minSize := 1 + minRoundSize/batchSize
	w := &batchWindow{size: minSize + 1, minSize: minSize,
		maxSize: max(maxSize, minWindowSize+2*minRoundSize/batchSize), requestSize: batchSize}
	w.hasChanged.L = &w.mutex
	return w
}

// acquireSlot waits until a batch may start.
func (w *batchWindow) acquireSlot() (releaseSlot func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.usedCount >= w.size {
		w.hasChanged.Wait()
	}
	w.usedCount++
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.usedCount--
		w.hasChanged.Signal()
	}
}

func (w *batchWindow) getLinkState() (requestSize int, isFast bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.requestSize, w.isFast
}

// recordRequest adapts the window to a request with submissionCount submissions that ended with err.
func (w *batchWindow) recordRequest(submissionCount int, latency time.Duration, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer w.hasChanged.Signal()
	isAccepted := err == nil || GetAwaitingProblem(err) != nil
	switch {
	case latency > congestedLatency:
		w.size, w.isFast = max(w.size/2, w.minSize), false
		w.requestSize = min(w.requestSize,
			max(int(time.Duration(submissionCount)*maxAnswerLatency/latency), minRequestSize))
	case isAccepted && latency < maxAnswerLatency && w.requestSize < batchSize:
		w.requestSize = min(w.requestSize+submissionCount/2, batchSize)
	case isAccepted && (err != nil || latency < targetBatchLatency ||
		(latency < maxAnswerLatency && w.size < minWindowSize)):
		w.size, w.isFast = min(w.size+1, w.maxSize), latency < targetBatchLatency && submissionCount == batchSize
	case w.size > max(minWindowSize, w.minSize) && !fetch.IsOperatorFault(err):
		w.size--
	}
}
