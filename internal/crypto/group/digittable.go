package group

import "petrel.example/petrel/internal/crypto/field"

// This file plans the additions of WindowSums, once for all columns.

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
// the best for typicalRowCount, which must be the same in all tables of one WindowSums.
func (t *DigitTable) Reset(rowCount, typicalRowCount, scalarBits int) {
	requireRange(0, rowCount, MaxTableRowCount)
	t.rowCount, t.layout = rowCount, chooseWindowLayout(scalarBits, maxGroupWindowWidth, func(l windowLayout) int {
		return affineAdditionCost*l.count*typicalRowCount + affineBucketCost*l.sumMaxDigits(1)
	})
	resizePublic(&t.digits, t.layout.count*rowCount)
	maxDigit := t.layout.getMaxDigit(0) // No later window is wider.
	groupCount := (t.layout.count*maxDigit + maxGroupBucketCount - 1) / maxGroupBucketCount
	for i := range resizePublic(&t.groups, groupCount) {
		g := &t.groups[i]
		g.firstWindow, g.endWindow = i*t.layout.count/groupCount, (i+1)*t.layout.count/groupCount
		g.stride = (countPacks(maxDigit) + 1) * laneCount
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

const maxBatchSize = maxBatchPackCount * laneCount

// batchPlanner fills one batch at a time. That takes the first digit for each bucket, and defers the others.
type batchPlanner struct {
	number                       uint16
	acceptedCount, deferredCount int
	accepted, deferred           [maxBatchSize]rowDigit
	lastBatches                  [1 << 15]uint16 // The number of the last batch that used each bucket.
}

type rowDigit struct {
	row  uint16
	code digitCode
}

// PlanGroup plans one group of windows, after all rows are set. Calls for different groups may be concurrent.
// It returns false if so many digits are equal that the batches would be too small.
func (t *DigitTable) PlanGroup(index int) bool {
	g := &t.groups[index]
	var p batchPlanner
	windowCount := g.endWindow - g.firstWindow
	batchSize := min(maxBatchSize, g.countBuckets()/2)
	// Uniform digits need about half of this. The constant covers the deferred digits after the last row.
	maxBatchCount := 3*t.rowCount*windowCount/batchSize + 32
	g.additions, g.batchEnds = g.additions[:0], g.batchEnds[:0]
	for row := 0; row < t.rowCount || p.deferredCount > 0; {
		if len(g.batchEnds) == maxBatchCount {
			return false
		}
		end := min(t.rowCount, row+(batchSize-p.deferredCount)/windowCount)
		p.startBatch()
		for window := g.firstWindow; window < g.endWindow; window++ {
			p.addDigits(t.digits[window*t.rowCount:][row:end], uint16(row))
		}
		g.additions, row = p.appendBatch(g.additions), end
		g.batchEnds = append(g.batchEnds, batchEnd{len(g.additions), row})
	}
	return true
}

// placeDigit appends digit to both lists, and returns their new lengths, of which only one grows.
// A branch would be mispredicted for each deferred digit.
func (p *batchPlanner) placeDigit(digit rowDigit, number uint16, acceptedCount, deferredCount uint) (uint, uint) {
	lastBatch := &p.lastBatches[digit.code>>1]
	isFirst := uint(-uint32(*lastBatch^number) >> 31)
	*lastBatch, p.accepted[acceptedCount%maxBatchSize], p.deferred[deferredCount%maxBatchSize] = number, digit, digit
	return acceptedCount + isFirst, deferredCount + 1 - isFirst
}

func (p *batchPlanner) startBatch() {
	p.number++
	var acceptedCount, deferredCount uint
	for _, digit := range p.deferred[:p.deferredCount] {
		acceptedCount, deferredCount = p.placeDigit(digit, p.number, acceptedCount, deferredCount)
	}
	p.acceptedCount, p.deferredCount = int(acceptedCount), int(deferredCount)
}

//go:noinline
func (p *batchPlanner) addDigits(codes []digitCode, row uint16) {
	number, acceptedCount, deferredCount := p.number, uint(p.acceptedCount), uint(p.deferredCount)
	for i, code := range codes {
		acceptedCount, deferredCount = p.placeDigit(rowDigit{row + uint16(i), code}, number, acceptedCount, deferredCount)
	}
	p.acceptedCount, p.deferredCount = int(acceptedCount), int(deferredCount)
}

// appendBatch appends the accepted digits. Unused lanes add row 0 to bucket 0.
func (p *batchPlanner) appendBatch(additions []packAddition) []packAddition {
	packCount := countPacks(p.acceptedCount)
	clear(p.accepted[p.acceptedCount : packCount*laneCount])
	for i := range packCount {
		d := (*[laneCount]rowDigit)(p.accepted[i*laneCount:])
		additions = append(additions, packAddition{})
		a := &additions[len(additions)-1]
		a.points = field.ShortIndices{d[0].row, d[1].row, d[2].row, d[3].row, d[4].row, d[5].row, d[6].row, d[7].row}
		a.buckets = field.ShortIndices{
			d[0].code >> 1, d[1].code >> 1, d[2].code >> 1, d[3].code >> 1,
			d[4].code >> 1, d[5].code >> 1, d[6].code >> 1, d[7].code >> 1,
		}
		a.isNegative = field.Mask(d[0].code&1 | d[1].code&1<<1 | d[2].code&1<<2 | d[3].code&1<<3 |
			d[4].code&1<<4 | d[5].code&1<<5 | d[6].code&1<<6 | d[7].code<<7)
	}
	return additions
}
