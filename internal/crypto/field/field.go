// Package field implements arithmetic modulo p = 2^255 - 19 on eight independent
// values at once, one in each lane.
//
// It has three kernels with identical results. The vector kernels, "avx512" and
// "avx2", are compiled for amd64 by Go 1.26 or 1.27 with GOEXPERIMENT=simd. The
// "portable" kernel calls filippo.io/edwards25519/field for each lane. The kernel
// is chosen once, at start: the one that the environment variable PETREL_KERNEL
// names, or else the fastest that the CPU supports.
//
// # Magnitudes
//
// Additions need not propagate carries, so callers track the magnitude of each
// Element. SetWords, Multiply and Square produce magnitude 1. The magnitude of a
// sum or difference is the sum of its operands' magnitudes. The product of the
// magnitudes of two factors must be at most MaxMagnitude, and so must the
// magnitude of any other operand.
//
// # Timing and aliasing
//
// No function without VarTime in its name or type branches on, or indexes memory by, an Element or a Mask. Results
// may alias operands unless stated otherwise.
package field

import (
	"encoding/binary"
	"math/big"
	"slices"
)

const (
	// LaneCount is the number of values in an Element.
	LaneCount = 8
	// MaxMagnitude bounds operands, as described in the package documentation.
	MaxMagnitude = 12

	limbCount = 5
)

// Element holds one field element in each lane. The zero value is zero.
//
// Allocate elements on the heap, in objects without pointers. Only those are
// aligned to cache lines; unaligned elements are correct but slower.
type Element struct {
	// A vector kernel stores limb i of every lane in lines[i]. The portable
	// kernel uses the same 320 bytes as eight library elements.
	lines [limbCount]cacheLine
}

type cacheLine = [LaneCount]int64

// Mask holds one condition for each lane, with lane i in bit i.
type Mask uint8

// AllLanes is the condition that holds in every lane.
const AllLanes Mask = 1<<LaneCount - 1

// Words holds a 256-bit integer for each lane, as four little-endian words.
type Words [4][LaneCount]uint64

// SetBytes sets one lane to the little-endian integer in encoding[:32].
func (w *Words) SetBytes(lane int, encoding []byte) {
	_ = encoding[31]
	w[0][lane] = binary.LittleEndian.Uint64(encoding)
	w[1][lane] = binary.LittleEndian.Uint64(encoding[8:])
	w[2][lane] = binary.LittleEndian.Uint64(encoding[16:])
	w[3][lane] = binary.LittleEndian.Uint64(encoding[24:])
}

// PutBytes writes one lane to out[:32] in little-endian order.
func (w *Words) PutBytes(lane int, out []byte) {
	_ = out[31]
	binary.LittleEndian.PutUint64(out, w[0][lane])
	binary.LittleEndian.PutUint64(out[8:], w[1][lane])
	binary.LittleEndian.PutUint64(out[16:], w[2][lane])
	binary.LittleEndian.PutUint64(out[24:], w[3][lane])
}

func compareWordsGeneric(a, b *Words) Mask {
	var differs Mask
	for lane := range LaneCount {
		difference := (a[0][lane] ^ b[0][lane]) | (a[1][lane] ^ b[1][lane]) |
			(a[2][lane] ^ b[2][lane]) | (a[3][lane] ^ b[3][lane])
		differs |= Mask((difference|-difference)>>63) << lane
	}
	return ^differs
}

// IsOdd returns the lanes that hold an odd integer.
func (w *Words) IsOdd() Mask {
	var isOdd Mask
	for lane := range LaneCount {
		isOdd |= Mask(w[0][lane]&1) << lane
	}
	return isOdd
}

// Constants, equal in all lanes. They must not be modified.
var (
	Zero = NewConstant("0")
	One  = NewConstant("1")
	// SqrtMinusOne is SQRT_M1 of RFC 9496.
	SqrtMinusOne = NewConstant("19681161376707505956807079304988542015446066515923890162744021073123829784752")
)

// NewConstant returns an element with the given value in every lane. It panics
// unless decimal is an integer in [0, 2^255).
func NewConstant(decimal string) *Element {
	value, ok := new(big.Int).SetString(decimal, 10)
	if !ok || value.Sign() < 0 || value.BitLen() > 255 {
		panic("field: constant " + decimal + " is not an integer in [0, 2^255)")
	}
	encoding := value.FillBytes(make([]byte, 32))
	slices.Reverse(encoding)
	var words Words
	for lane := range LaneCount {
		words.SetBytes(lane, encoding)
	}
	z := new(Element)
	z.SetWords(&words)
	return z
}

// zeroWords must not be modified.
var zeroWords Words

// IsZero returns the lanes in which z is zero.
func (z *Element) IsZero() Mask {
	var words Words
	z.GetWords(&words)
	return words.Equal(&zeroWords)
}

// Absolute sets z to whichever of a and -a is not negative.
func (z *Element) Absolute(a *Element) {
	z.NegateIf(a, a.IsNegative())
}
