package wikstrom

import (
	"context"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// workspace is the reusable memory for the work on one chunk.
type workspace struct {
	points, operand group.Matrix
	buffer          batch.Buffer
	// One entry for each row, and one for the first row of the next chunk.
	responses, scalars, weights [ChunkRowCount + 1]group.Scalar
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// maxSpanChunkCount is the number of ten-column chunks that a group.Accumulator buffers.
const maxSpanChunkCount = 14

// sumShape describes a multi-scalar multiplication with one sum per column.
type sumShape struct{ columnCount, scalarBits int }

// varTimeAccumulate calls add for each chunk, with one accumulator for each of
// shapes, and returns the sums of all their columns.
//
// An accumulator does most of its work at the end, so the unit of scheduling is
// a span of chunks with its own accumulators, and each core gets equally many.
func varTimeAccumulate(ctx context.Context, rowCount int, shapes []sumShape,
	add func(space *workspace, accumulators []*group.Accumulator, start, end int) error,
) ([]*group.Point, error) {
	chunkCount := parallel.CountBlocks(rowCount, ChunkRowCount)
	workerCount := parallel.CountWorkers(chunkCount)
	spanSums := make([][]*group.Point, workerCount*parallel.CountBlocks(chunkCount, workerCount*maxSpanChunkCount))
	locateSpan := func(span int) int { return min(rowCount, span*chunkCount/len(spanSums)*ChunkRowCount) }
	err := parallel.For(ctx, len(spanSums), func(_, span int) error {
		space := workspaces.Get().(*workspace)
		defer workspaces.Put(space)
		start, end := locateSpan(span), locateSpan(span+1)
		var accumulators []*group.Accumulator
		for _, shape := range shapes {
			accumulator := group.NewAccumulator(shape.columnCount, shape.scalarBits, end-start)
			accumulator.IsPublic = true
			accumulators = append(accumulators, accumulator)
		}
		for ; start < end; start += ChunkRowCount {
			if err := add(space, accumulators, start, min(start+ChunkRowCount, end)); err != nil {
				return err
			}
		}
		for _, accumulator := range accumulators {
			spanSums[span] = append(spanSums[span], accumulator.VarTimeSum()...)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	sums := spanSums[0]
	for _, partialSums := range spanSums[1:] {
		for column, point := range partialSums {
			sums[column].Add(sums[column], point)
		}
	}
	return sums, nil
}

// varTimeSumChunks returns Σ scalar_i * point_i in each column. For each chunk,
// load sets space.points and returns the scalars.
func varTimeSumChunks(ctx context.Context, rowCount int, shape sumShape,
	load func(space *workspace, start, end int) ([]group.Scalar, error),
) ([]*group.Point, error) {
	return varTimeAccumulate(ctx, rowCount, []sumShape{shape},
		func(space *workspace, accumulators []*group.Accumulator, start, end int) error {
			scalars, err := load(space, start, end)
			if err == nil {
				accumulators[0].VarTimeAdd(&space.points, scalars)
			}
			return err
		})
}
