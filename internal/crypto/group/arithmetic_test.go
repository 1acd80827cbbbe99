package group

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/field/fieldtest"
)

func TestAddSubtractDouble(t *testing.T) {
	runShapes(t, func(t *testing.T, s sampler, rowCount, columnCount int) {
		a, p := s.drawMatrix(rowCount, columnCount)
		b, q := s.drawMatrix(rowCount, columnCount)
		var m Matrix
		m.Add(a, b)
		checkEncodings(t, encodeMatrix(&m), len(p), func(i int) *Point { return new(Point).Add(p[i], q[i]) })
		m.Subtract(a, a)
		checkEncodings(t, encodeMatrix(&m), len(p), func(int) *Point { return ristretto255.NewIdentityElement() })
		b.Subtract(a, b)
		checkEncodings(t, encodeMatrix(b), len(p), func(i int) *Point { return new(Point).Subtract(p[i], q[i]) })
		a.Double(a)
		checkEncodings(t, encodeMatrix(a), len(p), func(i int) *Point { return new(Point).Add(p[i], p[i]) })
	})
}

func TestSplitAndJoinColumns(t *testing.T) {
	runShapes(t, func(t *testing.T, s sampler, rowCount, columnCount int) {
		m, points := s.drawMatrix(rowCount, columnCount)
		var first, rest, rotated Matrix
		first.SetColumns(m, 0, 1)
		rest.SetColumns(m, 1, columnCount)
		rotated.JoinColumns(&rest, &first)
		checkEncodings(t, encodeMatrix(&rotated), len(points), func(i int) *Point {
			return points[i-i%columnCount+(i+1)%columnCount]
		})
	})
}

func TestCombine(t *testing.T) {
	runShapes(t, func(t *testing.T, s sampler, rowCount, columnCount int) {
		large := new(big.Int).SetBytes(s.drawBytes(14))
		for _, coefficients := range [][]*big.Int{
			{big.NewInt(0)},
			{big.NewInt(1), big.NewInt(-1)},
			{big.NewInt(5), big.NewInt(-10), big.NewInt(0), big.NewInt(255), big.NewInt(-3)},
			{large, new(big.Int).Not(large)},
			{big.NewInt(1), big.NewInt(1<<40 - 1), big.NewInt(-0x5b3d71c9e7a), new(big.Int).Lsh(large, 9)},
		} {
			terms, points, scalars := make([]*Matrix, len(coefficients)), make([][]*Point, len(coefficients)), []Scalar{}
			for k := range terms {
				terms[k], points[k] = s.drawMatrix(rowCount, columnCount)
				scalars = append(scalars, convertToScalar(coefficients[k]))
			}
			terms[0].VarTimeCombine(coefficients, terms)
			expected := sumRowsWithLibrary(slices.Concat(points...), scalars, rowCount*columnCount)
			checkEncodings(t, encodeMatrix(terms[0]), len(expected), func(i int) *Point { return expected[i] })
		}
	})
}

func TestSignedDigits(t *testing.T) {
	s := newSampler(t)
	for _, bitCount := range []int{1, 7, 8, 127, ShortScalarBits, 130, 252, FullScalarBits} {
		top, one := newPowerOfTwo(bitCount-1), newPowerOfTwo(0)
		scalars := append(s.drawScalars(100, bitCount), *top, *new(Scalar).Subtract(top, one))
		// The cost function visits every layout that could be chosen.
		chooseWindowLayout(bitCount, max(maxTableWindowWidth, maxColumnLaneWidth, maxRowLaneWidth), func(layout windowLayout) int {
			for row, biased := range new(workspace).biasScalars(layout, scalars) {
				sum := new(big.Int)
				for window := layout.count - 1; window >= 0; window-- {
					reader := layout.newDigitReader(window)
					absolute, signBit := reader.readDigit(&biased)
					if int(absolute) > layout.getMaxDigit(window) {
						t.Fatalf("layout %+v: digit %d of scalar %x is %d", layout, window, scalars[row].Bytes(), absolute)
					}
					sum.Lsh(sum, uint(layout.getWidth(window))).Add(sum, big.NewInt(int64(absolute)*(1-2*int64(signBit))))
				}
				if actual := convertToScalar(sum); actual.Equal(&scalars[row]) != 1 {
					t.Fatalf("layout %+v: the digits of scalar %x sum to %x", layout, scalars[row].Bytes(), actual.Bytes())
				}
			}
			return 0
		})
	}
}

func TestMultiplyBases(t *testing.T) {
	check := func(t *testing.T, s sampler, rowCount, columnCount, expectedRowCount int) {
		bases, scalars := s.drawPoints(columnCount+1), s.drawScalars(rowCount, FullScalarBits)
		var m Matrix
		m.VarTimeMultiplyBases(NewBaseTable(bases, expectedRowCount).Slice(1, len(bases)), scalars)
		checkEncodings(t, encodeMatrix(&m), rowCount*columnCount, func(i int) *Point {
			return new(Point).ScalarMult(&scalars[i/columnCount], bases[1+i%columnCount])
		})
	}
	runShapes(t, func(t *testing.T, s sampler, rowCount, columnCount int) {
		check(t, s, rowCount, columnCount, rowCount)
	})
	for expectedRowCount := 1; expectedRowCount < 1<<12; expectedRowCount *= 3 {
		t.Run(fmt.Sprint("table for ", expectedRowCount), func(t *testing.T) { check(t, newSampler(t), 20, 2, expectedRowCount) })
	}
}

func TestMultiplyByKeys(t *testing.T) {
	runShapes(t, func(t *testing.T, s sampler, rowCount, keyCount int) {
		column, points := s.drawMatrix(rowCount, 1)
		keys := s.drawScalars(keyCount, FullScalarBits)
		var m Matrix
		m.MultiplyByKeys(column, keys)
		checkEncodings(t, encodeMatrix(&m), rowCount*keyCount, func(i int) *Point {
			return new(Point).ScalarMult(&keys[i%keyCount], points[i/keyCount])
		})
	})
}

func sumRowsWithLibrary(points []*Point, scalars []Scalar, columnCount int) []*Point {
	sums := make([]*Point, columnCount)
	for column := range sums {
		columnScalars, columnPoints := make([]*Scalar, len(scalars)), make([]*Point, len(scalars))
		for row := range scalars {
			columnScalars[row], columnPoints[row] = &scalars[row], points[row*columnCount+column]
		}
		sums[column] = ristretto255.NewIdentityElement().VarTimeMultiScalarMult(columnScalars, columnPoints)
	}
	return sums
}

func checkSums(t *testing.T, actual, expected []*Point) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, func(a, b *Point) bool { return a.Equal(b) == 1 }) {
		t.Fatalf("sums are %v, expected %v", actual, expected)
	}
}

func TestSumRows(t *testing.T) {
	runShapes(t, func(t *testing.T, s sampler, rowCount, columnCount int) {
		for _, bitCount := range []int{1, 20, ShortScalarBits, FullScalarBits} {
			m, points := s.drawMatrix(rowCount, columnCount)
			scalars := s.drawScalars(rowCount, bitCount)
			checkSums(t, m.VarTimeSumRows(scalars), sumRowsWithLibrary(points, scalars, columnCount))

			// Equal scalars make all rows select the same buckets.
			scalars = slices.Repeat(s.drawUniformScalars(1, bitCount), rowCount)
			checkSums(t, m.VarTimeSumRows(scalars), sumRowsWithLibrary(points, scalars, columnCount))
		}
	})
}

// TestAccumulator feeds the same points repeatedly with new scalars, so that the
// library can check the widest windows with one short sum.
func TestAccumulator(t *testing.T) {
	for _, test := range []struct{ rowCount, columnCount, blockCount, bitCount, expectedRowCount int }{
		{13, 10, 5, ShortScalarBits, 0},
		{61, 9, 7, FullScalarBits, 50},
		{64, 8, 100, ShortScalarBits, 6400},
		{9, 17, 3, ShortScalarBits, 27},
		{128, 2, 20, ShortScalarBits, 2560},
		{250, 1, 80, ShortScalarBits, 20000},
		{256, 1, 40, FullScalarBits, 1 << 30},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			s := newSampler(t)
			m, points := s.drawMatrix(test.rowCount, test.columnCount)
			accumulator := NewAccumulator(test.columnCount, test.bitCount, test.expectedRowCount)
			for pass, blockCount := range []int{test.blockCount, test.blockCount, 0, 1, 1} {
				accumulator.IsPublic = pass%2 == 1
				totals := make([]Scalar, test.rowCount)
				for range blockCount {
					scalars := s.drawScalars(test.rowCount, test.bitCount)
					accumulator.VarTimeAdd(m, scalars)
					for i := range totals {
						totals[i].Add(&totals[i], &scalars[i])
					}
				}
				checkSums(t, accumulator.VarTimeSum(), sumRowsWithLibrary(points, totals, test.columnCount))
			}
		})
	}
}

func TestMisusePanics(t *testing.T) {
	var narrow, wide Matrix
	narrow.Reset(1, 1)
	wide.Reset(1, 2)
	for expected, misuse := range map[string]func(){
		"column count is 2, expected 1":                   func() { new(Matrix).Subtract(&narrow, &wide) },
		"len(out) is 0, expected 32":                      func() { narrow.Encode(nil) },
		"len(scalars) is 0, expected 1":                   func() { narrow.VarTimeSumRows(nil) },
		"range [1, 3) is outside [0, 2)":                  func() { new(Matrix).SetColumns(&wide, 1, 3) },
		"input length modulo row length is 1, expected 0": func() { new(Matrix).Load(make([]CompactPoint, 3), 2) },
		"invalid columnCount 1 or scalarBits 254":         func() { NewAccumulator(1, 254, 1) },
		"scalar is longer than scalarBits = 128": func() {
			accumulator := NewAccumulator(1, ShortScalarBits, 1)
			accumulator.VarTimeAdd(&narrow, []Scalar{*newPowerOfTwo(ShortScalarBits)})
			accumulator.VarTimeSum()
		},
	} {
		t.Run(expected, func(t *testing.T) {
			defer func() {
				if actual := recover(); actual != "group: "+expected {
					t.Fatalf("panic value is %v", actual)
				}
			}()
			misuse()
		})
	}
}

// A shuffler's output rows in input order reveal its permutation, so points can be
// as secret as scalars. The shapes make each buffer shrink and grow.
func TestPooledMemoryIsWiped(t *testing.T) {
	fieldtest.ExpectWipedPool(t, &workspacePool)
	fieldtest.ExpectWipedPool(t, &batchPool)
	s := newSampler(t)
	for _, shape := range [][2]int{{40, 10}, {3, 1}, {9, 2}} {
		var points, column Matrix
		scalars := s.drawUniformScalars(shape[0], FullScalarBits)
		points.VarTimeMultiplyBases(NewBaseTable(s.drawPoints(shape[1]), 1), scalars)
		points.Store(make([]CompactPoint, shape[0]*shape[1]))
		points.EncodeDoubled(encodeMatrix(&points))
		accumulator := NewAccumulator(shape[1], FullScalarBits, shape[0])
		accumulator.VarTimeAdd(&points, scalars)
		accumulator.VarTimeSum()
		column.SetColumns(&points, 0, 1)
		points.MultiplyByKeys(&column, scalars)
	}
}

func TestReservedBatchGivesTheSameSumAndIsWiped(t *testing.T) {
	const rowCount = minReservedPackCount * laneCount
	s := newSampler(t)
	var m Matrix
	m.SetUniformBytes(s.drawBytes(rowCount*UniformSize), 1)
	scalars := s.drawUniformScalars(rowCount, ShortScalarBits)
	expected := m.VarTimeSumRows(scalars)
	ReserveAccumulators(t.Context(), rowCount)
	accumulator := NewAccumulator(1, ShortScalarBits, rowCount)
	accumulator.VarTimeAdd(&m, scalars)
	used := accumulator.batch
	if checkSums(t, accumulator.VarTimeSum(), expected); !used.isReserved {
		t.Error("the accumulator took no reserved batch")
	}
	fieldtest.ExpectWiped(t, used)
}

func TestSubtractFromColumns(t *testing.T) {
	runShapes(t, func(t *testing.T, s sampler, rowCount, columnCount int) {
		for firstColumn := range columnCount {
			m, points := s.drawMatrix(rowCount, columnCount)
			b, subtrahends := s.drawMatrix(rowCount, columnCount-firstColumn)
			m.SubtractFromColumns(firstColumn, b)
			compact := make([]CompactPoint, len(points))
			m.Store(compact) // Reads only x and y of an affine matrix.
			m.Load(compact, columnCount)
			checkEncodings(t, encodeMatrix(m), len(points), func(i int) *Point {
				if row, column := i/columnCount, i%columnCount-firstColumn; column >= 0 {
					return new(Point).Subtract(points[i], subtrahends[row*b.columnCount+column])
				}
				return points[i]
			})
		}
	})
}
