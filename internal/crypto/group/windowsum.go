package group

import (
	"crypto/rand"

	"petrel.example/petrel/internal/crypto/field"
	"petrel.example/petrel/internal/platform/parallel"
)

// This file implements Pippenger's bucket method for public points and scalars, in steps that several
// goroutines can share. They split a sum by windows, not by rows, and add affine points in batches.
// Both make it faster than an Accumulator.

// AddendColumn holds public points in the form that is fastest to add, at 80 bytes each.
type AddendColumn struct{ points field.PairTable }

// Reset makes room for rowCount points, which must all be set before they are summed.
func (c *AddendColumn) Reset(rowCount int) { resizePublic(&c.points, countPacks(rowCount)*laneCount) }

// Reserve takes in advance the page faults of a Reset for rowCount points.
func (c *AddendColumn) Reserve(rowCount int) {
	if cap(c.points) < rowCount {
		c.Reset(rowCount)
		clear(c.points)
	}
}

// Slice returns rows [start, end), where start is a multiple of 8. It shares c's memory.
func (c *AddendColumn) Slice(start, end int) AddendColumn {
	requireEqual("start modulo 8", start%laneCount, 0)
	return AddendColumn{c.points[start : countPacks(end)*laneCount]}
}

// SetColumns sets the rows of c from j*stride on to column j of m, for each j. stride is a multiple of 8.
func (c AddendColumn) SetColumns(m *Matrix, stride int) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	packs, packCount := m.packs, countPacks(m.rowCount)
	if m.rowCount%laneCount != 0 && m.columnCount > 1 {
		w.normalized.Reset(packCount*laneCount, m.columnCount)
		packs = w.normalized.packs
		for column := range m.columnCount {
			copyPoints(packs[column*packCount:], 0, m.packs, column*m.rowCount, m.rowCount)
		}
	}
	w.convertToWeierstrass(packs, func(index int, point *field.Pair) {
		first := index/packCount*stride + index%packCount*laneCount
		c.points[first:].Scatter(point, &field.ShortIndices{0, 1, 2, 3, 4, 5, 6, 7})
	})
}

// BucketOffsets is the initial value of eight consecutive buckets: a random point R with the signs
// + - - + + - - + from digit 1 on. Those cancel in a sum over the buckets, also if it is weighted by their digits.
// As no input depends on R, an addition to a bucket fails with a probability of about 2^-251.
type BucketOffsets struct{ points field.Pair }

// NewBucketOffsets returns offsets with a fresh point.
func NewBucketOffsets() *BucketOffsets {
	var uniform [UniformSize]byte
	rand.Read(uniform[:])
	var m Matrix
	m.SetUniformBytes(uniform[:], 1)
	return newBucketOffsets(&m)
}

// newBucketOffsets takes R from the first point of m.
func newBucketOffsets(m *Matrix) *BucketOffsets {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	offsets := new(BucketOffsets)
	w.convertToWeierstrass(m.packs[:1], func(_ int, point *field.Pair) {
		field.Permute(offsets.points[:], point[:], point[:], new(field.Permutation))
	})
	offsets.points[1].NegateIf(&offsets.points[1], 0b1100_1100)
	return offsets
}

// WindowSums is one multi-scalar multiplication, as a partial sum for each window.
type WindowSums struct {
	layout  windowLayout
	offsets *BucketOffsets
	// Lane i sums the buckets of the digits 8k - i, for k from 1 on: k times each in
	// weighted, and once in plain. So it contributes 8·weighted - i·plain.
	weighted, plain []pack
}

// NewWindowSums returns an empty sum, for tables that were Reset like digits.
func NewWindowSums(digits *DigitTable, offsets *BucketOffsets) *WindowSums {
	packs := make([]pack, 2*digits.layout.count)
	fillWithIdentity(packs)
	return &WindowSums{digits.layout, offsets, packs[:len(packs)/2], packs[len(packs)/2:]}
}

// bucketSet is the memory for one group of windows. Its contents are public, and are not wiped.
type bucketSet struct {
	*affineAdder
	buckets field.PairTable
}

var bucketSetPool = parallel.Pool{New: func() any { return &bucketSet{affineAdder: new(affineAdder)} }}

// VarTimeAdd adds each of points, times its digits, to the sums of one planned group of windows. Calls for
// different groups may be concurrent. If it returns false, an addition has failed, and s must not be used again.
func (s *WindowSums) VarTimeAdd(groupIndex int, points AddendColumn, digits *DigitTable) bool {
	requireEqual("window count", digits.layout.count, s.layout.count)
	w, set, g := acquireWorkspace(), bucketSetPool.Get().(*bucketSet), &digits.groups[groupIndex]
	defer releaseWorkspace(w)
	defer bucketSetPool.Put(set)
	resizePublic(&set.buckets, g.countBuckets()).Fill(&s.offsets.points)
	var start batchEnd
	for _, end := range g.batchEnds {
		batch := g.additions[start.pack:end.pack]
		field.Prefetch(batch)
		field.Prefetch(points.points[start.row:end.row])
		if !set.addBatch(set.buckets, points.points, batch) {
			return false
		}
		start = end
	}

	sum := &resizeBuffer(&w.packs, 1)[0]
	for window := g.firstWindow; window < g.endWindow; window++ {
		plainSum := w.sumBuckets(sum, countPacks(s.layout.getMaxDigit(window)), func(k int) *pack {
			buckets := set.buckets[(window-g.firstWindow)*g.stride+(k-1)*laneCount:]
			buckets.Gather(&w.pair, &field.ShortIndices{8, 7, 6, 5, 4, 3, 2, 1})
			w.setFromWeierstrass(&w.first, &w.pair)
			return &w.first
		})
		w.addPacks(&s.weighted[window], &s.weighted[window], sum)
		w.addPacks(&s.plain[window], &s.plain[window], plainSum)
	}
	return true
}

// VarTimeFinish returns the whole sum. s must not be used again.
func (s *WindowSums) VarTimeFinish() *Point {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	lanes := Matrix{rowCount: 2 * laneCount, columnCount: 1, packs: make([]pack, 2)}
	w.doublePack(&lanes.packs[0], w.combineWindows(s.layout, s.weighted), 3)
	lanes.packs[1] = *w.combineWindows(s.layout, s.plain)
	points := lanes.GetPoints()
	sum, plainSuffixSum := points[0], points[2*laneCount-1]
	for lane := laneCount - 1; lane > 0; lane-- {
		sum.Add(sum, points[lane]).Subtract(sum, plainSuffixSum)
		plainSuffixSum.Add(plainSuffixSum, points[laneCount+lane-1])
	}
	return sum
}
