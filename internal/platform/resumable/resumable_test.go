package resumable_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"petrel.example/petrel/internal/platform/resumable"
)

var errInjected = errors.New("injected failure")

func TestAttemptsStoreEachByteOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var mutex sync.Mutex
		var writeCounts [][]int
		var download resumable.Download
		pieceSize := rapid.Int64Range(1, 9).Draw(t, "pieceSize")
		for _, size := range rapid.SliceOfN(rapid.Int64Range(0, 40), 1, 4).Draw(t, "sizes") {
			writeCounts = append(writeCounts, make([]int, size))
			download.Files = append(download.Files, resumable.NewFile(size, pieceSize))
		}
		finishCounts := make([]int, len(writeCounts))
		download.FinishFile = func(fileIndex int) error {
			finishCounts[fileIndex]++
			return nil
		}
		faults := rapid.SliceOf(rapid.SampledFrom([]string{"none", "distant", "slot", "request"})).Draw(t, "faults")
		download.AcquireSlot = func(context.Context, resumable.Piece) (slot resumable.Slot, err error) {
			fault := "none"
			if len(faults) > 0 {
				fault, faults = faults[0], faults[1:]
			}
			if fault == "slot" {
				return slot, errInjected
			}
			slot.TakesLastPiece = fault == "distant"
			slot.StorePiece = func(_ context.Context, piece resumable.Piece) error {
				if fault == "request" {
					return errInjected
				}
				mutex.Lock()
				defer mutex.Unlock()
				for offset := range piece.Size {
					writeCounts[piece.FileIndex][piece.Offset+offset]++
				}
				return nil
			}
			return slot, nil
		}
		cancelled, cancel := context.WithCancel(context.Background())
		cancel()
		for isComplete := false; !isComplete; {
			isComplete = download.Run(context.Background()) == nil
			for fileIndex, counts := range writeCounts {
				for offset, count := range counts {
					err := download.Files[fileIndex].WaitForRange(cancelled, int64(offset), 1)
					if count > 1 || (err == nil) != (count == 1) || (isComplete && count == 0) {
						t.Fatalf("byte %d of file %d has %d writes and the read error %v", offset, fileIndex, count, err)
					}
				}
			}
		}
		if slices.Min(finishCounts) != 1 || slices.Max(finishCounts) != 1 {
			t.Fatalf("FinishFile has the call counts %v, expected 1 each", finishCounts)
		}
	})
}
