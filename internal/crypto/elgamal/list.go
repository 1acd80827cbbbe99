package elgamal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// MaxCachedRowCount is the number of rows that any machine can keep decoded, at 640 bytes
// a row. Callers cache more only if they know that the memory suffices.
const MaxCachedRowCount = 1 << 18

// InvalidRowError reports a list row with a non-canonical point.
type InvalidRowError struct{ Row int }

func (e *InvalidRowError) Error() string {
	return fmt.Sprintf("list row %d holds a point that is not canonically encoded", e.Row)
}

// DecodeRows sets rows from data, the rows of a list from index firstRow on.
func DecodeRows(rows *group.Matrix, firstRow int, data []byte) error {
	return locateInvalidRow(rows.Decode(data, ColumnCount), firstRow)
}

func locateInvalidRow(err error, firstRow int) error {
	if invalid, ok := errors.AsType[*group.InvalidPointError](err); ok {
		return &InvalidRowError{Row: firstRow + invalid.Row}
	}
	return err
}

// List reads a row-major list of format 1. It is safe for concurrent use. Pass the same
// List to every shuffle and decrypt call on that data, to share its cache.
type List struct {
	source   io.ReaderAt
	rowCount int

	mutex sync.RWMutex // Held for reading while a block of cache is in use.
	cache []*rowBlock
}

// NewList returns a List that decodes rows from source on demand.
func NewList(source io.ReaderAt, rowCount int) *List {
	return &List{source: source, rowCount: rowCount}
}

// CheckRowCount returns an error unless the list has rowCount rows, and at least one.
func (l *List) CheckRowCount(rowCount int) error {
	if rowCount < 1 || rowCount != l.rowCount {
		return fmt.Errorf("row count %d must be positive and equal the list's row count %d", rowCount, l.rowCount)
	}
	return nil
}

// Preload decodes the list and keeps the result until Release. It is optional,
// and does nothing above MaxCachedRowCount. Use it on a list whose proof is
// still to come, and on the last list, which decryption reads again.
func (l *List) Preload(ctx context.Context) error {
	l.mutex.RLock()
	isCached := l.cache != nil
	l.mutex.RUnlock()
	if isCached || l.rowCount > MaxCachedRowCount {
		return nil
	}
	blocks := make([]*rowBlock, parallel.CountBlocks(l.rowCount, BlockRowCount))
	err := parallel.ForBlocks(ctx, l.rowCount, BlockRowCount, func(_, start, end int) error {
		space := workspaces.Get().(*workspace)
		defer workspaces.Put(space)
		if err := l.ReadRows(&space.points, &space.buffer, start, end); err != nil {
			return err
		}
		blocks[start/BlockRowCount] = acquireBlock()
		space.points.Store(blocks[start/BlockRowCount].getRows(0, end-start))
		return nil
	})
	if err == nil {
		l.setCache(blocks)
	}
	return err
}

// workspace is the reusable memory for decoding one block.
type workspace struct {
	points, pairs group.Matrix
	buffer        batch.Buffer
}

var workspaces = parallel.Pool{New: func() any { return new(workspace) }}

// setCache has the effect of Preload. blocks must be the decoding of the whole
// list, which takes ownership of them.
func (l *List) setCache(blocks []*rowBlock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	releaseBlocks(l.cache...)
	l.cache = blocks
}

// Release drops the decoded rows. The list stays usable.
func (l *List) Release() { l.setCache(nil) }

// loadCachedRows is ReadRows from the cache. It returns false if there is none.
func (l *List) loadCachedRows(rows *group.Matrix, start, end int) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if l.cache == nil {
		return false
	}
	rows.LoadEach(end-start, ColumnCount, func(index int) *group.CompactPoint {
		index += start * ColumnCount
		return &l.cache[index/len(rowBlock{})][index%len(rowBlock{})]
	})
	return true
}

// ReadRows sets rows to rows [start, end) of the list. The error is an
// *InvalidRowError or wraps an error of the source.
func (l *List) ReadRows(rows *group.Matrix, buffer *batch.Buffer, start, end int) error {
	if l.loadCachedRows(rows, start, end) {
		return nil
	}
	data, err := l.readBytes(buffer, start, end)
	if err != nil {
		return err
	}
	return DecodeRows(rows, start, data)
}

// ReadFirstColumn is ReadRows for the points rG alone.
func (l *List) ReadFirstColumn(column *group.Matrix, buffer *batch.Buffer, start, end int) error {
	data, err := l.readBytes(buffer, start, end)
	if err != nil {
		return err
	}
	for i := range end - start {
		copy(data[i*PointSize:], data[i*RowSize:][:PointSize])
	}
	return locateInvalidRow(column.Decode(data[:(end-start)*PointSize], 1), start)
}

func (l *List) readBytes(buffer *batch.Buffer, start, end int) ([]byte, error) {
	data, err := buffer.Read(l.source, int64(start)*RowSize, (end-start)*RowSize)
	if err != nil {
		return nil, fmt.Errorf("list: %w", err)
	}
	return data, nil
}
