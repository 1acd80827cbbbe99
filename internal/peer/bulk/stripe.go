package bulk

import (
	"fmt"
	"sync"
)

// pieceSize is the unit in which a file is dealt out to the stripes of a download.
const pieceSize = 64 << 10

const (
	stripeFormat   = "offset=%d&stripe=%d&stripes=%d"
	maxStripeCount = 64
)

var pieceBuffers = sync.Pool{New: func() any { return new([pieceSize]byte) }}

// stripe is a cursor over every count-th piece of a file. One TCP connection is
// limited by its buffers over a long round trip, so each stripe gets its own.
type stripe struct {
	offset       int64
	index, count int64
}

func newStripe(offset, index, count int64) stripe {
	s := stripe{offset, index, count}
	s.advance(0)
	return s
}

func parseStripe(query string, fileSize int64) (s stripe, ok bool) {
	if _, err := fmt.Sscanf(query, stripeFormat, &s.offset, &s.index, &s.count); err != nil ||
		s.offset < 0 || s.offset > fileSize || s.index < 0 || s.index >= s.count || s.count > maxStripeCount {
		return stripe{}, false
	}
	return newStripe(s.offset, s.index, s.count), true
}

func (s stripe) formatQuery() string { return fmt.Sprintf(stripeFormat, s.offset, s.index, s.count) }

// advance moves the cursor by size bytes, and on to the stripe's next piece if it has left its own.
func (s *stripe) advance(size int64) {
	s.offset += size
	if piece := s.offset / pieceSize; piece%s.count != s.index {
		s.offset = (piece + (s.index-piece%s.count+s.count)%s.count) * pieceSize
	}
}

// getRunSize returns the number of consecutive bytes of the stripe from the cursor up to limit.
func (s stripe) getRunSize(limit int64) int64 {
	return min(pieceSize-s.offset%pieceSize, limit-s.offset)
}
