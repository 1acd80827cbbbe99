package admission

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxAckRequestCount limits the collections of acks that copies keep open at once. Each costs every
// operator's event loop a signature, and this one's a quorum of verifications, ahead of heartbeats.
const maxAckRequestCount = 128

// ackRequest asks for the acks of batch on behalf of the Submit call with ctx.
type ackRequest struct {
	ctx   context.Context
	batch *indexedBatch
}

// queueAckRequests asks for the acks of those batches of waiting that have no recent collection.
// The caller repeats it, so it stops at a full queue.
func (s *Service) queueAckRequests(ctx context.Context, waiting []*candidate) {
	class := requestClass{s.identifyClient(ctx), len(waiting) > 1}
	for i, c := range waiting {
		batch := c.entry.batch
		if last := batch.ackRequestTime.Load(); i > 0 && batch == waiting[i-1].entry.batch || last != nil && time.Since(*last) < minAckRequestInterval {
			continue
		}
		// With this weight, a class gets one request on each of its turns.
		if !s.ackRequests.pushItem(class, ackRequest{ctx, batch}, quantum, quantum*maxQueuedCount) {
			return
		}
	}
}

// runAckRequester starts the queued collections as earlier ones end. One that is incomplete
// after rebatchDelay stops counting, so batches that get no acks cannot block the others.
func (s *Service) runAckRequester() {
	var collections errgroup.Group
	collections.SetLimit(maxAckRequestCount)
	defer collections.Wait()
	for s.ctx.Err() == nil {
		for _, queued := range s.ackRequests.waitForItems(s.ctx, quantum) {
			if queued.ctx.Err() != nil || queued.batch.isAcked() {
				continue
			}
			if s.requestAcks(queued.batch) {
				collections.Go(func() error {
					select {
					case <-queued.batch.hasAcks:
					case <-time.After(rebatchDelay):
					case <-s.getStopSignal():
					}
					return nil
				})
			}
		}
	}
}
