package elgamal

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
)

// Columns reads a column-major file of points: all rows of column 0, then all
// rows of column 1, and so on. It is safe for concurrent use. Pass the same
// Columns to every call on that data, to share its cache of decoded points.
//
// The source may block until its bytes have arrived. No lock is held meanwhile.
type Columns struct {
	source                io.ReaderAt
	rowCount, columnCount int

	mutex sync.RWMutex // Held for reading while an entry of cache is in use.
	cache *pointCache  // Nil unless caching is enabled.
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

// ReadRows sets rows to rows [start, end) of columns [firstColumn, endColumn).
// The error is an *InvalidRowError or wraps an error of the source. With the
// cache enabled, the invalid row may be a neighbour of the range.
func (c *Columns) ReadRows(rows *group.Matrix, buffer *batch.Buffer, start, end, firstColumn, endColumn int) error {
	if start < 0 || start > end || end > c.rowCount || firstColumn < 0 || firstColumn >= endColumn || endColumn > c.columnCount {
		return fmt.Errorf("rows [%d, %d) of columns [%d, %d) are outside a list of %d rows and %d columns",
			start, end, firstColumn, endColumn, c.rowCount, c.columnCount)
	}
	cache := c.getCache()
	indices := cache.listEntries(start, end, firstColumn, endColumn)
	for _, index := range indices {
		if err := c.fillEntry(cache, rows, buffer, index); err != nil {
			return err
		}
	}
	if len(indices) > 0 && c.loadCachedRows(cache, rows, indices, start, end, endColumn-firstColumn) {
		return nil
	}
	return c.decodeRows(rows, buffer, start, end, firstColumn, endColumn)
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

// DecodeColumn sets points to some rows of one column, and encodings to the bytes from which it has
// decoded them. It bypasses the cache and reads no other row. Its errors are those of ReadRows.
func (c *Columns) DecodeColumn(points *group.Matrix, encodings []byte, column int, rows []partition.Interval) error {
	rest := encodings
	for _, interval := range rows {
		size := interval.GetLength() * PointSize
		if err := c.readEncodings(rest[:size], column, interval.Start); err != nil {
			return err
		}
		rest = rest[size:]
	}
	err := points.Decode(encodings, 1)
	if invalid, ok := errors.AsType[*group.InvalidPointError](err); ok {
		return &InvalidRowError{Row: partition.SelectRows(rows, invalid.Row, invalid.Row+1)[0].Start}
	}
	return err
}

// readEncodings fills data with the encodings of one column from firstRow on.
func (c *Columns) readEncodings(data []byte, column, firstRow int) error {
	offset := (int64(column)*int64(c.rowCount) + int64(firstRow)) * PointSize
	if count, err := c.source.ReadAt(data, offset); count < len(data) {
		return fmt.Errorf("list: read %d bytes at offset %d: %w", len(data), offset, err)
	}
	return nil
}
