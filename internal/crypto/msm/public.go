package msm

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/field"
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

// A worker sums one segment of rows at a time, in its own cache: cores need not share one.
const (
	// maxSegmentRowCount limits one column of a segment to 1 MiB.
	maxSegmentRowCount = 1 << 13
	// maxSegmentPointCount limits the points of one reader.
	maxSegmentPointCount = 20 << 10
	// minSegmentPointCount is the least work that is worth its own buckets.
	minSegmentPointCount = 1 << 11
)

// segmentBuffer is the memory for summing one segment.
type segmentBuffer struct {
	digits    group.DigitTable
	addends   group.AddendTable
	points    group.Matrix
	encodings batch.Buffer
	scalars   [group.BlockPointCount]group.Scalar
}

// getSegmentBuffers returns the idle buffers. The process keeps them, so their pages are touched
// once. There is one for each core, so concurrent sums do not evict each other from the caches.
var getSegmentBuffers = sync.OnceValue(func() chan *segmentBuffer {
	buffers := make(chan *segmentBuffer, parallel.CountWorkers(math.MaxInt))
	for range cap(buffers) {
		buffers <- new(segmentBuffer)
	}
	return buffers
})

// publicSum is one call of VarTimeSumColumns or VarTimeSumRows.
type publicSum struct {
	readers          []ColumnReader
	columnsPerReader int
	getScalars       func(scalars []group.Scalar, start int)
	scalarBits       int
	segmentRowCount  int
}

// VarTimeSumColumns returns Σ scalar_i·column_i for each of columns, which have at least
// one row. The scalars are public and below 2^scalarBits. getScalars sets those of the
// rows from start on, and is called concurrently.
func VarTimeSumColumns(ctx context.Context, columns []ColumnReader, rowCount, scalarBits int, getScalars func(scalars []group.Scalar, start int)) ([]*group.Point, error) {
	return (&publicSum{readers: columns, columnsPerReader: 1, getScalars: getScalars, scalarBits: scalarBits}).computeSums(ctx, rowCount)
}

// VarTimeSumRows is VarTimeSumColumns with one reader that sets all columnCount columns.
func VarTimeSumRows(ctx context.Context, readRows ColumnReader, rowCount, columnCount, scalarBits int, getScalars func(scalars []group.Scalar, start int)) ([]*group.Point, error) {
	return (&publicSum{readers: []ColumnReader{readRows}, columnsPerReader: columnCount, getScalars: getScalars, scalarBits: scalarBits}).computeSums(ctx, rowCount)
}

func (s *publicSum) computeSums(ctx context.Context, rowCount int) ([]*group.Point, error) {
	sums := make([]*group.Point, len(s.readers)*s.columnsPerReader)
	workerCount := parallel.CountWorkers(rowCount * len(sums) / minSegmentPointCount)
	passCount := parallel.CountBlocks(rowCount, workerCount*min(maxSegmentRowCount, maxSegmentPointCount/s.columnsPerReader))
	s.segmentRowCount = field.LaneCount * parallel.CountBlocks(rowCount, passCount*workerCount*field.LaneCount)

	partialSums := make([][]*group.WindowSums, parallel.CountWorkers(rowCount)) // By worker and column.
	err := parallel.ForBlocks(ctx, rowCount, s.segmentRowCount, func(worker, start, end int) error {
		return s.addSegment(ctx, &partialSums[worker], start, end-start)
	})
	if err != nil {
		return nil, err
	}
	partialSums = slices.DeleteFunc(partialSums, func(columns []*group.WindowSums) bool { return columns == nil })
	return sums, parallel.For(ctx, len(sums), func(_, column int) error {
		total := partialSums[0][column]
		for _, columns := range partialSums[1:] {
			total.Add(columns[column])
		}
		sums[column] = total.VarTimeFinish()
		return nil
	})
}

// addSegment adds rowCount rows from firstRow on to sums. It takes a buffer only when they
// have all arrived, so a stalled transfer delays no other sum.
func (s *publicSum) addSegment(ctx context.Context, sums *[]*group.WindowSums, firstRow, rowCount int) error {
	var lastRow group.Matrix
	var encodings batch.Buffer
	for _, readRows := range s.readers {
		if err := readRows(&lastRow, &encodings, firstRow+rowCount-1, firstRow+rowCount); err != nil {
			return err
		}
	}
	var buffer *segmentBuffer
	select {
	case buffer = <-getSegmentBuffers():
		defer func() { getSegmentBuffers() <- buffer }()
	case <-ctx.Done():
		return ctx.Err()
	}

	buffer.digits.Reset(s.segmentRowCount, s.scalarBits)
	for start := 0; start < rowCount; start += group.BlockPointCount {
		scalars := buffer.scalars[:min(group.BlockPointCount, rowCount-start)]
		s.getScalars(scalars, firstRow+start)
		buffer.digits.SetRows(start, scalars)
	}
	buffer.digits.SortRows(rowCount)
	for len(*sums) < len(s.readers)*s.columnsPerReader {
		*sums = append(*sums, group.NewWindowSums(&buffer.digits))
	}

	buffer.addends.Reset(rowCount, s.columnsPerReader)
	for reader, readRows := range s.readers {
		for start := 0; start < rowCount; start += group.BlockPointCount {
			end := min(start+group.BlockPointCount, rowCount)
			if err := cmp.Or(ctx.Err(), readRows(&buffer.points, &buffer.encodings, firstRow+start, firstRow+end)); err != nil {
				return err
			}
			buffer.addends.Set(start, &buffer.points)
		}
		for column := range s.columnsPerReader {
			(*sums)[reader*s.columnsPerReader+column].VarTimeAdd(&buffer.addends, column, &buffer.digits)
		}
	}
	return nil
}
