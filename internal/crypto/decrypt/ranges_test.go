package decrypt_test

import (
	"bytes"
	"context"
	"io"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool/pooltest"
)

// runRanges calls run for each range, with the fixture's slice limited to it.
func runRanges[Result any](f *fixture, ranges partition.Partition, run func(context.Context, decrypt.Slice) (Result, error)) []Result {
	return cryptotest.Must(pooltest.RunParts(context.Background(), ranges, func(ctx context.Context, part partition.Part) (Result, error) {
		slice := f.slice
		slice.Part = &part
		return run(ctx, slice)
	}))
}

// joinFile returns the file of size bytes of which each range writes its extents.
func (f *fixture) joinFile(ranges partition.Partition, size int64, locate func(decrypt.Slice) extent.Set, write func(context.Context, decrypt.Slice, io.Writer) error) []byte {
	file := make([]byte, size)
	runRanges(f, ranges, func(ctx context.Context, slice decrypt.Slice) (_ struct{}, err error) {
		var written bytes.Buffer
		err = write(ctx, slice, &written)
		for _, e := range locate(slice) {
			cryptotest.Must(io.ReadFull(&written, file[e.Start:e.End]))
		}
		return struct{}{}, err
	})
	return file
}

// The shares are read with one key stream, so a range that started at counter 0 would fail.
func TestRangesDecryptASliceTogether(t *testing.T) {
	for _, bounds := range [][]int{{0, 250}, {0, 100, 250}, {0, 3, 90, 97, 250}} {
		f, ranges := newFixture(3, 2000), partition.Partition{RowCount: 2000, Bounds: bounds}
		f.slice.Start, f.slice.End = 333, 1000
		list, rowCount := cryptotest.OpenColumns(f.list), f.slice.End-f.slice.Start
		var shares []decrypt.Share
		for _, keyShare := range f.Shares[:2] {
			key := decrypt.NewTransferKey()
			ciphertext := f.joinFile(ranges, decrypt.GetShareSize(rowCount), decrypt.Slice.LocateShare, func(ctx context.Context, slice decrypt.Slice, output io.Writer) error {
				return keyShare.WriteEncryptedShare(ctx, slice, list, cryptotest.Must(keyShare.PrepareShare(ctx, slice, list)), key, output)
			})
			shares = append(shares, decrypt.Share{Operator: keyShare.GetOperator(), Data: key.NewReader(bytes.NewReader(ciphertext))})
		}
		if err := f.combineShares(t.Context(), shares); err != nil {
			t.Fatalf("bounds %v: %v", bounds, err)
		}
		plaintexts := f.joinFile(ranges, int64(rowCount)*decrypt.PlaintextRowSize, decrypt.Slice.LocatePlaintexts, func(ctx context.Context, slice decrypt.Slice, output io.Writer) error {
			return f.Committee.CombineSlice(ctx, slice, list, shares, output)
		})
		hash := contenthash.Sum(plaintexts)
		var checkShares []decrypt.CheckShare
		for _, keyShare := range f.Shares[:2] {
			results := runRanges(f, ranges, func(ctx context.Context, slice decrypt.Slice) ([]byte, error) {
				return keyShare.CreateCheckShare(ctx, slice, list, hash)
			})
			checkShares = append(checkShares, decrypt.CheckShare{Operator: keyShare.GetOperator(), Data: results[0]})
		}
		expected := cryptotest.Must(decrypt.ComputeCheckRow(t.Context(), f.slice, list, bytes.NewReader(plaintexts), hash)).Encode()
		for index, row := range runRanges(f, ranges, func(ctx context.Context, slice decrypt.Slice) (*decrypt.CheckRow, error) {
			return decrypt.ComputeCheckRow(ctx, slice, list, bytes.NewReader(plaintexts), hash)
		}) {
			err := f.Committee.VerifyCheckRow(cryptotest.Must(decrypt.DecodeCheckRow(f.slice, hash, row.Encode())), checkShares)
			if err != nil || !bytes.Equal(row.Encode(), expected) {
				t.Errorf("bounds %v: the check row of range %d is wrong: %v", bounds, index, err)
			}
		}
	}
}
