//go:build goexperiment.simd && amd64 && !go1.28

package field

import (
	"simd/archsimd"
	"unsafe"
)

// In the AVX-512 kernel, a value is the sum of limb[i] * 2^(51*i) over five signed
// limbs. At magnitude m, each limb's absolute value is at most m * maxLimb.
// maxLimb is 51 bits plus the largest carry out of an int64, times 19.
const maxLimb = limbMask + 19<<(63-limbBits)

// Multiplication (avx512_generated.go) needs the five column sums c[i] of limb
// products, of up to 112 bits, but Go has no widening 512-bit multiply. So it
// computes each column twice: the top bits in floating point, as an integer q[i]
// close to c[i] / 2^51, and the low 64 bits exactly. For any q, the limbs
//
//	t[i] = c[i] - q[i]*2^51 + q[i-1], where q[-1] = 19*q[4],
//
// represent the product. They are computed modulo 2^64, which is exact because
// |t[i]| < 2^63. In units of 2^51, with magnitudes whose product is 12:
//
//   - A column's terms sum to at most (1 + 4*19) * 12 * maxLimb^2 in absolute
//     value. Each is rounded at most 8 times (two conversions, the factor 19, five
//     accumulations) by a relative 2^-53, and q is truncated: |c - q*2^51| < 1850.
//   - The largest carry is |19*q[4]| < 19 * 5 * 12 + 1 = 1141.
//
// The total is below 2991, and the limit is 4096. A squaring works exactly so.
//
// A multiplication has too many products to also scale its floats on the two multiplier
// ports. It adds each column to columnBias, where a float64 is a multiple of 2^61, and reads
// q[i] / 2^10 from the mantissa. As |c[i]| < 925 * 2^102 < 2^112, the exponent never changes.
// Each rounding there is at most 512 units:
//
//   - Column 0 adds the bias last, which gives 2991 + 512 = 3503.
//   - The others start from it. Their terms sum to at most (2 + 3*19) * 12 * maxLimb^2, with
//     three relative roundings, and their carry is below 925: 532 + 5*512 + 925 = 4017.
//
// Subtracting operands from t adds at most 37 units to either total.
//
// Every floating-point value is zero or at least 2^-51, so no subnormal number can affect the timing.
//
// The generated functions take each operand twice. The compiler cannot tell that
// the pointers are equal, so it reloads limbs instead of spilling them.

const (
	quotientShift = 10
	columnBias    = 1.5 * (1 << (52 + limbBits + quotientShift))
)

type int64x8 = archsimd.Int64x8

// avx512Constants is allocated on the heap, because globals are not aligned to cache lines.
var avx512Constants = newAVX512Constants()

type avx512ConstantTable struct {
	limbMask, nineteen, shiftedNineteen             int64x8
	floatScale, scaledNineteen, floatNineteen, bias archsimd.Float64x8
	evenPairs, oddPairs                             archsimd.Uint64x8
}

func newAVX512Constants() *avx512ConstantTable {
	k := new(avx512ConstantTable)
	fillVector(&k.limbMask, int64(limbMask))
	fillVector(&k.nineteen, int64(19))
	fillVector(&k.shiftedNineteen, int64(19<<quotientShift))
	fillVector(&k.floatNineteen, 19.0)
	fillVector(&k.bias, columnBias)
	fillVector(&k.floatScale, 1.0/(1<<limbBits))
	fillVector(&k.scaledNineteen, 19.0/(1<<limbBits))
	fillVector[uint64](&k.evenPairs, 0, 1, 4, 5, 8, 9, 12, 13)
	fillVector[uint64](&k.oddPairs, 2, 3, 6, 7, 10, 11, 14, 15)
	return k
}

func asInt64x8(line *cacheLine) *int64x8 { return (*int64x8)(unsafe.Pointer(line)) }

func asAVX512Limbs(z *Element) *[limbCount]int64x8 { return (*[limbCount]int64x8)(unsafe.Pointer(z)) }

func asPairLimbs(pair *Pair) *[2 * limbCount]int64x8 {
	return (*[2 * limbCount]int64x8)(unsafe.Pointer(pair))
}

func asAVX512Words(words *Words) *[4]archsimd.Uint64x8 {
	return (*[4]archsimd.Uint64x8)(unsafe.Pointer(words))
}

func setWordsAVX512(z *Element, words *Words) {
	limbs, w, mask := asAVX512Limbs(z), asAVX512Words(words), avx512Constants.limbMask
	limbs[0] = w[0].AsInt64x8().And(mask)
	limbs[1] = w[0].ShiftAllRight(51).Or(w[1].ShiftAllLeft(13)).AsInt64x8().And(mask)
	limbs[2] = w[1].ShiftAllRight(38).Or(w[2].ShiftAllLeft(26)).AsInt64x8().And(mask)
	limbs[3] = w[2].ShiftAllRight(25).Or(w[3].ShiftAllLeft(39)).AsInt64x8().And(mask)
	limbs[4] = w[3].ShiftAllRight(12).AsInt64x8().And(mask)
}

// reduceLowLimbAVX512 returns the limb 0 with which z is congruent to its canonical value modulo 2^255.
func reduceLowLimbAVX512(z *Element) int64x8 {
	limbs, nineteen := asAVX512Limbs(z), avx512Constants.nineteen
	l0, l1, l2, l3, l4 := limbs[0], limbs[1], limbs[2], limbs[3], limbs[4]

	// With q = floor(z / 2^255), z - q*p is within 19*|q| of [0, 2^255). Adding
	// 16p = 16*2^255 - 16*19 first makes z, and so q, non-negative.
	l0 = l0.Sub(nineteen.ShiftAllLeft(4))
	l4 = l4.Add(archsimd.BroadcastInt64x8(16 << limbBits))
	q := l0.ShiftAllRight(limbBits).Add(l1).ShiftAllRight(limbBits).Add(l2).
		ShiftAllRight(limbBits).Add(l3).ShiftAllRight(limbBits).Add(l4).ShiftAllRight(limbBits)

	// Now z - q*p is in [0, 2p), so floor(z / p) = floor((z + 19*q + 19) / 2^255).
	q = q.Mul(nineteen).Add(nineteen).Add(l0).ShiftAllRight(limbBits).Add(l1).ShiftAllRight(limbBits).Add(l2).
		ShiftAllRight(limbBits).Add(l3).ShiftAllRight(limbBits).Add(l4).ShiftAllRight(limbBits)

	// z mod p = (z + 19*q) mod 2^255.
	return l0.Add(q.Mul(nineteen))
}

func isNegativeAVX512(z *Element) Mask {
	var zero int64x8
	return Mask(reduceLowLimbAVX512(z).ShiftAllLeft(63).Less(zero).ToBits())
}

func compareWordsAVX512(a, b *Words) Mask {
	var zero archsimd.Uint64x8
	x, y := asAVX512Words(a), asAVX512Words(b)
	return Mask(x[0].Xor(y[0]).Or(x[1].Xor(y[1])).Or(x[2].Xor(y[2])).Or(x[3].Xor(y[3])).Equal(zero).ToBits())
}

func getWordsAVX512(z *Element, words *Words) {
	l0 := reduceLowLimbAVX512(z)
	limbs, w, mask := asAVX512Limbs(z), asAVX512Words(words), avx512Constants.limbMask
	l1, l2, l3, l4 := limbs[1], limbs[2], limbs[3], limbs[4]
	l1 = l1.Add(l0.ShiftAllRight(limbBits))
	l2 = l2.Add(l1.ShiftAllRight(limbBits))
	l3 = l3.Add(l2.ShiftAllRight(limbBits))
	l4 = l4.Add(l3.ShiftAllRight(limbBits))
	l0, l1, l2, l3, l4 = l0.And(mask), l1.And(mask), l2.And(mask), l3.And(mask), l4.And(mask)

	w[0] = l0.Or(l1.ShiftAllLeft(51)).AsUint64x8()
	w[1] = l1.ShiftAllRight(13).Or(l2.ShiftAllLeft(38)).AsUint64x8()
	w[2] = l2.ShiftAllRight(26).Or(l3.ShiftAllLeft(25)).AsUint64x8()
	w[3] = l3.ShiftAllRight(39).Or(l4.ShiftAllLeft(12)).AsUint64x8()
}

// A stored record holds eight consecutive limbs of one lane in each cache line,
// so Gather and Scatter are 8x8 transpositions. If four limbs are left for the last
// line, it holds them in its even words. Otherwise it overlaps the line before it.
