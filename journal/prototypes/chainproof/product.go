//go:build prototype

// Package chainproof is a prototype of the chained shuffle proof of journal/cheaper-proofs.md. Nothing uses it.
// It omits padding, signatures, wiping and input validation.
package chainproof

import (
	"context"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/generators"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/msm"
)

type scalar = group.Scalar

// commitments is a sequence of encoded points.
type commitments []byte

func (c commitments) getPoint(index int) []byte { return c[index*group.PointSize:][:group.PointSize] }

var (
	backgroundContext = context.Background()
	one               = batch.NewScalar(1)
	minusOne          = negateScalar(one)
	blindTable        = group.NewBaseTable([]*group.Point{generators.H}, 4096)
)

func multiplyScalars(a, b *scalar) *scalar { return new(scalar).Multiply(a, b) }
func negateScalar(a *scalar) *scalar       { return new(scalar).Negate(a) }

func listPowers(base *scalar, count int) []scalar {
	powers := make([]scalar, count)
	powers[0] = *one
	for i := 1; i < count; i++ {
		powers[i].Multiply(&powers[i-1], base)
	}
	return powers
}

// addMultiples adds weight*terms[j] to sums[j] for each index j of terms.
func addMultiples(sums []scalar, weight *scalar, terms []scalar) {
	var product scalar
	for j := range terms {
		sums[j].Add(&sums[j], product.Multiply(weight, &terms[j]))
	}
}

func computeInnerProduct(left, right []scalar) *scalar {
	var sum, product scalar
	for j := range left {
		sum.Add(&sum, product.Multiply(&left[j], &right[j]))
	}
	return &sum
}

// splitVector returns vectorCount consecutive parts of equal length.
func splitVector(values []scalar, vectorCount int) (vectors [][]scalar) {
	length := len(values) / vectorCount
	for i := range vectorCount {
		vectors = append(vectors, values[i*length:][:length])
	}
	return vectors
}

// commitToVectors returns Com(vectors[i]; blinds[i]). All values are below 2^valueBits.
func commitToVectors(vectors [][]scalar, blinds []scalar, valueBits int) commitments {
	length := len(vectors[0])
	bases := cryptotest.Must(generators.GetVector(backgroundContext, length))
	sums := cryptotest.Must(
		msm.VarTimeAccumulate(
			backgroundContext,
			len(vectors),
			length,
			[]msm.Shape{{ColumnCount: 1, ScalarBits: valueBits}},
			func(space *batch.Workspace, accumulators []*group.Accumulator, job, start, end int) error {
				space.Points.Load(bases[start:end], 1)
				accumulators[0].VarTimeAdd(&space.Points, vectors[job][start:end])
				return nil
			},
		),
	)
	var blindTerms group.Matrix
	blindTerms.VarTimeMultiplyBases(blindTable, blinds)
	points := blindTerms.GetPoints()
	for i, point := range points {
		point.Add(point, sums[i][0])
	}
	return batch.EncodePoints(points...)
}

// commitToScalars returns Com(values[i]; blinds[i]) for vectors of length 1.
func commitToScalars(values, blinds []scalar) commitments {
	var firstBase, valueTerms, blindTerms group.Matrix
	firstBase.Load(cryptotest.Must(generators.GetVector(backgroundContext, 1)), 1)
	valueTerms.VarTimeMultiplyBases(group.NewBaseTable(firstBase.GetPoints(), len(values)), values)
	blindTerms.VarTimeMultiplyBases(blindTable, blinds)
	valueTerms.Add(&valueTerms, &blindTerms)
	encodings := make([]byte, len(values)*group.PointSize)
	valueTerms.Encode(encodings)
	return encodings
}

// productProof holds equations H, Z and V of docs/spec-shuffle.md for any vector count.
type productProof struct {
	partialProducts commitments // cH_1 to cH_(m-1).
	nonces          commitments // cL, cR, cd, cδ and cΔ.
	diagonals       commitments // cZ_k. The verifier ignores k = m+1.
	left, right     []scalar    // vL and vR.
	factors         []scalar    // vF.
	prefixes        []scalar    // vQ.
	blinds          [5]scalar   // rL, rR, rZ, rF and rQ.
}

func (p *productProof) countBytes() int {
	return len(p.partialProducts) + len(p.nonces) + len(p.diagonals) + (4*len(p.left)+len(p.blinds))*group.ScalarSize
}

// proveProduct proves the product of all entries of factors, whose commitments have factorBlinds.
func proveProduct(state *fiatshamir.State, factors [][]scalar, factorBlinds []scalar) *productProof {
	m, n, proof := len(factors), len(factors[0]), new(productProof)
	partials, partialBlinds := splitVector(make([]scalar, m*n), m), batch.DrawScalars(m)
	partials[0], partialBlinds[0] = factors[0], factorBlinds[0]
	for i := 1; i < m; i++ {
		for j := range n {
			partials[i][j].Multiply(&partials[i-1][j], &factors[i][j])
		}
	}
	proof.partialProducts = commitToVectors(partials[1:], partialBlinds[1:], group.FullScalarBits)
	state.AppendBytes(proof.partialProducts)
	hadamardPowers, weights := listPowers(state.DeriveScalar("xH"), m), listPowers(state.DeriveScalar("yH"), n+1)[1:]

	// left[i] and right[i] are the coefficients of X^i.
	left, leftBlinds := append(
		[][]scalar{batch.DrawScalars(n)},
		factors[1:]...), append(
		batch.DrawScalars(1),
		factorBlinds[1:]...)
	left, leftBlinds = append(left, make([]scalar, n)), append(leftBlinds, scalar{})
	for j := range n {
		left[m][j] = *minusOne
	}
	right, rightBlinds := splitVector(make([]scalar, (m+1)*n), m+1), make([]scalar, m+1)
	batch.FillRandom(right[0], rightBlinds[:1])
	for i := 1; i < m; i++ {
		addMultiples(right[1], &hadamardPowers[i], partials[i])
		addMultiples(rightBlinds[1:], &hadamardPowers[i], partialBlinds[i:i+1])
		addMultiples(right[m+1-i], &hadamardPowers[i], partials[i-1])
		addMultiples(rightBlinds[m+1-i:], &hadamardPowers[i], partialBlinds[i-1:i])
	}
	diagonals, diagonalBlinds := make([]scalar, 2*m+1), batch.DrawScalars(2*m+1)
	diagonalBlinds[m+1].Zero()
	rightEntries := make([]scalar, m+1)
	for j := range n {
		for k := range right {
			rightEntries[k] = right[k][j]
		}
		for i := range left {
			var weighted scalar
			addMultiples(diagonals[i:], weighted.Multiply(&left[i][j], &weights[j]), rightEntries)
		}
	}
	proof.diagonals = commitToScalars(diagonals, diagonalBlinds)

	last, prefixes := partials[m-1], make([]scalar, n)
	factorNonce, prefixNonce, constantTerms, linearTerms := batch.DrawScalars(
		n,
	), batch.DrawScalars(
		n,
	), make(
		[]scalar,
		n,
	), make(
		[]scalar,
		n,
	)
	prefixes[0], prefixNonce[0], prefixNonce[n-1] = last[0], factorNonce[0], scalar{}
	for j := range n - 1 {
		var product scalar
		prefixes[j+1].Multiply(&prefixes[j], &last[j+1])
		constantTerms[j].Negate(product.Multiply(&prefixNonce[j], &factorNonce[j+1]))
		linearTerms[j].Subtract(&prefixNonce[j+1], product.Multiply(&last[j+1], &prefixNonce[j]))
		linearTerms[j].Subtract(&linearTerms[j], product.Multiply(&prefixes[j], &factorNonce[j+1]))
	}
	nonceBlinds := append([]scalar{leftBlinds[0], rightBlinds[0]}, batch.DrawScalars(3)...)
	proof.nonces = commitToVectors(
		[][]scalar{left[0], right[0], factorNonce, constantTerms, linearTerms},
		nonceBlinds,
		group.FullScalarBits,
	)
	state.AppendBytes(proof.nonces, proof.diagonals)
	zeroPowers, productX := listPowers(state.DeriveScalar("xZ"), 2*m+1), state.DeriveScalar("xV")

	proof.left, proof.right, proof.factors, proof.prefixes = make(
		[]scalar,
		n,
	), make(
		[]scalar,
		n,
	), factorNonce, prefixNonce
	for i := range left {
		addMultiples(proof.left, &zeroPowers[i], left[i])
		addMultiples(proof.right, &zeroPowers[i], right[i])
	}
	addMultiples(proof.factors, productX, last)
	addMultiples(proof.prefixes, productX, prefixes)
	proof.blinds = [5]scalar{
		*computeInnerProduct(leftBlinds, zeroPowers),
		*computeInnerProduct(rightBlinds, zeroPowers),
		*computeInnerProduct(diagonalBlinds, zeroPowers),
		nonceBlinds[2],
		nonceBlinds[3],
	}
	addMultiples(proof.blinds[3:], productX, []scalar{partialBlinds[m-1], nonceBlinds[4]})
	return proof
}

// equationSum is a random linear combination of commitment equations. It is valid if
// Σ coefficients[i]*points[i] + onesWeight*Com(1) + indexWeight*Com(0, 1, ...) + Com(values; blind) is the identity.
type equationSum struct {
	points                         []byte
	coefficients, values           []scalar
	blind, onesWeight, indexWeight scalar
}

func (s *equationSum) addPoint(coefficient *scalar, encoding []byte) {
	s.points, s.coefficients = append(s.points, encoding...), append(s.coefficients, *coefficient)
}

func (s *equationSum) subtractOpening(weight *scalar, values []scalar, blind *scalar) {
	addMultiples(s.values, negateScalar(weight), values)
	s.blind.Subtract(&s.blind, multiplyScalars(weight, blind))
}

func (s *equationSum) isIdentity() bool {
	offset := s.onesWeight
	for j := range s.values {
		s.values[j].Add(&s.values[j], &offset)
		offset.Add(&offset, &s.indexWeight)
	}
	var points group.Matrix
	if points.Decode(
		append(s.points, commitToVectors([][]scalar{s.values}, []scalar{s.blind}, group.FullScalarBits)...),
		1,
	) != nil {
		return false
	}
	return batch.IsIdentity(points.VarTimeSumRows(append(s.coefficients, *one))[0])
}

// addProductEquations adds the equations of proof to sum, and returns the result of V3 and V4.
// addFactor adds coefficient times the commitment to factor vector i.
func addProductEquations(
	sum *equationSum,
	state *fiatshamir.State,
	proof *productProof,
	product *scalar,
	addFactor func(coefficient *scalar, i int),
) bool {
	m, n := len(proof.partialProducts)/group.PointSize+1, len(proof.left)
	state.AppendBytes(proof.partialProducts)
	hadamardPowers, weights := listPowers(state.DeriveScalar("xH"), m), listPowers(state.DeriveScalar("yH"), n+1)[1:]
	state.AppendBytes(proof.nonces, proof.diagonals)
	zeroPowers, productX := listPowers(state.DeriveScalar("xZ"), 2*m+1), state.DeriveScalar("xV")
	equationWeights, partialCoefficients := batch.DrawScalars(5), make([]scalar, m)

	weight := &equationWeights[0] // Z2
	sum.addPoint(weight, proof.nonces.getPoint(0))
	for i := 1; i < m; i++ {
		addFactor(multiplyScalars(weight, &zeroPowers[i]), i)
	}
	sum.onesWeight.Subtract(&sum.onesWeight, multiplyScalars(weight, &zeroPowers[m]))
	sum.subtractOpening(weight, proof.left, &proof.blinds[0])

	weight = &equationWeights[1] // Z3
	sum.addPoint(weight, proof.nonces.getPoint(1))
	for i := 1; i < m; i++ {
		addMultiples(
			partialCoefficients[i-1:],
			multiplyScalars(weight, &hadamardPowers[i]),
			[]scalar{zeroPowers[m+1-i], zeroPowers[1]},
		)
	}
	sum.subtractOpening(weight, proof.right, &proof.blinds[1])

	weight = &equationWeights[2] // Z1 and Z4
	for k := range zeroPowers {
		if k != m+1 {
			sum.addPoint(multiplyScalars(weight, &zeroPowers[k]), proof.diagonals.getPoint(k))
		}
	}
	for j := range weights {
		weights[j].Multiply(&weights[j], &proof.left[j])
	}
	sum.subtractOpening(weight, []scalar{*computeInnerProduct(weights, proof.right)}, &proof.blinds[2])

	weight = &equationWeights[3] // V1
	sum.addPoint(weight, proof.nonces.getPoint(2))
	addMultiples(partialCoefficients[m-1:], weight, []scalar{*productX})
	sum.subtractOpening(weight, proof.factors, &proof.blinds[3])

	weight = &equationWeights[4] // V2
	sum.addPoint(weight, proof.nonces.getPoint(3))
	sum.addPoint(multiplyScalars(weight, productX), proof.nonces.getPoint(4))
	differences := weights[:n-1]
	for j := range differences {
		var term scalar
		differences[j].Multiply(productX, &proof.prefixes[j+1]).
			Subtract(&differences[j], term.Multiply(&proof.prefixes[j], &proof.factors[j+1]))
	}
	sum.subtractOpening(weight, differences, &proof.blinds[4])

	addFactor(&partialCoefficients[0], 0)
	for i := 1; i < m; i++ {
		sum.addPoint(&partialCoefficients[i], proof.partialProducts.getPoint(i-1))
	}
	return proof.prefixes[0].Equal(&proof.factors[0]) == 1 &&
		proof.prefixes[n-1].Equal(multiplyScalars(productX, product)) == 1
}
