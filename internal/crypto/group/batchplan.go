package group

import (
	"math/bits"
	"slices"

	"petrel.example/petrel/internal/crypto/field"
)

// This file divides the digits of a group of windows into batches, once for all columns.
// A batch keeps one digit for each bucket, and defers the others to the next batch.

// maxBatchSize is the number of digits in a batch before any is deferred.
const maxBatchSize = maxBatchPackCount * laneCount

// digitList holds digits with their rows.
type digitList struct {
	length      int
	rows, codes [maxBatchSize]uint16
}

// batchPlanner holds the batch in progress.
type batchPlanner struct {
	number          uint16
	batch, deferred digitList
	lastBatches     [1 << 15]uint16 // The number of the last batch that used each bucket.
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
	for row := 0; row < t.rowCount || p.deferred.length > 0; {
		if len(g.batchEnds) == maxBatchCount {
			return false
		}
		end := min(t.rowCount, row+(batchSize-p.deferred.length)/windowCount)
		p.batch.length = 0
		for window := g.firstWindow; window < g.endWindow; window++ {
			p.batch.appendDigits(rowNumbers[row:end], t.digits[window*t.rowCount:][row:end])
		}
		p.batch.appendDigits(p.deferred.rows[:p.deferred.length], p.deferred.codes[:p.deferred.length])
		p.deferConflicts()
		g.additions, row = p.batch.appendAdditions(g.additions), end
		g.batchEnds = append(g.batchEnds, batchEnd{len(g.additions), row})
	}
	return true
}

// rowNumbers holds i at index i, because a copy is faster than a loop.
var rowNumbers = func() (numbers []uint16) {
	for row := range MaxTableRowCount {
		numbers = append(numbers, uint16(row))
	}
	return numbers
}()

func (l *digitList) appendDigits(rows, codes []uint16) {
	copy(l.rows[l.length:], rows)
	l.length += copy(l.codes[l.length:], codes)
}

// deferConflicts keeps the last digit for each bucket in p.batch, and sets p.deferred to the others.
func (p *batchPlanner) deferConflicts() {
	p.number++
	batch, deferred := &p.batch, &p.deferred
	length, deferredCount := uint(batch.length), uint(0)
	for end := length; end > 0; {
		// Finding 64 conflicts before moving any keeps branches and stores independent of the loads.
		start := end - min(end, 64)
		for conflicts := p.markBuckets(batch.codes[start:end]); conflicts != 0; {
			offset := uint(bits.Len64(conflicts) - 1)
			index, target := (start+offset)%maxBatchSize, deferredCount%maxBatchSize
			conflicts, length, deferredCount = conflicts^1<<(offset%64), length-1, deferredCount+1
			deferred.rows[target], deferred.codes[target] = batch.rows[index], batch.codes[index]
			batch.rows[index], batch.codes[index] = batch.rows[length%maxBatchSize], batch.codes[length%maxBatchSize]
		}
		end = start
	}
	batch.length, deferred.length = int(length), int(deferredCount)
}

// markBuckets marks the buckets of up to 64 codes as used, from the last on. Bit i of its result is set if that of code i was used already.
//
//go:noinline
func (p *batchPlanner) markBuckets(codes []digitCode) (conflicts uint64) {
	number := p.number
	for i := len(codes) - 1; i >= 0; i-- {
		lastBatch := &p.lastBatches[codes[i]>>1]
		conflicts, *lastBatch = 2*conflicts+(uint64(*lastBatch^number)-1)>>63, number
	}
	return conflicts
}

// appendAdditions appends the digits of l in packs. Unused lanes add row 0 to bucket 0.
func (l *digitList) appendAdditions(additions []packAddition) []packAddition {
	end := countPacks(l.length) * laneCount
	clear(l.rows[l.length:end])
	clear(l.codes[l.length:end])
	first := len(additions)
	additions = slices.Grow(additions, end/laneCount)[:first+end/laneCount]
	for start := 0; start < end; start += laneCount {
		a, codes := &additions[first+start/laneCount], (*field.ShortIndices)(l.codes[start:])
		a.points = field.ShortIndices(l.rows[start:])
		a.isNegative = splitCodes((*[4]uint16)(a.buckets[:]), (*[4]uint16)(codes[:])) |
			splitCodes((*[4]uint16)(a.buckets[4:]), (*[4]uint16)(codes[4:]))<<4
	}
	return additions
}

// splitCodes sets the buckets of four codes, and returns their signs. The compiler makes one load and one store of it.
func splitCodes(buckets, codes *[4]uint16) field.Mask {
	const lowBits, signGatherer = 0x0001_0001_0001_0001, 1<<60 | 1<<45 | 1<<30 | 1<<15
	word := uint64(codes[0]) | uint64(codes[1])<<16 | uint64(codes[2])<<32 | uint64(codes[3])<<48
	halves := word &^ lowBits >> 1
	buckets[0], buckets[1], buckets[2], buckets[3] = uint16(halves), uint16(halves>>16), uint16(halves>>32), uint16(halves>>48)
	return field.Mask(word & lowBits * signGatherer >> 60)
}
