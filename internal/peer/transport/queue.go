package transport

import (
	"slices"
	"sync"
)

// frameOverhead is the memory charged for a queued frame beyond its bytes.
const frameOverhead = 64

// signal wakes one goroutine. Notifications that it has not consumed are merged.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// frameQueue holds at most limit bytes of frames for one stream to one peer.
type frameQueue struct {
	limit int
	ready signal

	mutex  sync.Mutex
	frames [][]byte
	size   int
}

func newFrameQueue(limit int) *frameQueue {
	return &frameQueue{limit: limit, ready: newSignal()}
}

// push appends frame, or returns false if that would exceed the limit.
func (q *frameQueue) push(frame []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	size := q.size + len(frame) + frameOverhead
	if size > q.limit {
		return false
	}
	q.frames, q.size = append(q.frames, frame), size
	q.ready.notify()
	return true
}

// getSize returns the bytes that count against the limit.
func (q *frameQueue) getSize() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.size
}

// drainFrames yields the frames that are queued now, oldest first. Each counts in getSize until it is yielded.
func (q *frameQueue) drainFrames(yield func([]byte) bool) {
	q.mutex.Lock()
	frames := q.frames
	q.frames = nil
	q.mutex.Unlock()
	isYielding := true
	for _, frame := range frames {
		q.mutex.Lock()
		q.size -= len(frame) + frameOverhead
		q.mutex.Unlock()
		isYielding = isYielding && yield(frame)
	}
}

// popAll removes and returns all frames, oldest first.
func (q *frameQueue) popAll() [][]byte { return slices.Collect(q.drainFrames) }
