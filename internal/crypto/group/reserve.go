package group

import (
	"context"
	"math/bits"
	"sync"

	"petrel.example/petrel/internal/platform/memorylimit"
)

// minReservedPackCount is the size from which a batch is worth keeping between rounds.
const minReservedPackCount = 256

// reservedBatches holds the idle batches that no garbage collection frees. A proof on eight cores uses 24 at once.
var reservedBatches = make(chan *batch, 24)

// memoryLimitPerBatch keeps the reserved batches, of up to 6 MB each, within a twentieth of the memory limit.
const memoryLimitPerBatch = 128 << 20

var createReservedBatches = sync.OnceFunc(func() {
	for range min(int64(cap(reservedBatches)), memorylimit.GetLimit()/memoryLimitPerBatch) {
		reservedBatches <- &batch{isReserved: true}
	}
})

// ReserveAccumulators takes in advance the page faults of accumulators of about pointCount
// points each. The process keeps that memory. Finished work survives cancellation.
func ReserveAccumulators(ctx context.Context, pointCount int) {
	if countPacks(pointCount) < minReservedPackCount {
		return
	}
	createReservedBatches()
	const recordCount = 32 * (1<<(maxRowLaneWidth-1) + 1)      // 29 windows, in whole packs.
	packCount := 1 << bits.Len(uint(countPacks(pointCount)-1)) // Rounding up saves most reallocations.
	for i := 0; i < cap(reservedBatches) && ctx.Err() == nil; i++ {
		b := acquireBatch(1, packCount)
		if b.isReserved && cap(b.addends) < packCount {
			// Each second call wipes, and so touches, the memory of the first.
			resizeBuffer(&b.addends, packCount)
			resizeBuffer(&b.addends, 0)
			b.records.Resize(recordCount, packElementCount)
			b.records.Resize(0, packElementCount)
		}
		releaseBatch(b)
	}
}

// acquireBatch gives no reserved batch to a wide sum, which would enlarge each of them in turn.
func acquireBatch(columnCount, packCapacity int) *batch {
	if columnCount <= 2 && columnCount*packCapacity >= minReservedPackCount {
		select {
		case b := <-reservedBatches:
			return b
		default:
		}
	}
	return batchPool.Get().(*batch)
}

func releaseBatch(b *batch) {
	if b.isReserved {
		reservedBatches <- b
	} else {
		batchPool.Put(b)
	}
}
