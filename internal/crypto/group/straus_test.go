package group

import "testing"

func TestConstantTimeSum(t *testing.T) {
	for _, shape := range [][2]int{{0, 2}, {1, 1}, {13, 10}, {64, 3}, {21, 2}} {
		rowCount, columnCount, s := shape[0], shape[1], newSampler(t)
		m, points := s.drawMatrix(rowCount, columnCount)
		scalars, sum := s.drawScalars(rowCount, ShortScalarBits), NewConstantTimeSum(columnCount)
		cancelled, _ := s.drawMatrix(11, columnCount)
		cancelledScalars := s.drawScalars(11, ShortScalarBits)
		sum.AddRows(cancelled, cancelledScalars, true)
		sum.AddRows(m, scalars, false)
		sum.AddRows(cancelled, cancelledScalars, false)
		checkSums(t, sum.Finish(), sumRowsWithLibrary(points, scalars, columnCount))
	}
}
