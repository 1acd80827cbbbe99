package api

import (
	"context"
	"net/http"
	"slices"

	"golang.org/x/time/rate"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/peer/link"
)

const (
	maxDownloadsPerPool = 256
	downloadChunkSize   = 32 << 10
	// mixingRateDivisor divides the download rate between a cutoff and its
	// publication, when the cascade needs the cores and the disk.
	mixingRateDivisor = 8
)

// downloadPool bounds the concurrency and the total rate of one class of
// downloads. Its active clients get equal shares of the rate.
type downloadPool struct {
	slots   *fairBudget
	clients *fairLock // Held while a client waits for limiter.
	limiter *rate.Limiter
}

func newDownloadPool(bytesPerSecond float64) *downloadPool {
	const burstSize = 4 * mixingRateDivisor * downloadChunkSize
	return &downloadPool{slots: newFairBudget(maxDownloadsPerPool), clients: newClientLocks(), limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), burstSize)}
}

func hasUnpublishedRound(status wire.Status) bool {
	return slices.ContainsFunc(status.Rounds, func(r wire.RoundProgress) bool { return r.Round > status.LatestRound })
}

// throttledWriter writes at its client's share of the pool's rate, and fails if the client stops reading.
type throttledWriter struct {
	http.ResponseWriter
	ctx         context.Context
	pool        *downloadPool
	isMixing    func() bool
	flow        link.Flow
	chargedSize int
}

// chargeBytes waits until the client of ctx may have size bytes, at most downloadChunkSize.
func (w *throttledWriter) chargeBytes(ctx context.Context, size int) error {
	release, err := w.pool.clients.acquire(ctx)
	if err != nil {
		return err
	}
	defer release()
	tokenCount := size
	if w.isMixing() {
		tokenCount *= mixingRateDivisor
	}
	if err := w.pool.limiter.WaitN(ctx, tokenCount); err != nil {
		return err
	}
	w.chargedSize += size
	return nil
}

func (w *throttledWriter) Write(data []byte) (writtenSize int, err error) {
	for chunk := range slices.Chunk(data, downloadChunkSize) {
		if err := w.chargeBytes(w.ctx, len(chunk)); err != nil {
			return writtenSize, err
		}
		size, err := w.flow.Write(w.ctx, deadlineWriter{w.ResponseWriter}, chunk)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// deadlineWriter gives the client writeTimeout for each write.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (int, error) {
	resetWriteDeadline(w.ResponseWriter)
	return w.ResponseWriter.Write(data)
}
