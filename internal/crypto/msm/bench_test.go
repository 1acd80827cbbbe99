package msm

import (
	"fmt"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/field/fieldtest"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
)

// BenchmarkSums reports the CPU time for each term, while all cores are busy.
func BenchmarkSums(b *testing.B) {
	for _, shape := range [][2]int{{7500, 1}, {60000, 2}, {60000, 10}, {1 << 20, 2}, {1 << 18, 10}} {
		rowCount, columnCount := shape[0], shape[1]
		scalars := batch.DrawScalars(rowCount)
		column, _ := drawColumn(scalars)
		columns := slices.Repeat([]ColumnReader{column}, columnCount)
		fieldtest.MeasureCPU(b, fmt.Sprintf("public_%dx%d", rowCount, columnCount), rowCount*columnCount, func() {
			VarTimeSumColumns(b.Context(), columns, []partition.Interval{{End: rowCount}}, group.FullScalarBits, func(target []group.Scalar, start int) { copy(target, scalars[start:]) })
		})
	}
	for _, rowCount := range []int{7500, 1 << 17} {
		const jobCount = 8
		scalars := batch.DrawScalars(rowCount)
		column, _ := drawColumn(scalars)
		fieldtest.MeasureCPU(b, fmt.Sprint("secret_", rowCount), rowCount*jobCount, func() {
			VarTimeAccumulate(b.Context(), jobCount, rowCount, []Shape{{ColumnCount: 1, ScalarBits: group.FullScalarBits}},
				func(space *batch.Workspace, accumulators []*group.Accumulator, _, start, end int) error {
					err := column(&space.Points, &space.Buffer, start, end)
					accumulators[0].VarTimeAdd(&space.Points, scalars[start:end])
					return err
				})
		})
	}
}
