package group

import "petrel.example/petrel/internal/crypto/field"

// This file implements Pippenger's bucket method with two assignments of lanes.
// Eight columns share their scalars, so with one column in each lane, a bucket is
// a whole pack. Columns that remain after those groups of eight have one row in
// each lane, and each lane gathers and scatters its own bucket.

const (
	// These widths limit the buckets in use to 660 kB and, for full scalars, 490 kB. Both fit the L2 cache.
	maxColumnLaneWidth, maxRowLaneWidth = 10, 9
	// The field multiplications that add a point to a bucket, and that sum one bucket.
	additionCost, bucketCost = 7, 17
	// prefetchPackCount is the number of packs that are brought into the cache at once. An addition
	// is too long for the CPU to overlap its cache misses with the next, so sums take them in bursts.
	prefetchPackCount = 64
)

// addProducts adds to each column of the one-row matrix sums the multi-scalar
// multiplication of that column of b.
func (w *workspace) addProducts(sums *Matrix, b *batch, scalarBits int, isPublic bool) {
	for i := range sums.packs {
		var layout windowLayout
		var windowSums []pack
		if columnCount := sums.columnCount - i*laneCount; columnCount >= laneCount {
			layout, windowSums = w.sumWithColumnLanes(b.getAddends(i*laneCount), b.scalars, scalarBits, isPublic)
		} else {
			layout, windowSums = w.sumWithRowLanes(b, i*laneCount, columnCount, scalarBits)
		}
		w.addPacks(&sums.packs[i], &sums.packs[i], w.combineWindows(layout, windowSums))
	}
	sums.isAffine = false
}

// combineWindows applies Horner's rule to windowSums, and returns the result in their memory.
func (w *workspace) combineWindows(layout windowLayout, windowSums []pack) *pack {
	total := &windowSums[layout.count-1]
	for window := layout.count - 2; window >= 0; window-- {
		w.doublePack(total, total, layout.getWidth(window))
		w.addPacks(total, total, &windowSums[window])
	}
	return total
}

// sumWithColumnLanes returns, for each window, the sum of digit * row over all rows.
// If isPublic, the first row of each bucket is copied, not added to the identity.
func (w *workspace) sumWithColumnLanes(rows []affineAddend, scalars []Scalar, scalarBits int, isPublic bool) (windowLayout, []pack) {
	netBucketCost := bucketCost
	if isPublic {
		netBucketCost -= additionCost - 1
	}
	layout := chooseWindowLayout(scalarBits, maxColumnLaneWidth, func(l windowLayout) int {
		return additionCost*l.count*len(scalars) + netBucketCost*l.sumMaxDigits(1)
	})
	biased := w.biasScalars(layout, scalars)
	resizeBuffer(&w.packs, layout.count+layout.countWindowRecords())
	windowSums, buckets := w.packs[:layout.count], w.packs[layout.count:]
	for window := range windowSums {
		reader, maxDigit := layout.newDigitReader(window), layout.getMaxDigit(window)
		var isEmpty [1<<(maxColumnLaneWidth-1) + 1]bool
		for digit := range maxDigit + 1 {
			if isEmpty[digit] = isPublic; !isPublic {
				buckets[digit] = *identity
			}
		}
		for row := range biased {
			if absolute, signBit := reader.readDigit(&biased[row]); isEmpty[absolute] {
				buckets[absolute].varTimeSetAddend(&rows[row], signBit)
				isEmpty[absolute] = false
			} else {
				w.addAffine(&buckets[absolute], &buckets[absolute], &rows[row], -field.Mask(signBit))
			}
		}
		w.sumBuckets(&windowSums[window], maxDigit, func(digit int) *pack {
			if isEmpty[digit] {
				return identity
			}
			return &buckets[digit]
		})
	}
	return layout, windowSums
}

// sumWithRowLanes returns the same as sumWithColumnLanes, for fewer than eight columns of b.
func (w *workspace) sumWithRowLanes(b *batch, firstColumn, columnCount, scalarBits int) (windowLayout, []pack) {
	packCount := len(b.scalars) / laneCount
	layout := chooseWindowLayout(scalarBits, maxRowLaneWidth, func(l windowLayout) int {
		return additionCost*l.countPasses()*packCount + bucketCost*l.sumMaxDigits(laneCount)
	})
	biased := w.biasScalars(layout, b.scalars)
	fillWithIdentity(resizeBuffer(&w.packs, layout.count+countPacks(layout.count)))
	// columnSums has one window of the current column in each lane.
	windowSums, columnSums := w.packs[:layout.count], w.packs[layout.count:]
	w.records.Resize(len(columnSums)*laneCount*layout.countWindowRecords(), packElementCount)
	for column := range columnCount {
		w.fillBuckets(layout, b.getAddends(firstColumn + column)[:packCount], biased)
		for i := range columnSums {
			w.sumBuckets(&columnSums[i], layout.getMaxDigit(i*laneCount), func(digit int) *pack {
				indices := layout.listRecords(i*laneCount, digit)
				w.records.Gather(w.first.asRecord(), &indices)
				return &w.first
			})
		}
		for window := range windowSums {
			copyPoints(windowSums[window:], column, columnSums, window, 1)
		}
	}
	return layout, windowSums
}

// countPasses returns the window count, padded so that each lane has its own window.
func (l windowLayout) countPasses() int { return max(l.count, laneCount) }

// fillBuckets sets each bucket to the signed sum of the points that select it. Digit 0 selects a
// bucket that is never summed. It reads the points from memory once for each group of at least eight windows.
func (w *workspace) fillBuckets(layout windowLayout, addends []affineAddend, scalars []biasedScalar) {
	w.records.Fill(identity.asRecord())
	windowCount := layout.countPasses()
	groupCount := windowCount / laneCount
	for group := range groupCount {
		for start := 0; start < len(addends); start += prefetchPackCount {
			end := min(start+prefetchPackCount, len(addends))
			w.fillWindowGroup(layout, group*windowCount/groupCount, (group+1)*windowCount/groupCount, addends[start:end], scalars[start*laneCount:end*laneCount])
		}
	}
}

// fillWindowGroup adds the points to their buckets in the windows [firstWindow, endWindow). In pass k, lane i
// works on window (k + i) modulo their count. So two lanes never share a bucket, whatever the scalars are.
func (w *workspace) fillWindowGroup(layout windowLayout, firstWindow, endWindow int, addends []affineAddend, scalars []biasedScalar) {
	field.Prefetch(addends)
	field.Prefetch(scalars)
	// Entry j is for window j modulo the count, which is below 2*laneCount.
	var allReaders [3 * laneCount]digitReader
	var allFirstRecords [len(allReaders)]uint32
	for j := range allReaders {
		window := firstWindow + j%(endWindow-firstWindow)
		allReaders[j], allFirstRecords[j] = layout.newDigitReader(window), uint32(window*layout.countWindowRecords())
	}
	for pass := range endWindow - firstWindow {
		readers, firstRecords := [laneCount]digitReader(allReaders[pass:]), field.Indices(allFirstRecords[pass:])
		for i := range addends {
			var indices field.Indices
			rows, signBits := (*[laneCount]biasedScalar)(scalars[i*laneCount:]), uint32(0)
			for lane := laneCount - 1; lane >= 0; lane-- {
				absolute, signBit := readers[lane].readDigit(&rows[lane])
				indices[lane], signBits = firstRecords[lane]+absolute, 2*signBits+signBit
			}
			w.addToBuckets(&indices, &addends[i], field.Mask(signBits))
		}
	}
}

// sumBuckets sets sum to the sum of digit * getBucket(digit) for digit in [1, maxDigit].
// It returns the plain sum of those buckets, in w's memory.
func (w *workspace) sumBuckets(sum *pack, maxDigit int, getBucket func(digit int) *pack) *pack {
	suffixSum := &w.second
	*sum = *identity
	w.operand.setPack(sum)
	for digit := maxDigit; digit > 0; digit-- {
		w.addSigned(suffixSum, getBucket(digit), &w.operand, 0)
		w.operand.setPack(suffixSum)
		w.addSigned(sum, sum, &w.operand, 0)
	}
	return suffixSum
}

func (w *workspace) addToBuckets(indices *field.Indices, addend *affineAddend, isNegative field.Mask) {
	bucket := &w.first
	w.records.Gather(bucket.asRecord(), indices)
	w.addAffine(bucket, bucket, addend, isNegative)
	w.records.Scatter(bucket.asRecord(), indices)
}
