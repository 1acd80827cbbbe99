package bulk

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A source is reviewed after each interval. Each change of source lengthens the
	// interval, so that a download also finishes if the local link is what is slow.
	minReviewInterval = 1500 * time.Millisecond
	maxReviewInterval = 10 * time.Second
	// A source is slow if an interval brings less than 1/quotaDivisor of what the
	// link carries in a second. That is lenient, because a change of source closes
	// warm connections.
	quotaDivisor = 16
	// pollInterval is the delay after a failed source, and between checks of the sources.
	pollInterval = 50 * time.Millisecond
)

var errSourceLeft = errors.New("bulk: the source is slow or no longer listed")

// Download fetches one file from one source at a time, so that no piece crosses
// the link twice. It moves on when the source fails or is slow.
type Download struct {
	fetcher         *Fetcher
	connectionCount int
	sources         atomic.Pointer[[]int]
}

// NewDownload prepares a download on at most connectionCount connections.
func (f *Fetcher) NewDownload(connectionCount int, sources []int) *Download {
	download := &Download{fetcher: f, connectionCount: connectionCount}
	download.SetSources(sources)
	return download
}

// SetSources replaces the peers to ask, in order of preference.
func (d *Download) SetSources(peers []int) { d.sources.Store(&peers) }

// Run returns once file is complete or removed, the local disk fails or ctx is done.
func (d *Download) Run(ctx context.Context, file *File) error {
	startedAt, startBytes := time.Now(), d.fetcher.receivedBytes.Load()
	interval, attemptCounts := minReviewInterval, map[int]int{}
	for {
		err := errSourceLeft
		if sources := *d.sources.Load(); len(sources) > 0 {
			peer := slices.MinFunc(sources, func(a, b int) int { return attemptCounts[a] - attemptCounts[b] })
			attemptCounts[peer]++
			if err = d.trySource(ctx, file, peer, interval); errors.Is(err, errSourceLeft) {
				interval = min(interval*5/4, maxReviewInterval)
			}
		}
		if errors.As(err, new(storageError)) {
			return err
		}
		select {
		case <-file.complete:
			d.fetcher.updateLinkRate(file.Size, d.fetcher.receivedBytes.Load()-startBytes, time.Since(startedAt))
			return nil
		case <-file.removed:
			return ErrRemoved
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}

// trySource fetches the missing pieces from peer, unless it is slow or leaves the sources.
func (d *Download) trySource(ctx context.Context, file *File, peer int, interval time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// One connection can hang in retransmission while the others keep the link busy.
	idleTimeout := time.NewTimer(interval)
	reportBytes := func(count int) {
		d.fetcher.receivedBytes.Add(int64(count))
		if count > 0 && file.hasPiece(indexPiece) {
			idleTimeout.Reset(interval / 2)
		}
	}
	reviewedBytes := d.fetcher.receivedBytes.Load()
	result := make(chan error, 1)
	go func() { result <- d.fetcher.fetchMissingPieces(ctx, peer, file, d.connectionCount, reportBytes) }()
	polls, review := time.Tick(pollInterval), time.After(interval)
	for {
		select {
		case err := <-result:
			return err
		case <-idleTimeout.C:
			return errSourceLeft
		case <-polls:
			if !slices.Contains(*d.sources.Load(), peer) {
				return errSourceLeft
			}
		case <-review:
			// Other downloads count toward the quota, because they share the link.
			receivedBytes := d.fetcher.receivedBytes.Load()
			if receivedBytes-reviewedBytes < d.fetcher.GetLinkRate()/quotaDivisor {
				return errSourceLeft
			}
			reviewedBytes, review = receivedBytes, time.After(interval)
		}
	}
}
