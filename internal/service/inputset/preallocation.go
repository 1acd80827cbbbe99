package inputset

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"petrel.example/petrel/protocol"
)

// maxGuessedRowCount bounds the memory for submissions that have not arrived to about 15 MB.
const maxGuessedRowCount = 200_000

// preallocation holds the large buffers of the next input set. They are allocated and
// written while submissions arrive, so that their page faults precede the cutoff.
type preallocation struct {
	locations preallocatedSlice[idLocation]
	ids       preallocatedSlice[protocol.SubmissionID]

	// rowCount is the number of submissions that have arrived since the last build.
	rowCount atomic.Int64
	// previousRowCount is the size of the last build, and the first guess for the next.
	previousRowCount atomic.Int64
	hasNewRows       chan struct{}
}

func newPreallocation() *preallocation { return &preallocation{hasNewRows: make(chan struct{}, 1)} }

// addRows counts count more rows, up to maxRoundSize, so that a flood of copies allocates nothing.
func (r *preallocation) addRows(count, maxRoundSize int) {
	r.rowCount.Store(min(r.rowCount.Load()+int64(count), int64(maxRoundSize)))
	select {
	case r.hasNewRows <- struct{}{}:
	default:
	}
}

// growBuffers keeps the buffers ahead of rowCount until ctx is done.
func (r *preallocation) growBuffers(ctx context.Context) {
	for {
		select {
		case <-r.hasNewRows:
			rowCount := int(max(r.rowCount.Load(), min(r.previousRowCount.Load(), maxGuessedRowCount)))
			r.locations.ensureLength(rowCount)
			r.ids.ensureLength(rowCount)
		case <-ctx.Done():
			return
		}
	}
}

type preallocatedSlice[T any] struct {
	items atomic.Pointer[[]T]
}

// ensureLength grows the slice before it is too short, because touching a large one takes seconds.
func (s *preallocatedSlice[T]) ensureLength(length int) {
	if items := s.items.Load(); items == nil || len(*items) < length+length/16 {
		grown := make([]T, length+length/3)
		// make leaves fresh pages untouched. One large clear cannot be preempted, so the
		// garbage collector would stop the whole process until it ends.
		for chunk := range slices.Chunk(grown, 1<<14) {
			clear(chunk)
			runtime.Gosched()
		}
		s.items.Store(&grown)
	}
}

// takeItems returns length zero items, which the caller owns.
func (s *preallocatedSlice[T]) takeItems(length int) []T {
	if items := s.items.Swap(nil); items != nil && len(*items) >= length {
		return (*items)[:length]
	}
	return make([]T, length)
}
