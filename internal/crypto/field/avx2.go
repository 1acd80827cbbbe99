//go:build goexperiment.simd && amd64 && !go1.28

package field

import (
	"math"
	"simd/archsimd"
	"unsafe"
)

// In the AVX2 kernel, a value is the sum of limb[i] * 2^(51*(i+1)) over five
// float64 limbs. Each is a multiple of u = 2^-51, and its absolute value is at
// most maxFloatLimb. Every operation restores that bound, so magnitudes do not
// matter. Below, "+" after a bound stands for a slack of under 2^-36.
const maxFloatLimb = 0.5 + 256.0/(1<<limbBits)

// A carry step (avx2_generated.go) turns exact sums s[i] into limbs:
//
//	c[i] = round(s[i]),  limb[i] = s[i] - c[i] + u*c[i-1],  where c[-1] = 19*c[4].
//
// Multiplication splits each product x*y of limbs with two fused multiply-adds.
// A float64 between 2 and 4 is a multiple of u, so from h = 3 or h = -3,
//
//	h' = x*y + h,  low = x*y + (h - h')
//
// adds x*y, rounded to a multiple of u, to h, and gives the exact remainder: a
// multiple of u^2 with |low| <= u/2. As |x*y| <= 1/4+, h stays in its range for
// three products, and the two starting values serve a column of five. With H[k]
// and L[k] the sums of the rounded products and of the remainders in column k,
//
//	t[k] = L[k]/u + H[k-1],  for k = 0 to 9,
//
// are the limbs of the unreduced product. Multiples of u are exact up to 4, and
// |t[k]| <= n[k]/2 + n[k-1]/4+ <= 3.5+ for columns of n[k] products.
//
// Where one h serves all of column k-1, it is H[k-1] + 3, and subtracting the 3 takes no
// operation: the first remainder of column k uses 3 - 3u in place of h = 3, and so is lower
// by 3u. That is exact for a sum of two remainders, whose absolute value is at most 4u.
// The column's other remainders are added to t[k] separately.
//
// The reduced sum s[i] = t[i] + 19*t[i+5] can exceed 4, so it is evaluated, with
// an error of at most 2^-48, only to choose c[i]. Its remainder is
//
//	s[i] - c[i] = t[i] - (c[i] - 19*t[i+5]),
//
// where the fused operation in parentheses is exact because its result is at most
// |t[i]| + 1/2+. That is below 4 except for t[4] of a multiplication, whose integer
// part is therefore moved to c[4] first. The largest carry is |19*c[4]| <= 19*8.
//
// Every value is a multiple of u^2, so no subnormal number can affect the timing.

type (
	float64x4 = archsimd.Float64x4
	uint64x4  = archsimd.Uint64x4
)

// A vector holds half of the lanes.
const (
	halfCount     = 2
	halfLaneCount = LaneCount / halfCount
)

// avx2Constants is allocated on the heap, because globals are not aligned to cache lines.
var avx2Constants = newAVX2Constants()

type avx2ConstantTable struct {
	three, minusThree, nineteen, minusNineteen float64x4
	radix, unit, nineteenUnits, two            float64x4
	threeMinusThreeUnits                       float64x4
	limbMask, integerNineteen, signBit         uint64x4
	// Subtracting modulusBias[i] from the bits of limb[i] + 3 gives limb[i]/u plus limb i of p.
	modulusBias [limbCount]uint64x4
	// laneBits holds the bit of each lane in a Mask.
	laneBits [halfCount]uint64x4
}

func newAVX2Constants() *avx2ConstantTable {
	k := new(avx2ConstantTable)
	fillVector(&k.three, 3.0)
	fillVector(&k.minusThree, -3.0)
	fillVector(&k.threeMinusThreeUnits, 3-3.0/(1<<limbBits))
	fillVector(&k.nineteen, 19.0)
	fillVector(&k.minusNineteen, -19.0)
	fillVector(&k.radix, float64(1<<limbBits))
	fillVector(&k.unit, 1.0/(1<<limbBits))
	fillVector(&k.nineteenUnits, 19.0/(1<<limbBits))
	fillVector(&k.two, 2.0)
	fillVector(&k.limbMask, uint64(limbMask))
	fillVector(&k.integerNineteen, uint64(19))
	fillVector(&k.signBit, uint64(1<<63))
	fillVector(&k.modulusBias, math.Float64bits(3)-limbMask)
	fillVector(&k.modulusBias[0], math.Float64bits(3)-(1<<limbBits-19))
	fillVector[uint64](&k.laneBits, 1, 2, 4, 8, 16, 32, 64, 128)
	return k
}

// halfLimbs holds limb i of four lanes at index halfCount*i.
type halfLimbs = [halfCount*limbCount - 1]float64x4

func getHalf(z *Element, half int) *halfLimbs {
	return (*halfLimbs)(unsafe.Add(unsafe.Pointer(z), uintptr(half)*unsafe.Sizeof(float64x4{})))
}

// splitLine is a cache line as two vectors of bits.
type splitLine = [halfCount]uint64x4

func asSplitLines(z *Element) *[limbCount]splitLine {
	return (*[limbCount]splitLine)(unsafe.Pointer(z))
}

func asSplitWords(words *Words) *[4]splitLine { return (*[4]splitLine)(unsafe.Pointer(words)) }

// zeroElement replaces Zero, whose initialization calls setWordsAVX2.
var zeroElement Element

func setWordsAVX2(z *Element, words *Words) {
	k, lines, w := avx2Constants, asSplitLines(z), asSplitWords(words)
	for half := range halfCount {
		w0, w1, w2, w3 := w[0][half], w[1][half], w[2][half], w[3][half]
		lines[0][half] = w0
		lines[1][half] = w0.ShiftAllRight(51).Or(w1.ShiftAllLeft(13))
		lines[2][half] = w1.ShiftAllRight(38).Or(w2.ShiftAllLeft(26))
		lines[3][half] = w2.ShiftAllRight(25).Or(w3.ShiftAllLeft(39))
		lines[4][half] = w3.ShiftAllRight(12)
		for i := range lines {
			// The exponent of 2 with the mantissa m is 2 + m*u.
			lines[i][half] = lines[i][half].And(k.limbMask).Or(k.two.AsUint64x4()).AsFloat64x4().Sub(k.two).AsUint64x4()
		}
	}
	addAVX2(z, z, &zeroElement) // Its carry step centers the limbs.
}

func getWordsAVX2(z *Element, words *Words) {
	k, w := avx2Constants, asSplitWords(words)
	for half := range halfCount {
		// |z| < p, so v = z + p is in (0, 2p). Its limbs are positive.
		limbs := getHalf(z, half)
		v0 := limbs[0].Add(k.three).AsUint64x4().Sub(k.modulusBias[0])
		v1 := limbs[2].Add(k.three).AsUint64x4().Sub(k.modulusBias[1])
		v2 := limbs[4].Add(k.three).AsUint64x4().Sub(k.modulusBias[2])
		v3 := limbs[6].Add(k.three).AsUint64x4().Sub(k.modulusBias[3])
		v4 := limbs[8].Add(k.three).AsUint64x4().Sub(k.modulusBias[4])

		// q = floor(v / p) = floor((v + 19) / 2^255) is 0 or 1.
		q := v0.Add(k.integerNineteen).ShiftAllRight(limbBits).Add(v1).ShiftAllRight(limbBits).Add(v2).
			ShiftAllRight(limbBits).Add(v3).ShiftAllRight(limbBits).Add(v4).ShiftAllRight(limbBits)

		// z mod p = (v + 19*q) mod 2^255.
		v0 = v0.Add(q).Add(q.ShiftAllLeft(1)).Add(q.ShiftAllLeft(4))
		v0, v1 = v0.And(k.limbMask), v1.Add(v0.ShiftAllRight(limbBits))
		v1, v2 = v1.And(k.limbMask), v2.Add(v1.ShiftAllRight(limbBits))
		v2, v3 = v2.And(k.limbMask), v3.Add(v2.ShiftAllRight(limbBits))
		v3, v4 = v3.And(k.limbMask), v4.Add(v3.ShiftAllRight(limbBits)).And(k.limbMask)

		w[0][half] = v0.Or(v1.ShiftAllLeft(51))
		w[1][half] = v1.ShiftAllRight(13).Or(v2.ShiftAllLeft(38))
		w[2][half] = v2.ShiftAllRight(26).Or(v3.ShiftAllLeft(25))
		w[3][half] = v3.ShiftAllRight(39).Or(v4.ShiftAllLeft(12))
	}
}

func addAndSubtractProductAVX2(sum, difference, c, a, b, aAlias, bAlias *Element, isNegative Mask) {
	multiplyAVX2(difference, a, b, aAlias, bAlias)
	addAndSubtractAndNegateAVX2(sum, difference, c, difference, isNegative)
}

func addAndSubtractFromDoubleAVX2(sum, difference, c, a, b, aAlias, bAlias *Element, isNegative Mask) {
	multiplyAVX2(difference, a, b, aAlias, bAlias)
	doubleAndAddAndSubtractAVX2(sum, difference, c, difference, isNegative)
}

func squareAndSubtractAVX2(z, decrease, a, aAlias, b *Element) {
	squareAVX2(decrease, a, aAlias)
	subtractFromSquareAVX2(z, decrease, b)
}
