package elgamal

import (
	"context"
	"sort"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/blockpool"
	"petrel.example/petrel/internal/platform/parallel"
)

// largeCacheOwner is the Columns, if any, for which EnableLargeCache has accepted more than MaxCachedRowCount rows.
var largeCacheOwner atomic.Pointer[Columns]

// pointCache holds the decoded points of some rows.
type pointCache struct {
	// blocks is those rows, split at each multiple of group.BlockPointCount.
	blocks  []partition.Interval
	entries []cacheEntry // One for each column and block, in file order.
}

// cacheEntry holds the points of one block of one column, each at its row modulo group.BlockPointCount.
type cacheEntry struct {
	mutex sync.Mutex           // Held while the points are decoded.
	block []group.CompactPoint // Nil until they are.
}

func newPointCache(rows []partition.Interval, columnCount int) *pointCache {
	cache := new(pointCache)
	for _, interval := range rows {
		for start := interval.Start; start < interval.End; {
			end := min(interval.End, (start/group.BlockPointCount+1)*group.BlockPointCount)
			cache.blocks = append(cache.blocks, partition.Interval{Start: start, End: end})
			start = end
		}
	}
	cache.entries = make([]cacheEntry, columnCount*len(cache.blocks))
	return cache
}

// listEntries returns the indices of the entries with rows [start, end), equally many for each
// of columns [firstColumn, endColumn). It returns nil unless c is for all of those rows.
func (c *pointCache) listEntries(start, end, firstColumn, endColumn int) (indices []int) {
	if c == nil {
		return nil
	}
	firstBlock := sort.Search(len(c.blocks), func(i int) bool { return c.blocks[i].End > start })
	endBlock := firstBlock
	for row := start; row < end; endBlock++ {
		next := min(end, (row/group.BlockPointCount+1)*group.BlockPointCount)
		if endBlock == len(c.blocks) || c.blocks[endBlock].Start > row || c.blocks[endBlock].End < next {
			return nil
		}
		row = next
	}
	for column := firstColumn; column < endColumn; column++ {
		for block := firstBlock; block < endBlock; block++ {
			indices = append(indices, column*len(c.blocks)+block)
		}
	}
	return indices
}

func (e *cacheEntry) getBlock() []group.CompactPoint {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.block
}

// EnableCache makes every later read within the ascending intervals rows keep the points that it decodes,
// at 64 bytes each, until Release. It does nothing if the cache is enabled already.
func (c *Columns) EnableCache(rows []partition.Interval) { c.enableCache(rows) }

func (c *Columns) enableCache(rows []partition.Interval) *pointCache {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cache == nil {
		c.cache = newPointCache(rows, c.columnCount)
	}
	return c.cache
}

// EnableLargeCache is EnableCache for the last list of a chain, of which a round can have several. It enables
// at most one cache of more than MaxCachedRowCount rows in the process at a time, so the caller must
// call Release. It reports whether the cache is enabled.
func (c *Columns) EnableLargeCache(rows []partition.Interval) bool {
	if partition.SumLengths(rows) > MaxCachedRowCount {
		largeCacheOwner.CompareAndSwap(nil, c)
		if largeCacheOwner.Load() != c {
			return false
		}
	}
	c.EnableCache(rows)
	return true
}

// Preload calls EnableCache and fills the cache in file order, as the bytes arrive. It
// is optional. Concurrent readers share the work, so no point is decoded twice.
func (c *Columns) Preload(ctx context.Context, rows []partition.Interval) error {
	cache := c.enableCache(rows)
	return parallel.For(ctx, len(cache.entries), func(_, index int) error {
		space := workspaces.Get().(*workspace)
		defer workspaces.Put(space)
		return c.fillEntry(cache, &space.points, &space.buffer, index)
	})
}

// Release drops the decoded points and disables the cache. c stays usable.
func (c *Columns) Release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cache != nil {
		for i := range c.cache.entries {
			blockpool.Release(c.cache.entries[i].block)
		}
	}
	c.cache = nil
	largeCacheOwner.CompareAndSwap(c, nil)
}

func (c *Columns) getCache() *pointCache {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.cache
}

// fillEntry decodes an entry of cache, unless it is filled or cache is released. It overwrites points.
func (c *Columns) fillEntry(cache *pointCache, points *group.Matrix, buffer *batch.Buffer, index int) error {
	entry := &cache.entries[index]
	if c.getCache() != cache || entry.getBlock() != nil {
		return nil
	}
	column, rows := index/len(cache.blocks), cache.blocks[index%len(cache.blocks)]
	data := buffer.Resize(rows.GetLength() * PointSize)
	if err := c.readEncodings(data, column, rows.Start); err != nil {
		return err
	}

	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if c.cache != cache || entry.block != nil {
		return nil
	}
	if err := points.Decode(data, 1); err != nil {
		return locateInvalidRow(err, rows.Start)
	}
	entry.block = blockpool.Acquire[group.CompactPoint]()
	points.Store(entry.block[rows.Start%group.BlockPointCount:][:rows.GetLength()])
	return nil
}

// loadCachedRows is ReadRows from the entries at indices, for which fillEntry has succeeded.
// It returns false if cache is released.
func (c *Columns) loadCachedRows(
	cache *pointCache, rows *group.Matrix, indices []int, start, end, columnCount int,
) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.cache != cache {
		return false
	}
	blocks := make([][]group.CompactPoint, len(indices))
	for i, index := range indices {
		blocks[i] = cache.entries[index].getBlock()
	}
	stride := len(blocks) / columnCount
	rows.LoadEach(end-start, columnCount, func(index int) *group.CompactPoint {
		row, column := start%group.BlockPointCount+index/columnCount, index%columnCount
		return &blocks[column*stride+row/group.BlockPointCount][row%group.BlockPointCount]
	})
	return true
}
