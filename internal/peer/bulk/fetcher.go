package bulk

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/contenthash"
)

// Bounds of the link rate estimate, in bytes per second.
const (
	initialLinkRate = 12_500_000
	minimumLinkRate = 1_000_000
	maximumLinkRate = 125_000_000
)

const (
	// minimumSampleSize is the size of the smallest file that measures the link rate.
	minimumSampleSize = 2 << 20
	// warmUpTimeout ends a warm-up on a slow link, which needs none, before the cutoff.
	warmUpTimeout = 1500 * time.Millisecond
)

// GetFunc sends an HTTP GET request for path to the operator with index peer.
type GetFunc func(ctx context.Context, peer int, path string) (*http.Response, error)

// Fetcher downloads files from peers and measures how fast they deliver.
type Fetcher struct {
	get           GetFunc
	receivedBytes atomic.Int64
	linkRate      atomic.Int64
}

// NewFetcher returns a fetcher that sends its requests with get.
func NewFetcher(get GetFunc) *Fetcher {
	fetcher := &Fetcher{get: get}
	fetcher.linkRate.Store(initialLinkRate)
	return fetcher
}

// GetLinkRate returns the highest recent download rate in bytes per second.
func (f *Fetcher) GetLinkRate() int64 { return f.linkRate.Load() }

// updateLinkRate records the bytes of all downloads during that of one file.
func (f *Fetcher) updateLinkRate(fileSize, receivedSize int64, duration time.Duration) {
	if fileSize >= minimumSampleSize && receivedSize >= fileSize {
		rate := max(int64(float64(receivedSize)/duration.Seconds()), f.GetLinkRate()*9/10)
		f.linkRate.Store(min(max(rate, minimumLinkRate), maximumLinkRate))
	}
}

// WarmUp receives padding from peer on connectionCount connections, so that a
// later download needs neither a handshake nor TCP's slow start.
func (f *Fetcher) WarmUp(ctx context.Context, peer, connectionCount int) {
	ctx, cancel := context.WithTimeout(ctx, warmUpTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for range connectionCount {
		requests.Go(func() {
			// After a failure, the download opens the connection itself.
			if response, err := f.get(ctx, peer, warmUpPath); err == nil {
				io.CopyN(io.Discard, response.Body, warmUpChunkCount*contenthash.ChunkSize+1)
				response.Body.Close()
			}
		})
	}
	requests.Wait()
}

// fetchMissingPieces completes file from peer. Concurrent requests get interleaved
// pieces, so that the file arrives roughly in order.
func (f *Fetcher) fetchMissingPieces(ctx context.Context, peer int, file *File, connectionCount int, counter byteCounter) error {
	var missing []int
	for piece := range file.present {
		if !file.hasPiece(piece) {
			missing = append(missing, piece)
		}
	}
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(connectionCount)
	for window := range slices.Chunk(missing, connectionCount*maxRequestPieceCount) {
		for first := range min(connectionCount, len(window)) {
			var pieces []int
			for i := first; i < len(window); i += connectionCount {
				pieces = append(pieces, window[i])
			}
			requests.Go(func() error { return f.fetchPieces(ctx, peer, file, pieces, counter) })
		}
	}
	return requests.Wait()
}

// fetchPieces gets pieces of file from peer with one request.
func (f *Fetcher) fetchPieces(ctx context.Context, peer int, file *File, pieces []int, counter byteCounter) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(pieceTimeout, cancel)
	defer timeout.Stop()
	response, err := f.get(ctx, peer, formatPiecesPath(file.Name, pieces))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if size := file.sumPieceSizes(pieces); response.StatusCode != http.StatusOK || response.ContentLength != size {
		return fmt.Errorf("bulk: operator %d answered status %d with %d bytes, expected %d bytes",
			peer, response.StatusCode, response.ContentLength, size)
	}
	body := io.TeeReader(response.Body, counter)
	buffer := chunkBuffers.Get().(*[contenthash.ChunkSize]byte)
	defer chunkBuffers.Put(buffer)
	for _, piece := range pieces {
		size := file.getPieceSize(piece)
		data := slices.Grow(buffer[:0], size)[:size]
		if _, err := io.ReadFull(body, data); err != nil {
			return err
		}
		if err := file.acceptPiece(ctx, piece, data); err != nil {
			return err
		}
		timeout.Reset(pieceTimeout)
	}
	return nil
}

// byteCounter is a writer that reports the length of each write.
type byteCounter func(count int)

func (report byteCounter) Write(data []byte) (int, error) {
	report(len(data))
	return len(data), nil
}
