package bayergroth

import (
	"context"
	"math/big"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/msm"
)

// The diagonals D_k of algorithm 8.17 are the 2m coefficients of the polynomial
//
//	D(X) = <exponents(X), rows(X)>,  where rows(X) = Σ X^(m-1-i)·C'_i.
//
// Term by term, they take m·(m+1) sums of n ciphertexts. This file uses the
// Toom-Cook method: it evaluates D at 2m nodes, with one such sum each, and
// interpolates. The nodes are 0, ∞ and ±2^e for small e, so that rows(X) takes few doublings.
// A polynomial's value at ∞ is its leading coefficient.

// pointGetter returns a point of the padded output list, by its position in the range.
type pointGetter func(position, column int) *group.CompactPoint

// loadCoefficient sets rows to entries [start, end) of the coefficient of X^degree in rows(X), whose vectors have length entries.
func (getOutput pointGetter) loadCoefficient(rows *group.Matrix, degree, length, start, end int) {
	first := (m-1-degree)*length + start
	rows.LoadEach(end-start, ColumnCount, func(index int) *group.CompactPoint {
		return getOutput(first+index/ColumnCount, index%ColumnCount)
	})
}

// nodePair is the two nodes ±2^numeratorLog / 2^denominatorLog.
type nodePair struct{ numeratorLog, denominatorLog int }

// finitePairCount is the number of nodePairs. The nodes 0 and ∞ follow them.
const finitePairCount = m - 1

// getNodePair returns a pair, the most expensive first: ±1/8, ±8, ..., ±2, ±1.
func getNodePair(index int) nodePair {
	rank := finitePairCount - index
	if rank%2 == 0 {
		return nodePair{numeratorLog: rank / 2}
	}
	return nodePair{denominatorLog: rank / 2}
}

var two, half = batch.NewScalar(2), group.HalveScalar(new(group.Scalar), one)

// getNode returns the positive node t.
func (pair nodePair) getNode() *group.Scalar {
	return multiply(computePower(two, pair.numeratorLog), computePower(half, pair.denominatorLog))
}

// evaluateRows sets positive and negative to entries [start, end) of rows(t) and
// rows(-t), both multiplied by denominator^(m-1) to make the coefficients integers.
func (pair nodePair) evaluateRows(
	space *batch.Workspace, getOutput pointGetter, length, start, end int,
) (positive, negative *group.Matrix) {
	terms, even, odd := space.GetMatrices(m/2), &space.Points, &space.Operand
	coefficients := make([]*big.Int, m/2)
	for parity, part := range []*group.Matrix{even, odd} {
		for k, term := range terms {
			degree := 2*k + parity
			coefficients[k] = new(big.Int).Lsh(big.NewInt(1), uint(pair.numeratorLog*degree+pair.denominatorLog*(m-1-degree)))
			getOutput.loadCoefficient(term, degree, length, start, end)
		}
		part.VarTimeCombine(coefficients, terms)
	}
	positive, negative = terms[0], terms[1]
	positive.Add(even, odd)
	negative.Subtract(even, odd)
	return positive, negative
}

// evaluateDiagonalPolynomial returns denominator^(m-1)·D(node) for each node, in one row each.
func (p *Prover) evaluateDiagonalPolynomial(ctx context.Context, getOutput pointGetter) (*group.Matrix, error) {
	shape := msm.Shape{ColumnCount: ColumnCount, ScalarBits: group.FullScalarBits}
	sums, err := msm.VarTimeAccumulate(ctx, m, p.length, []msm.Shape{shape, shape},
		func(space *batch.Workspace, accumulators []*group.Accumulator, job, start, end int) error {
			if job == finitePairCount {
				getOutput.loadCoefficient(&space.Points, 0, p.length, start, end)
				accumulators[0].VarTimeAdd(&space.Points, p.multiExponentiation.nonce[start:end])
				getOutput.loadCoefficient(&space.Points, m-1, p.length, start, end)
				accumulators[1].VarTimeAdd(&space.Points, p.exponents[m-1][start:end])
				return nil
			}
			pair := getNodePair(job)
			var positiveExponents, negativeExponents [group.BlockPointCount]group.Scalar
			defer clear(positiveExponents[:])
			defer clear(negativeExponents[:])
			p.evaluateExponents(positiveExponents[:end-start], negativeExponents[:end-start], pair.getNode(), start)
			positiveRows, negativeRows := pair.evaluateRows(space, getOutput, p.length, start, end)
			accumulators[0].VarTimeAdd(positiveRows, positiveExponents[:end-start])
			accumulators[1].VarTimeAdd(negativeRows, negativeExponents[:end-start])
			return nil
		})
	if err != nil {
		return nil, err
	}
	values := new(group.Matrix)
	values.SetPoints(slices.Concat(sums...), ColumnCount)
	return values, nil
}

// evaluateExponents sets the entries of exponents(node) and exponents(-node) from start on.
func (p *Prover) evaluateExponents(positive, negative []group.Scalar, node *group.Scalar, start int) {
	square := multiply(node, node)
	for j := range positive {
		coefficients := p.getExponentCoefficients(start + j)
		// Horner's rule in node², for the even and the odd degrees in turn.
		for degree := m; degree >= 2; degree-- {
			term := &coefficients[degree]
			coefficients[degree-2].Add(&coefficients[degree-2], term.Multiply(term, square))
		}
		even, odd := &coefficients[0], coefficients[1].Multiply(&coefficients[1], node)
		positive[j].Add(even, odd)
		negative[j].Subtract(even, odd)
	}
}

// getInterpolationMatrix returns the matrix whose row k turns the result of
// evaluateDiagonalPolynomial into D_k. Column i holds the coefficients of the
// Lagrange polynomial of node i among the finite nodes, divided by its denominator^(m-1).
// The last column holds those of the monic polynomial whose roots are the finite nodes.
var getInterpolationMatrix = sync.OnceValue(func() *[2 * m][2 * m]group.Scalar {
	var nodes []*group.Scalar
	for index := range finitePairCount {
		node := getNodePair(index).getNode()
		nodes = append(nodes, node, negate(node))
	}
	nodes = append(nodes, new(group.Scalar))
	var matrix [2 * m][2 * m]group.Scalar
	for i := range matrix {
		polynomial, scale := [2 * m]group.Scalar{*one}, one
		for index, root := range nodes {
			// Multiply by X - root.
			var lower group.Scalar
			for k := 0; k < len(polynomial) && index != i; k++ {
				lower, polynomial[k] = polynomial[k], *new(group.Scalar).Subtract(&lower, multiply(&polynomial[k], root))
			}
		}
		if i < len(nodes) {
			value := evaluatePolynomial(polynomial[:], nodes[i])
			scale = value.Invert(&value)
		}
		if i < 2*finitePairCount {
			scale.Multiply(scale, computePower(half, getNodePair(i/2).denominatorLog*(m-1)))
		}
		for k := range polynomial {
			matrix[k][i].Multiply(&polynomial[k], scale)
		}
	}
	return &matrix
})
