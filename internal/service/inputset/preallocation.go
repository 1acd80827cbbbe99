package inputset

import (
	"context"
	"sync/atomic"

	"petrel.example/petrel/protocol"
)

// maxPreallocatedRows bounds the preallocated memory to about 100 MB.
const maxPreallocatedRows = 1 << 18

// preallocation holds the large buffers of the next input set. They are allocated and
// written while submissions arrive, so that their page faults precede the cutoff.
type preallocation struct {
	locations   preallocatedSlice[idLocation]
	ids         preallocatedSlice[protocol.SubmissionID]
	ciphertexts preallocatedSlice[byte]

	// rowCount is the number of submissions that have arrived since the last build.
	rowCount   atomic.Int64
	hasNewRows chan struct{}
}

func newPreallocation() *preallocation { return &preallocation{hasNewRows: make(chan struct{}, 1)} }

func (r *preallocation) addRows(count int) {
	r.rowCount.Add(int64(count))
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
			rowCount := int(min(r.rowCount.Load(), maxPreallocatedRows))
			r.locations.ensureLength(rowCount, maxPreallocatedRows)
			r.ids.ensureLength(rowCount, maxPreallocatedRows)
			r.ciphertexts.ensureLength(rowCount*protocol.CiphertextSize, maxPreallocatedRows*protocol.CiphertextSize)
		case <-ctx.Done():
			return
		}
	}
}

type preallocatedSlice[T any] struct {
	items atomic.Pointer[[]T]
	// takenLength is the length that the previous round needed, and the first guess for the next.
	takenLength atomic.Int64
}

func (s *preallocatedSlice[T]) ensureLength(length, maxLength int) {
	if items := s.items.Load(); items == nil || len(*items) < length {
		length = max(length, int(s.takenLength.Load()))
		grown := make([]T, min(length+length/4, maxLength))
		clear(grown) // make leaves fresh pages untouched.
		s.items.Store(&grown)
	}
}

// takeItems returns length zero items, which the caller owns.
func (s *preallocatedSlice[T]) takeItems(length int) []T {
	s.takenLength.Store(int64(length))
	if items := s.items.Swap(nil); items != nil && len(*items) >= length {
		return (*items)[:length]
	}
	return make([]T, length)
}
