package bulk

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/platform/extent"
)

func drawExtent(t *rapid.T, within extent.Extent) extent.Extent {
	start := rapid.Int64Range(within.Start, within.End-1).Draw(t, "start")
	return extent.Extent{Start: start, End: rapid.Int64Range(start+1, within.End).Draw(t, "end")}
}

// newStripes returns count extents of size bytes, one in every stride bytes from offset first on.
func newStripes(first, size, stride int64, count int) (extents extent.Set) {
	for index := range int64(count) {
		extents = extents.Add(extent.Extent{Start: first + index*stride, End: first + index*stride + size})
	}
	return extents
}

func packBytes(data []byte, extents extent.Set) (packed []byte) {
	for _, e := range extents {
		packed = append(packed, data[e.Start:e.End]...)
	}
	return packed
}

func expectExtents(t *testing.T, file *File, data []byte) {
	t.Helper()
	for _, e := range file.Extents {
		actual := make([]byte, e.GetSize())
		_, err := file.NewReader(t.Context()).ReadAt(actual, e.Start)
		if err != nil || !bytes.Equal(actual, data[e.Start:e.End]) {
			t.Fatalf("the bytes %v differ, or cannot be read: %v", e, err)
		}
	}
}

func TestWritesInAnyOrderMatchAModel(t *testing.T) {
	store := newStore(t)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.SampledFrom([]int64{100, 3 * blockSize, segmentSize + pieceSize + 1}).Draw(t, "size")
		var owned, held extent.Set
		for range rapid.IntRange(1, 4).Draw(t, "extent count") {
			owned = owned.Add(drawExtent(t, extent.Extent{End: size}))
		}
		open, model := store.Open, make([]byte, size)
		if rapid.Bool().Draw(t, "is in memory") {
			open = store.OpenInMemory
		}
		file := open(Name{1, rand.Text()}, size, owned)
		defer store.RemoveThrough(1)
		if rapid.Bool().Draw(t, "is preallocated") {
			file.Preallocate(context.Background())
		}
		for range 12 {
			written := drawExtent(t, rapid.SampledFrom(owned).Draw(t, "extent"))
			data := drawBytes(int(written.GetSize()))
			cryptotest.Must(file.WriteAt(data, written.Start))
			for _, e := range (extent.Set{written}).Subtract(held) {
				copy(model[e.Start:e.End], data[e.Start-written.Start:])
			}
			held = held.Add(written)
			for _, read := range append(extent.Set{drawExtent(t, extent.Extent{End: size})}, held...) {
				actual := make([]byte, read.GetSize())
				_, err := file.NewReader(cancelled).ReadAt(actual, read.Start)
				isWaiting := owned.Contains(read) && !held.Contains(read)
				if (err == nil) != held.Contains(read) || errors.Is(err, context.Canceled) != isWaiting {
					t.Fatalf("read of %v has error %v with %v held", read, err, held)
				} else if err == nil && !bytes.Equal(actual, model[read.Start:read.End]) {
					t.Fatalf("read of %v has other bytes than the first writes", read)
				}
			}
		}
		if file.GetHeldSize() != held.GetSize() || !file.IsReadable() {
			t.Fatalf("%d bytes are held, expected %d readable ones", file.GetHeldSize(), held.GetSize())
		}
		if disk, isOnDisk := file.storage.(*diskStorage); isOnDisk {
			offset := drawExtent(t, rapid.SampledFrom(held).Draw(t, "damaged extent")).Start
			disk.File.WriteAt([]byte{^model[offset]}, file.packing.GetPosition(offset))
			if _, err := file.NewReader(cancelled).ReadAt(make([]byte, 1), offset); !errors.Is(err, ErrDamaged) {
				t.Fatalf("error %v at the damaged offset %d, expected ErrDamaged", err, offset)
			}
		}
	})
}

func TestConcurrentWritersAndReadersShareBlocks(t *testing.T) {
	const rowSize, rowCount, writerCount = 50, 8000, 4
	data, rows := drawBytes(rowSize*rowCount+1), mathrand.Perm(rowCount)
	// The first byte is not owned, so a block can belong to two pieces.
	file := newStore(t).Open(testName, int64(len(data)), extent.NewSet(1, int64(len(data))))
	var writers errgroup.Group
	for writer := range writerCount {
		writers.Go(func() error {
			for _, row := range rows[writer*rowCount/writerCount:][:rowCount/writerCount] {
				offset := int64(1 + row*rowSize)
				_, writeErr := file.WriteAt(data[offset:][:rowSize], offset)
				_, readErr := file.NewReader(t.Context()).ReadAt(make([]byte, rowSize), offset)
				if err := errors.Join(writeErr, readErr); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := writers.Wait(); err != nil {
		t.Fatal(err)
	}
	expectExtents(t, file, data)
}

func TestPartIsAppendedHashedAndExported(t *testing.T) {
	const size = 5 * contenthash.ChunkSize
	data, owned := drawBytes(size), newStripes(7, 2*contenthash.ChunkSize, 2*contenthash.ChunkSize+9, 2)
	file, packed := newStore(t).Open(testName, size, owned), packBytes(data, owned)
	path := filepath.Join(t.TempDir(), "part")
	cryptotest.Must(file.Write(packed[:100]))
	cryptotest.Must(file.Write(packed[100:]))
	expectExtents(t, file, data)
	_, appendErr := file.Write([]byte{1})
	_, writeErr := file.WriteAt([]byte{1, 2}, 6)
	_, hashErr := file.ComputeHash(t.Context())
	if _, chunkErr := file.HashChunk(2); appendErr == nil || writeErr == nil || hashErr == nil || chunkErr == nil {
		t.Errorf("errors %v outside the extents, expected four", []error{appendErr, writeErr, hashErr, chunkErr})
	}
	expected := sha256.Sum256(data[3*contenthash.ChunkSize:][:contenthash.ChunkSize])
	if hash, err := file.HashChunk(3); err != nil || hash != expected {
		t.Errorf("chunk hash %x with error %v, expected %x", hash, err, expected)
	}
	if err := file.Export(path); err != nil || !bytes.Equal(cryptotest.Must(os.ReadFile(path)), packed) {
		t.Errorf("the export differs from the extents, or failed: %v", err)
	}
}

func TestColumnReaderWaitsOnlyInsideItsExtent(t *testing.T) {
	file := newStore(t).OpenInMemory(testName, 1000, newStripes(100, 64, 500, 2))
	go file.Write(make([]byte, 64))
	if _, err := file.NewColumnReader(t.Context(), file.Size).ReadAt(make([]byte, 32), 100); err != nil {
		t.Error(err)
	}
}

func TestDownloadCoversAnyNumberOfExtents(t *testing.T) {
	for _, owned := range []extent.Set{
		newStripes(3, 10, 25, 2*maxExtentCount+1),
		newStripes(pieceSize-1, 4*pieceSize, 5*pieceSize+1, 80), // Its runs cross the gaps.
	} {
		size := owned[len(owned)-1].End
		data, origin, file := drawBytes(int(size)), newStore(t), newStore(t).Open(testName, size, owned)
		origin.openWholeInMemory(testName, size).Write(data)
		file.WriteAt(data[owned[1].Start+2:][:3], owned[1].Start+2)
		if err := file.downloadAll(t.Context(), newSource(t, origin, 3)); err != nil {
			t.Fatal(err)
		}
		expectExtents(t, file, data)
	}
}

func TestStoreRefusesExtentsThatItDoesNotOwn(t *testing.T) {
	origin := newStore(t)
	origin.Open(testName, 100, extent.NewSet(0, 99)).Write(drawBytes(99))
	file := newStore(t).openWhole(testName, 100)
	err := file.downloadAll(t.Context(), newSource(t, origin, 1))
	if !errors.Is(err, ErrRefused) || file.GetHeldSize() > 0 {
		t.Errorf("error %v with %d bytes held, expected ErrRefused and none", err, file.GetHeldSize())
	}
}

func TestPrefixReadWaitsForAllEarlierOwnedBytes(t *testing.T) {
	file := newStore(t).Open(testName, 1000, newStripes(100, 64, 500, 2))
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for index, e := range []extent.Extent{{Start: 600, End: 602}, {Start: 101, End: 164}, {Start: 100, End: 101}} {
		cryptotest.Must(file.WriteAt(make([]byte, e.GetSize()), e.Start))
		_, err := file.NewPrefixReader(cancelled).ReadAt(make([]byte, 1), 601)
		if expected := []error{context.Canceled, context.Canceled, nil}[index]; err != expected {
			t.Errorf("error %v after the bytes %v, expected %v", err, e, expected)
		}
	}
}
