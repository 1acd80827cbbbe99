package msm

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/parallel"
)

// ColumnReader sets points to rows [start, end) of one column. It is called
// concurrently, and may block until those rows have arrived. Once it has returned a row, it must not
// wait for a peer to send an earlier one: the sum then holds a buffer that all other sums share.
type ColumnReader func(points *group.Matrix, buffer *batch.Buffer, start, end int) error

// NewMemoryReader returns a reader of column.
func NewMemoryReader(column []group.CompactPoint) ColumnReader {
	return func(points *group.Matrix, _ *batch.Buffer, start, end int) error {
		points.Load(column[start:end], 1)
		return nil
	}
}

const (
	// maxSegmentPointCount bounds the points that are summed together. With their digits, they take 18 MB.
	maxSegmentPointCount = 2 * group.MaxTableRowCount
	// minSegmentRowCount is the length from which batches of affine additions are faster than accumulators.
	minSegmentRowCount = 512
)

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

// Reserve takes in advance the page faults of all public sums, and of VarTimeAccumulate for
// spanRowCount rows of columnCount columns, unless those are few. Finished work survives cancellation.
func Reserve(ctx context.Context, spanRowCount, columnCount int) {
	if spanRowCount < 8*minSpanRowCount {
		return
	}
	for range cap(segmentBuffers) {
		select {
		case buffer := <-segmentBuffers:
			buffer.addends.Reserve(maxSegmentPointCount + 10*group.BlockPointCount) // Each column is padded to whole blocks.
			buffer.digits.Reserve(group.MaxTableRowCount)
			segmentBuffers <- buffer
		case <-ctx.Done():
		}
	}
	group.ReserveAccumulators(ctx, columnCount*min(spanRowCount, maxSpanRowCount))
}

// publicSum is one call of VarTimeSumColumns or VarTimeSumRows.
type publicSum struct {
	rows             []partition.Interval // The other fields and all methods count positions in these.
	readers          []ColumnReader
	columnsPerReader int
	getScalars       func(scalars []group.Scalar, start int)
	scalarBits       int
	segmentRowCount  int
	offsets          *group.BucketOffsets
	windowSums       []*group.WindowSums // By column.
}

// VarTimeSumColumns returns Σ scalar_i·column_i over the ascending intervals rows, for each of columns.
// The scalars are public and below 2^scalarBits. getScalars sets those of consecutive rows
// from start on, and is called concurrently.
func VarTimeSumColumns(ctx context.Context, columns []ColumnReader, rows []partition.Interval, scalarBits int,
	getScalars func(scalars []group.Scalar, start int),
) ([]*group.Point, error) {
	sum := publicSum{rows: rows, readers: columns, columnsPerReader: 1, getScalars: getScalars, scalarBits: scalarBits}
	return sum.computeSums(ctx)
}

// VarTimeSumRows is VarTimeSumColumns with one reader that sets all columnCount columns.
func VarTimeSumRows(ctx context.Context, readRows ColumnReader, rows []partition.Interval, columnCount, scalarBits int,
	getScalars func(scalars []group.Scalar, start int),
) ([]*group.Point, error) {
	sum := publicSum{
		rows: rows, readers: []ColumnReader{readRows}, columnsPerReader: columnCount,
		getScalars: getScalars, scalarBits: scalarBits,
	}
	return sum.computeSums(ctx)
}

// readPoints calls a reader for the positions [start, end). Blocks span the gaps between intervals,
// because a sum's cost for each row falls with the length of its segments.
func (s *publicSum) readPoints(reader int, points *group.Matrix, buffer *batch.Buffer, start, end int) error {
	intervals := partition.SelectRows(s.rows, start, end)
	if len(intervals) == 1 {
		return s.readers[reader](points, buffer, intervals[0].Start, intervals[0].End)
	}
	joined := make([]group.CompactPoint, (end-start)*s.columnsPerReader)
	rest := joined
	for _, rows := range intervals {
		if err := s.readers[reader](points, buffer, rows.Start, rows.End); err != nil {
			return err
		}
		count := rows.GetLength() * s.columnsPerReader
		points.Store(rest[:count])
		rest = rest[count:]
	}
	points.Load(joined, s.columnsPerReader)
	return nil
}

// readScalars sets scalars to those of the positions from start on.
func (s *publicSum) readScalars(scalars []group.Scalar, start int) {
	for _, rows := range partition.SelectRows(s.rows, start, start+len(scalars)) {
		s.getScalars(scalars[:rows.GetLength()], rows.Start)
		scalars = scalars[rows.GetLength():]
	}
}

// errUnsuitable reports scalars or points for which batches of affine additions are slow or fail.
var errUnsuitable = errors.New("msm: the sum needs complete additions")

func (s *publicSum) computeSums(ctx context.Context) ([]*group.Point, error) {
	rowCount := partition.SumLengths(s.rows)
	if rowCount >= minSegmentRowCount {
		if sums, err := s.sumSegments(ctx, rowCount); err != errUnsuitable {
			return sums, err
		}
	}
	return s.accumulateSums(ctx, rowCount)
}

// accumulateSums takes the same time for any input.
func (s *publicSum) accumulateSums(ctx context.Context, rowCount int) ([]*group.Point, error) {
	shapes := []Shape{{ColumnCount: s.columnsPerReader, ScalarBits: s.scalarBits, IsPublic: true}}
	sums, err := VarTimeAccumulate(ctx, len(s.readers), rowCount, shapes,
		func(space *batch.Workspace, accumulators []*group.Accumulator, reader, start, end int) error {
			if err := s.readPoints(reader, &space.Points, &space.Buffer, start, end); err != nil {
				return err
			}
			s.readScalars(space.Scalars[:end-start], start)
			accumulators[0].VarTimeAdd(&space.Points, space.Scalars[:end-start])
			return nil
		})
	return slices.Concat(sums...), err
}

func (s *publicSum) sumSegments(ctx context.Context, rowCount int) ([]*group.Point, error) {
	maxRowCount := min(group.MaxTableRowCount, maxSegmentPointCount/s.columnsPerReader)
	s.segmentRowCount = parallel.CountBlocks(rowCount, parallel.CountBlocks(rowCount, maxRowCount))
	s.offsets = group.NewBucketOffsets()
	// A pass over two columns has too few tasks to fill the cores evenly, so two streams take the segments in turn.
	streams := []publicSum{*s}
	if s.columnsPerReader == 1 && rowCount > s.segmentRowCount {
		streams = append(streams, *s)
	}
	tasks, streamContext := errgroup.WithContext(ctx)
	for i := range streams {
		tasks.Go(func() (err error) {
			step := len(streams) * s.segmentRowCount
			for firstRow := i * s.segmentRowCount; firstRow < rowCount && err == nil; firstRow += step {
				err = streams[i].addSegment(streamContext, firstRow, min(s.segmentRowCount, rowCount-firstRow))
			}
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	sums := make([]*group.Point, len(streams[0].windowSums))
	return sums, parallel.For(ctx, len(sums), func(_, column int) error {
		sums[column] = batch.AddPoints()
		for _, stream := range streams {
			sums[column].Add(sums[column], stream.windowSums[column].VarTimeFinish())
		}
		return nil
	})
}

// addSegment adds rowCount rows from firstRow on. It takes a buffer only when they have
// all arrived, so a stalled transfer delays no other sum.
func (s *publicSum) addSegment(ctx context.Context, firstRow, rowCount int) error {
	var lastPoint group.Matrix
	var encodings batch.Buffer
	for reader := range s.readers {
		if err := s.readPoints(reader, &lastPoint, &encodings, firstRow+rowCount-1, firstRow+rowCount); err != nil {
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

	err := s.planAdditions(ctx, &buffer.digits, firstRow, rowCount)
	for len(s.windowSums) < len(s.readers)*s.columnsPerReader {
		s.windowSums = append(s.windowSums, group.NewWindowSums(&buffer.digits, s.offsets))
	}
	readersPerPass := maxSegmentPointCount / (s.segmentRowCount * s.columnsPerReader)
	for first := 0; first < len(s.readers) && err == nil; first += readersPerPass {
		err = s.addColumns(ctx, buffer, firstRow, rowCount, first, min(readersPerPass, len(s.readers)-first))
	}
	return err
}

// planAdditions sets digits from the scalars of a segment.
func (s *publicSum) planAdditions(ctx context.Context, digits *group.DigitTable, firstRow, rowCount int) error {
	// A short sum gets as many tasks as a long one, although its batches are then smaller.
	const maxTaskCount = 7
	minGroupCount := parallel.CountBlocks(parallel.CountWorkers(maxTaskCount), len(s.readers)*s.columnsPerReader)
	digits.Reset(rowCount, s.segmentRowCount, s.scalarBits, minGroupCount)
	err := batch.ForEachBlock(ctx, rowCount, func(space *batch.Workspace, start, end int) error {
		s.readScalars(space.Scalars[:end-start], firstRow+start)
		digits.SetRows(start, space.Scalars[:end-start])
		return nil
	})
	if err != nil {
		return err
	}
	return runSteps(ctx, digits.CountGroups(), digits.PlanGroup)
}

// runSteps calls run on all cores, and returns errUnsuitable if a call returns false.
func runSteps(ctx context.Context, count int, run func(index int) bool) error {
	return parallel.For(ctx, count, func(_, index int) error {
		if !run(index) {
			return errUnsuitable
		}
		return nil
	})
}

// addColumns loads a segment of some readers into buffer, and then sums each group of windows of each column.
func (s *publicSum) addColumns(ctx context.Context, buffer *segmentBuffer, firstRow, rowCount, firstReader, readerCount int) error {
	// The points of a block share an inversion.
	blockRowCount := group.BlockPointCount * max(1, 4/s.columnsPerReader)
	blockCount, columnCount := parallel.CountBlocks(rowCount, blockRowCount), readerCount*s.columnsPerReader
	stride := parallel.CountBlocks(rowCount, group.BlockPointCount) * group.BlockPointCount
	buffer.addends.Reset(columnCount * stride)
	err := batch.ForEachTask(ctx, readerCount*blockCount, func(space *batch.Workspace, task int) error {
		reader, start := task/blockCount, task%blockCount*blockRowCount
		err := s.readPoints(firstReader+reader, &space.Points, &space.Buffer, firstRow+start, firstRow+min(start+blockRowCount, rowCount))
		if err == nil {
			buffer.addends.Slice(reader*s.columnsPerReader*stride+start, columnCount*stride).SetColumns(&space.Points, stride)
		}
		return err
	})
	if err != nil {
		return err
	}
	groupCount := buffer.digits.CountGroups()
	return runSteps(ctx, columnCount*groupCount, func(index int) bool {
		column := index / groupCount
		points := buffer.addends.Slice(column*stride, column*stride+rowCount)
		return s.windowSums[firstReader*s.columnsPerReader+column].VarTimeAdd(index%groupCount, points, &buffer.digits)
	})
}
