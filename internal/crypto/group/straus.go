package group

import "petrel.example/petrel/internal/crypto/field"

// A ConstantTimeSum writes an odd scalar k below 2^128 in 32 odd digits from -15 to 15. Digit i is 2n - 15 for
// nibble i of (k + 2^128 - 1)/2. Each lane has one window, so a lookup permutes the lanes of a point's odd multiples.
const (
	strausWidth     = 4
	strausPackCount = ShortScalarBits / strausWidth / laneCount
)

// ConstantTimeSum computes one multi-scalar multiplication for each column of a list that arrives in blocks, by
// Straus's method. Its scalars select no branch and no address. It is not safe for concurrent use.
type ConstantTimeSum struct{ columns []strausColumn }

type strausColumn struct {
	windowSums [strausPackCount]pack
	// excess sums the points whose even scalars were rounded up, with one row in each lane.
	excess pack
}

// NewConstantTimeSum returns an empty sum.
func NewConstantTimeSum(columnCount int) *ConstantTimeSum {
	s := &ConstantTimeSum{make([]strausColumn, columnCount)}
	for column := range s.columns {
		fillWithIdentity(s.columns[column].windowSums[:])
		s.columns[column].excess = *identity
	}
	return s
}

// AddRows adds scalars[i] * m[i][j] to sum j for every row i, or subtracts it if the
// public isSubtracted is set. The scalars are below 2^ShortScalarBits.
func (s *ConstantTimeSum) AddRows(m *Matrix, scalars []Scalar, isSubtracted bool) {
	requireEqual("column count", m.columnCount, len(s.columns))
	requireEqual("scalar count", len(scalars), m.rowCount)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	var signs field.Mask
	if isSubtracted {
		signs = field.AllLanes
	}
	var selections [laneCount][strausPackCount]entrySelection
	defer clear(selections[:])
	table := &resizeBuffer(&w.combs, 1)[0][0]
	w.records.Resize(laneCount*laneCount, packElementCount)
	for firstRow := 0; firstRow < m.rowCount; firstRow += laneCount {
		rowCount, isEven := min(laneCount, m.rowCount-firstRow), field.Mask(0)
		for row := range rowCount {
			isEven |= selectOddDigits(&selections[row], &scalars[firstRow+row]) << row
		}
		for column := range s.columns {
			sums, points := &s.columns[column], w.getRows(m, firstRow, column)
			w.addExcess(&sums.excess, points, isEven, signs)
			multiples := resizeBuffer(&w.addends, laneCount)
			w.setOddMultiples(multiples, points)
			w.transposeEntries(table, func(index int) *addend { return &multiples[index] })
			for row := range rowCount {
				for i := range sums.windowSums {
					selection, entries := &selections[row][i], table[row].asRecord()
					field.Permute(w.operand.asRecord(), entries, entries, &selection.sources)
					w.addSigned(&sums.windowSums[i], &sums.windowSums[i], &w.operand, selection.isNegative^signs)
				}
			}
		}
	}
}

// selectOddDigits sets selections to the digits of scalar, rounded up to an odd number. It returns 1 if scalar is even.
func selectOddDigits(selections *[strausPackCount]entrySelection, scalar *Scalar) (isEven field.Mask) {
	encoding := scalar.Bytes()
	defer clear(encoding)
	encoding[ShortScalarBits/8] = 1 // (k + 2^128 - 1)/2 is now the bits from 1 on.
	*selections = [strausPackCount]entrySelection{}
	for window := range strausPackCount * laneCount {
		bit := window*strausWidth + 1
		nibble := (uint64(encoding[bit/8]) | uint64(encoding[bit/8+1])<<8) >> (bit % 8) % (1 << strausWidth)
		selections[window/laneCount].setLane(window%laneCount, nibble, strausWidth)
	}
	return field.Mask(^encoding[0] & 1)
}

// addExcess is addSigned for the lanes of condition only.
func (w *workspace) addExcess(sum, points *pack, condition, isNegative field.Mask) {
	for i := range packElementCount {
		w.first.asRecord()[i].Select(&points.asRecord()[i], &identity.asRecord()[i], condition)
	}
	w.addSignedPack(sum, sum, &w.first, false, isNegative)
}

// Finish returns the sum of each column, and wipes s, which must not be used again.
func (s *ConstantTimeSum) Finish() (sums []*Point) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	defer clear(s.columns)
	layout := windowLayout{scalarBits: ShortScalarBits - 1, count: strausPackCount} // One pack is one window of 32 bits.
	for column := range s.columns {
		packs := []pack{*w.combineWindows(layout, s.columns[column].windowSums[:]), s.columns[column].excess}
		points := (&Matrix{rowCount: 2 * laneCount, columnCount: 1, packs: packs}).GetPoints()
		clear(packs)
		sum := points[laneCount-1]
		for lane := laneCount - 2; lane >= 0; lane-- {
			for range strausWidth {
				sum.Add(sum, sum)
			}
			sum.Add(sum, points[lane])
		}
		for _, excess := range points[laneCount:] {
			sum.Subtract(sum, excess)
		}
		sums = append(sums, sum)
	}
	return sums
}
