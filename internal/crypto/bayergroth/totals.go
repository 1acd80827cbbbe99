package bayergroth

import (
	"context"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
)

// totals is the scalars of the verifier's equations that no range can compute alone.
type totals struct {
	starProduct                          group.Scalar // Σ yH^(j+1)·vL_j·vR_j
	expectedProduct                      group.Scalar // Π (y·row + x^row - z), for row in [0, m·n)
	firstFactor, firstPrefix, lastPrefix group.Scalar // vF_0, vQ_0 and vQ_(n-1)
}

// gatherTotals returns the same totals in every range.
func (v verifier) gatherTotals(ctx context.Context) (*totals, error) {
	starProduct, err := v.computeStarProduct(ctx)
	if err != nil {
		return nil, err
	}
	expectedProduct, err := v.computeExpectedProduct(ctx)
	if err != nil {
		return nil, err
	}
	factors, prefixes := v.vectors[vectorFactors], v.vectors[vectorPrefixes]
	ranges, err := v.Part.GatherScalars(ctx, v.Step+"/totals",
		starProduct, expectedProduct, factors[0], prefixes[0], prefixes[v.length-1])
	if err != nil {
		return nil, err
	}
	first, last := ranges[0], ranges[len(ranges)-1]
	t := &totals{expectedProduct: *one, firstFactor: first[2], firstPrefix: first[3], lastPrefix: last[4]}
	for _, scalars := range ranges {
		t.starProduct.Add(&t.starProduct, &scalars[0])
		t.expectedProduct.Multiply(&t.expectedProduct, &scalars[1])
	}
	return t, nil
}

// computeStarProduct returns this range's term of totals.starProduct.
func (v verifier) computeStarProduct(ctx context.Context) (group.Scalar, error) {
	left, right := v.vectors[vectorZeroLeft], v.vectors[vectorZeroRight]
	return sumBlocks(ctx, v.length, func(start, end int) (sum group.Scalar) {
		var term group.Scalar
		for j := end - 1; j >= start; j-- {
			sum.Add(&sum, term.Multiply(&left[j], &right[j])).Multiply(&sum, v.hadamardY)
		}
		return *multiply(&sum, computePower(v.hadamardY, v.Start+start))
	})
}

// computeExpectedProduct returns the factors of totals.expectedProduct for row in [m·Start, m·End).
// They read no list, so these need not be the range's own rows.
func (v verifier) computeExpectedProduct(ctx context.Context) (group.Scalar, error) {
	products, err := mapBlocks(ctx, v.length, func(start, end int) group.Scalar {
		var linearTerm, factor group.Scalar
		firstRow := m * (v.Start + start)
		product, power := *one, computePower(v.x, firstRow)
		linearTerm.Subtract(multiply(v.y, batch.NewScalar(uint64(firstRow))), v.z)
		for range m * (end - start) {
			product.Multiply(&product, factor.Add(&linearTerm, power))
			linearTerm.Add(&linearTerm, v.y)
			power.Multiply(power, v.x)
		}
		return product
	})
	return multiplyAll(products), err
}
