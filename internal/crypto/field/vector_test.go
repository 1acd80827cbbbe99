//go:build goexperiment.simd && amd64 && !go1.28

package field

import (
	"math"
	"math/big"
	"math/rand"
	"slices"
	"testing"
)

// TestAVX512LimbBoundProof evaluates the bound that avx512.go derives, with the
// package's constants.
func TestAVX512LimbBoundProof(t *testing.T) {
	const (
		radix         = 1 << limbBits
		maxProduct    = 1.0 * MaxMagnitude * maxLimb * maxLimb
		roundingCount = 8.0
		relativeError = roundingCount / (1<<53 - roundingCount)
		maxRemainder  = (1+4*19)*maxProduct*relativeError + radix
		maxCarry      = 19 * 5 * maxProduct * (1 + relativeError) / radix
	)
	if bound := maxRemainder + maxCarry; bound >= 2991*radix || bound >= math.MaxInt64 {
		t.Fatalf("|t[i]| can reach %g * 2^51", bound/radix)
	}

	// A multiplication rounds to multiples of biasSpacing.
	const (
		biasSpacing = radix << quotientShift
		maxColumn   = (1+4*19)*maxProduct*(1+relativeError) + limbCount*biasSpacing
		firstBound  = maxRemainder + biasSpacing/2 + maxCarry + 19*limbCount*biasSpacing/radix
		otherBound  = (2+3*19)*maxProduct*3/(1<<53-3) + limbCount*biasSpacing/2 + maxColumn/radix
	)
	if math.Nextafter(columnBias, 0) != columnBias-biasSpacing || maxColumn >= columnBias/3 {
		t.Errorf("a column of %g is not rounded to a multiple of %d at columnBias", maxColumn, biasSpacing)
	}
	if firstBound >= 3503*radix || otherBound >= 4017*radix {
		t.Errorf("|t[0]| can reach %g * 2^51, and another |t[i]| %g * 2^51", firstBound/radix, otherBound/radix)
	}
}

// TestAVX2LimbBoundProof evaluates the bounds that avx2.go derives, with the
// package's constants. A squaring has the same high parts and fewer remainders.
func TestAVX2LimbBoundProof(t *testing.T) {
	const (
		unit          = 1.0 / (1 << limbBits)
		maxHigh       = maxFloatLimb*maxFloatLimb + unit/2
		maxRemainder  = 0.5 + 1.0/(1<<48)
		maxExactValue = 4
	)
	checkBound := func(name string, value, limit float64) {
		if value >= limit {
			t.Errorf("%s can reach %v, expected less than %v", name, value, limit)
		}
	}
	checkBound("the sum of a chain of three products", 3*maxHigh, 1)
	var limbs [2 * limbCount]float64
	for left := range limbCount {
		for right := range limbCount {
			limbs[left+right] += 0.5
			limbs[left+right+1] += maxHigh
		}
	}
	checkBound("t[k]", slices.Max(limbs[:]), maxExactValue)
	for i := range limbCount {
		sum := limbs[i] + 19*limbs[i+limbCount]
		checkBound("s[i]", sum, 64) // Below 64, the rounding error is at most 2^-48.
		carry := math.Floor(sum + maxRemainder)
		if i == limbCount-1 {
			limbs[i], carry = 0.5, 19*carry
		}
		checkBound("c[i] - 19*t[i+5]", limbs[i]+maxRemainder, maxExactValue)
		checkBound("a limb of the product", maxRemainder+unit*carry, maxFloatLimb)
	}
}

// getLimbBound returns the active kernel's largest integer limb at magnitude.
func getLimbBound(magnitude int64) int64 {
	if activeKernel == kernelAVX2 {
		return maxFloatLimb * (1 << limbBits)
	}
	return magnitude * maxLimb
}

func encodeLimb(limb int64) int64 {
	if activeKernel == kernelAVX2 {
		return int64(math.Float64bits(float64(limb) / (1 << limbBits)))
	}
	return limb
}

func decodeLimb(stored int64) float64 {
	if activeKernel == kernelAVX2 {
		return math.Float64frombits(uint64(stored)) * (1 << limbBits)
	}
	return float64(stored)
}

// buildElement returns an element and its values, from the integer limbs of each lane.
func buildElement(getLimbs func(lane int) [limbCount]int64) (z Element, values laneValues) {
	for lane := range values {
		values[lane] = new(big.Int)
		for i, limb := range getLimbs(lane) {
			z.lines[i][lane] = encodeLimb(limb)
			values[lane].Add(values[lane], new(big.Int).Lsh(big.NewInt(limb), uint(i*limbBits)))
		}
	}
	return z, values
}

// drawExtremeLimbs returns an element whose limbs are at or near the bound of
// magnitude, with equal signs in some lanes and random signs in the others. In
// half of the lanes all limbs are within 512 of the bound, where the AVX2 kernel's
// products also have their largest remainders.
func drawExtremeLimbs(random *rand.Rand, magnitude int64) (Element, laneValues) {
	return buildElement(func(lane int) (limbs [limbCount]int64) {
		signs := []int{0, -1, random.Int()}[random.Intn(3)]
		for i := range limbs {
			distanceBits := []int{9, random.Intn(limbBits)}[lane%2]
			limbs[i] = (getLimbBound(magnitude) - random.Int63n(1<<distanceBits)) * int64(1-2*(signs>>i&1))
		}
		return limbs
	})
}

// drawSparseLimbs returns an element whose limbs are zero, at the bound of magnitude, or
// beside a power of two. Their products cancel, and tie when they are rounded.
func drawSparseLimbs(random *rand.Rand, magnitude int64) (Element, laneValues) {
	return buildElement(func(int) (limbs [limbCount]int64) {
		for i := range limbs {
			exponent := []int{0, limbBits - 1, 62, random.Intn(limbBits + 4)}[random.Intn(4)]
			limbs[i] = min(1<<exponent+random.Int63n(3)-1, getLimbBound(magnitude)) * int64(1-2*random.Intn(2))
		}
		return limbs
	})
}

func TestExtremeLimbs(t *testing.T) { checkLimbArithmetic(t, drawExtremeLimbs) }

func TestSparseLimbs(t *testing.T) { checkLimbArithmetic(t, drawSparseLimbs) }

func checkLimbArithmetic(t *testing.T, drawLimbs func(*rand.Rand, int64) (Element, laneValues)) {
	if activeKernel == kernelPortable {
		t.Skip("no vector kernel is in use")
	}
	var z, difference Element
	checkResult := func(name string, z *Element, magnitude int64, operation func(z, x, y *big.Int) *big.Int, x, y laneValues) {
		checkLanes(t, name, z, func(lane int) *big.Int { return operation(new(big.Int), x[lane], y[lane]) })
		for _, line := range z.lines {
			for _, stored := range line {
				if limb := decodeLimb(stored); limb != math.Floor(limb) || math.Abs(limb) > float64(getLimbBound(magnitude)) {
					t.Fatalf("%s: limb %f is not an integer of magnitude %d", name, limb, magnitude)
				}
			}
		}
	}
	random := rand.New(rand.NewSource(6))
	for iteration := range int64(6000) {
		magnitude := 1 + iteration%MaxMagnitude
		a, x := drawLimbs(random, magnitude)
		b, y := drawLimbs(random, MaxMagnitude/magnitude)
		checkLanes(t, "GetWords", &a, func(lane int) *big.Int { return x[lane] })
		z.Multiply(&a, &b)
		checkResult("Multiply", &z, 1, (*big.Int).Mul, x, y)
		AddAndSubtractProduct(&z, &difference, One, &a, &b, 0)
		checkResult("1 + product", &z, 2, func(z, x, y *big.Int) *big.Int { return z.Add(big.NewInt(1), z.Mul(x, y)) }, x, y)
		checkResult("1 - product", &difference, 2, func(z, x, y *big.Int) *big.Int { return z.Sub(big.NewInt(1), z.Mul(x, y)) }, x, y)
		z = b
		z.MultiplyAndSubtract(&b, new(a))
		checkResult("product - b", &z, 1, func(z, x, y *big.Int) *big.Int { return z.Sub(z.Mul(x, y), y) }, x, y)
		if magnitude < MaxMagnitude/2 {
			AddAndSubtractFromDouble(&z, &difference, &a, &a, &b, AllLanes)
			checkResult("2a - product", &z, 2*magnitude+1,
				func(z, x, y *big.Int) *big.Int { return z.Mul(z.Sub(big.NewInt(2), y), x) }, x, y)
			checkResult("2a + product", &difference, 2*magnitude+1,
				func(z, x, y *big.Int) *big.Int { return z.Mul(z.Add(big.NewInt(2), y), x) }, x, y)
		}
		if magnitude*magnitude <= MaxMagnitude {
			z.Square(&a)
			checkResult("Square", &z, 1, (*big.Int).Mul, x, x)
			z = b
			z.SquareAndSubtract(&difference, &a, &b)
			checkResult("square - b", &z, 1, func(z, x, y *big.Int) *big.Int { return z.Sub(z.Mul(x, x), y) }, x, y)
		}
		if total := magnitude + MaxMagnitude/magnitude; total <= MaxMagnitude {
			AddAndSubtract(&z, &difference, &a, &b)
			checkResult("sum", &z, total, (*big.Int).Add, x, y)
			checkResult("difference", &difference, total, (*big.Int).Sub, x, y)
		}
	}
}

// TestAVX512ReductionNearMultiplesOfModulus covers both quotient estimates of GetWords.
func TestAVX512ReductionNearMultiplesOfModulus(t *testing.T) {
	if activeKernel != kernelAVX512 {
		t.Skip("the AVX-512 kernel is not in use")
	}
	for multiple := int64(-MaxMagnitude); multiple <= MaxMagnitude; multiple++ {
		for offset := int64(-600); offset < 600; offset += LaneCount {
			var z Element
			for lane := range int64(LaneCount) {
				z.lines[0][lane], z.lines[4][lane] = offset+lane-19*multiple, multiple<<limbBits
			}
			checkLanes(t, "GetWords", &z, func(lane int) *big.Int { return big.NewInt(offset + int64(lane)) })
		}
	}
}

// TestAVX2LargestMiddleColumn covers t[4] > 3.5 with t[9] = -u, where c[4] - 19*t[9]
// would exceed 4 if t[4] kept its integer part. Every product in column 4 is 2^50
// times an odd limb, so each remainder is ±u/2.
func TestAVX2LargestMiddleColumn(t *testing.T) {
	if activeKernel != kernelAVX2 {
		t.Skip("the AVX2 kernel is not in use")
	}
	const half = 1 << (limbBits - 1)
	random := rand.New(rand.NewSource(7))
	drawOdd := func(minimum int64) int64 { return minimum + 2*random.Int63n(128) + 1 }
	for range 200 {
		a, x := buildElement(func(int) [limbCount]int64 { return [...]int64{half, half, half, half, drawOdd(1 << 25)} })
		b, y := buildElement(func(int) [limbCount]int64 {
			return [...]int64{half, drawOdd(half), drawOdd(half), drawOdd(half), -drawOdd(1 << 26)}
		})
		a.Multiply(&a, &b)
		checkLanes(t, "Multiply", &a, func(lane int) *big.Int { return new(big.Int).Mul(x[lane], y[lane]) })
	}
}
