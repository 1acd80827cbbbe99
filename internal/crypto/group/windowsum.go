package group

import (
	"slices"

	"petrel.example/petrel/internal/crypto/field"
)

// This file implements Pippenger's bucket method for public scalars, in steps that
// several goroutines can share. They split a sum by windows, not by rows, and all
// lanes use one set of buckets. Both make wider windows, and so fewer additions,
// worthwhile than in an Accumulator.

// maxSharedBucketWidth limits the buckets to 197 kB. Wider windows lose to cache misses
// what they save in additions, because the points stream through the same L2 cache.
const maxSharedBucketWidth = 11

// DigitTable holds the signed digits of public scalars.
type DigitTable struct {
	layout    windowLayout
	packCount int
	digits    []packDigits // By window, and then by pack.
}

// packDigits holds the digits of eight rows, prepared once for all columns.
type packDigits struct {
	buckets    [laneCount]uint16 // The absolute values.
	isNegative field.Mask
	// hasConflict is set if two lanes may select the same bucket.
	hasConflict bool
}

// bucketUses holds the last step that selected each bucket. A stale match only costs time.
type bucketUses [1<<(maxSharedBucketWidth-1) + 1]uint16

// Reset makes room for rowCount scalars below 2^scalarBits, with unspecified digits.
func (t *DigitTable) Reset(rowCount, scalarBits int) {
	t.packCount = countPacks(rowCount)
	t.layout = chooseWindowLayout(scalarBits, maxSharedBucketWidth, func(l windowLayout) int {
		return additionCost*l.count*rowCount + bucketCost*l.sumMaxDigits(1)
	})
	t.digits = slices.Grow(t.digits[:0], t.layout.count*t.packCount)[:t.layout.count*t.packCount]
}

// CountWindows returns the number of digits of each scalar.
func (t *DigitTable) CountWindows() int { return t.layout.count }

// SetRows sets the scalars from firstRow on, which is a multiple of 8. It pads them
// with zeros to a multiple of 8. Calls for disjoint rows may be concurrent.
func (t *DigitTable) SetRows(firstRow int, scalars []Scalar) {
	requireEqual("firstRow modulo 8", firstRow%laneCount, 0)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	biased := w.biasScalars(t.layout, scalars)
	var lastUses bucketUses
	var step uint16
	for window := range t.layout.count {
		reader, digits := t.layout.newDigitReader(window), t.getWindow(window)[firstRow/laneCount:][:countPacks(len(scalars))]
		for i := range digits {
			var signBits uint32
			step, digits[i] = step+1, packDigits{}
			for lane := range min(laneCount, len(biased)-i*laneCount) {
				absolute, signBit := reader.readDigit(&biased[i*laneCount+lane])
				if lastUses[absolute] == step {
					digits[i].hasConflict = true
				}
				lastUses[absolute], digits[i].buckets[lane], signBits = step, uint16(absolute), signBits|signBit<<lane
			}
			digits[i].isNegative = field.Mask(signBits)
		}
	}
}

func (t *DigitTable) getWindow(window int) []packDigits {
	return t.digits[window*t.packCount:][:t.packCount:t.packCount]
}

// AddendColumn holds public points in the form that is fastest to add, at 120 bytes each.
type AddendColumn struct{ addends []affineAddend }

// Reset makes room for rowCount points, which must all be set before they are summed.
func (c *AddendColumn) Reset(rowCount int) {
	c.addends = slices.Grow(c.addends[:0], countPacks(rowCount))[:countPacks(rowCount)]
}

// Reserve takes in advance the page faults of a Reset for rowCount points.
func (c *AddendColumn) Reserve(rowCount int) {
	if cap(c.addends) < countPacks(rowCount) {
		c.Reset(rowCount)
		clear(c.addends)
	}
}

// Slice returns rows [start, end), where start is a multiple of 8. It shares c's memory.
func (c *AddendColumn) Slice(start, end int) AddendColumn {
	requireEqual("start modulo 8", start%laneCount, 0)
	return AddendColumn{c.addends[start/laneCount : countPacks(end)]}
}

// Set sets c to one column of m, which has as many rows.
func (c AddendColumn) Set(m *Matrix, column int) {
	requireEqual("pack count", countPacks(m.rowCount), len(c.addends))
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	m = w.normalizeMatrix(m)
	for i := range c.addends {
		c.addends[i].setPack(w.getRows(m, i*laneCount, column))
	}
}

// WindowSums is one multi-scalar multiplication, as a partial sum for each window.
type WindowSums struct {
	layout windowLayout
	// Lane i sums the buckets of the digits 8k - i, for k from 1 on: k times each in
	// weighted, and once in plain. So it contributes 8·weighted - i·plain.
	weighted, plain []pack
}

// NewWindowSums returns an empty sum, for tables that were Reset like digits.
func NewWindowSums(digits *DigitTable) *WindowSums {
	packs := make([]pack, 2*digits.layout.count)
	fillWithIdentity(packs)
	return &WindowSums{digits.layout, packs[:len(packs)/2], packs[len(packs)/2:]}
}

// VarTimeAdd adds each of points, times its digit, to the sum of each window in [firstWindow, endWindow).
// It reads points once, and needs cache for the buckets of all those windows. digits may have
// more rows than points. Calls for different windows may be concurrent.
func (s *WindowSums) VarTimeAdd(firstWindow, endWindow int, points AddendColumn, digits *DigitTable) {
	requireEqual("window count", digits.layout.count, s.layout.count)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	stride := countPacks(s.layout.getMaxDigit(firstWindow))*laneCount + 1 // No later window is wider.
	w.records.Resize((endWindow-firstWindow)*stride, packElementCount)
	w.records.Fill(identity.asRecord())
	for start := 0; start < len(points.addends); start += prefetchPackCount {
		addends := points.addends[start:min(start+prefetchPackCount, len(points.addends))]
		readCacheLines(addends)
		for window := firstWindow; window < endWindow; window++ {
			w.fillSharedBuckets(uint32((window-firstWindow)*stride), addends, digits.getWindow(window)[start:])
		}
	}

	sum := &resizeBuffer(&w.packs, 1)[0]
	for window := firstWindow; window < endWindow; window++ {
		plainSum := w.sumBuckets(sum, countPacks(s.layout.getMaxDigit(window)), func(k int) *pack {
			indices := listSpacedIndices((window-firstWindow)*stride+k*laneCount, -1)
			w.records.Gather(w.first.asRecord(), &indices)
			return &w.first
		})
		w.addPacks(&s.weighted[window], &s.weighted[window], sum)
		w.addPacks(&s.plain[window], &s.plain[window], plainSum)
	}
}

// fillSharedBuckets adds each point to the bucket of its digit, counted from firstRecord. If
// several lanes of a pack select one bucket, all but one use record 0, which is never summed,
// and the pack is repeated for them.
func (w *workspace) fillSharedBuckets(firstRecord uint32, addends []affineAddend, digits []packDigits) {
	readCacheLines(digits[:len(addends)])
	var lastUses bucketUses
	var step uint16
	for i := range addends {
		if b, first := &digits[i].buckets, firstRecord; !digits[i].hasConflict {
			indices := field.Indices{
				first + uint32(b[0]), first + uint32(b[1]), first + uint32(b[2]), first + uint32(b[3]),
				first + uint32(b[4]), first + uint32(b[5]), first + uint32(b[6]), first + uint32(b[7]),
			}
			w.addToBuckets(&indices, &addends[i], digits[i].isNegative)
			continue
		}
		for pending := digits[i].buckets; pending != [laneCount]uint16{}; {
			step++
			var indices field.Indices
			for lane, bucket := range pending {
				if lastUses[bucket] != step {
					lastUses[bucket], indices[lane], pending[lane] = step, firstRecord+uint32(bucket), 0
				}
			}
			w.addToBuckets(&indices, &addends[i], digits[i].isNegative)
		}
	}
}

func (w *workspace) addToBuckets(indices *field.Indices, addend *affineAddend, isNegative field.Mask) {
	bucket := &w.first
	w.records.Gather(bucket.asRecord(), indices)
	w.addAffine(bucket, bucket, addend, isNegative)
	w.records.Scatter(bucket.asRecord(), indices)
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
