package bulk

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/platform/extent"
)

func TestRunsResumeAndEndInsidePieces(t *testing.T) {
	const columnSize, columnCount = maxRunLength*minRunCount*pieceSize/4 + 32, 5
	data, origin := drawBytes(columnCount*columnSize), newStore(t)
	file := newStore(t).openWhole(testName, columnCount*columnSize)
	file.Write(data[:pieceSize+1])
	var download errgroup.Group
	source := newSource(t, origin, 6)
	download.Go(func() error { return file.downloadAll(t.Context(), source) })
	for offset := 0; offset < len(data); offset += columnSize {
		expected, actual := data[offset:][:columnSize], make([]byte, columnSize)
		origin.openWhole(testName, file.Size).Write(expected)
		if _, err := file.NewColumnReader(t.Context(), columnSize).ReadAt(actual, int64(offset)); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("the column at offset %d differs, or cannot be read: %v", offset, err)
		}
	}
	if err := download.Wait(); err != nil {
		t.Error(err)
	}
}

func TestColumnReaderNeverWaitsForTheNextColumn(t *testing.T) {
	const columnSize = 96
	for offset := int64(0); offset < 2*columnSize; offset += 32 {
		synctest.Test(t, func(t *testing.T) {
			file := newStore(t).openWholeInMemory(testName, 3*columnSize)
			go func() {
				synctest.Wait()
				file.Write(make([]byte, (offset/columnSize+1)*columnSize))
			}()
			if _, err := file.NewColumnReader(t.Context(), columnSize).ReadAt(make([]byte, 32), offset); err != nil {
				t.Errorf("offset %d: %v", offset, err)
			}
		})
	}
}

// evictionRecorder is a storage without content.
type evictionRecorder struct {
	storage
	evictedSize atomic.Int64
}

func (*evictionRecorder) WriteAt(data []byte, _ int64) (int, error)  { return len(data), nil }
func (*evictionRecorder) ReadAt(buffer []byte, _ int64) (int, error) { return len(buffer), nil }
func (r *evictionRecorder) evictPrefix(size int64)                   { r.evictedSize.Store(size) }

func TestEvictionFollowsOnlyTheLastReader(t *testing.T) {
	for _, test := range []struct {
		size              int64
		lastReader        ReaderKind
		isDisabled        bool
		expectedStepCount int64
	}{
		{MinEvictedSize, ContentReader, false, 1},
		{MinEvictedSize, HashReader, false, 2},
		{MinEvictedSize, ContentReader, true, 0},
		{MinEvictedSize - 1, HashReader, false, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			recorder := new(evictionRecorder)
			file := newFile(test.size, extent.NewSet(0, test.size), func(bool) (storage, error) { return recorder, nil })
			if test.isDisabled {
				file.DisableEviction()
			}
			file.EnableEviction(test.lastReader)
			for range 4 {
				file.Write(make([]byte, evictionStep))
				synctest.Wait()
			}
			io.Copy(io.Discard, io.NewSectionReader(file.NewColumnReader(t.Context(), file.Size), 0, 3*evictionStep))
			if synctest.Wait(); recorder.evictedSize.Load() != test.expectedStepCount*evictionStep {
				t.Errorf("%d bytes were evicted, expected %+v", recorder.evictedSize.Load(), test)
			}
		})
	}
}
