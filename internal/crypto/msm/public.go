package msm

import (
	"context"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// ColumnReader sets points to rows [start, end) of one column. It is called
// concurrently, and may block until those rows have arrived. Rows arrive in order.
type ColumnReader func(points *group.Matrix, buffer *batch.Buffer, start, end int) error

// NewMemoryReader returns a reader of column.
func NewMemoryReader(column []group.CompactPoint) ColumnReader {
	return func(points *group.Matrix, _ *batch.Buffer, start, end int) error {
		points.Load(column[start:end], 1)
		return nil
	}
}

// maxSegmentPointCount bounds the points that are summed together. With their digits,
// they take 11 MB, which fit the L3 cache.
const maxSegmentPointCount = 1 << 16

// segmentBuffer is the memory for summing one segment of rows.
type segmentBuffer struct {
	digits  group.DigitTable
	addends group.AddendColumn
}

// segmentBuffers holds the idle buffers. The process keeps them, so their pages are
// touched once. Each sum uses all cores, so a few suffice to fill each other's gaps.
var segmentBuffers = func() chan *segmentBuffer {
	buffers := make(chan *segmentBuffer, 3)
	for range cap(buffers) {
		buffers <- new(segmentBuffer)
	}
	return buffers
}()

// publicSum is one call of VarTimeSumColumns.
type publicSum struct {
	columns         []ColumnReader
	getScalars      func(scalars []group.Scalar, start int)
	scalarBits      int
	segmentRowCount int
	windowSums      []*group.WindowSums // By column.
}

// VarTimeSumColumns returns Σ scalar_i·column_i for each of columns, which have at least
// one row. The scalars are public and below 2^scalarBits. getScalars sets those of the
// rows from start on, and is called concurrently.
func VarTimeSumColumns(ctx context.Context, columns []ColumnReader, rowCount, scalarBits int, getScalars func(scalars []group.Scalar, start int)) ([]*group.Point, error) {
	segmentRowCount := parallel.CountBlocks(rowCount, parallel.CountBlocks(rowCount, maxSegmentPointCount))
	s := &publicSum{columns: columns, getScalars: getScalars, scalarBits: scalarBits, segmentRowCount: segmentRowCount}
	for firstRow := 0; firstRow < rowCount; firstRow += segmentRowCount {
		if err := s.addSegment(ctx, firstRow, min(segmentRowCount, rowCount-firstRow)); err != nil {
			return nil, err
		}
	}
	sums := make([]*group.Point, len(columns))
	return sums, parallel.For(ctx, len(sums), func(_, column int) error {
		sums[column] = s.windowSums[column].VarTimeFinish()
		return nil
	})
}

// addSegment adds rowCount rows from firstRow on. It takes a buffer only when they have
// all arrived, so a stalled transfer delays no other sum.
func (s *publicSum) addSegment(ctx context.Context, firstRow, rowCount int) error {
	var lastPoint group.Matrix
	var encodings batch.Buffer
	for _, readRows := range s.columns {
		if err := readRows(&lastPoint, &encodings, firstRow+rowCount-1, firstRow+rowCount); err != nil {
			return err
		}
	}
	var buffer *segmentBuffer
	select {
	case buffer = <-segmentBuffers:
		defer func() { segmentBuffers <- buffer }()
	case <-ctx.Done():
		return ctx.Err()
	}

	buffer.digits.Reset(s.segmentRowCount, s.scalarBits)
	for len(s.windowSums) < len(s.columns) {
		s.windowSums = append(s.windowSums, group.NewWindowSums(&buffer.digits))
	}
	err := batch.ForEachBlock(ctx, rowCount, func(space *batch.Workspace, start, end int) error {
		s.getScalars(space.Scalars[:end-start], firstRow+start)
		buffer.digits.SetRows(start, space.Scalars[:end-start])
		return nil
	})
	columnsPerPass := maxSegmentPointCount / s.segmentRowCount
	for first := 0; first < len(s.columns) && err == nil; first += columnsPerPass {
		err = s.addColumns(ctx, buffer, firstRow, rowCount, first, min(columnsPerPass, len(s.columns)-first))
	}
	return err
}

// addColumns loads some columns of a segment into buffer, and then sums each window of each.
func (s *publicSum) addColumns(ctx context.Context, buffer *segmentBuffer, firstRow, rowCount, firstColumn, columnCount int) error {
	blockCount := parallel.CountBlocks(rowCount, group.BlockPointCount)
	stride := blockCount * group.BlockPointCount
	buffer.addends.Reset(columnCount * stride)
	err := batch.ForEachTask(ctx, columnCount*blockCount, func(space *batch.Workspace, task int) error {
		column, start := task/blockCount, task%blockCount*group.BlockPointCount
		end := min(start+group.BlockPointCount, rowCount)
		if err := s.columns[firstColumn+column](&space.Points, &space.Buffer, firstRow+start, firstRow+end); err != nil {
			return err
		}
		buffer.addends.Slice(column*stride+start, column*stride+end).Set(&space.Points)
		return nil
	})
	if err != nil {
		return err
	}
	windowCount := buffer.digits.CountWindows()
	return parallel.For(ctx, columnCount*windowCount, func(_, task int) error {
		column, window := task/windowCount, task%windowCount
		s.windowSums[firstColumn+column].VarTimeAdd(window, buffer.addends.Slice(column*stride, column*stride+rowCount), &buffer.digits)
		return nil
	})
}
