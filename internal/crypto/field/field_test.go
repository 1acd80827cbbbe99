package field

import (
	"math/big"
	"math/rand"
	"slices"
	"testing"
)

var modulus = new(big.Int).Sub(newPowerOfTwo(255), big.NewInt(19))

func newPowerOfTwo(exponent int) *big.Int { return new(big.Int).Lsh(big.NewInt(1), uint(exponent)) }

type laneValues = [LaneCount]*big.Int

// drawElement returns an element and its values. Half of them are near zero, a
// limb boundary or the modulus.
func drawElement(random *rand.Rand) (z Element, values laneValues) {
	var words Words
	for lane := range values {
		value := new(big.Int).Rand(random, newPowerOfTwo(256))
		if random.Intn(2) == 0 {
			edges := []*big.Int{newPowerOfTwo(256), newPowerOfTwo(51 * random.Intn(6)), modulus}
			value.Add(edges[random.Intn(len(edges))], big.NewInt(random.Int63n(3)-1)).SetBit(value, 256, 0)
		}
		encoding := value.FillBytes(make([]byte, 32))
		slices.Reverse(encoding)
		words.SetBytes(lane, encoding)
		values[lane] = value.SetBit(value, 255, 0).Mod(value, modulus)
	}
	z.SetWords(&words)
	return z, values
}

func checkLanes(t *testing.T, operation string, z *Element, getExpected func(lane int) *big.Int) {
	t.Helper()
	var words Words
	z.GetWords(&words)
	for lane := range LaneCount {
		encoding := make([]byte, 32)
		words.PutBytes(lane, encoding)
		slices.Reverse(encoding)
		actual, expected := new(big.Int).SetBytes(encoding), new(big.Int).Mod(getExpected(lane), modulus)
		if actual.Cmp(expected) != 0 {
			t.Fatalf("%s: lane %d is %x, expected %x", operation, lane, actual, expected)
		}
		if uint(z.IsNegative()>>lane&1) != expected.Bit(0) || (z.IsZero()>>lane&1 == 1) != (expected.Sign() == 0) {
			t.Fatalf("%s: wrong IsNegative or IsZero for %x in lane %d", operation, expected, lane)
		}
	}
}

func TestArithmetic(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	for range 1000 {
		a, x := drawElement(random)
		b, y := drawElement(random)
		condition := Mask(random.Uint32())
		choose := func(lane int, ifSet, ifClear *big.Int) *big.Int {
			return []*big.Int{ifClear, ifSet}[condition>>lane&1]
		}
		getSum := func(i int) *big.Int { return new(big.Int).Add(x[i], y[i]) }
		getDifference := func(i int) *big.Int { return new(big.Int).Sub(x[i], y[i]) }
		// combineWithProduct returns factor*y + productFactor*x*y.
		combineWithProduct := func(i int, factor, productFactor int64) *big.Int {
			result := new(big.Int).Mul(x[i], big.NewInt(productFactor))
			return result.Mul(result.Add(result, big.NewInt(factor)), y[i])
		}
		var sum, signedSum Element
		for _, test := range []struct {
			name        string
			run         func(z, a *Element)
			getExpected func(lane int) *big.Int
		}{
			{"Add", func(z, a *Element) { z.Add(a, &b) }, getSum},
			{"Subtract", func(z, a *Element) { z.Subtract(a, &b) }, getDifference},
			{"AddAndSubtract", func(z, a *Element) { AddAndSubtract(&sum, z, a, &b) }, getDifference},
			{"Multiply", func(z, a *Element) { z.Multiply(a, &b) }, func(i int) *big.Int { return new(big.Int).Mul(x[i], y[i]) }},
			{"AddAndSubtractSigned", func(z, a *Element) { AddAndSubtractSigned(&signedSum, z, a, &b, condition) },
				func(i int) *big.Int { return choose(i, getSum(i), getDifference(i)) }},
			{"AddAndSubtractProduct, sum",
				func(z, a *Element) { AddAndSubtractProduct(z, new(Element), &b, a, &b, condition) },
				func(i int) *big.Int { return combineWithProduct(i, 1, 1) }},
			{"AddAndSubtractProduct, difference",
				func(z, a *Element) { AddAndSubtractProduct(new(Element), z, &b, a, &b, condition) },
				func(i int) *big.Int { return choose(i, combineWithProduct(i, -1, 1), combineWithProduct(i, 1, -1)) }},
			{"AddAndSubtractFromDouble, sum",
				func(z, a *Element) { AddAndSubtractFromDouble(z, new(Element), &b, a, &b, condition) },
				func(i int) *big.Int { return choose(i, combineWithProduct(i, 2, -1), combineWithProduct(i, 2, 1)) }},
			{"AddAndSubtractFromDouble, difference",
				func(z, a *Element) { AddAndSubtractFromDouble(new(Element), z, &b, a, &b, condition) },
				func(i int) *big.Int { return choose(i, combineWithProduct(i, 2, 1), combineWithProduct(i, 2, -1)) }},
			{"Square", (*Element).Square, func(i int) *big.Int { return new(big.Int).Mul(x[i], x[i]) }},
			{"MultiplyAndSubtract", func(z, a *Element) { factor := *a; *z = b; z.MultiplyAndSubtract(&b, &factor) },
				func(i int) *big.Int { return combineWithProduct(i, -1, 1) }},
			{"Select", func(z, a *Element) { z.Select(a, &b, condition) }, func(i int) *big.Int { return choose(i, x[i], y[i]) }},
			{"NegateIf", func(z, a *Element) { z.NegateIf(a, condition) }, func(i int) *big.Int { return choose(i, new(big.Int).Neg(x[i]), x[i]) }},
		} {
			var z Element
			test.run(&z, &a)
			checkLanes(t, test.name, &z, test.getExpected)
			z = a
			test.run(&z, &z)
			checkLanes(t, test.name+" with aliasing", &z, test.getExpected)
		}
		checkLanes(t, "AddAndSubtract", &sum, getSum)
		z, difference := b, Element{}
		z.SquareAndSubtract(&difference, &a, &sum)
		// x^2 - y - (y - (x + y))
		getResult := func(i int) *big.Int { return new(big.Int).Add(new(big.Int).Mul(x[i], x[i]), getDifference(i)) }
		checkLanes(t, "SquareAndSubtract", &z, getResult)
		checkLanes(t, "SquareAndSubtract, difference", &difference, func(i int) *big.Int { return new(big.Int).Sub(y[i], getResult(i)) })
		checkLanes(t, "AddAndSubtractSigned", &signedSum,
			func(i int) *big.Int { return choose(i, getDifference(i), getSum(i)) })
	}
}

func TestInvertAll(t *testing.T) {
	random := rand.New(rand.NewSource(2))
	for count := range 20 {
		x, z, values := make([]Element, count), make([]Element, count), make([]laneValues, count)
		for i := range x {
			x[i], values[i] = drawElement(random)
		}
		new(Inverter).InvertAll(z, x)
		for i := range z {
			checkLanes(t, "InvertAll", &z[i], func(lane int) *big.Int { return invertOrZero(values[i][lane]) })
		}
	}
}

func TestVarTimeInverter(t *testing.T) {
	random := rand.New(rand.NewSource(7))
	for iteration := range 4000 {
		var pair Pair
		var values [2]laneValues
		for i := range pair {
			pair[i], values[i] = drawElement(random)
			// Half of the pairs have ones outside one lane, so that the product is an edge case too.
			for lane := range LaneCount {
				if iteration%2 == 1 && i+lane > 0 || iteration%8 > 1 && values[i][lane].Sign() == 0 {
					pair[i].CopyLane(lane, One, 0)
					values[i][lane] = big.NewInt(1)
				}
			}
		}
		hasZero := pair[0].IsZero()|pair[1].IsZero() != 0
		if new(VarTimeInverter).Invert(&pair) == hasZero {
			t.Fatalf("Invert returned %t for %x", hasZero, values)
		}
		for i := 0; i < len(pair) && !hasZero; i++ {
			checkLanes(t, "Invert", &pair[i], func(lane int) *big.Int { return invertOrZero(values[i][lane]) })
		}
	}
}

func invertOrZero(x *big.Int) *big.Int {
	inverse := new(big.Int)
	inverse.ModInverse(x, modulus)
	return inverse
}

func TestInvertSqrt(t *testing.T) {
	random := rand.New(rand.NewSource(3))
	sqrtMinusOne := new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(modulus, 2), modulus)
	for iteration := range 40 {
		x, values := make([]Element, 1+iteration%ChainCount), [ChainCount]laneValues{}
		for i := range x {
			x[i], values[i] = drawElement(random)
		}
		wasSquare := new(Inverter).InvertSqrt(x)
		for i := range x {
			x[i].Square(&x[i])
			checkLanes(t, "square of InvertSqrt", &x[i], func(lane int) *big.Int {
				expected, isSquare := invertOrZero(values[i][lane]), big.Jacobi(values[i][lane], modulus) == 1
				if isSquare != (wasSquare[i]>>lane&1 == 1) {
					t.Fatalf("wasSquare of %x is not %t", values[i][lane], isSquare)
				}
				if !isSquare {
					expected.Mul(expected, sqrtMinusOne)
				}
				return expected
			})
		}
	}
}

func TestPermuteAndCopyLane(t *testing.T) {
	random := rand.New(rand.NewSource(4))
	var candidates [LaneCount]Element
	var values [LaneCount]laneValues
	var z Element
	for i := range candidates {
		candidates[i], values[i] = drawElement(random)
		z.CopyLane(i, &candidates[i], LaneCount-1-i)
	}
	checkLanes(t, "CopyLane", &z, func(lane int) *big.Int { return values[lane][LaneCount-1-lane] })
	for range 50 {
		var sources Permutation
		for lane := range sources {
			sources[lane] = uint64(random.Intn(2 * LaneCount))
		}
		var results [LaneCount / 2]Element
		Permute(results[:], candidates[:len(results)], candidates[len(results):], &sources)
		for i := range results {
			joined := slices.Concat(values[i][:], values[len(results)+i][:])
			checkLanes(t, "Permute", &results[i], func(lane int) *big.Int { return joined[sources[lane]] })
		}
	}
}

func TestTable(t *testing.T) {
	const recordCount = 150
	random := rand.New(rand.NewSource(5))
	drawIndices := func() (indices Indices) {
		for lane := range indices {
			indices[lane] = uint32(random.Intn(recordCount))
		}
		return indices
	}
	var table Table
	for elementCount := 3; elementCount <= 4; elementCount++ {
		record, model := slices.Repeat([]Element{*One}, elementCount), make([][]*big.Int, elementCount)
		table.Resize(recordCount, elementCount)
		table.Fill(record)
		for i := range model {
			model[i] = slices.Repeat([]*big.Int{big.NewInt(1)}, recordCount)
		}
		for range 100 {
			indices := drawIndices()
			for i := range record {
				var values laneValues
				record[i], values = drawElement(random)
				for lane, index := range indices {
					model[i][index] = values[lane]
				}
			}
			table.Scatter(record, &indices)
			indices = drawIndices()
			table.Gather(record, &indices)
			for i := range record {
				checkLanes(t, "Gather", &record[i], func(lane int) *big.Int { return model[i][indices[lane]] })
			}
		}
	}
}

func TestPairTable(t *testing.T) {
	random := rand.New(rand.NewSource(8))
	drawPair := func() (pair Pair, values [2]laneValues) {
		for i := range pair {
			pair[i], values[i] = drawElement(random)
		}
		return pair, values
	}
	table, model := make(PairTable, 300), make([][2]*big.Int, 300)
	drawIndices := func() (indices ShortIndices) {
		for lane := range indices {
			indices[lane] = uint16(random.Intn(len(table)))
		}
		return indices
	}
	pair, values := drawPair()
	table.Fill(&pair)
	for index := range model {
		model[index] = [2]*big.Int{values[0][index%LaneCount], values[1][index%LaneCount]}
	}
	for range 200 {
		pair, values = drawPair()
		indices := drawIndices()
		table.Scatter(&pair, &indices)
		for lane, index := range indices {
			model[index] = [2]*big.Int{values[0][lane], values[1][lane]}
		}
		var gathered, difference Pair
		indices = drawIndices()
		isNegative := Mask(random.Uint32())
		table.Gather(&gathered, &indices)
		table.SubtractRecords(&difference, &pair, &indices, isNegative)
		for i := range pair {
			checkLanes(t, "Gather", &gathered[i], func(lane int) *big.Int { return model[indices[lane]][i] })
			checkLanes(t, "SubtractRecords", &difference[i], func(lane int) *big.Int {
				if i == 1 && isNegative>>lane&1 == 1 {
					return new(big.Int).Add(values[i][lane], model[indices[lane]][i])
				}
				return new(big.Int).Sub(values[i][lane], model[indices[lane]][i])
			})
		}
	}
}
