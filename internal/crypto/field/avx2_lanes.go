//go:build goexperiment.simd && amd64 && !go1.28

package field

import (
	"simd/archsimd"
	"unsafe"
)

// This file has the AVX2 kernel's operations that select or move lanes.

// expandMask returns all ones in the lanes of condition, for both halves.
func expandMask(condition Mask) (low, high uint64x4) {
	bits, laneBits := archsimd.BroadcastUint64x4(uint64(condition)), &avx2Constants.laneBits
	return bits.And(laneBits[0]).Equal(laneBits[0]).ToInt64x4().AsUint64x4(),
		bits.And(laneBits[1]).Equal(laneBits[1]).ToInt64x4().AsUint64x4()
}

// expandSigns returns the sign bit in the lanes of condition, for both halves.
func expandSigns(condition Mask) (low, high uint64x4) {
	low, high = expandMask(condition)
	return low.And(avx2Constants.signBit), high.And(avx2Constants.signBit)
}

func flipSigns(x float64x4, signs uint64x4) float64x4 { return x.AsUint64x4().Xor(signs).AsFloat64x4() }

func selectBits(ifSet, ifClear, mask uint64x4) uint64x4 {
	return ifSet.Xor(ifClear).And(mask).Xor(ifClear)
}

func selectAVX2(z, a, b *Element, condition Mask) {
	low, high := expandMask(condition)
	result, x, y := asSplitLines(z), asSplitLines(a), asSplitLines(b)
	for i := range result {
		result[i][0], result[i][1] = selectBits(x[i][0], y[i][0], low), selectBits(x[i][1], y[i][1], high)
	}
}

func negateIfAVX2(z, a *Element, condition Mask) {
	low, high := expandSigns(condition)
	result, x := asSplitLines(z), asSplitLines(a)
	for i := range result {
		result[i][0], result[i][1] = x[i][0].Xor(low), x[i][1].Xor(high)
	}
}

// permuteAVX2 permutes each of the four source vectors by bits 0 and 1 of the
// source index, and selects among them by bits 2 and 3.
func permuteAVX2(z, a, b []Element, sources *Permutation) {
	// The bits are tested without ShiftAllRight, which compiles to an SSE move of its
	// count: some Intel CPUs stall on each switch between SSE and AVX.
	one, bit2, bit3 := archsimd.BroadcastUint64x4(1), archsimd.BroadcastUint64x4(1<<2), archsimd.BroadcastUint64x4(1<<3)
	for half := range halfCount {
		source := (*splitLine)(unsafe.Pointer(sources))[half]
		isHigh, isSecond := source.And(bit2).Equal(bit2), source.And(bit3).Equal(bit3)
		// Lane i is the 32-bit words 2i and 2i+1. Permute takes its indices modulo 8.
		even := source.Add(source)
		indices := even.Or(even.Or(one).ShiftAllLeft(32)).AsUint32x8()
		for element := range z {
			result, x, y := asSplitLines(&z[element]), asSplitLines(&a[element]), asSplitLines(&b[element])
			for i := range result {
				first := permuteWords(x[i][1], indices).Merge(permuteWords(x[i][0], indices), isHigh)
				second := permuteWords(y[i][1], indices).Merge(permuteWords(y[i][0], indices), isHigh)
				result[i][half] = second.Merge(first, isSecond)
			}
		}
	}
}

func permuteWords(x uint64x4, indices archsimd.Uint32x8) uint64x4 {
	return x.AsUint32x8().Permute(indices).AsUint64x4()
}

// A stored record holds the limbs of one lane consecutively, so Gather and Scatter
// are 4x4 transpositions. If the limb count is not a multiple of four, the last
// block repeats limbs of the one before it.

// getBlock returns the four words from first[offset] on, which may be in later
// lines. A table holds whole records, so the bounds check of first covers them.
func getBlock(first *cacheLine, offset int) *uint64x4 {
	return (*uint64x4)(unsafe.Add(unsafe.Pointer(first), uintptr(offset)*unsafe.Sizeof(first[0])))
}
