package bulk

import (
	"context"
	"slices"
	"sync"

	"petrel.example/petrel/internal/platform/extent"
)

// coverage tracks which bytes of a file are held.
type coverage struct {
	removed chan struct{}

	mutex   sync.Mutex
	held    extent.Set
	waiters []waiter
}

// waiter's signal is closed once its extent is held.
type waiter struct {
	extent.Extent
	signal chan struct{}
}

// GetHeldSize returns how many bytes have been written or downloaded.
func (c *coverage) GetHeldSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.held.GetSize()
}

func (c *coverage) isHeld(e extent.Extent) bool { return c.findMissingOffset(e) == e.End }

// findMissingOffset returns the first offset of e that is not held, or e.End.
func (c *coverage) findMissingOffset(e extent.Extent) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := c.held.Find(e.Start); index < len(c.held) && c.held[index].Start <= e.Start {
		return min(c.held[index].End, e.End)
	}
	return min(e.Start, e.End)
}

func (c *coverage) listMissingExtents(extents extent.Set) extent.Set {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return extents.Subtract(c.held)
}

// listMissingSpans returns, for each of extents that lacks bytes, the span from the first of those to the last.
func (c *coverage) listMissingSpans(extents extent.Set) (spans extent.Set) {
	for _, e := range extents {
		if missing := c.listMissingExtents(extent.Set{e}); len(missing) > 0 {
			spans = append(spans, extent.Extent{Start: missing[0].Start, End: missing[len(missing)-1].End})
		}
	}
	return spans
}

func (c *coverage) addExtent(added extent.Extent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.held = c.held.Add(added)
	merged := c.held[c.held.Find(added.Start)]
	c.waiters = slices.DeleteFunc(c.waiters, func(w waiter) bool {
		isHeld := merged.Start <= w.Start && w.End <= merged.End
		if isHeld {
			close(w.signal)
		}
		return isHeld
	})
}

func (c *coverage) waitForFirstByte(ctx context.Context, e extent.Extent) error {
	return c.waitForExtent(ctx, extent.Extent{Start: e.Start, End: e.Start + 1})
}

// waitForExtent blocks until every byte of e is held.
func (c *coverage) waitForExtent(ctx context.Context, e extent.Extent) error {
	c.mutex.Lock()
	if c.held.Contains(e) {
		c.mutex.Unlock()
		return nil
	}
	own := waiter{e, make(chan struct{})}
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
