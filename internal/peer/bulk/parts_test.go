package bulk

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/extent"
)

func expectContent(t *testing.T, file *File, expected []byte) {
	t.Helper()
	expectPrefix(t, file, expected)
	if hash, err := file.ComputeHash(t.Context()); err != nil || hash != contenthash.Sum(expected) {
		t.Errorf("hash %x with error %v, expected %x", hash, err, contenthash.Sum(expected))
	}
}

// locatePart returns one of partCount extents of whole pieces that tile size bytes. It may be empty.
func locatePart(size int64, index, partCount int) extent.Extent {
	pieceCount := (size + pieceSize - 1) / pieceSize
	getStart := func(index int) int64 { return min(pieceCount*int64(index)/int64(partCount)*pieceSize, size) }
	return extent.Extent{Start: getStart(index), End: getStart(index + 1)}
}

func TestPartsAreRelayedAndJoined(t *testing.T) {
	const partCount = 4
	for _, size := range []int64{1, 2 * pieceSize, 13*pieceSize + 5} {
		data, origin, file := drawBytes(int(size)), newStore(t), newStore(t).openWholeInMemory(testName, size)
		origin.openWhole(testName, size).Write(data)
		for _, index := range []int{2, 0, 3, 1} {
			relay, part := newStore(t), extent.Set(nil).Add(locatePart(size, index, partCount))
			relayed := relay.openWhole(testName, size)
			err := errors.Join(
				relayed.Download(t.Context(), newSource(t, origin, 3), part),
				file.Download(t.Context(), newSource(t, relay, 2), part),
			)
			if heldSize := relayed.GetHeldSize(); err != nil || heldSize != part.GetSize() {
				t.Fatalf("the relay holds %d bytes with error %v, expected %v", heldSize, err, part)
			}
		}
		expectContent(t, file, data)
	}
}

func TestPrefixDownloadStopsAndResumes(t *testing.T) {
	const prefixSize = 2*pieceSize + 32
	data, origin := drawBytes(9*pieceSize), newStore(t)
	origin.openWhole(testName, 9*pieceSize).Write(data)
	file, source := newStore(t).openWhole(testName, 9*pieceSize), newSource(t, origin, 2)
	err := file.Download(t.Context(), source, extent.NewSet(0, prefixSize))
	if err != nil || file.GetHeldSize() != prefixSize {
		t.Fatalf("%d bytes are held with error %v, expected %d", file.GetHeldSize(), err, prefixSize)
	}
	if err := file.downloadAll(t.Context(), source); err != nil {
		t.Fatal(err)
	}
	expectContent(t, file, data)
}

func TestOverlappingDownloadsWriteNoByteTwice(t *testing.T) {
	const size = 40 * pieceSize
	file := newStore(t).openWhole(testName, size)
	var downloads errgroup.Group
	for range 3 {
		origin := newStore(t)
		origin.openWhole(testName, size).Write(drawBytes(size))
		source := newSource(t, origin, 3)
		downloads.Go(func() error { return file.downloadAll(t.Context(), source) })
	}
	// This source never sends a byte, and its download ends with the others.
	silent := newSource(t, newStore(t), 1)
	downloads.Go(func() error { return file.downloadAll(t.Context(), silent) })
	consumed := make([]byte, size)
	for offset := 0; offset < size; offset += 1024 {
		file.NewReader(t.Context()).ReadAt(consumed[offset:][:1024], int64(offset))
	}
	if err := downloads.Wait(); err != nil {
		t.Fatal(err)
	}
	expectContent(t, file, consumed)
}

func TestMemoryIsReusedWithoutShowingOldBytes(t *testing.T) {
	const size = 3*segmentSize - 1
	store := newStore(t)
	first := store.openWholeInMemory(testName, size)
	first.Write(drawBytes(size))
	store.RemoveThrough(1)
	if _, err := first.NewReader(t.Context()).ReadAt(make([]byte, 1), 0); !errors.Is(err, ErrRemoved) || len(store.memory.free) != 3 {
		t.Fatalf("error %v and %d free segments, expected ErrRemoved and 3", err, len(store.memory.free))
	}
	second, data := store.openWholeInMemory(Name{2, "list"}, size), drawBytes(size)
	second.Write(data[:10])
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := second.NewReader(cancelled).ReadAt(make([]byte, 11), 0); !errors.Is(err, context.Canceled) {
		t.Errorf("a read past the written bytes has error %v, expected it to wait", err)
	}
	second.Write(data[10:])
	expectContent(t, second, data)
	if entries, _ := os.ReadDir(store.directory); len(entries) > 0 || len(store.memory.free) > 0 {
		t.Errorf("%d files on disk and %d free segments, expected none", len(entries), len(store.memory.free))
	}
}

// classRecorder counts the pieces of a response by the class in which they are written.
type classRecorder struct {
	http.ResponseWriter
	addPiece func()
}

func (r classRecorder) Write(data []byte) (int, error) {
	r.addPiece()
	return r.ResponseWriter.Write(data)
}

func (r classRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func TestOfferCoversOneCopyForOnePeer(t *testing.T) {
	const size = 8 * pieceSize
	origin := newStore(t)
	origin.Offer(testName, 2, link.Round+1)
	origin.Offer(testName, 2, link.Round)
	origin.openWhole(testName, size).Write(drawBytes(size))
	countUrgentPieces := func(peer int) (count int) {
		var mutex sync.Mutex
		source := newSource(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			flow := &link.Flow{Peer: peer}
			origin.ServeHTTP(classRecorder{response, func() {
				mutex.Lock()
				defer mutex.Unlock()
				if flow.Class == link.Round {
					count++
				}
			}}, request.WithContext(link.WithFlow(request.Context(), flow)))
		}), 1)
		if err := newStore(t).openWhole(testName, size).downloadAll(t.Context(), source); err != nil {
			t.Fatal(err)
		}
		origin.Offer(testName, 2, link.Round) // A repeated offer refills nothing.
		mutex.Lock()
		defer mutex.Unlock()
		return count
	}
	counts := []int{countUrgentPieces(3), countUrgentPieces(2), countUrgentPieces(2), countUrgentPieces(2)}
	if expected := []int{0, 8, 2, 0}; !slices.Equal(counts, expected) {
		t.Errorf("the downloads had %v urgent pieces, expected %v", counts, expected)
	}
}

func TestReservedFilesAreTakenAndCutToSize(t *testing.T) {
	store := newStore(t)
	for _, size := range []int64{minReservedSize, 3 * minReservedSize} {
		if err := store.Reserve(t.Context(), []int64{size, size, 1}, size); err != nil {
			t.Fatal(err)
		}
	}
	for _, size := range []int{2*minReservedSize + 1, 4 * minReservedSize} {
		data, path := drawBytes(size), filepath.Join(t.TempDir(), "copy")
		file := store.openWhole(Name{1, strconv.Itoa(size)}, int64(size))
		file.Write(data)
		if err := file.Export(path); err != nil || !bytes.Equal(cryptotest.Must(os.ReadFile(path)), data) {
			t.Errorf("the export of %d bytes differs, or failed: %v", size, err)
		}
	}
	if entries, _ := os.ReadDir(store.directory); len(entries) != 2 || len(store.memory.free) != 3*minReservedSize/segmentSize {
		t.Errorf("files %v and %d free segments, expected no spare file and the reserved memory", entries, len(store.memory.free))
	}
}

// stalledResponse accepts no byte until its request ends.
type stalledResponse struct {
	http.ResponseWriter
	ctx       context.Context
	isStalled chan struct{}
}

func (r stalledResponse) Write([]byte) (int, error) {
	close(r.isStalled)
	<-r.ctx.Done()
	return 0, r.ctx.Err()
}

func TestPieceOfAStalledConnectionIsRequestedAgain(t *testing.T) {
	for _, size := range []int{3 * pieceSize, 50 * pieceSize} {
		data, origin, file := drawBytes(size), newStore(t), newStore(t).openWhole(testName, int64(size))
		origin.openWhole(testName, file.Size).Write(data)
		var requestCount atomic.Int64
		isStalled := make(chan struct{})
		err := file.downloadAll(t.Context(), newSource(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 1 {
				response = stalledResponse{response, request.Context(), isStalled}
			} else {
				<-isStalled
			}
			origin.ServeHTTP(response, request)
		}), 3))
		if err != nil {
			t.Fatal(err)
		}
		expectContent(t, file, data)
	}
}
