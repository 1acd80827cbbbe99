package admission

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// A pass verifies the submissions that have arrived since the last one. This file decides
// how often passes run, and how the batcher and the receiver share the cores.
const (
	// passSize is the number of submissions after which a pass takes no more.
	passSize = 2048

	// Each batch costs every operator two packets and two signature operations, and each pass as
	// much as a dozen submissions and a sync. So the shortest time between two passes of the batcher
	// grows with the network's load, until busyRate submissions a second. A submission at an
	// idle operator does not wait.
	minBatchInterval = 4 * time.Millisecond
	maxBatchInterval = 20 * time.Millisecond
	busyRate         = 25_000

	// When cores are short, as after an outage, those fixed costs delay batches, and clients add retries.
	// So the interval is also a third of the time beyond usualDeliveryTime that a batch has waited for a quorum.
	usualDeliveryTime       = 200 * time.Millisecond
	deliveryDelayDivisor    = 3
	maxDelayedBatchInterval = 200 * time.Millisecond
)

// passSchedule is safe for concurrent use.
type passSchedule struct {
	// otherWorkerCount is the number of processes that share this operator's load and its quota of batches.
	otherWorkerCount int
	verifiedCount    atomic.Int64 // Since the last sampleRate.
	rate             atomic.Int64 // A moving average of the submissions verified in a second.
	// deliveryDelay is the longest labelRoom.DeliveryDelay of the last pass. Only the batcher uses it.
	deliveryDelay time.Duration
	// waitingPeerCount is the number of peers whose batches did not fit into the last pass.
	waitingPeerCount atomic.Int64
	receivePassEnded chan struct{}
}

// sampleRate is called once in every interval.
func (p *passSchedule) sampleRate(interval time.Duration) {
	rate := p.rate.Load()
	p.rate.Store(rate + (p.verifiedCount.Swap(0)*int64(time.Second/interval)-rate)/4)
}

// getBatchInterval takes the mean number of submissions in a request, since large requests make few batches anyway.
func (p *passSchedule) getBatchInterval(requestSize int) time.Duration {
	workerCount := time.Duration(p.otherWorkerCount + 1)
	loadInterval := maxBatchInterval * workerCount * time.Duration(p.rate.Load()/int64(requestSize)) / busyRate
	return min(max(loadInterval, workerCount*minBatchInterval), maxBatchInterval*max(1, workerCount/4))
}

// getDelayedInterval returns the shortest time between two passes that deliveryDelay permits.
func (p *passSchedule) getDelayedInterval() time.Duration {
	return min((p.deliveryDelay-usualDeliveryTime)/deliveryDelayDivisor, maxDelayedBatchInterval)
}

func (p *passSchedule) getReceiveInterval() time.Duration {
	return max(p.getBatchInterval(1)/4, minBatchInterval/2)
}

func (p *passSchedule) endReceivePass(waitingPeerCount int) {
	p.waitingPeerCount.Store(int64(waitingPeerCount))
	select {
	case p.receivePassEnded <- struct{}{}:
	default:
	}
}

// waitForBatcherShare returns the size of the batcher's next pass. While batches arrive faster
// than this operator verifies them, its own clients get the share of one peer. Clients can go to
// another entry, whereas the round waits for an operator that has fallen behind.
func (p *passSchedule) waitForBatcherShare(ctx context.Context) int {
	peerCount := int(p.waitingPeerCount.Load())
	if peerCount == 0 {
		return passSize
	}
	select {
	case <-p.receivePassEnded:
	case <-ctx.Done():
	}
	return passSize / peerCount
}

// maxWorkerStoringPassCount is small, so that a slow disk or coordinator still gets fewer and larger batches.
const maxWorkerStoringPassCount = 2

// storagePipeline stores the results of passes while the next ones verify.
type storagePipeline struct {
	passes       errgroup.Group
	isConcurrent bool
}

// newStoragePipeline stores at most maxPassCount passes at once. With 0, each is stored before the next starts,
// which keeps the order of a peer's batches and finds every copy in the index.
func newStoragePipeline(maxPassCount int) *storagePipeline {
	p := &storagePipeline{isConcurrent: maxPassCount > 0}
	p.passes.SetLimit(maxPassCount)
	return p
}

func (p *storagePipeline) startPass(store func()) {
	if !p.isConcurrent {
		store()
		return
	}
	p.passes.Go(func() error {
		store()
		return nil
	})
}
