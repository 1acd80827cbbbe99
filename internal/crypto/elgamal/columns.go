package elgamal

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/blockpool"
	"petrel.example/petrel/internal/platform/parallel"
)

// MaxLargeCacheRowCount limits the cache of EnableLargeCache to 3.2 GiB.
const MaxLargeCacheRowCount = 5 << 20

// largeCacheOwner is the Columns, if any, that caches more than MaxCachedRowCount rows.
var largeCacheOwner atomic.Pointer[Columns]

// Columns reads a column-major file of points: all rows of column 0, then all
// rows of column 1, and so on. It is safe for concurrent use. Pass the same
// Columns to every call on that data, to share its cache of decoded points.
//
// The source may block until its bytes have arrived. No lock is held meanwhile.
type Columns struct {
	source                io.ReaderAt
	rowCount, columnCount int

	mutex sync.RWMutex // Held for reading while an entry of cache is in use.
	cache []cacheEntry // In file order. Nil unless caching is enabled.
}

// cacheEntry holds up to group.BlockPointCount consecutive points of one column.
type cacheEntry struct {
	mutex sync.Mutex           // Held while the points are decoded.
	block []group.CompactPoint // Nil until they are.
}

// NewColumns returns a Columns that decodes points from source on demand.
func NewColumns(source io.ReaderAt, rowCount, columnCount int) *Columns {
	return &Columns{source: source, rowCount: rowCount, columnCount: columnCount}
}

// CheckShape returns an error unless c has the given dimensions, and at least one row.
func (c *Columns) CheckShape(rowCount, columnCount int) error {
	if c == nil {
		return fmt.Errorf("list is nil, expected %d rows and %d columns", rowCount, columnCount)
	}
	if rowCount < 1 || rowCount != c.rowCount || columnCount != c.columnCount {
		return fmt.Errorf("list has %d rows and %d columns, expected %d rows (at least 1) and %d columns",
			c.rowCount, c.columnCount, rowCount, columnCount)
	}
	return nil
}

// EnableCache makes every later read keep the points that it decodes, until
// Release. It does nothing above MaxCachedRowCount, and reports whether the cache is enabled.
func (c *Columns) EnableCache() bool { return c.enableCache(MaxCachedRowCount) }

// EnableLargeCache is EnableCache for up to MaxLargeCacheRowCount rows. Use it for the
// last list of a chain, which is read several times. At most one Columns of the process
// exceeds MaxCachedRowCount at a time, so the caller must call Release.
func (c *Columns) EnableLargeCache() bool { return c.enableCache(MaxLargeCacheRowCount) }

func (c *Columns) enableCache(maxRowCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cache == nil && c.rowCount <= maxRowCount && (c.rowCount <= MaxCachedRowCount || largeCacheOwner.CompareAndSwap(nil, c)) {
		c.cache = make([]cacheEntry, c.columnCount*c.countColumnBlocks())
	}
	return c.cache != nil
}

// Preload enables the cache and fills it in file order, as the bytes arrive. It
// is optional. Concurrent readers share the work, so no point is decoded twice.
func (c *Columns) Preload(ctx context.Context) error {
	if !c.EnableCache() {
		return nil
	}
	return parallel.For(ctx, c.columnCount*c.countColumnBlocks(), func(_, index int) error {
		space := workspaces.Get().(*workspace)
		defer workspaces.Put(space)
		return c.fillEntry(&space.points, &space.buffer, index)
	})
}

// Release drops the decoded points and disables the cache. c stays usable.
func (c *Columns) Release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i := range c.cache {
		blockpool.Release(c.cache[i].block)
	}
	c.cache = nil
	largeCacheOwner.CompareAndSwap(c, nil)
}

// ReadRows sets rows to rows [start, end) of columns [firstColumn, endColumn).
// The error is an *InvalidRowError or wraps an error of the source. With the
// cache enabled, the invalid row may be a neighbour of the range.
func (c *Columns) ReadRows(rows *group.Matrix, buffer *batch.Buffer, start, end, firstColumn, endColumn int) error {
	if start < 0 || start > end || end > c.rowCount || firstColumn < 0 || firstColumn >= endColumn || endColumn > c.columnCount {
		return fmt.Errorf("rows [%d, %d) of columns [%d, %d) are outside a list of %d rows and %d columns",
			start, end, firstColumn, endColumn, c.rowCount, c.columnCount)
	}
	var indices []int
	for column := firstColumn; column < endColumn; column++ {
		for block := start / group.BlockPointCount; block*group.BlockPointCount < end; block++ {
			indices = append(indices, column*c.countColumnBlocks()+block)
		}
	}
	for _, index := range indices {
		if err := c.fillEntry(rows, buffer, index); err != nil {
			return err
		}
	}
	if c.loadCachedRows(rows, indices, start, end, endColumn-firstColumn) {
		return nil
	}
	return c.decodeRows(rows, buffer, start, end, firstColumn, endColumn)
}

func (c *Columns) countColumnBlocks() int {
	return parallel.CountBlocks(c.rowCount, group.BlockPointCount)
}

// getBlock returns the points of a cache entry, or nil. It requires c.mutex.
func (c *Columns) getBlock(index int) []group.CompactPoint {
	if c.cache == nil {
		return nil
	}
	c.cache[index].mutex.Lock()
	defer c.cache[index].mutex.Unlock()
	return c.cache[index].block
}

// fillEntry decodes a cache entry, unless it is filled or the cache is disabled.
// It overwrites points.
func (c *Columns) fillEntry(points *group.Matrix, buffer *batch.Buffer, index int) error {
	c.mutex.RLock()
	isMissing := c.cache != nil && c.getBlock(index) == nil
	c.mutex.RUnlock()
	if !isMissing {
		return nil
	}
	column, start := index/c.countColumnBlocks(), index%c.countColumnBlocks()*group.BlockPointCount
	count := min(group.BlockPointCount, c.rowCount-start)
	data := buffer.Resize(count * PointSize)
	if err := c.readEncodings(data, column, start); err != nil {
		return err
	}

	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.cache == nil {
		return nil
	}
	entry := &c.cache[index]
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if entry.block != nil {
		return nil
	}
	if err := points.Decode(data, 1); err != nil {
		return locateInvalidRow(err, start)
	}
	entry.block = blockpool.Acquire[group.CompactPoint]()
	points.Store(entry.block[:count])
	return nil
}

// loadCachedRows is ReadRows from the cache entries at indices, equally many for
// each column. It returns false if one of them is missing.
func (c *Columns) loadCachedRows(rows *group.Matrix, indices []int, start, end, columnCount int) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	blocks := make([][]group.CompactPoint, len(indices))
	for i, index := range indices {
		if blocks[i] = c.getBlock(index); blocks[i] == nil {
			return false
		}
	}
	stride := len(blocks) / columnCount
	rows.LoadEach(end-start, columnCount, func(index int) *group.CompactPoint {
		row, column := start%group.BlockPointCount+index/columnCount, index%columnCount
		return &blocks[column*stride+row/group.BlockPointCount][row%group.BlockPointCount]
	})
	return true
}

// decodeRows is ReadRows from the source.
func (c *Columns) decodeRows(rows *group.Matrix, buffer *batch.Buffer, start, end, firstColumn, endColumn int) error {
	columnCount, columnSize := endColumn-firstColumn, (end-start)*PointSize
	data := buffer.Resize((columnCount + 1) * columnSize)
	columnData, rowMajorData := data[:columnSize], data[columnSize:]
	for column := range columnCount {
		if err := c.readEncodings(columnData, firstColumn+column, start); err != nil {
			return err
		}
		for row := range end - start {
			copy(rowMajorData[(row*columnCount+column)*PointSize:], columnData[row*PointSize:][:PointSize])
		}
	}
	return locateInvalidRow(rows.Decode(rowMajorData, columnCount), start)
}

// DecodeColumn sets points to the rows of one column from start on, and encodings to the bytes
// from which it has decoded them. It bypasses the cache. Its errors are those of ReadRows.
func (c *Columns) DecodeColumn(points *group.Matrix, encodings []byte, column, start int) error {
	if err := c.readEncodings(encodings, column, start); err != nil {
		return err
	}
	return locateInvalidRow(points.Decode(encodings, 1), start)
}

// readEncodings fills data with the encodings of one column from firstRow on.
func (c *Columns) readEncodings(data []byte, column, firstRow int) error {
	offset := (int64(column)*int64(c.rowCount) + int64(firstRow)) * PointSize
	if count, err := c.source.ReadAt(data, offset); count < len(data) {
		return fmt.Errorf("list: read %d bytes at offset %d: %w", len(data), offset, err)
	}
	return nil
}
