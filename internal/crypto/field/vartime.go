package field

import (
	"math/big"
	"math/bits"
)

// VarTimeInverter inverts public values, in a fifth of the time of an Inverter. The zero value is ready for use.
type VarTimeInverter struct {
	// product[0] is the product of a growing group of lanes, and others[i] that of the neighbouring group of 2^i lanes.
	product [1]Element
	others  [3]Element
}

// Invert replaces both elements of pair by their inverses. If any lane is zero, it returns false and changes nothing.
func (v *VarTimeInverter) Invert(pair *Pair) bool {
	product := &v.product[0]
	product.Multiply(&pair[0], &pair[1])
	for i := range v.others {
		var sources Permutation
		for lane := range sources {
			sources[lane] = uint64(lane ^ 1<<i)
		}
		Permute(v.others[i:i+1], v.product[:], v.product[:], &sources)
		product.Multiply(product, &v.others[i])
	}
	var words Words
	if product.GetWords(&words); words.Equal(&zeroWords) != 0 {
		return false
	}
	isNegative := varTimeInvertWords(&words)
	product.SetWords(&words)
	if isNegative {
		product.Subtract(Zero, product)
	}
	for i := range v.others {
		product.Multiply(product, &v.others[i])
	}
	v.others[0].Multiply(product, &pair[1])
	pair[1].Multiply(product, &pair[0])
	pair[0] = v.others[0]
	return true
}

// The inversion follows Bernstein and Yang, "Fast constant-time gcd computation and modular inversion" (2019). A
// division step maps (δ, f, g), with f odd, to (1 - δ, g, (g - f)/2) if δ > 0 and g is odd, and otherwise to
// (1 + δ, f, (g + (g mod 2)·f)/2). From f = p and g = x, the steps end with g = 0 and f = ±1.

// stepCount is the number of steps in one transition matrix, and the width of a limb of an integer.
const stepCount = 30

const stepMask = 1<<stepCount - 1

// integer holds little-endian limbs, of which only the last may be negative.
type integer [9]int64

// modulusInverse is 1/p modulo 2^stepCount.
var modulusInverse = new(big.Int).ModInverse(big.NewInt(1<<stepCount-19), big.NewInt(1<<stepCount)).Int64()

// transition maps (f, g) to (u·f + v·g, q·f + r·g) / 2^stepCount. |u| + |v| and |q| + |r| are at most 2^stepCount.
type transition struct{ u, v, q, r int64 }

// varTimeInvertWords replaces every lane by the inverse of lane 0, which is in (0, p), or by its negative if isNegative.
func varTimeInvertWords(words *Words) (isNegative bool) {
	// The invariants are f = d·x and g = e·x modulo p.
	f := integer{stepMask - 18, stepMask, stepMask, stepMask, stepMask, stepMask, stepMask, stepMask, 1<<15 - 1}
	var g, d integer
	e := integer{1}
	for i := range g {
		word, shift := i*stepCount/64, i*stepCount%64
		limb := words[word][0] >> shift
		if word+1 < len(words) {
			limb |= words[word+1][0] << (64 - shift)
		}
		g[i] = int64(limb & stepMask)
	}
	for delta := 1; g != (integer{}); {
		var t transition
		t, delta = computeTransition(delta, f[0], g[0])
		t.applyModulo(&f, &g)
		t.applyModulo(&d, &e)
	}

	// Each transition adds at most p to |d|, so 256·p makes it positive. 2^255 = 19 then folds it, twice.
	d[0], d[8] = d[0]-19<<8, d[8]+1<<(15+8)
	for range 2 {
		for i := range len(d) - 1 {
			d[i], d[i+1] = d[i]&stepMask, d[i+1]+d[i]>>stepCount
		}
		d[0], d[8] = d[0]+19*(d[8]>>15), d[8]&(1<<15-1)
	}
	var result [len(words) + 1]uint64
	for i, limb := range d {
		word, shift := i*stepCount/64, i*stepCount%64
		result[word] |= uint64(limb) << shift
		result[word+1] |= uint64(limb) >> (64 - shift)
	}
	for i := range words {
		for lane := range LaneCount {
			words[i][lane] = result[i]
		}
	}
	return f[8] < 0
}

// computeTransition returns the next stepCount steps, which depend only on the lowest limbs, and the new δ.
func computeTransition(delta int, f, g int64) (t transition, _ int) {
	t = transition{u: 1, r: 1}
	for remaining := stepCount; ; {
		// Halving g is doubling the other row of t.
		zeroCount := bits.TrailingZeros64(uint64(g|1<<(remaining&63))) & 63
		g, t.u, t.v = g>>zeroCount, t.u<<zeroCount, t.v<<zeroCount
		if delta, remaining = delta+zeroCount, remaining-zeroCount; remaining == 0 {
			return t, delta
		}
		if delta > 0 {
			delta, f, g, t = -delta, g, -f, transition{t.q, t.r, -t.u, -t.v}
		}
		// The next 1 - δ steps exchange nothing, so one multiple of f serves them. f·(f² - 2) is -1/f modulo 64.
		factor := g * f * (f*f - 2) & (1<<(min(1-delta, remaining, 6)&63) - 1)
		g, t.q, t.r = g+factor*f, t.q+factor*t.u, t.r+factor*t.v
	}
}

// applyModulo applies t modulo p: it adds the least multiples of p that make the divisions exact. For f and g they are zero.
func (t transition) applyModulo(a, b *integer) {
	first, second := t.u*a[0]+t.v*b[0], t.q*a[0]+t.r*b[0]
	firstFactor, secondFactor := -first*modulusInverse&stepMask, -second*modulusInverse&stepMask
	first, second = first-19*firstFactor, second-19*secondFactor
	for i := 1; i < len(a); i++ {
		first, second = first>>stepCount+t.u*a[i]+t.v*b[i], second>>stepCount+t.q*a[i]+t.r*b[i]
		a[i-1], b[i-1] = first&stepMask, second&stepMask
	}
	// 2^255 is bit 15 of the last limb.
	first, second = first+firstFactor<<15, second+secondFactor<<15
	a[7], b[7], a[8], b[8] = first&stepMask, second&stepMask, first>>stepCount, second>>stepCount
}
