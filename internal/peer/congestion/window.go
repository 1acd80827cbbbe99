package congestion

import "time"

const (
	// A Window shrinks above MaxQueueDelay, and grows below half of it.
	MaxQueueDelay = 50 * time.Millisecond
	// Beyond its BaseSize, a Window keeps the queue at targetQueueDelay.
	targetQueueDelay = 10 * time.Millisecond
	// A request that takes longer than maxRequestTime signals congestion that TCP does not show, as behind a proxy.
	maxRequestTime = 1500 * time.Millisecond
	// decreaseInterval lets one halving of the window take effect before the next.
	decreaseInterval = 500 * time.Millisecond
	// After the first congestion, a request changes the window only by this fraction of its size.
	slowGrowthDivisor = 8
)

// Window is the number of bytes that background downloads may have in flight.
type Window struct {
	Size, MinSize, BaseSize, MaxSize int64
	// HasFilledLink says that a request has ended while this operator's own link had a queue.
	HasFilledLink bool
	hasDecreased  bool
	halvedAt      time.Time
}

// Request describes a download that has ended.
type Request struct {
	Size       int64
	UsedSize   int64 // Of all requests in flight, this one included.
	Duration   time.Duration
	QueueDelay time.Duration // Rates.IncomingDelay at its end.
	IsComplete bool
}

// AddRequest updates Size.
func (w *Window) AddRequest(now time.Time, request Request) {
	hasQueue := request.QueueDelay > MaxQueueDelay/2
	isCongested := request.QueueDelay > MaxQueueDelay || request.Duration > maxRequestTime
	w.HasFilledLink = w.HasFilledLink || hasQueue
	switch {
	case isCongested && now.Sub(w.halvedAt) > decreaseInterval:
		w.Size, w.hasDecreased, w.halvedAt = max(w.Size/2, w.MinSize), true, now
	case request.QueueDelay > targetQueueDelay && w.Size >= w.BaseSize:
		w.Size, w.hasDecreased = max(w.Size-request.Size/slowGrowthDivisor, w.BaseSize), true
	case isCongested || !request.IsComplete || hasQueue || 2*request.UsedSize < w.Size:
	case !w.hasDecreased:
		w.Size = min(w.Size+request.Size, w.MaxSize)
	default:
		w.Size = min(w.Size+request.Size/slowGrowthDivisor, w.MaxSize)
	}
}
