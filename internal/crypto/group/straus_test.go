package group

import "testing"

func TestConstantTimeSumRows(t *testing.T) {
	for _, test := range []struct{ rowCount, columnCount, bitCount int }{
		{0, 2, ShortScalarBits}, {1, 1, ShortScalarBits}, {13, 10, ShortScalarBits}, {64, 3, ShortScalarBits}, {21, 2, FullScalarBits},
	} {
		s := newSampler(t)
		m, points := s.drawMatrix(test.rowCount, test.columnCount)
		scalars := s.drawScalars(test.rowCount, test.bitCount)
		checkSums(t, m.SumRows(scalars, test.bitCount), sumRowsWithLibrary(points, scalars, test.columnCount))
	}
}
