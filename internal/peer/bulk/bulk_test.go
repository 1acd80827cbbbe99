package bulk

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/platform/extent"
)

var testName = Name{1, "list"}

func newStore(t *testing.T) *Store {
	store := cryptotest.Must(NewStore(filepath.Join(t.TempDir(), "work")))
	t.Cleanup(func() { store.Close() })
	return store
}

func (s *Store) openWhole(name Name, size int64) *File {
	return s.Open(name, size, extent.NewSet(0, size))
}

func (s *Store) openWholeInMemory(name Name, size int64) *File {
	return s.OpenInMemory(name, size, extent.NewSet(0, size))
}

func (f *File) downloadAll(ctx context.Context, source Source) error {
	return f.Download(ctx, source, f.Extents)
}

func newSource(t *testing.T, handler http.Handler, connectionCount int) Source {
	mux := http.NewServeMux()
	mux.Handle(Pattern, handler)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return Source{Peer: 7, Path: testName.FormatPath(), Connections: ConnectionRange{Count: connectionCount},
		Client: serverClient{server}}
}

type serverClient struct{ *httptest.Server }

func (c serverClient) Get(ctx context.Context, _, _ int, path string) (*http.Response, error) {
	return c.Client().Do(cryptotest.Must(http.NewRequestWithContext(ctx, http.MethodGet, c.URL+path, nil)))
}

func drawBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func expectPrefix(t *testing.T, file *File, expected []byte) {
	t.Helper()
	actual := make([]byte, len(expected))
	if _, err := file.NewReader(t.Context()).ReadAt(actual, 0); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("the first %d bytes differ, or cannot be read: %v", len(expected), err)
	}
}

func TestDownloadResumesAtAnyOffset(t *testing.T) {
	for _, size := range []int{1, pieceSize - 1, pieceSize, 7*pieceSize + 1} {
		for _, connectionCount := range []int{1, 2, 6} {
			for _, prefixSize := range []int{0, size / 3, size} {
				data, origin := drawBytes(size), newStore(t)
				origin.openWhole(testName, int64(size)).Write(data)
				file := newStore(t).openWhole(testName, int64(size))
				file.Write(data[:prefixSize])
				var receivedSize atomic.Int64
				source := newSource(t, origin, connectionCount)
				source.ReportProgress = func(size int64) { receivedSize.Add(size) }
				if err := file.downloadAll(t.Context(), source); err != nil || receivedSize.Load() != int64(size-prefixSize) {
					t.Fatalf("received %d bytes with error %v, expected %d", receivedSize.Load(), err, size-prefixSize)
				}
				expectPrefix(t, file, data)
			}
		}
	}
}

func TestPrefixIsRelayedBeforeTheRestExists(t *testing.T) {
	data, origin, relay := drawBytes(10*pieceSize), newStore(t), newStore(t)
	fromOrigin, fromRelay := newSource(t, origin, 3), newSource(t, relay, 2)
	file := newStore(t).openWhole(testName, 10*pieceSize)
	var downloads errgroup.Group
	downloads.Go(func() error { return file.downloadAll(t.Context(), fromRelay) })
	downloads.Go(func() error { return relay.openWhole(testName, file.Size).downloadAll(t.Context(), fromOrigin) })
	// A column rarely ends with a piece.
	size := 0
	for column := range slices.Chunk(data, 2*pieceSize+32) {
		origin.openWhole(testName, file.Size).Write(column)
		size += len(column)
		expectPrefix(t, file, data[:size])
	}
	if err := downloads.Wait(); err != nil {
		t.Error(err)
	}
}

func TestRemovedFileFailsItsReadersAndDownloads(t *testing.T) {
	origin, file := newStore(t), newStore(t).openWhole(testName, 100)
	served := origin.openWhole(testName, 100)
	served.Write([]byte{1})
	var download errgroup.Group
	source := newSource(t, origin, 2)
	download.Go(func() error { return file.downloadAll(t.Context(), source) })
	expectPrefix(t, file, []byte{1})
	origin.RemoveThrough(1)
	for _, err := range []error{download.Wait(), file.downloadAll(t.Context(), source)} {
		if !errors.Is(err, ErrSourceFailed) || !strings.Contains(err.Error(), "operator 7") {
			t.Errorf("error %v, expected ErrSourceFailed with the source", err)
		}
	}
	if err := served.WaitForSize(t.Context(), 2); !errors.Is(err, ErrRemoved) {
		t.Errorf("error %v, expected ErrRemoved", err)
	}
}

// The mixer takes any other error for damage, and its operator then stops being ready.
func TestRemovalDuringAReadOrWriteGivesErrRemoved(t *testing.T) {
	file := newStore(t).openWhole(testName, 2)
	file.Write([]byte{1})
	storage := file.storage // A read or write holds this without a lock.
	storage.remove()
	_, readErr := storage.ReadAt(make([]byte, 1), 0)
	if _, writeErr := storage.WriteAt([]byte{2}, 1); !errors.Is(readErr, ErrRemoved) || !errors.Is(writeErr, ErrRemoved) {
		t.Errorf("read error %v and write error %v, expected ErrRemoved", readErr, writeErr)
	}
}

func TestSourceCannotRewriteOrExceedTheFile(t *testing.T) {
	data := drawBytes(pieceSize)
	for _, index := range []uint32{0, 2, math.MaxUint32} {
		file := newStore(t).openWhole(testName, 2*pieceSize)
		err := file.downloadAll(t.Context(), newSource(t, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			response.Write(slices.Concat(make([]byte, 4), data, binary.BigEndian.AppendUint32(nil, index), zeroPiece[:]))
		}), 1))
		if expected := fmt.Sprintf("operator 7: piece index %d is repeated, or not below 2", index); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
		expectPrefix(t, file, data)
	}
}

// invalidQueries ask for bytes of a file of 100.
var invalidQueries = []string{
	"", "extents=", "extents=-1-5", "extents=0-101", "extents=5-5", "extents=2-1", "extents=5-9,0-3", "extents=0-5,5-9",
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	for _, query := range invalidQueries {
		response := httptest.NewRecorder()
		new(Uploader).ServeContent(response, httptest.NewRequest(http.MethodGet, "/?"+query, nil), bytes.NewReader(drawBytes(100)), 100)
		if response.Code != http.StatusBadRequest {
			t.Errorf("status %d for %q, expected 400", response.Code, query)
		}
	}
}

func FuzzParseExtents(f *testing.F) {
	owned := extent.Set{{Start: 0, End: 40}, {Start: 60, End: 100}}
	for _, query := range append(invalidQueries, formatQuery(owned), "extents=30-70") {
		f.Add(query)
	}
	f.Fuzz(func(t *testing.T, query string) {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.URL.RawQuery = query
		extents := parseExtents(request, owned)
		if !slices.Equal(extents, extents.Subtract(nil)) || len(extents.Subtract(owned)) > 0 {
			t.Errorf("query %q gives %v, expected a valid subset of %v", query, extents, owned)
		}
	})
}

func TestDeletedFileIsStillExported(t *testing.T) {
	store, data, path := newStore(t), drawBytes(100), filepath.Join(t.TempDir(), "copy")
	file := store.openWhole(testName, 100)
	file.Write(data)
	os.RemoveAll(store.directory)
	if err := file.Export(path); err != nil || !bytes.Equal(cryptotest.Must(os.ReadFile(path)), data) {
		t.Errorf("the export differs, or failed: %v", err)
	}
	if _, err := store.openWhole(Name{1, "other"}, 1).Write([]byte{1}); err != nil {
		t.Errorf("write after the directory was deleted: %v", err)
	}
}

func TestReadsReturnWrittenBytesOrErrDamaged(t *testing.T) {
	store := newStore(t)
	rapid.Check(t, func(t *rapid.T) {
		data := bytes.ReplaceAll(drawBytes(rapid.IntRange(1, 4*blockSize).Draw(t, "size")), []byte{0}, []byte{1})
		file := store.openWhole(Name{1, rand.Text()}, int64(len(data)))
		// The fault comes between two writes, so a truncation leaves a hole of zeros.
		prefixSize := rapid.IntRange(1, len(data)).Draw(t, "prefix size")
		faultOffset := rapid.IntRange(0, prefixSize-1).Draw(t, "fault offset")
		file.Write(data[:prefixSize])
		fault := rapid.SampledFrom([]string{"none", "truncated", "overwritten"}).Draw(t, "fault")
		switch fault {
		case "truncated":
			file.storage.(*diskStorage).Truncate(int64(faultOffset))
		case "overwritten":
			file.storage.(*diskStorage).File.WriteAt([]byte{0}, int64(faultOffset))
		}
		file.Write(data[prefixSize:])

		start := rapid.IntRange(0, len(data)-1).Draw(t, "start")
		actual := make([]byte, rapid.IntRange(1, len(data)-start).Draw(t, "length"))
		_, err := file.NewReader(t.Context()).ReadAt(actual, int64(start))
		if err == nil && !bytes.HasPrefix(data[start:], actual) || err != nil && (fault == "none" || !errors.Is(err, ErrDamaged)) {
			t.Fatalf("wrong bytes, or the unexpected error %v", err)
		}
		if file.IsReadable() != (fault == "none") {
			t.Fatalf("IsReadable returned %t", file.IsReadable())
		}
	})
}
