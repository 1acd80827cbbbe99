package liveness

import (
	"cmp"
	"math"
	"slices"
)

// SetMaxRowCount sets the size of the largest round that fits this operator's memory. 0 means unlimited.
func (d *Detector) SetMaxRowCount(rowCount int) { d.peers[d.env.Self].maxRowCount = rowCount }

// GetMaxRowCount returns the size of the largest round that fits the memory of this operator, and of a quorum.
// A peer that has reported no size counts as unlimited. No minority can lower the result.
func (d *Detector) GetMaxRowCount() int {
	var rowCounts []int
	for _, state := range d.peers[1:] {
		rowCounts = append(rowCounts, cmp.Or(max(state.maxRowCount, 0), math.MaxInt))
	}
	ownCount := rowCounts[d.env.Self-1]
	slices.Sort(rowCounts)
	return min(ownCount, rowCounts[len(rowCounts)-d.env.Quorum()])
}
