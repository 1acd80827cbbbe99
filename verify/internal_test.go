package verify

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/protocol"
)

type countingReader struct {
	io.ReaderAt
	byteCount atomic.Int64
}

func (r *countingReader) ReadAt(data []byte, offset int64) (int, error) {
	count, err := r.ReaderAt.ReadAt(data, offset)
	r.byteCount.Add(int64(count))
	return count, err
}

func TestInputListIsTheTransposedCiphertexts(t *testing.T) {
	const cachedRowCount = transposedBlockRowCount * maxTransposedBlockCount
	source := rand.NewChaCha8([32]byte{})
	for _, rowCount := range []int{1, transposedBlockRowCount, transposedBlockRowCount + 1, cachedRowCount * 5 / 4} {
		submissions, rows := make([]byte, rowCount*protocol.SubmissionSize), make([]byte, 0, getListSize(rowCount))
		source.Read(submissions)
		for submission := range slices.Chunk(submissions, protocol.SubmissionSize) {
			rows = append(rows, (*protocol.Submission)(submission).Ciphertext()...)
		}
		file, expected := &countingReader{ReaderAt: bytes.NewReader(submissions)}, cryptotest.ConvertToColumns(rows)
		list := newInputList(file, rowCount)
		if hash, err := list.computeHash(t.Context(), partition.NewWhole(rowCount)); err != nil || hash != contenthash.Sum(expected) {
			t.Errorf("%d rows: wrong hash, error %v", rowCount, err)
		}
		if count := file.byteCount.Load(); count > int64(len(submissions))*3/2 {
			t.Errorf("%d rows: hashing read %d bytes of a file of %d", rowCount, count, len(submissions))
		}
		for range 100 {
			offset := rand.New(source).IntN(len(expected))
			data := make([]byte, 20_000)
			count, err := list.ReadAt(data, int64(offset))
			if !bytes.Equal(data[:count], expected[offset:min(offset+len(data), len(expected))]) || (err == io.EOF) != (count < len(data)) {
				t.Fatalf("%d rows: wrong bytes at offset %d, error %v", rowCount, offset, err)
			}
		}
	}
}

func TestFirstFailureInOrderIsReportedAndCancelsOnlyLaterChecks(t *testing.T) {
	errFirst, isLastCancelled := errors.New("first"), make(chan struct{})
	err := runConcurrently(t.Context(),
		func(ctx context.Context) error { <-isLastCancelled; return errors.Join(errFirst, ctx.Err()) },
		func(context.Context) error { return errors.New("second") },
		func(ctx context.Context) error { <-ctx.Done(); close(isLastCancelled); return ctx.Err() })
	if err.Error() != errFirst.Error() {
		t.Errorf("error %v, expected %v", err, errFirst)
	}
}
