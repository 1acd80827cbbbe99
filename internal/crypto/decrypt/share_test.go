package decrypt_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
)

func TestPreparedShareIsUsedOnlyForItsOwnPointsAndKey(t *testing.T) {
	f := newFixture(3, 200)
	f.slice.Start, f.slice.End = 10, 190
	unverified := slices.Clone(f.list)
	cryptotest.AddToPoint(unverified[100*elgamal.PointSize:], f.Commitments[0][0])
	prepareShare := func(operator int, list []byte, start, end int) *decrypt.PreparedShare {
		firstColumn := elgamal.NewColumns(bytes.NewReader(list[:200*elgamal.PointSize]), 200, 1)
		firstColumn.EnableCache([]partition.Interval{{End: 200}})
		return cryptotest.Must(f.Shares[operator-1].PrepareShare(t.Context(), decrypt.Slice{Start: start, End: end}, firstColumn))
	}
	for name, prepared := range map[string]*decrypt.PreparedShare{
		"the same rows":   prepareShare(1, f.list, 10, 190),
		"another list":    prepareShare(1, unverified, 10, 190),
		"another key":     prepareShare(2, f.list, 10, 190),
		"a shorter range": prepareShare(1, f.list, 50, 150),
	} {
		if err := f.verifyShare(1, f.completeShare(1, prepared)); err != nil {
			t.Errorf("prepared from %s: %v", name, err)
		}
	}
	prepared := prepareShare(1, f.list, 10, 190)
	if text := fmt.Sprintf("%#v", prepared); text != "prepared share of rows [10, 190)" {
		t.Errorf("the formatted value is %.80q", text)
	}
	prepared.ClearElements()
	if share := f.completeShare(1, prepared); !bytes.Equal(share[:32], make([]byte, 32)) {
		t.Error("the prepared elements were computed again")
	}
}

func TestInterruptedPreparationKeepsItsFinishedSegments(t *testing.T) {
	const rowCount, heldRowCount = 200, 150
	f := newFixture(3, rowCount)
	truncated := elgamal.NewColumns(bytes.NewReader(f.list[:heldRowCount*elgamal.PointSize]), rowCount, 1)
	prepared, err := f.Shares[0].PrepareShare(t.Context(), f.slice, truncated)
	if err == nil {
		t.Fatal("the truncated column gave no error")
	}
	if err := f.verifyShare(1, f.completeShare(1, prepared)); err != nil {
		t.Errorf("completed share: %v", err)
	}
	prepared.ClearElements()
	if share := f.completeShare(1, prepared); !bytes.Equal(share[:32], make([]byte, 32)) {
		t.Error("the first segment was computed again")
	}
}

// BenchmarkSlice runs each step on a ninth of 60,000 rows, whose list is decoded.
func BenchmarkSlice(b *testing.B) {
	f := newFixture(9, 6667)
	ctx, list, keyShare := b.Context(), cryptotest.OpenColumns(f.list), f.Shares[0]
	list.EnableCache([]partition.Interval{{End: 6667}})
	prepared := cryptotest.Must(keyShare.PrepareShare(ctx, f.slice, list))
	quorum := []int{1, 3, 4, 7, 9}
	shares, plaintexts := f.createShares(quorum...), f.decryptSlice(quorum...)
	shares[0].SkipsProofs = true
	hash, checkShares := contenthash.Sum(plaintexts), f.createCheckShares(plaintexts, quorum...)
	computeRow := func() (*decrypt.CheckRow, error) {
		return decrypt.ComputeCheckRow(ctx, f.slice, list, bytes.NewReader(plaintexts), hash)
	}
	row := cryptotest.Must(computeRow())
	runStep := func(name string, step func() (any, error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				cryptotest.Must(step())
			}
		})
	}
	runStep("PrepareShare", func() (any, error) { return keyShare.PrepareShare(ctx, f.slice, list) })
	runStep("WriteShare", func() (any, error) { return nil, keyShare.WriteShare(ctx, f.slice, list, prepared, io.Discard) })
	runStep("CombineSlice", func() (any, error) { return nil, f.Committee.CombineSlice(ctx, f.slice, list, shares, io.Discard) })
	runStep("CreateCheckShare", func() (any, error) { return keyShare.CreateCheckShare(ctx, f.slice, list, hash) })
	runStep("ComputeCheckRow", func() (any, error) { return computeRow() })
	runStep("VerifyCheckRow", func() (any, error) { return nil, f.Committee.VerifyCheckRow(row, checkShares) })
}
