package link

import (
	"context"
	"sync"
	"time"

	"petrel.example/petrel/internal/peer/congestion"
)

// PacedStreamWindow is the most that a peer can have in flight for one request of a Window.
// HTTP/2 flow control enforces it, on the connections for such requests.
const PacedStreamWindow = 256 << 10

// The limits of a Window. If the link suddenly slows down, clients' requests wait behind that many bytes.
const (
	// UrgentWindowSize fills 1 Gbit/s over a round trip of 130 ms.
	UrgentWindowSize = 64 * PacedStreamWindow
	// WorkerWindowSize fills 2 Gbit/s over that round trip.
	WorkerWindowSize = 2 * UrgentWindowSize
	// BackgroundWindowSize crosses a link of 30 Mbit/s in 0.6 s.
	BackgroundWindowSize = 8 * PacedStreamWindow
)

// minRequestSize is what a smaller request counts as.
const minRequestSize = 4 << 10

// Window paces background downloads, whose queue forms where no sender's Scheduler sees it. It
// bounds their bytes in flight, and lowers that bound when the link's queue delay rises.
// It is safe for concurrent use.
type Window struct {
	getQueueDelay func() time.Duration
	turn          chan struct{} // Held by the first waiter.
	released      chan struct{}

	mutex    sync.Mutex
	limit    congestion.Window
	usedSize int64
}

// NewWindow returns a window for two requests, which can grow to maxSize bytes.
func NewWindow(maxSize int64, getQueueDelay func() time.Duration) *Window {
	return &Window{
		getQueueDelay: getQueueDelay, turn: make(chan struct{}, 1), released: make(chan struct{}, 1),
		limit: congestion.Window{
			Size: 2 * PacedStreamWindow, MinSize: PacedStreamWindow, BaseSize: BackgroundWindowSize, MaxSize: maxSize,
		},
	}
}

// Acquire waits, in the order of the calls, until a request for size bytes fits the window.
// The caller calls release when the request has ended.
func (w *Window) Acquire(ctx context.Context, size int64) (release func(isComplete bool), err error) {
	// Small requests may overtake, into an extra half stream. In turn with large ones, each would leave the link idle.
	if size = min(max(size, minRequestSize), PacedStreamWindow); size <= PacedStreamWindow/4 {
		if release = w.tryAcquire(size, PacedStreamWindow/2); release != nil {
			return release, nil
		}
	}
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		if release = w.tryAcquire(size, 0); release != nil {
			return release, nil
		}
		select {
		case <-w.released:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// HasFilledLink reports whether a request has ended while this operator's own link had a queue.
func (w *Window) HasFilledLink() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.limit.HasFilledLink
}

// tryAcquire returns nil unless size bytes fit the window plus extraSize.
func (w *Window) tryAcquire(size, extraSize int64) (release func(isComplete bool)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.usedSize+size > w.limit.Size+extraSize {
		return nil
	}
	w.usedSize += size
	startedAt := time.Now()
	return func(isComplete bool) { w.releaseRequest(size, time.Since(startedAt), isComplete) }
}

func (w *Window) releaseRequest(size int64, duration time.Duration, isComplete bool) {
	queueDelay := w.getQueueDelay()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.limit.AddRequest(time.Now(), congestion.Request{
		Size: size, UsedSize: w.usedSize, Duration: duration, QueueDelay: queueDelay, IsComplete: isComplete,
	})
	w.usedSize -= size
	select {
	case w.released <- struct{}{}:
	default:
	}
}
