package partition_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"testing"

	"pgregory.net/rapid"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/pool/pooltest"
)

func drawPartition(t *rapid.T) partition.Partition {
	return partition.New(rapid.IntRange(1, 70_000).Draw(t, "rowCount"), rapid.SliceOfN(rapid.IntRange(1, partition.MaxWeight), 1, 6).Draw(t, "weights"))
}

func TestEachRowHasOneOwner(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ranges := drawPartition(t)
		rowCount := 0
		for index := range ranges.CountRanges() {
			if ranges.GetEntries(index).GetLength() < 3 {
				t.Fatalf("range %d of %v has under three entries", index, ranges)
			}
			for _, rows := range ranges.ListRows(index) {
				for row := rows.Start; row < rows.End; row++ {
					if owner := ranges.FindOwner(row); owner != index {
						t.Fatalf("row %d has owner %d, expected %d", row, owner, index)
					}
				}
			}
			rowCount += ranges.CountRows(index)
		}
		if rowCount != ranges.RowCount {
			t.Fatalf("the ranges have %d rows, expected %d", rowCount, ranges.RowCount)
		}
	})
}

func TestRangesHashTheirContentTogether(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ranges, columnCount := drawPartition(t), rapid.IntRange(1, 3).Draw(t, "columnCount")
		whole := make([]byte, ranges.RowCount*columnCount*32)
		rand.Read(whole)
		results, err := pooltest.RunParts(t.Context(), ranges, func(ctx context.Context, part partition.Part) ([]byte, error) {
			own := make([]byte, len(whole))
			content := partition.Content{Size: int64(len(whole)), Reader: bytes.NewReader(own), HashChunk: func(index int) ([32]byte, error) {
				offset, length := contenthash.LocateChunk(int64(len(own)), index)
				return sha256.Sum256(own[offset:][:length]), nil
			}}
			for index := range part.CountRanges() {
				content.Extents = append(content.Extents, part.LocateColumns(index, columnCount, 32))
			}
			for _, e := range content.Extents[part.Index] {
				copy(own[e.Start:e.End], whole[e.Start:])
			}
			return part.HashChunks(ctx, "hash", content)
		})
		if err != nil {
			t.Fatal(err)
		}
		for index, hashes := range results {
			if !bytes.Equal(hashes, contenthash.HashChunks(whole)) {
				t.Fatalf("range %d has wrong chunk hashes", index)
			}
		}
	})
}
