package group

const (
	// MaxTableRowCount is the largest number of rows of a DigitTable.
	MaxTableRowCount = 1 << 16
	// maxGroupBucketCount limits the buckets of a group of windows to 490 kB, which fit the L2 cache.
	// The points are read from memory once for each group.
	maxGroupBucketCount = 3 << 11
	maxGroupWindowWidth = 12
	// The field multiplications of an addition to a bucket, with its transpositions, and of summing one bucket.
	affineAdditionCost, affineBucketCost = 9, 26
)

// DigitTable holds the signed digits of public scalars, as batches of additions to distinct buckets.
type DigitTable struct {
	layout   windowLayout
	rowCount int
	digits   []digitCode // By window, and then by row.
	groups   []windowGroup

	reservedRowCount int
}

// digitCode is twice the bucket that a digit selects, plus 1 if the digit is negative.
type digitCode = uint16

// windowGroup is the windows [firstWindow, endWindow), which share their batches.
type windowGroup struct {
	firstWindow, endWindow int
	// The digits ±d of window firstWindow + k select bucket k*stride + d. That of d = 0 is never summed.
	stride    int
	additions []packAddition
	batchEnds []batchEnd
}

// batchEnd holds the numbers of packs and of rows that a batch and all earlier ones use.
type batchEnd struct{ pack, row int }

func (g *windowGroup) countBuckets() int { return (g.endWindow - g.firstWindow) * g.stride }

// Reset makes room for rowCount scalars below 2^scalarBits, with unspecified values. The windows are
// the best for typicalRowCount, which must be the same in all tables of one WindowSums. They form at least minGroupCount groups, if there are as many.
func (t *DigitTable) Reset(rowCount, typicalRowCount, scalarBits, minGroupCount int) {
	requireRange(0, rowCount, MaxTableRowCount)
	t.rowCount, t.layout = rowCount, chooseWindowLayout(scalarBits, maxGroupWindowWidth, func(l windowLayout) int {
		return affineAdditionCost*l.count*typicalRowCount + affineBucketCost*l.sumMaxDigits(1)
	})
	resizePublic(&t.digits, t.layout.count*rowCount)
	maxDigit := t.layout.getMaxDigit(0) // No later window is wider.
	groupCount := (t.layout.count*maxDigit + maxGroupBucketCount - 1) / maxGroupBucketCount
	groupCount = max(groupCount, min(minGroupCount, t.layout.count))
	for i := range resizePublic(&t.groups, groupCount) {
		g := &t.groups[i]
		g.firstWindow, g.endWindow = i*t.layout.count/groupCount, (i+1)*t.layout.count/groupCount
		g.stride = (countPacks(maxDigit) + 1) * laneCount
	}
}

// Reserve takes in advance the page faults of planning rowCount full scalars.
func (t *DigitTable) Reserve(rowCount int) {
	if t.Reset(rowCount, rowCount, FullScalarBits, 1); t.reservedRowCount >= rowCount {
		return
	}
	t.reservedRowCount = rowCount
	clear(t.digits)
	for i := range t.groups {
		g := &t.groups[i]
		clear(resizePublic(&g.additions, countPacks(rowCount*(g.endWindow-g.firstWindow))*65/64))
	}
}

// CountGroups returns the number of groups of windows.
func (t *DigitTable) CountGroups() int { return len(t.groups) }

// SetRows sets up to BlockPointCount scalars from firstRow on. Calls for disjoint rows may be concurrent.
func (t *DigitTable) SetRows(firstRow int, scalars []Scalar) {
	var buffer [BlockPointCount]biasedScalar
	biased := buffer[:len(scalars)]
	t.layout.biasScalars(biased, scalars)
	for i := range t.groups {
		g := &t.groups[i]
		for window := g.firstWindow; window < g.endWindow; window++ {
			codes := t.digits[window*t.rowCount+firstRow:]
			t.layout.newDigitReader(window).encodeDigits(codes, biased, uint32((window-g.firstWindow)*g.stride))
		}
	}
}

//go:noinline
func (r digitReader) encodeDigits(codes []digitCode, scalars []biasedScalar, firstBucket uint32) {
	codes, r.offset = codes[:len(scalars)], min(r.offset, ScalarSize-4) // Both only remove bounds checks.
	for i := range scalars {
		absolute, signBit := r.readDigit(&scalars[i])
		codes[i] = digitCode(2*(firstBucket+absolute) + signBit)
	}
}
