package group

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"petrel.example/petrel/internal/crypto/field"
)

const minWindowWidth = 2

// windowLayout splits scalars into count signed digits. The windows' widths
// differ by at most one bit, and the wider ones are the low ones.
type windowLayout struct{ scalarBits, count int }

// countBits returns the total width. The top digit of a short scalar needs a spare bit for its carry.
func (l windowLayout) countBits() int { return min(l.scalarBits+1, FullScalarBits-1) }

// isModular reports whether the digits give a scalar only modulo the group order, which is below
// 2^252 + 2^125. Their top digit is signed too, so they need a bit less than the order has.
func (l windowLayout) isModular() bool { return l.scalarBits >= FullScalarBits-1 }

// countBiasedWindows returns the number of windows with signed digits.
func (l windowLayout) countBiasedWindows() int {
	if l.isModular() {
		return l.count
	}
	return l.count - 1
}

// chooseWindowLayout returns the layout of least cost with widths of at most maxWidth.
func chooseWindowLayout(scalarBits, maxWidth int, estimateCost func(windowLayout) int) (best windowLayout) {
	bitCount, bestCost := windowLayout{scalarBits: scalarBits}.countBits(), 0
	for count := (bitCount + maxWidth - 1) / maxWidth; count <= bitCount/minWindowWidth; count++ {
		layout := windowLayout{scalarBits, count}
		if cost := estimateCost(layout); best.count == 0 || cost < bestCost {
			best, bestCost = layout, cost
		}
	}
	return best
}

// getFirstBit returns the exponent of the weight of a window's digit.
func (l windowLayout) getFirstBit(window int) int {
	return window*(l.countBits()/l.count) + min(window, l.countBits()%l.count)
}

func (l windowLayout) getWidth(window int) int {
	return l.getFirstBit(window+1) - l.getFirstBit(window)
}

// getMaxDigit returns the largest absolute value of a window's digit.
func (l windowLayout) getMaxDigit(window int) int { return 1 << (l.getWidth(window) - 1) }

// sumMaxDigits returns the sum of getMaxDigit over windows 0, stride, 2*stride and so on.
func (l windowLayout) sumMaxDigits(stride int) int {
	wideCount := l.countBits() % l.count
	return ((l.count+stride-1)/stride + (wideCount+stride-1)/stride) * l.getMaxDigit(l.count-1)
}

// countWindowRecords returns the stride of a table that has a record for each
// window and each absolute value of a digit.
func (l windowLayout) countWindowRecords() int { return l.getMaxDigit(0) + 1 }

// listRecords returns the records of one digit in eight consecutive windows.
func (l windowLayout) listRecords(firstWindow, digit int) field.Indices {
	stride := l.countWindowRecords()
	return listSpacedIndices(firstWindow*stride+digit, stride)
}

func listSpacedIndices(first, stride int) (indices field.Indices) {
	for lane := range indices {
		indices[lane] = uint32(first + lane*stride)
	}
	return indices
}

// biasedScalar is a little-endian scalar plus getMaxDigit in every window with signed digits, modulo
// the group order. That sum resolves all carries, so each digit can be read by itself.
type biasedScalar [ScalarSize]byte

// orderWords is the group order in little-endian words.
var orderWords = [...]uint64{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// biasScalars is layout.biasScalars into w's memory.
func (w *workspace) biasScalars(layout windowLayout, scalars []Scalar) []biasedScalar {
	layout.biasScalars(resizeBuffer(&w.biased, len(scalars)), scalars)
	return w.biased
}

// biasScalars converts scalars in constant time. It panics if one is not below 2^l.scalarBits.
func (l windowLayout) biasScalars(biased []biasedScalar, scalars []Scalar) {
	var bias, excessMask [ScalarSize / 8]uint64
	for window := 1; window <= l.countBiasedWindows(); window++ {
		bit := l.getFirstBit(window) - 1
		bias[bit/64] |= 1 << (bit % 64)
	}
	for i := range excessMask {
		excessMask[i] = ^uint64(0) << max(0, l.scalarBits-64*i)
	}
	for row := range scalars {
		encoding := scalars[row].Bytes()
		var sum, reduced [len(bias)]uint64
		var carry, borrow, excess uint64
		for i := range bias {
			word := binary.LittleEndian.Uint64(encoding[8*i:])
			excess |= word & excessMask[i]
			sum[i], carry = bits.Add64(word, bias[i], carry)
			reduced[i], borrow = bits.Sub64(sum[i], orderWords[i], borrow)
		}
		for i := range bias {
			binary.LittleEndian.PutUint64(biased[row][8*i:], reduced[i]^(reduced[i]^sum[i])&-borrow)
		}
		if excess != 0 {
			panic(fmt.Sprintf("group: scalar is longer than scalarBits = %d", l.scalarBits))
		}
	}
}

// digitReader reads the digit of one window. The zero value reads 0.
type digitReader struct{ offset, shift, mask, bias uint32 }

func (l windowLayout) newDigitReader(window int) (r digitReader) {
	if window < l.count {
		firstBit := uint32(l.getFirstBit(window))
		r.offset = min(firstBit/8, ScalarSize-4)
		r.shift, r.mask = firstBit-8*r.offset, 1<<l.getWidth(window)-1
	}
	if window == l.count-1 {
		r.mask = 2*r.mask + 1 // A residue from 2^252 on has the largest digit.
	}
	if window < l.countBiasedWindows() {
		r.bias = uint32(l.getMaxDigit(window))
	}
	return r
}

// readSignedDigit returns the digit in two's complement.
func (r *digitReader) readSignedDigit(s *biasedScalar) uint32 {
	return binary.LittleEndian.Uint32(s[r.offset:])>>(r.shift%32)&r.mask - r.bias
}

func (r *digitReader) readDigit(s *biasedScalar) (absolute, signBit uint32) {
	return splitDigit(r.readSignedDigit(s))
}

// splitDigit returns |digit|, and 1 if the digit is negative, without a branch.
func splitDigit(digit uint32) (absolute, signBit uint32) {
	signBit = digit >> 31
	return (digit ^ -signBit) + signBit, signBit
}
