package bulk

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/contenthash"
)

func newTestStore(t *testing.T) *Store {
	store, err := NewStore(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func putRandomFile(t *testing.T, size int) (*Store, *File, []byte) {
	store, data := newTestStore(t), make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(data)
	file, err := store.Put(1, data)
	if err != nil {
		t.Fatal(err)
	}
	return store, file, data
}

// startDownload fetches name into store from one server for each handler, in that order.
func startDownload(t *testing.T, store *Store, name Name, handlers ...http.Handler) (*File, *Fetcher) {
	var urls []string
	var peers []int
	for i, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		urls, peers = append(urls, server.URL), append(peers, i+1)
	}
	fetcher := NewFetcher(func(ctx context.Context, peer int, path string) (*http.Response, error) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, urls[peer-1]+path, nil)
		return http.DefaultClient.Do(request)
	})
	file, err := store.Open(name)
	if err != nil {
		t.Fatal(err)
	}
	go fetcher.NewDownload(4, peers).Run(t.Context(), file)
	return file, fetcher
}

func expectContent(t *testing.T, file *File, expected []byte) {
	t.Helper()
	actual, err := io.ReadAll(io.NewSectionReader(file.NewReader(t.Context()), 0, int64(len(expected))))
	if err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %d bytes that differ from the expected %d, error %v", len(actual), len(expected), err)
	}
}

// rewriteResponses passes each response of store through write.
func rewriteResponses(store *Store, write func(http.ResponseWriter, *http.Request, []byte)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		store.ServeHTTP(recorder, request)
		if recorder.Code == http.StatusOK {
			response.Header().Set("Content-Length", recorder.Header().Get("Content-Length"))
			write(response, request, recorder.Body.Bytes())
		}
	}
}

func TestDownloadTransfersEachByteOnce(t *testing.T) {
	for _, size := range []int{1, contenthash.ChunkSize, 20*contenthash.ChunkSize + 1} {
		producer, original, data := putRandomFile(t, size)
		if original.Hash != contenthash.Sum(data) {
			t.Fatalf("size %d: the name is not the content hash", size)
		}
		file, fetcher := startDownload(t, newTestStore(t), original.Name, producer)
		expectContent(t, file, data)
		if actual, expected := fetcher.receivedBytes.Load(), size+file.getPieceSize(indexPiece); actual != int64(expected) {
			t.Errorf("received %d bytes, expected %d", actual, expected)
		}
	}
}

func TestRelayForwardsChunksBeforeFileIsComplete(t *testing.T) {
	producer, original, data := putRandomFile(t, 3*contenthash.ChunkSize)
	release := make(chan struct{})
	relay := newTestStore(t)
	startDownload(t, relay, original.Name, rewriteResponses(producer, func(response http.ResponseWriter, request *http.Request, body []byte) {
		if _, pieces, _ := parsePiecesPath(request.URL.Path); pieces[0] == 3 {
			<-release
		}
		response.Write(body)
	}))
	file, _ := startDownload(t, newTestStore(t), original.Name, relay)
	expectContent(t, file, data[:2*contenthash.ChunkSize])
	close(release)
	expectContent(t, file, data)
}

func TestDownloadLeavesFaultySource(t *testing.T) {
	for name, write := range map[string]func(http.ResponseWriter, *http.Request, []byte){
		"error": func(response http.ResponseWriter, _ *http.Request, _ []byte) {
			response.WriteHeader(http.StatusNotFound)
		},
		"silent": func(_ http.ResponseWriter, request *http.Request, _ []byte) { <-request.Context().Done() },
		"trickle": func(response http.ResponseWriter, request *http.Request, body []byte) {
			response.Write(body[:10])
			http.NewResponseController(response).Flush()
			<-request.Context().Done()
		},
		"wrong index": func(response http.ResponseWriter, request *http.Request, body []byte) {
			if _, pieces, _ := parsePiecesPath(request.URL.Path); pieces[0] == indexPiece {
				body[0]++
			}
			response.Write(body)
		},
		"wrong chunks": func(response http.ResponseWriter, _ *http.Request, body []byte) {
			body[len(body)-1]++
			response.Write(body)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			producer, original, data := putRandomFile(t, 20*contenthash.ChunkSize)
			faulty := rewriteResponses(producer, write)
			file, _ := startDownload(t, newTestStore(t), original.Name, faulty, faulty, producer)
			expectContent(t, file, data)
		})
	}
}

func TestDownloadLeavesIdleSourceWhileLinkIsBusy(t *testing.T) {
	producer, original, data := putRandomFile(t, 20*contenthash.ChunkSize)
	hanging := rewriteResponses(producer, func(response http.ResponseWriter, request *http.Request, body []byte) {
		if _, pieces, _ := parsePiecesPath(request.URL.Path); pieces[0] == 1 {
			<-request.Context().Done()
		}
		response.Write(body)
	})
	file, fetcher := startDownload(t, newTestStore(t), original.Name, hanging, producer)
	go func() {
		for ticks := time.Tick(pollInterval); t.Context().Err() == nil; <-ticks {
			fetcher.receivedBytes.Add(maximumLinkRate)
		}
	}()
	expectContent(t, file, data)
}

func TestRemovalEndsBlockedReads(t *testing.T) {
	store := newTestStore(t)
	file, _ := store.Open(Name{Round: 1, Size: 10})
	later, _ := store.Open(Name{Round: 2, Size: 10})
	if err := store.RemoveThrough(1); err != nil {
		t.Fatal(err)
	}
	if _, err := file.NewReader(t.Context()).ReadAt(make([]byte, 1), 0); !errors.Is(err, ErrRemoved) {
		t.Errorf("error %v, expected %v", err, ErrRemoved)
	}
	if _, err := os.Stat(file.Path()); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("round 1's file still exists: %v", err)
	}
	if _, err := os.Stat(later.Path()); err != nil {
		t.Errorf("round 2's file was removed: %v", err)
	}
}

func FuzzParsePiecesPath(f *testing.F) {
	f.Add(formatPiecesPath(Name{Round: 7, Size: 320}, []int{0, 1}))
	f.Add("/bulk/1/00/320/-1")
	f.Fuzz(func(t *testing.T, path string) {
		if name, pieces, ok := parsePiecesPath(path); ok && (slices.Min(pieces) < 0 || len(pieces) > maxRequestPieceCount) {
			t.Errorf("%q parsed as %v, pieces %d", path, name, pieces)
		}
	})
}
