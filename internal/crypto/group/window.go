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

// countBits returns the total width. The top digit needs a spare bit for its
// carry, except that full scalars are below 2^252 + 2^125: if bit 252 is set, no
// carry reaches the top digit.
func (l windowLayout) countBits() int { return min(l.scalarBits+1, FullScalarBits) }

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

// biasedScalar is a little-endian scalar plus getMaxDigit in every window but the
// top one. That sum resolves all carries, so each digit can be read by itself.
type biasedScalar [ScalarSize]byte

// biasScalars converts scalars in constant time, into w's memory. It panics if
// one is not below 2^layout.scalarBits.
func (w *workspace) biasScalars(layout windowLayout, scalars []Scalar) []biasedScalar {
	var bias, excessMask [ScalarSize / 8]uint64
	for window := 1; window < layout.count; window++ {
		bit := layout.getFirstBit(window) - 1
		bias[bit/64] |= 1 << (bit % 64)
	}
	for i := range excessMask {
		excessMask[i] = ^uint64(0) << max(0, layout.scalarBits-64*i)
	}
	for row := range resizeBuffer(&w.biased, len(scalars)) {
		encoding := scalars[row].Bytes()
		var carry, excess uint64
		for i := range bias {
			word := binary.LittleEndian.Uint64(encoding[8*i:])
			excess |= word & excessMask[i]
			word, carry = bits.Add64(word, bias[i], carry)
			binary.LittleEndian.PutUint64(w.biased[row][8*i:], word)
		}
		if excess != 0 {
			panic(fmt.Sprintf("group: scalar is longer than scalarBits = %d", layout.scalarBits))
		}
	}
	return w.biased
}

// digitReader reads the digit of one window. The zero value reads 0.
type digitReader struct{ offset, shift, mask, bias uint32 }

func (l windowLayout) newDigitReader(window int) (r digitReader) {
	if window < l.count {
		firstBit := uint32(l.getFirstBit(window))
		r.offset = min(firstBit/8, ScalarSize-4)
		r.shift, r.mask = firstBit-8*r.offset, 1<<l.getWidth(window)-1
	}
	if window < l.count-1 {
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
