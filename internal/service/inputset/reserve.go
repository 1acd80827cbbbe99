package inputset

import (
	"context"
	"sync/atomic"

	"petrel.example/petrel/protocol"
)

// maxReservedRows bounds the reserved memory to about 100 MB.
const maxReservedRows = 1 << 18

// reserve holds the large buffers of the next input set. They are allocated and
// written while submissions arrive, so that their page faults precede the cutoff.
type reserve struct {
	locations   reservedSlice[idLocation]
	ids         reservedSlice[protocol.SubmissionID]
	ciphertexts reservedSlice[byte]

	// rowCount is the number of submissions that have arrived since the last build.
	rowCount   atomic.Int64
	hasNewRows chan struct{}
}

func newReserve() *reserve { return &reserve{hasNewRows: make(chan struct{}, 1)} }

func (r *reserve) addRows(count int) {
	r.rowCount.Add(int64(count))
	select {
	case r.hasNewRows <- struct{}{}:
	default:
	}
}

// growBuffers keeps the buffers ahead of rowCount until ctx is done.
func (r *reserve) growBuffers(ctx context.Context) {
	for {
		select {
		case <-r.hasNewRows:
			rowCount := int(min(r.rowCount.Load(), maxReservedRows))
			r.locations.ensureLength(rowCount, maxReservedRows)
			r.ids.ensureLength(rowCount, maxReservedRows)
			r.ciphertexts.ensureLength(rowCount*protocol.CiphertextSize, maxReservedRows*protocol.CiphertextSize)
		case <-ctx.Done():
			return
		}
	}
}

type reservedSlice[T any] struct {
	items atomic.Pointer[[]T]
	// takenLength is the length that the previous round needed, and the first guess for the next.
	takenLength atomic.Int64
}

func (s *reservedSlice[T]) ensureLength(length, maxLength int) {
	if items := s.items.Load(); items == nil || len(*items) < length {
		length = max(length, int(s.takenLength.Load()))
		grown := make([]T, min(length+length/4, maxLength))
		clear(grown) // make leaves fresh pages untouched.
		s.items.Store(&grown)
	}
}

// takeItems returns length zero items, which the caller owns.
func (s *reservedSlice[T]) takeItems(length int) []T {
	s.takenLength.Store(int64(length))
	if items := s.items.Swap(nil); items != nil && len(*items) >= length {
		return (*items)[:length]
	}
	return make([]T, length)
}
