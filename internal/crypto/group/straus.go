package group

import (
	"crypto/subtle"

	"petrel.example/petrel/internal/crypto/field"
)

// strausWidth is the width of the signed digits of SumRows.
const strausWidth = 4

// digitSelection holds the digits of eight rows in one window.
type digitSelection struct {
	// lanesByDigit[k] has the lanes whose digit has the absolute value k+1.
	lanesByDigit [1 << (strausWidth - 1)]field.Mask
	isNegative   field.Mask
}

// SumRows returns, for each column j, the sum of scalars[i] * m[i][j] over all rows i. The scalars are below
// 2^scalarBits. They select no branch and no address: this is Straus's method, and each lookup reads the whole table.
func (m *Matrix) SumRows(scalars []Scalar, scalarBits int) []*Point {
	requireEqual("scalar count", len(scalars), m.rowCount)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	layout := chooseWindowLayout(scalarBits, strausWidth, func(l windowLayout) int { return l.count })
	biased, selections := w.biasScalars(layout, scalars), make([]digitSelection, layout.count)
	windowSums := make([]pack, m.columnCount*layout.count) // By column, and then by window.
	defer clear(selections)
	defer clear(windowSums)
	fillWithIdentity(windowSums)
	for firstRow := 0; firstRow < m.rowCount; firstRow += laneCount {
		for window := range selections {
			selections[window].setDigits(layout.newDigitReader(window), biased[firstRow:min(firstRow+laneCount, m.rowCount)])
		}
		for column := range m.columnCount {
			w.addMultiples(windowSums[column*layout.count:], w.getRows(m, firstRow, column), selections)
		}
	}

	sums := make([]*Point, m.columnCount)
	for column := range sums {
		lanes := Matrix{rowCount: laneCount, columnCount: 1, packs: []pack{*w.combineWindows(layout, windowSums[column*layout.count:])}}
		points := lanes.GetPoints()
		sums[column] = points[0]
		for _, point := range points[1:] {
			sums[column].Add(sums[column], point)
		}
	}
	return sums
}

// setDigits gives the lanes after the last of scalars the digit 0.
func (s *digitSelection) setDigits(reader digitReader, scalars []biasedScalar) {
	*s = digitSelection{}
	for lane := range scalars {
		absolute, signBit := reader.readDigit(&scalars[lane])
		s.isNegative |= field.Mask(signBit << lane)
		for index := range s.lanesByDigit {
			s.lanesByDigit[index] |= field.Mask(subtle.ConstantTimeEq(int32(absolute), int32(index+1)) << lane)
		}
	}
}

// addMultiples adds p, times the digits of selections[i], to each windowSums[i].
func (w *workspace) addMultiples(windowSums []pack, p *pack, selections []digitSelection) {
	multiples := resizeBuffer(&w.addends, len(digitSelection{}.lanesByDigit)+1)
	multiples[0].setPack(identity)
	multiples[1].setPack(p)
	w.first = *p
	for digit := 2; digit < len(multiples); digit++ {
		w.addUnsigned(&w.first, &w.first, &multiples[1])
		multiples[digit].setPack(&w.first)
	}
	operand := w.operand.asRecord()
	for window := range selections {
		w.operand = multiples[0]
		for index, lanes := range selections[window].lanesByDigit {
			for i := range operand {
				operand[i].Select(&multiples[index+1].asRecord()[i], &operand[i], lanes)
			}
		}
		w.addSigned(&windowSums[window], &windowSums[window], &w.operand, selections[window].isNegative)
	}
}
