package bayergroth

import (
	"context"
	"math/bits"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// blockLength is the number of vector entries in one task of scalar arithmetic.
const blockLength = 128

var (
	one      = batch.NewScalar(1)
	minusOne = negate(one)
)

func add(a, b *group.Scalar) *group.Scalar      { return new(group.Scalar).Add(a, b) }
func multiply(a, b *group.Scalar) *group.Scalar { return new(group.Scalar).Multiply(a, b) }
func negate(a *group.Scalar) *group.Scalar      { return new(group.Scalar).Negate(a) }

// computePower returns base^exponent, for a public exponent.
func computePower(base *group.Scalar, exponent int) *group.Scalar {
	power := *one
	for bit := bits.Len(uint(exponent)) - 1; bit >= 0; bit-- {
		if power.Multiply(&power, &power); exponent>>bit&1 == 1 {
			power.Multiply(&power, base)
		}
	}
	return &power
}

// fillPowers sets powers[i] = base^(firstExponent+i).
func fillPowers(powers []group.Scalar, base *group.Scalar, firstExponent int) {
	power := computePower(base, firstExponent)
	for i := range powers {
		powers[i] = *power
		power.Multiply(power, base)
	}
}

// listPowers returns base^0 to base^(count-1).
func listPowers(base *group.Scalar, count int) []group.Scalar {
	powers := make([]group.Scalar, count)
	fillPowers(powers, base, 0)
	return powers
}

// multiplyAll returns the product of factors.
func multiplyAll(factors []group.Scalar) group.Scalar {
	product := *one
	for i := range factors {
		product.Multiply(&product, &factors[i])
	}
	return product
}

// evaluatePolynomial returns Σ x^i·coefficients[i].
func evaluatePolynomial(coefficients []group.Scalar, x *group.Scalar) group.Scalar {
	value := coefficients[len(coefficients)-1]
	for i := range slices.Backward(coefficients[:len(coefficients)-1]) {
		value.Multiply(&value, x).Add(&value, &coefficients[i])
	}
	return value
}

// forEachBlock calls run on all cores, for blocks that tile [0, count).
func forEachBlock(ctx context.Context, count int, run func(start, end int)) error {
	return parallel.ForBlocks(ctx, count, blockLength, func(_, start, end int) error {
		run(start, end)
		return nil
	})
}

// mapBlocks is forEachBlock that returns the results of run, in order.
func mapBlocks[Result any](ctx context.Context, count int, run func(start, end int) Result) ([]Result, error) {
	results := make([]Result, parallel.CountBlocks(count, blockLength))
	return results, forEachBlock(ctx, count, func(start, end int) { results[start/blockLength] = run(start, end) })
}

// sumBlocks returns the sum of the results of mapBlocks.
func sumBlocks(ctx context.Context, count int, run func(start, end int) group.Scalar) (sum group.Scalar, err error) {
	terms, err := mapBlocks(ctx, count, run)
	for i := range terms {
		sum.Add(&sum, &terms[i])
	}
	clear(terms)
	return sum, err
}
