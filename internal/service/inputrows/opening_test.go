package inputrows

import (
	"math/rand/v2"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// addRandomBatches adds count submissions of random bytes. This package checks no proofs.
func (f *fixture) addRandomBatches(label byte, count int) (batches []Batch) {
	body := make([]byte, count*protocol.SubmissionSize)
	rand.NewChaCha8([32]byte{label}).Read(body)
	submissions := cryptotest.Must(roundrecord.SplitSubmissions(body))
	for _, submission := range submissions {
		copy(submission[:], []byte{1, 8: label})
	}
	for batch := range slices.Chunk(submissions, 500) {
		batches = append(batches, f.addBatch(batch))
	}
	return batches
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
		for _, list := range lists {
			for position := range list.positions {
				if row := list.numbering.GetRow(position); list.getSubmission(position).ID(protocol.Hash{}) != ids[row] {
					t.Fatalf("row %d has another submission", row)
				}
			}
		}
		movedFraction := float64(f.movedRowCount.Load()) / rowCount
		if t.Logf("%d late rows: %.3f of the rows moved", lateCount, movedFraction); movedFraction > maxMovedFraction {
			t.Errorf("expected at most %.2f", maxMovedFraction)
		}
	}
}
