package admission

import (
	"runtime"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
)

// deliveryTime is how long a batch counts as in transit while its label lacks cover,
// and so gets no acks.
const deliveryTime = 200 * time.Millisecond

// pacedLane is this process's lane of one label.
type pacedLane struct {
	*intake.Lane
	// inTransitCount is the number of its submissions that other entries may not have counted yet.
	inTransitCount atomic.Int64
}

// getTransitCapacity returns how many submissions lane may add now. An entry stops at
// max_round_size of the IDs that it knows, so the label exceeds that by what the others
// have in transit. The limit makes that half of max_round_size, which leaves the other
// half for an entry that lags the quorum.
func (b *batcher) getTransitCapacity(current conditions, label uint64) int {
	if _, batchCount := b.index.countOwn(label); batchCount >= current.window.GetPacedBatchCount(label, current.now) {
		return 0
	}
	limit := max(1, current.window.Configuration.Settings(label).MaxRoundSize/(2*b.config.Network.OperatorCount()))
	return max(0, limit-int(b.openLane(label).inTransitCount.Load()))
}

func (b *batcher) openLane(label uint64) *pacedLane {
	if b.lanes[label] == nil {
		b.lanes[label] = &pacedLane{Lane: intake.NewLane(label, b.config.Self, b.laneID)}
	}
	return b.lanes[label]
}

// trackAcks counts batch as unacked and in transit, and keeps its tree, until it has acks.
func (b *batcher) trackAcks(current conditions, batch *indexedBatch, tree *roundrecord.Tree) {
	label, count := batch.tip.Label, int64(batch.header.Count)
	lane, transitTimeout := b.openLane(label), intake.AckTimeout
	if coverCount, minCount := current.window.GetCover(label); coverCount+int(count) < minCount {
		transitTimeout = deliveryTime
	}
	waitForAcks := func(timeout time.Duration) {
		select {
		case <-batch.hasAcks:
		case <-time.After(timeout):
		case <-b.ctx.Done():
		}
	}
	lane.inTransitCount.Add(count)
	b.unackedCount.Add(count)
	b.workers.Go(func() {
		waitForAcks(transitTimeout)
		lane.inTransitCount.Add(-count)
		waitForAcks(intake.AckTimeout - transitTimeout)
		b.unackedCount.Add(-count)
		runtime.KeepAlive(tree)
	})
}
