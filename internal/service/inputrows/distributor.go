package inputrows

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

const (
	// updateInterval lets one call carry many small batches.
	updateInterval = 10 * time.Millisecond
	// maxQueuedSize limits the bodies that wait for a slow worker. Later ones stay in the store until the cutoff.
	maxQueuedSize = 64 << 20
	// predictionBits is how many bits of an ID's hash predict its row.
	predictionBits = 24
	// noHolder marks a submission that no worker gets.
	noHolder = pool.MaxWorkerCount
)

// Batch is a stored batch. Nothing may modify its encoded IDs or its body.
type Batch struct {
	Label        uint64
	BodyHash     protocol.Hash
	IDs, Body    []byte
	MaxRoundSize int // That of its label.
}

// Distributor sends the batches that its process has verified to the workers of one layout. It is safe for concurrent use.
type Distributor struct {
	layout     *pool.Layout
	hasChanges chan struct{}
	// sendMutex keeps the updates in order.
	sendMutex sync.Mutex

	queueMutex sync.Mutex
	queued     []Batch
	queuedSize int
	eviction   update
}

// NewDistributor returns a distributor to the workers of layout, which have called StartWorker.
func NewDistributor(layout *pool.Layout) *Distributor {
	return &Distributor{layout: layout, hasChanges: make(chan struct{}, 1)}
}

// Run sends the queued changes until ctx is done.
func (d *Distributor) Run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-d.hasChanges:
			d.Flush(ctx)
			time.Sleep(updateInterval)
		case <-ctx.Done():
		}
	}
}

func (d *Distributor) queueChange(change func()) {
	d.queueMutex.Lock()
	defer d.queueMutex.Unlock()
	change()
	select {
	case d.hasChanges <- struct{}{}:
	default:
	}
}

// AddBatch queues batch without blocking.
func (d *Distributor) AddBatch(batch Batch) {
	d.queueChange(func() {
		if d.queuedSize+len(batch.Body) <= maxQueuedSize && d.layout.Context.Err() == nil {
			d.queued, d.queuedSize = append(d.queued, batch), d.queuedSize+len(batch.Body)
		}
	})
}

// Evict queues the eviction of the labels below publishedRound, and of the batches with bodyHashes.
func (d *Distributor) Evict(publishedRound uint64, bodyHashes []protocol.Hash) {
	d.queueChange(func() {
		if d.layout.Context.Err() == nil {
			d.eviction.PublishedRound = max(d.eviction.PublishedRound, publishedRound)
			d.eviction.EvictedHashes = append(d.eviction.EvictedHashes, bodyHashes...)
		}
	})
}

// Flush returns once the workers have the changes that were queued before. It
// ignores a failure, because OpenList asks them what they have.
func (d *Distributor) Flush(ctx context.Context) {
	d.sendMutex.Lock()
	defer d.sendMutex.Unlock()
	d.queueMutex.Lock()
	batches, eviction := d.queued, d.eviction
	d.queued, d.queuedSize, d.eviction = nil, 0, update{}
	d.queueMutex.Unlock()

	updates, weights := slices.Repeat([]update{eviction}, len(d.layout.Workers)), d.layout.PredictWeights(0)
	for _, batch := range batches {
		parts := []rows{{IDs: batch.IDs, Body: batch.Body}}
		if len(updates) > 1 {
			parts = splitRows(parts[0], predictHolders(weights, batch.IDs), len(updates))
		}
		for holder, part := range parts {
			if change := &updates[holder]; part.countRows() > 0 {
				change.Chunks = append(change.Chunks, chunk{ID: chunkID{BodyHash: batch.BodyHash, Weights: weights}, Label: batch.Label, Rows: part})
				change.MaxRoundSize = batch.MaxRoundSize
			}
		}
	}
	pool.RunTasks(ctx, len(updates), func(ctx context.Context, index int) (pool.Empty, error) {
		if change := updates[index]; len(change.Chunks)+len(change.EvictedHashes) == 0 && change.PublishedRound == 0 {
			return pool.Empty{}, nil
		}
		return updateMethod.Call(ctx, d.layout.Workers[index], updates[index])
	})
}

// predictHolders returns the worker that gets each of encodedIDs.
func predictHolders(weights pool.Weights, encodedIDs []byte) []byte {
	ids, prediction := rows{IDs: encodedIDs}, weights.GetPartition(1<<predictionBits)
	holders := make([]byte, ids.countRows())
	for index := 0; index < len(holders) && prediction.CountRanges() > 1; index++ {
		key := ids.getKey(index)
		holders[index] = byte(prediction.FindOwner(int(binary.BigEndian.Uint32(key[:]) >> (32 - predictionBits))))
	}
	return holders
}

// splitRows returns a copy of the submissions of each of workerCount holders.
func splitRows(whole rows, holders []byte, workerCount int) []rows {
	var counts [noHolder + 1]int
	for _, holder := range holders {
		counts[holder]++
	}
	parts := make([]rows, workerCount)
	for holder := range parts {
		parts[holder] = newRows(counts[holder])
	}
	for index, holder := range holders {
		if holder != noHolder {
			parts[holder].appendRow(whole, index)
		}
	}
	return parts
}
