package inputrows

import (
	"context"
	"io/fs"
	"slices"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// fixture is a pool in one process, without a store.
type fixture struct {
	t           *testing.T
	networkID   protocol.Hash
	distributor *Distributor
	workers     []*Worker
	// holders has the worker whose disk has a body, by its hash.
	holders map[protocol.Hash]int
	// movedRowCount is the number of rows that workers have read from each other.
	movedRowCount atomic.Int64
}

func newFixture(t *testing.T, networkID protocol.Hash, workerCount int) *fixture {
	coordinator, layouts := pool.NewLocalLayouts(t.Context(), slices.Repeat([]pool.Endpoint{{Weight: 1}}, workerCount)...)
	f := &fixture{t: t, networkID: networkID, distributor: NewDistributor(coordinator)}
	for _, layout := range layouts {
		worker := StartWorker(layout)
		t.Cleanup(worker.Close)
		readMethod.Handle(layout.Mux, func(ctx context.Context, request readRequest) (rows, error) {
			f.movedRowCount.Add(int64(len(request.Locations) / locationSize))
			return worker.readRows(ctx, request)
		})
		f.workers = append(f.workers, worker)
	}
	return f
}

func (f *fixture) addBatch(submissions []*protocol.Submission) Batch {
	body := roundrecord.JoinSubmissions(submissions)
	batch := Batch{Label: submissions[0].Label(), BodyHash: contenthash.Sum(body), Body: body}
	batch.IDs = roundrecord.EncodeIDs(roundrecord.ComputeIDs(f.networkID, submissions))
	f.distributor.AddBatch(batch)
	f.distributor.Flush(f.t.Context())
	return batch
}

// openList returns the ranges of the distinct submissions of batches, and their IDs.
func (f *fixture) openList(round uint64, batches ...Batch) (lists []*List, ids []protocol.SubmissionID) {
	set := InputSet{Round: round, ReadBodies: func(_ context.Context, batches []int, _ func(int, []byte) error) error {
		if len(batches) > 0 {
			return fs.ErrNotExist
		}
		return nil
	}}
	set.NetworkID, set.FindHolder = f.networkID, func(batch int) (*pool.Layout, int) {
		if holder, isStored := f.holders[batches[batch].BodyHash]; isStored {
			return f.distributor.layout, holder
		}
		return nil, 0
	}
	for _, batch := range batches {
		ids = append(ids, cryptotest.Must(roundrecord.DecodeIDs(batch.IDs))...)
	}
	slices.SortFunc(ids, protocol.SubmissionID.Compare)
	ids = slices.Compact(ids)
	isTaken := make([]bool, len(ids))
	for _, batch := range batches {
		var batchRows []int32
		for _, id := range cryptotest.Must(roundrecord.DecodeIDs(batch.IDs)) {
			row, _ := slices.BinarySearchFunc(ids, id, protocol.SubmissionID.Compare)
			if batchRows = append(batchRows, int32(row)); isTaken[row] {
				batchRows[len(batchRows)-1] = NoRow
			}
			isTaken[row] = true
		}
		set.Batches = append(set.Batches, protocol.BatchHeader{Label: batch.Label, Body: batch.BodyHash})
		set.IDs, set.Rows = append(set.IDs, batch.IDs), append(set.Rows, batchRows)
	}
	set.RowCount = len(ids)
	id := cryptotest.Must(f.distributor.OpenList(f.t.Context(), set))
	defer f.distributor.CloseList(id)
	for index := range f.distributor.layout.FixWeights(round, len(ids)).GetPartition(len(ids)).CountRanges() {
		lists = append(lists, cryptotest.Must(f.workers[index].FindList(id)))
	}
	return lists, ids
}

// sumPending sums what the workers have of label, however little it is.
func (f *fixture) sumPending(label uint64) (summed []summedChunk) {
	for _, worker := range f.workers {
		worker.sums.mutex.Lock()
		sum := worker.sums.byLabel[label]
		worker.sums.mutex.Unlock()
		worker.sums.sumChunks(f.t.Context(), sum)
		sum.mutex.Lock()
		summed = append(summed, sum.summed...)
		sum.mutex.Unlock()
	}
	return summed
}
