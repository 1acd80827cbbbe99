package field

import "unsafe"

// Pair is a record of two elements.
type Pair [2]Element

// ShortIndices holds one index of a PairTable for each lane.
type ShortIndices [LaneCount]uint16

// PairTable is a Table of pairs, in 80 bytes each.
type PairTable []pairRecord

// pairRecord holds the limbs of one lane of a Pair.
type pairRecord struct {
	head cacheLine
	tail pairTail
}

type pairTail = [2*limbCount - LaneCount]int64

// Fill sets each record i to lane i modulo LaneCount of pair. t has at least LaneCount records.
func (t PairTable) Fill(pair *Pair) {
	t.Scatter(pair, &ShortIndices{0, 1, 2, 3, 4, 5, 6, 7})
	repeatPrefix(t, LaneCount)
}

// Prefetch stands in for a prefetch instruction, which Go lacks. Its result only
// keeps the compiler from removing the reads.
//
//go:noinline
func Prefetch[T any](values []T) (checksum byte) {
	data := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(*new(T))))
	for offset := 0; offset < len(data); offset += int(unsafe.Sizeof(cacheLine{})) {
		checksum += data[offset]
	}
	return checksum
}
