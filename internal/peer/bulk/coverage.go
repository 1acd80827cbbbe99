package bulk

import (
	"context"
	"slices"
	"sync"
)

// coverage tracks which bytes of a file are held. Each piece fills from its start.
type coverage struct {
	removed chan struct{}

	mutex      sync.Mutex
	heldSizes  []int32 // By piece.
	prefixSize int64   // All bytes before this offset are held.
	waiters    []waiter
}

// waiter's signal is closed once its range is held.
type waiter struct {
	Range
	signal chan struct{}
}

// findMissingOffset returns the first offset of r that is not held, or r.End. The caller holds the mutex.
func (c *coverage) findMissingOffset(r Range) int64 {
	offset := max(r.Start, c.prefixSize)
	for offset < r.End {
		heldSize := int64(c.heldSizes[offset/pieceSize])
		if offset = max(offset, offset/pieceSize*pieceSize+heldSize); heldSize < pieceSize {
			break
		}
	}
	return min(offset, r.End)
}

// getMissingRange returns r without the held bytes at its start and the held pieces at its end.
func (c *coverage) getMissingRange(r Range) Range {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for r.Start = c.findMissingOffset(r); r.Start < r.End; {
		start, end := r.locatePiece(r.countPieces() - 1)
		if c.findMissingOffset(Range{start, end}) < end {
			break
		}
		r.End = start
	}
	return r
}

// CountHeldBytes returns how many bytes of r have been written or downloaded.
func (c *coverage) CountHeldBytes(r Range) (count int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range r.countPieces() {
		start, end := r.locatePiece(index)
		count += c.findMissingOffset(Range{start, end}) - start
	}
	return count
}

// addBytes records that the piece at offset has grown by size bytes.
func (c *coverage) addBytes(offset int64, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.heldSizes[offset/pieceSize] += int32(size)
	c.prefixSize = c.findMissingOffset(Range{End: int64(len(c.heldSizes)) * pieceSize})
	c.waiters = slices.DeleteFunc(c.waiters, func(w waiter) bool {
		isHeld := c.findMissingOffset(w.Range) == w.End
		if isHeld {
			close(w.signal)
		}
		return isHeld
	})
}

// waitForRange blocks until every byte of r is held.
func (c *coverage) waitForRange(ctx context.Context, r Range) error {
	c.mutex.Lock()
	if c.findMissingOffset(r) == r.End {
		c.mutex.Unlock()
		return nil
	}
	own := waiter{r, make(chan struct{})}
	c.waiters = append(c.waiters, own)
	c.mutex.Unlock()
	select {
	case <-own.signal:
		return nil
	case <-c.removed:
		return ErrRemoved
	case <-ctx.Done():
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.waiters = slices.DeleteFunc(c.waiters, func(w waiter) bool { return w == own })
		return ctx.Err()
	}
}
