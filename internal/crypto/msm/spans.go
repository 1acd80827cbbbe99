// Package msm computes multi-scalar multiplications over long lists on all cores.
package msm

import (
	"context"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// Bounds on the rows of one task. An accumulator's cost per row falls with the
// row count, and its memory grows.
const minSpanRowCount, maxSpanRowCount = 128, 1 << 14

// Shape describes the sums of one group.Accumulator.
type Shape struct {
	ColumnCount, ScalarBits int
	// IsPublic permits branches on the scalars.
	IsPublic bool
}

// VarTimeAccumulate runs jobCount independent jobs over rowCount rows. It calls
// add for each job and each block of at most group.BlockPointCount rows, with one
// accumulator for each of shapes. It returns, for each job, the sums of all
// columns of its accumulators.
//
// An accumulator does most of its work at the end, so the unit of scheduling is a
// span of rows with its own accumulators. Spans are as long as the core count permits.
func VarTimeAccumulate(ctx context.Context, jobCount, rowCount int, shapes []Shape,
	add func(space *batch.Workspace, accumulators []*group.Accumulator, job, start, end int) error,
) ([][]*group.Point, error) {
	workersPerJob := parallel.CountBlocks(parallel.CountWorkers(jobCount*(rowCount/minSpanRowCount)), jobCount)
	spanCount := workersPerJob * max(1, parallel.CountBlocks(rowCount, workersPerJob*maxSpanRowCount))
	sums := make([][]*group.Point, spanCount*jobCount)
	err := batch.ForEachTask(ctx, len(sums), func(space *batch.Workspace, task int) error {
		span, job := task/jobCount, task%jobCount
		start, end := span*rowCount/spanCount, (span+1)*rowCount/spanCount
		accumulators := make([]*group.Accumulator, len(shapes))
		for i, shape := range shapes {
			accumulators[i] = group.NewAccumulator(shape.ColumnCount, shape.ScalarBits, (end-start+1)/2)
			accumulators[i].IsPublic = shape.IsPublic
			defer accumulators[i].Discard()
		}
		for ; start < end; start += group.BlockPointCount {
			if err := add(space, accumulators, job, start, min(start+group.BlockPointCount, end)); err != nil {
				return err
			}
		}
		for _, accumulator := range accumulators {
			sums[task] = append(sums[task], accumulator.VarTimeSum()...)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for task := jobCount; task < len(sums); task++ {
		for column, total := range sums[task%jobCount] {
			total.Add(total, sums[task][column])
		}
	}
	return sums[:jobCount], nil
}
