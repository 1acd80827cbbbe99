package mixer

import "testing"

func TestCopiesGetNoPrecomputedPads(t *testing.T) {
	m := &Mixer{Config: Config{CountDistinctRows: func() int { return 60_000 }}}
	for rowCount, expected := range map[int]int{66_000: 66_000, 9 * 60_000: 75_000} {
		if actual := m.estimateRowCount(rowCount); actual != expected {
			t.Errorf("pads for %d rows with rowCount %d, expected %d", actual, rowCount, expected)
		}
	}
}
