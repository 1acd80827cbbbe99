package group

import (
	"slices"
	"sort"
	"testing"

	"github.com/gtank/ristretto255"
)

func planDigits(scalars []Scalar, scalarBits int) (digits *DigitTable, isPlanned bool) {
	digits = new(DigitTable)
	digits.Reset(len(scalars), len(scalars), scalarBits, 1+len(scalars)%7)
	for start := 0; start < len(scalars); start += BlockPointCount {
		digits.SetRows(start, scalars[start:min(start+BlockPointCount, len(scalars))])
	}
	for index := range digits.CountGroups() {
		if !digits.PlanGroup(index) {
			return nil, false
		}
	}
	return digits, true
}

// sumWindows returns nil if an addition fails.
func sumWindows(m *Matrix, digits *DigitTable, offsets *BucketOffsets) (results []*Point) {
	var points AddendColumn
	stride := countPacks(m.rowCount) * laneCount
	points.Reset(stride * m.columnCount)
	points.SetColumns(m, stride)
	for column := range m.columnCount {
		sums := NewWindowSums(digits, offsets)
		for index := range digits.CountGroups() {
			if !sums.VarTimeAdd(index, points.Slice(column*stride, column*stride+m.rowCount), digits) {
				return nil
			}
		}
		results = append(results, sums.VarTimeFinish())
	}
	return results
}

// The matrices have identities, points of order 2 and 4, and equal and opposite points.
func TestWindowSumsMatchTheAccumulator(t *testing.T) {
	s := newSampler(t)
	for _, rowCount := range []int{1, 8, 21, 100, 1029} {
		for _, scalarBits := range []int{ShortScalarBits, FullScalarBits} {
			m, _ := s.drawMatrix(rowCount, 3)
			scalars := s.drawUniformScalars(rowCount, scalarBits)
			copy(scalars, s.drawScalars(20, scalarBits))
			digits, isPlanned := planDigits(scalars, scalarBits)
			if !isPlanned {
				t.Fatalf("%d scalars of %d bits have no plan", rowCount, scalarBits)
			}
			sums := sumWindows(m, digits, NewBucketOffsets())
			if sums == nil {
				t.Fatalf("an addition failed with %d scalars of %d bits", rowCount, scalarBits)
			}
			checkSums(t, sums, m.VarTimeSumRows(scalars))
		}
	}
}

func TestWindowSumsReportAFailedAddition(t *testing.T) {
	s := newSampler(t)
	var m Matrix
	m.SetUniformBytes(s.drawBytes(UniformSize), 1)
	digits, _ := planDigits(s.drawUniformScalars(1, FullScalarBits), FullScalarBits)
	if sumWindows(&m, digits, newBucketOffsets(&m)) != nil {
		t.Error("the addition of a point to itself succeeded")
	}
}

func TestOnlySkewedScalarsHaveNoPlan(t *testing.T) {
	s := newSampler(t)
	for _, rowCount := range []int{512, 517, 1500, 7500, 20_000, MaxTableRowCount} {
		for _, scalarBits := range []int{ShortScalarBits, FullScalarBits} {
			scalars := s.drawUniformScalars(rowCount, scalarBits)
			if _, isPlanned := planDigits(scalars, scalarBits); !isPlanned {
				t.Errorf("%d uniform scalars of %d bits have no plan", rowCount, scalarBits)
			}
			if _, isPlanned := planDigits(slices.Repeat(scalars[:1], rowCount), scalarBits); isPlanned {
				t.Errorf("%d equal scalars of %d bits have a plan", rowCount, scalarBits)
			}
		}
	}
}

// One column has equal points, one opposite points, and one only points of small order. As many scalars
// are equal as a plan permits, so that single buckets get an addition in every batch.
func TestWindowSumsOfChosenPointsAndScalars(t *testing.T) {
	const rowCount, columnCount = 1500, 3
	s := newSampler(t)
	base, neutral := ristretto255.NewGeneratorElement(), ristretto255.NewIdentityElement()
	points := slices.Repeat([]*Point{base, base, neutral, base, ristretto255.NewIdentityElement().Negate(base), neutral}, rowCount/2)
	uniform := s.drawUniformScalars(rowCount, FullScalarBits)
	for _, repeated := range []Scalar{{}, *newPowerOfTwo(252), *new(Scalar).Negate(newPowerOfTwo(0)), uniform[0]} {
		replaceScalars := func(count int) []Scalar {
			return slices.Concat(slices.Repeat([]Scalar{repeated}, count), uniform[count:])
		}
		equalCount := sort.Search(rowCount, func(count int) bool {
			_, isPlanned := planDigits(replaceScalars(count+1), FullScalarBits)
			return !isPlanned
		})
		scalars := replaceScalars(equalCount)
		digits, _ := planDigits(scalars, FullScalarBits)
		sums := sumWindows(s.drawRepresentatives(points, columnCount), digits, NewBucketOffsets())
		if sums == nil || equalCount < 32 {
			t.Fatalf("an addition failed, or the plan permits only %d scalars %x", equalCount, repeated.Bytes())
		}
		checkSums(t, sums, sumRowsWithLibrary(points, scalars, columnCount))
	}
}
