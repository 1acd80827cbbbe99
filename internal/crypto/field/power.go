package field

// ChainCount is the number of exponentiations that InvertSqrt interleaves. One
// chain of squarings alone is bound by latency.
const ChainCount = 4

// Inverter holds the temporaries of inversions. The zero value is ready for use.
type Inverter struct {
	powers  [len(additionChain) + 1][ChainCount]Element
	product [1]Element
	check   Element
}

// additionChain builds x^(2^250-1) from powers[0] = x. Step i sets powers[i+1] to
// powers[i]^(2^squareCount) * powers[factor]. The results are x^(2^n-1) for
// n = 2, 4, 5, 10, 20, 40, 50, 100, 200, 250. The last step gives x^(2^252-3).
var additionChain = [...]struct{ squareCount, factor int }{
	{1, 0}, {2, 1}, {1, 0}, {5, 3}, {10, 4}, {20, 5}, {10, 4}, {50, 7}, {100, 8}, {50, 7}, {2, 0},
}

// exponentiate returns x[i]^((p-5)/8) for up to ChainCount elements, in v's memory.
func (v *Inverter) exponentiate(x []Element) []Element {
	copy(v.powers[0][:], x)
	for index, step := range additionChain {
		source, result := v.powers[index][:len(x)], v.powers[index+1][:len(x)]
		for range step.squareCount {
			for i := range result {
				result[i].Square(&source[i])
			}
			source = result
		}
		for i := range result {
			result[i].Multiply(&result[i], &v.powers[step.factor][i])
		}
	}
	return v.powers[len(additionChain)][:len(x)]
}

// InvertSqrt replaces up to ChainCount elements by SQRT_RATIO_M1(1, x[i]) of
// RFC 9496, except that the sign of the result is unspecified: sqrt(1/x) for a
// nonzero square, which wasSquare reports, 0 for 0, and sqrt(SqrtMinusOne/x) otherwise.
func (v *Inverter) InvertSqrt(x []Element) (wasSquare [ChainCount]Mask) {
	roots := v.exponentiate(x)
	for i := range x {
		// check = x * root^2 = x^((p-1)/4) is 0 or a fourth root of unity.
		v.check.Square(&roots[i])
		v.check.Multiply(&v.check, &x[i])
		var check Words
		v.check.GetWords(&check)
		isMinusOne := check.Equal(minusOneWords)
		wasSquare[i] = check.Equal(oneWords) | isMinusOne
		x[i].Multiply(&roots[i], SqrtMinusOne)
		x[i].Select(&x[i], &roots[i], isMinusOne|check.Equal(minusSqrtMinusOneWords))
	}
	return wasSquare
}

var (
	oneWords               = getSignedWords(One, 0)
	minusOneWords          = getSignedWords(One, AllLanes)
	minusSqrtMinusOneWords = getSignedWords(SqrtMinusOne, AllLanes)
)

func getSignedWords(a *Element, isNegated Mask) *Words {
	var signed Element
	signed.NegateIf(a, isNegated)
	words := new(Words)
	signed.GetWords(words)
	return words
}

// InvertAll sets z[i] = 1/x[i], or 0 in the lanes where x[i] is 0, with one
// exponentiation and three multiplications per element (Montgomery's trick).
// z and x must have the same length and must not overlap. Zeros in x become ones.
func (v *Inverter) InvertAll(z, x []Element) {
	// A zero would erase its lane's product, so it is replaced by one.
	product := &v.product[0]
	*product = *One
	for i := range x {
		isZero := x[i].IsZero()
		z[i].Select(Zero, product, isZero)
		x[i].Select(One, &x[i], isZero)
		product.Multiply(product, &x[i])
	}

	// 1/product = product^(p-2) = (product^((p-5)/8))^8 * product^3.
	inverse := &v.exponentiate(v.product[:])[0]
	inverse.Square(inverse)
	for range 2 {
		inverse.Square(inverse)
		inverse.Multiply(inverse, product)
	}

	for i := len(x) - 1; i >= 0; i-- {
		z[i].Multiply(&z[i], inverse)
		inverse.Multiply(inverse, &x[i])
	}
}
