package liveness

import (
	"cmp"
	"math"
	"slices"
	"time"

	"petrel.example/petrel/protocol"
)

// maxRowTime limits a reported time, so that its product with a round's size cannot overflow.
const maxRowTime = time.Second

// SetMaxRowCount sets the size of the largest round that fits this operator's memory. 0 means unlimited.
func (d *Detector) SetMaxRowCount(rowCount int) { d.peers[d.env.Self].maxRowCount = rowCount }

// GetMaxRowCount returns the size of the largest round that fits the memory of this operator, and of a quorum of
// shufflers. A peer that has reported no size counts as unlimited. No minority can lower the result
// while an honest quorum is up.
func (d *Detector) GetMaxRowCount() int {
	getRowCount := func(state *peer) int { return cmp.Or(max(state.maxRowCount, 0), math.MaxInt) }
	rowCounts := listShufflerValues(d, getRowCount)
	return min(getRowCount(&d.peers[d.env.Self]), rowCounts[max(len(rowCounts)-d.env.Quorum(), 0)])
}

// listShufflerValues returns the sorted values of this operator and of each peer that would get a turn in a cascade.
// The others' last reports would admit a round that only they can mix.
func listShufflerValues[Value cmp.Ordered](d *Detector, getValue func(*peer) Value) []Value {
	values := make([]Value, 0, len(d.peers))
	for operator := 1; operator < len(d.peers); operator++ {
		if operator == d.env.Self || !d.IsExcluded(operator) {
			values = append(values, getValue(&d.peers[operator]))
		}
	}
	slices.Sort(values)
	return values
}

// SetRowTime sets the time that this operator's machines need for each row of a round. 0 means unknown.
func (d *Detector) SetRowTime(rowTime time.Duration) { d.peers[d.env.Self].rowTime = rowTime }

// GetRowTime returns the time for each row that a quorum of shufflers achieves. An operator that has reported none
// counts with this operator's. While an honest quorum is up, the result lies between those of two honest operators.
func (d *Detector) GetRowTime() time.Duration {
	rowTimes := listShufflerValues(d, func(state *peer) time.Duration {
		return cmp.Or(min(max(state.rowTime, 0), maxRowTime), d.peers[d.env.Self].rowTime)
	})
	return rowTimes[min(d.env.Quorum(), len(rowTimes))-1]
}

// SetRowTimeConclusive sets whether the argument of SetRowTime rests on enough self-tests to exclude this operator.
func (d *Detector) SetRowTimeConclusive(isConclusive bool) {
	d.peers[d.env.Self].isRowTimeConclusive = isConclusive
}

// GetConclusiveRowTime returns the time for each row that operator reports of itself, or 0 unless that is conclusive.
func (d *Detector) GetConclusiveRowTime(operator int) time.Duration {
	if state := &d.peers[operator]; state.isRowTimeConclusive {
		return state.rowTime
	}
	return 0
}

// SetWorkerCount sets the number of this operator's workers.
func (d *Detector) SetWorkerCount(workerCount int) { d.peers[d.env.Self].workerCount = workerCount }

// GetWorkerCount returns the number of workers that this operator has, and that a quorum has too.
func (d *Detector) GetWorkerCount() int {
	var buffer [protocol.MaxOperatorCount]int
	workerCounts := buffer[:0]
	for operator := 1; operator < len(d.peers); operator++ {
		workerCounts = append(workerCounts, d.peers[operator].workerCount)
	}
	slices.Sort(workerCounts)
	return min(d.peers[d.env.Self].workerCount, workerCounts[len(workerCounts)-d.env.Quorum()])
}
