package group

import (
	"slices"

	"petrel.example/petrel/internal/crypto/field"
)

// This file implements Pippenger's bucket method for public scalars. The rows of each window
// are sorted by bucket, once for all columns, so that a lane sums a whole bucket before it stores it.

// maxSortedWindowWidth limits the buckets to 393 kB, which fit the L2 cache.
const maxSortedWindowWidth = 12

// gatherPackCount is the number of packs that are gathered at once. An addition is too long for
// the CPU to overlap its cache misses with those of the next, so they are taken in bursts.
const gatherPackCount = 16

// DigitTable holds the signed digits of public scalars, and the order in which they are summed.
type DigitTable struct {
	layout  windowLayout
	windows []sortedWindow
}

// sortedWindow lists the additions of one window. Lane i of a run sums the bucket buckets[i].
type sortedWindow struct {
	digits []int16 // By row.
	runs   []bucketRun
	// These have one entry for each addition. Record 0 is the identity, and record i+1 is row i.
	records    []field.Indices
	isNegative []field.Mask
}

// bucketRun is eight buckets of similar size. Bucket 0 is never summed, and fills unused lanes.
type bucketRun struct {
	buckets field.Indices
	size    int // Of the largest.
}

// Reset makes room for rowCount scalars below 2^scalarBits, with unspecified digits.
func (t *DigitTable) Reset(rowCount, scalarBits int) {
	t.layout = chooseWindowLayout(scalarBits, maxSortedWindowWidth, func(l windowLayout) int {
		// The first row of a bucket is copied, not added.
		return additionCost*l.count*rowCount + (bucketCost-additionCost+3)*l.sumMaxDigits(1)
	})
	for len(t.windows) < t.layout.count {
		t.windows = append(t.windows, sortedWindow{})
	}
	for window := range t.layout.count {
		setLength(&t.windows[window].digits, rowCount)
	}
}

// setLength resizes *buffer, whose contents become unspecified, and returns it.
func setLength[T any](buffer *[]T, length int) []T {
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	return *buffer
}

// SetRows sets the scalars from firstRow on.
func (t *DigitTable) SetRows(firstRow int, scalars []Scalar) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	biased := w.biasScalars(t.layout, scalars)
	for window := range t.layout.count {
		reader, digits := t.layout.newDigitReader(window), t.windows[window].digits[firstRow:][:len(biased)]
		for row := range digits {
			digits[row] = int16(reader.readSignedDigit(&biased[row]))
		}
	}
}

// SortRows lists the additions for the first rowCount rows, after SetRows.
func (t *DigitTable) SortRows(rowCount int) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	for window := range t.layout.count {
		w.sortWindow(&t.windows[window], rowCount, t.layout.getMaxDigit(window)+1)
	}
}

func (w *workspace) sortWindow(s *sortedWindow, rowCount, bucketCount int) {
	counters := resizeBuffer(&w.counters, 2*bucketCount)
	clear(counters)
	sizes, order := counters[:bucketCount], counters[bucketCount:]
	for _, digit := range s.digits[:rowCount] {
		bucket, _ := splitDigit(uint32(digit))
		sizes[bucket]++
	}
	sizes[0] = 0
	sortBySize(order, sizes)

	// Each size is replaced by the position of the bucket's next row: 8·addition + lane.
	positions, additionCount := sizes, 0
	s.runs = s.runs[:0]
	for buckets := range slices.Chunk(order, laneCount) {
		var run bucketRun
		for lane, bucket := range buckets {
			run.buckets[lane], run.size = bucket, max(run.size, int(sizes[bucket]))
			positions[bucket] = uint32(additionCount*laneCount + lane)
		}
		if additionCount += run.size; run.size > 0 {
			s.runs = append(s.runs, run)
		}
	}
	records, isNegative := setLength(&s.records, additionCount), setLength(&s.isNegative, additionCount)
	clear(records)
	clear(isNegative)
	for row, digit := range s.digits[:rowCount] {
		if bucket, signBit := splitDigit(uint32(digit)); bucket != 0 {
			addition, lane := positions[bucket]/laneCount, positions[bucket]%laneCount
			positions[bucket] += laneCount
			records[addition][lane] = uint32(row + 1)
			isNegative[addition] |= field.Mask(signBit << lane)
		}
	}
}

// sortBySize sets order to the indices of sizes, the largest size first. It is a counting
// sort, in which the sizes from 255 on are equal.
func sortBySize(order, sizes []uint32) {
	const maxSize = 255
	var starts [maxSize + 2]uint32
	for _, size := range sizes {
		starts[maxSize-min(size, maxSize)+1]++
	}
	for rank := range maxSize {
		starts[rank+1] += starts[rank]
	}
	for index, size := range sizes {
		start := &starts[maxSize-min(size, maxSize)]
		order[*start] = uint32(index)
		*start++
	}
}

// AddendTable holds columns of public points in the form that is fastest to add, at 128 bytes each.
type AddendTable struct {
	records field.Table
	stride  int // The records of a column: the identity, and then its rows in whole packs.
}

// Reset makes room for rowCount rows, which must all be set before they are summed.
func (t *AddendTable) Reset(rowCount, columnCount int) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	t.stride = 1 + countPacks(rowCount)*laneCount
	t.records.Grow(columnCount*t.stride, affineElementCount)
	w.signed.setPack(identity)
	for column := range columnCount {
		t.getColumn(column).Scatter(w.signed.asRecord(), &field.Indices{})
	}
}

func (t *AddendTable) getColumn(column int) *field.Table {
	return t.records.Slice(column*t.stride, (column+1)*t.stride)
}

// Set copies m to the rows from firstRow on, which is a multiple of 8.
func (t *AddendTable) Set(firstRow int, m *Matrix) {
	requireEqual("firstRow modulo 8", firstRow%laneCount, 0)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	m = w.normalizeMatrix(m)
	for column := range m.columnCount {
		records := t.getColumn(column)
		for row := 0; row < m.rowCount; row += laneCount {
			indices := listSpacedIndices(1+firstRow+row, 1)
			w.signed.setPack(w.getRows(m, row, column))
			records.Scatter(w.signed.asRecord(), &indices)
		}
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

// VarTimeAdd adds each point of a column, times its scalar, after digits.SortRows.
func (s *WindowSums) VarTimeAdd(points *AddendTable, column int, digits *DigitTable) {
	requireEqual("window count", digits.layout.count, s.layout.count)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	sum := &resizeBuffer(&w.packs, 1)[0]
	for window := range s.layout.count {
		bucketPackCount := countPacks(s.layout.getMaxDigit(window))
		w.records.Resize(bucketPackCount*laneCount+1, packElementCount)
		w.records.Fill(identity.asRecord())
		w.fillSortedBuckets(points.getColumn(column), &digits.windows[window])
		plainSum := w.sumBuckets(sum, bucketPackCount, func(k int) *pack {
			indices := listSpacedIndices(k*laneCount, -1)
			w.records.Gather(w.first.asRecord(), &indices)
			return &w.first
		})
		w.addPacks(&s.weighted[window], &s.weighted[window], sum)
		w.addPacks(&s.plain[window], &s.plain[window], plainSum)
	}
}

// fillSortedBuckets sets each bucket that has rows to their signed sum.
func (w *workspace) fillSortedBuckets(points *field.Table, window *sortedWindow) {
	addends, bucket, addition := resizeBuffer(&w.affineAddends, gatherPackCount), &w.first, 0
	for i := range window.runs {
		for step := range window.runs[i].size {
			if addition%gatherPackCount == 0 {
				for k := range min(gatherPackCount, len(window.records)-addition) {
					points.Gather(addends[k].asRecord(), &window.records[addition+k])
				}
			}
			if addend := &addends[addition%gatherPackCount]; step > 0 {
				w.addAffine(bucket, bucket, addend, window.isNegative[addition])
			} else {
				w.signed.negateIf(addend, window.isNegative[addition])
				bucket.varTimeSetAddend(&w.signed, 0)
			}
			addition++
		}
		w.records.Scatter(bucket.asRecord(), &window.runs[i].buckets)
	}
}

// Add adds other to s.
func (s *WindowSums) Add(other *WindowSums) {
	requireEqual("window count", other.layout.count, s.layout.count)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	for window := range s.layout.count {
		w.addPacks(&s.weighted[window], &s.weighted[window], &other.weighted[window])
		w.addPacks(&s.plain[window], &s.plain[window], &other.plain[window])
	}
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
