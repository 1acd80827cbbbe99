package inputrows

import (
	"math/rand/v2"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/protocol"
)

// drawBatches returns count submissions of random bytes. This package checks no proofs.
func drawBatches(label byte, count int) [][]*protocol.Submission {
	body := make([]byte, count*protocol.SubmissionSize)
	rand.NewChaCha8([32]byte{label}).Read(body)
	submissions := cryptotest.Must(roundrecord.SplitSubmissions(body))
	for _, submission := range submissions {
		copy(submission[:], []byte{1, 8: label})
	}
	return slices.Collect(slices.Chunk(submissions, 500))
}

func (f *fixture) addRandomBatches(label byte, count int) (batches []Batch) {
	for _, batch := range drawBatches(label, count) {
		batches = append(batches, f.addBatch(batch))
	}
	return batches
}

func (f *fixture) requireRows(lists []*List, ids []protocol.SubmissionID) {
	for _, list := range lists {
		for position := range list.positions {
			if row := list.numbering.GetRow(position); list.getSubmission(position).ID(f.networkID) != ids[row] {
				f.t.Fatalf("row %d has another submission", row)
			}
		}
	}
}

// The coordinator of the fixture fails to read any body.
func TestHoldersSendEvictedRowsToTheirOwners(t *testing.T) {
	f := newFixture(t, protocol.Hash{1}, 3)
	batches := f.addRandomBatches(1, 32_000)
	f.holders = map[protocol.Hash]int{}
	var holders []*batchstore.Holder
	for _, worker := range f.workers {
		disk := cryptotest.Must(batchstore.OpenDisk(t.TempDir(), func(err error) { t.Error(err) }))
		defer disk.Close()
		holders = append(holders, batchstore.StartHolder(worker.layout, disk, nil))
	}
	for index, batch := range batches[10:] {
		body := batchstore.Body{Key: batchstore.Key{Label: batch.Label, BodyHash: batch.BodyHash}, Data: batch.Body}
		cryptotest.Must(holders[index%3].StoreBodies(t.Context(), []batchstore.Body{body}))
		f.holders[batch.BodyHash] = index % 3
		f.distributor.Evict(0, []protocol.Hash{batch.BodyHash})
	}
	f.requireRows(f.openList(1, append(batches, batches[20])...))
}

// Late submissions of the previous label come first, and so shift every predicted row.
func TestIDsPredictMostOwners(t *testing.T) {
	const rowCount = 100_000
	for lateCount, maxMovedFraction := range map[int]float64{0: 0.08, rowCount / 100: 0.3, rowCount / 2: 0.8} {
		f := newFixture(t, protocol.Hash{}, 4)
		for _, worker := range f.workers {
			worker.sums.takeSum(2)
		}
		lists, ids := f.openList(2, slices.Concat(f.addRandomBatches(1, lateCount), f.addRandomBatches(2, rowCount-lateCount))...)
		f.requireRows(lists, ids)
		movedFraction := float64(f.movedRowCount.Load()) / rowCount
		if t.Logf("%d late rows: %.3f of the rows moved", lateCount, movedFraction); movedFraction > maxMovedFraction {
			t.Errorf("expected at most %.2f", maxMovedFraction)
		}
	}
}

func (f *fixture) setWeights(weights ...int) {
	f.distributor.layout.SetBalance(pool.Balance{Weights: pool.NewWeights(weights), MaxRowCount: protocol.MaxRoundSizeLimit})
}

// The coordinator of the fixture fails to read any body, so each row comes from a cache.
func TestPredictionsFollowTheWeights(t *testing.T) {
	const rowCount = 100_000
	for earlyCount, maxMovedFraction := range map[int]float64{0: 0.08, rowCount / 2: 0.25, rowCount: 0.4} {
		f := newFixture(t, protocol.Hash{}, 4)
		for _, worker := range f.workers {
			worker.sums.takeSum(1)
		}
		var batches []Batch
		for _, submissions := range drawBatches(1, rowCount) {
			if len(batches)*len(submissions) == earlyCount {
				f.setWeights(1, 3, 3, 3)
			}
			batches = append(batches, f.addBatch(submissions))
		}
		f.setWeights(1, 3, 3, 3)
		lists, ids := f.openList(1, batches...)
		f.requireRows(lists, ids)
		if count := len(lists[0].positions); count != rowCount/10 {
			t.Errorf("the slow worker has %d rows, expected %d", count, rowCount/10)
		}
		if movedFraction := float64(f.movedRowCount.Load()) / rowCount; movedFraction > maxMovedFraction {
			t.Errorf("%d early rows: %.3f of the rows moved, expected at most %.2f", earlyCount, movedFraction, maxMovedFraction)
		}
	}
}
