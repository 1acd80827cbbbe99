package msm

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/field"
	"petrel.example/petrel/internal/crypto/field/fieldtest"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
)

func TestSlowerKernels(t *testing.T) { fieldtest.RerunWithSlowerKernels(t, field.ListKernelNames()) }

// drawColumn returns a column with known logarithms, and its sum with scalars.
func drawColumn(scalars []group.Scalar) (ColumnReader, *group.Point) {
	const period = 37
	logarithms, points := batch.DrawScalars(period), make([]*group.Point, period)
	logarithms[1].Zero()
	logarithms[3].Negate(&logarithms[2])
	for i := range points {
		points[i] = batch.MultiplyGenerator(&logarithms[i])
	}
	var matrix group.Matrix
	matrix.SetPoints(points, 1)
	column := make([]group.CompactPoint, period)
	matrix.Store(column)
	var sum, product group.Scalar
	for row := range scalars {
		sum.Add(&sum, product.Multiply(&scalars[row], &logarithms[row%period]))
	}
	return NewMemoryReader(slices.Repeat(column, len(scalars)/period+1)), batch.MultiplyGenerator(&sum)
}

func checkSums(t *testing.T, scalars []group.Scalar, scalarBits int) {
	t.Helper()
	columns, expected := make([]ColumnReader, 2), make([]*group.Point, 2)
	for j := range columns {
		columns[j], expected[j] = drawColumn(scalars)
	}
	sums, err := VarTimeSumColumns(t.Context(), columns, []partition.Interval{{End: len(scalars)}}, scalarBits, func(target []group.Scalar, start int) { copy(target, scalars[start:]) })
	if err != nil {
		t.Fatal(err)
	}
	jobSums, err := VarTimeAccumulate(t.Context(), len(columns), len(scalars), []Shape{{ColumnCount: 1, ScalarBits: scalarBits}},
		func(space *batch.Workspace, accumulators []*group.Accumulator, job, start, end int) error {
			err := columns[job](&space.Points, &space.Buffer, start, end)
			accumulators[0].VarTimeAdd(&space.Points, scalars[start:end])
			return err
		})
	if err != nil {
		t.Fatal(err)
	}
	for j := range columns {
		if sums[j].Equal(expected[j]) != 1 || jobSums[j][0].Equal(expected[j]) != 1 {
			t.Errorf("column %d has the sums %x and %x, expected %x", j, sums[j].Bytes(), jobSums[j][0].Bytes(), expected[j].Bytes())
		}
	}
}

func TestSumsMatchTheLogarithms(t *testing.T) {
	for _, rowCount := range []int{1, 7, 9, 257, minSegmentRowCount, 2049, group.MaxTableRowCount + 17} {
		t.Run(fmt.Sprint(rowCount), func(t *testing.T) {
			seed := fiatshamir.NewRandomSeed()
			checkSums(t, seed.DeriveWeights(rowCount), group.ShortScalarBits)
			if rowCount < group.MaxTableRowCount {
				checkSums(t, batch.DrawScalars(rowCount), group.FullScalarBits)
			}
		})
	}
}

func TestSumsReadOnlyTheirIntervals(t *testing.T) {
	for _, rows := range [][]partition.Interval{
		nil, {{Start: 5, End: 6}}, {{Start: 3, End: 4}, {Start: 9, End: 300}, {Start: 301, End: 303}, {Start: 600, End: 999}},
	} {
		scalars := make([]group.Scalar, 1000)
		for _, interval := range rows {
			batch.FillRandom(scalars[interval.Start:interval.End])
		}
		column, expected := drawColumn(scalars)
		readRows := func(points *group.Matrix, buffer *batch.Buffer, start, end int) error {
			if !slices.ContainsFunc(rows, func(i partition.Interval) bool { return i.Start <= start && end <= i.End }) {
				return fmt.Errorf("rows [%d, %d) are outside %v", start, end, rows)
			}
			var single group.Matrix
			err := column(&single, buffer, start, end)
			points.JoinColumns(&single, &single)
			return err
		}
		sums, err := VarTimeSumRows(t.Context(), readRows, rows, 2, group.FullScalarBits, func(target []group.Scalar, start int) { copy(target, scalars[start:]) })
		if err != nil || len(sums) != 2 || sums[0].Equal(expected) != 1 || sums[1].Equal(expected) != 1 {
			t.Errorf("the sums over %v are wrong, or failed with %v", rows, err)
		}
	}
}

// The fallback would hide a fault of the affine path, and only cost time.
func TestUniformScalarsNeedNoFallback(t *testing.T) {
	for rowCount := minSegmentRowCount; rowCount < 20_000; rowCount = rowCount*2 + 3 {
		seed := fiatshamir.NewRandomSeed()
		scalars := seed.DeriveWeights(rowCount)
		column, expected := drawColumn(scalars)
		sum := publicSum{
			rows: []partition.Interval{{End: rowCount}}, readers: []ColumnReader{column}, columnsPerReader: 1,
			scalarBits: group.ShortScalarBits, getScalars: func(target []group.Scalar, start int) { copy(target, scalars[start:]) },
		}
		if sums, err := sum.sumSegments(t.Context(), rowCount); err != nil || sums[0].Equal(expected) != 1 {
			t.Errorf("the sum of %d rows is wrong, or failed with %v", rowCount, err)
		}
	}
}

// Both streams have partial sums when the last segment turns out to need complete additions.
func TestLateFallbackCountsNoRowTwice(t *testing.T) {
	seed := fiatshamir.NewRandomSeed()
	scalars := seed.DeriveWeights(2*group.MaxTableRowCount + 1)
	copy(scalars[len(scalars)-1000:], slices.Repeat(scalars[:1], 1000))
	column, expected := drawColumn(scalars)
	sums, err := VarTimeSumColumns(t.Context(), []ColumnReader{column}, []partition.Interval{{End: len(scalars)}}, group.ShortScalarBits,
		func(target []group.Scalar, start int) { copy(target, scalars[start:]) })
	if err != nil || sums[0].Equal(expected) != 1 {
		t.Errorf("the sum is wrong, or failed with %v", err)
	}
}

// Equal scalars select the same buckets, which leaves one addition for each window in a batch.
func TestEqualScalars(t *testing.T) {
	one := batch.NewScalar(1)
	for _, scalar := range []group.Scalar{{}, *one, *new(group.Scalar).Negate(one), batch.DrawScalar()} {
		for _, rowCount := range []int{100, 2 * minSegmentRowCount} {
			checkSums(t, slices.Repeat([]group.Scalar{scalar}, rowCount), group.FullScalarBits)
		}
	}
}

// A scalar beside a power of two has digits of the largest magnitude, or a carry through all windows.
func TestScalarsBesidePowersOfTwo(t *testing.T) {
	var scalars []group.Scalar
	one, power := batch.NewScalar(1), batch.NewScalar(1)
	for range group.FullScalarBits {
		scalars = append(scalars, *power, *new(group.Scalar).Subtract(power, one), *new(group.Scalar).Negate(power))
		power.Add(power, power)
	}
	for _, repeatCount := range []int{1, 11, 80} {
		checkSums(t, slices.Repeat(scalars, repeatCount), group.FullScalarBits)
	}
}

func TestStalledColumnsDelayNoOtherSum(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var stalls, sums sync.WaitGroup
	for range cap(segmentBuffers) {
		stalls.Add(1)
		reportStall := sync.OnceFunc(stalls.Done)
		readRows := func(*group.Matrix, *batch.Buffer, int, int) error {
			reportStall()
			<-ctx.Done()
			return ctx.Err()
		}
		sums.Go(func() {
			if _, err := VarTimeSumColumns(ctx, []ColumnReader{readRows}, []partition.Interval{{End: minSegmentRowCount}}, group.FullScalarBits, func(scalars []group.Scalar, _ int) { clear(scalars) }); err != context.Canceled {
				t.Errorf("a stalled sum returned %v, expected context.Canceled", err)
			}
		})
	}
	stalls.Wait()
	checkSums(t, batch.DrawScalars(minSegmentRowCount), group.FullScalarBits)
	cancel()
	sums.Wait()
}
