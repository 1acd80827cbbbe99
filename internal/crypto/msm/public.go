package msm

import (
	"context"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
)

// ColumnReader sets points to rows [start, end) of one column. It is called
// concurrently, and may block until those rows have arrived.
type ColumnReader func(points *group.Matrix, buffer *batch.Buffer, start, end int) error

// NewMemoryReader returns a reader of column.
func NewMemoryReader(column []group.CompactPoint) ColumnReader {
	return func(points *group.Matrix, _ *batch.Buffer, start, end int) error {
		points.Load(column[start:end], 1)
		return nil
	}
}

// VarTimeSumColumns returns Σ scalar_i·column_i for each of columns. The scalars
// are public. getScalars sets those of the rows from start on, and is called concurrently.
func VarTimeSumColumns(ctx context.Context, columns []ColumnReader, rowCount int, getScalars func(scalars []group.Scalar, start int)) ([]*group.Point, error) {
	sums, err := VarTimeAccumulate(ctx, len(columns), rowCount, []Shape{{1, group.FullScalarBits, true}},
		func(space *batch.Workspace, accumulators []*group.Accumulator, job, start, end int) error {
			if err := columns[job](&space.Points, &space.Buffer, start, end); err != nil {
				return err
			}
			getScalars(space.Scalars[:end-start], start)
			accumulators[0].VarTimeAdd(&space.Points, space.Scalars[:end-start])
			return nil
		})
	return slices.Concat(sums...), err
}
