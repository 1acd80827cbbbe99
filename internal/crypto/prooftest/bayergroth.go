package prooftest

import (
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
)

// The variables of this file have the names of docs/spec-shuffle.md. An opening of
// Com(values; blind) is the vector (blind, values...), so that it combines linearly.

// vectorCount is the number of vectors into which a list is split.
const vectorCount = 8

func getVectorLength(rowCount int) int { return max(3, (rowCount+vectorCount-1)/vectorCount) }

func newOpening(values ...*group.Scalar) vector { return append(drawVector(1), values...) }

// replaceValues returns an opening with the blind of opening and other values.
func replaceValues(opening, values vector) vector { return slices.Concat(opening[:1], values) }

func (s *stageStatement) computeCommitment(opening vector) *group.Point {
	return combinePoints(opening, s.generators[:len(opening)]...)
}

// computeStarProduct returns Σ yH^(j+1)·left_j·right_j.
func computeStarProduct(left, right vector, yH *group.Scalar) *group.Scalar {
	return computeInnerProduct(multiplyEntries(left, right), listPowers(yH, len(left)+1)[1:])
}

// argumentProver builds one proof.
type argumentProver struct {
	*ShuffledStage
	*stageStatement
	proof        []byte
	hashedLength int
}

func (p *argumentProver) sendCommitments(openings ...vector) {
	for _, opening := range openings {
		p.proof = append(p.proof, p.computeCommitment(opening).Bytes()...)
	}
}

// endMessage hashes the points sent since the last call, and returns a challenge for each label.
func (p *argumentProver) endMessage(labels ...string) vector {
	p.transcript.AppendBytes(p.proof[p.hashedLength:])
	p.hashedLength = len(p.proof)
	return tabulate(len(labels), func(i int) *group.Scalar { return p.transcript.DeriveScalar(labels[i]) })
}

func (p *argumentProver) breaksOneOf(equations ...string) bool {
	return slices.Contains(equations, p.prover.brokenEquation)
}

// openVectors splits entries into vectors, and gives each a blind.
func (p *argumentProver) openVectors(entries vector) []vector {
	return tabulate(vectorCount, func(i int) vector { return newOpening(entries[i*p.n:][:p.n]...) })
}

// openPartialProducts returns the openings of the h_i, given those of the f_i.
func openPartialProducts(f []vector) []vector {
	h := []vector{f[0]}
	for i := 1; i < vectorCount; i++ {
		h = append(h, newOpening(multiplyEntries(h[i-1][1:], f[i][1:])...))
	}
	return h
}

// createProof returns the proof. A prover that doubled a row must halve its exponent to
// satisfy M2 and M5, but needs the honest exponent for V4. So at some step between them
// it must switch to the honest values, and brokenEquation selects that step.
func (s *ShuffledStage) createProof(statement *stageStatement) []byte {
	p := &argumentProver{ShuffledStage: s, stageStatement: statement}
	a := p.openVectors(tabulate(len(s.sources), func(row int) *group.Scalar { return batch.NewScalar(uint64(s.sources[row])) }))
	p.sendCommitments(a...)
	powers := listPowers(p.endMessage("x")[0], len(s.sources))

	honestExponents := tabulate(len(s.sources), func(row int) *group.Scalar { return powers[s.sources[row]] })
	exponents := slices.Clone(honestExponents)
	if row := s.prover.doubledRow; row != nil {
		exponents[*row] = group.HalveScalar(new(group.Scalar), exponents[*row])
	}
	b := p.openVectors(exponents)
	honestB := tabulate(vectorCount, func(i int) vector { return replaceValues(b[i], honestExponents[i*p.n:][:p.n]) })
	committedB := b
	if p.breaksOneOf("M3") {
		committedB = honestB
	}
	p.sendCommitments(committedB...)
	yz := p.endMessage("y", "z")

	minusU := append(vector{zero}, slices.Repeat(vector{minusOne}, p.n)...)
	openFactors := func(b []vector) []vector {
		return tabulate(vectorCount, func(i int) vector { return combineVectors(vector{yz[0], one, yz[1]}, a[i], b[i], minusU) })
	}
	f, honestF := openFactors(committedB), openFactors(honestB)
	h, honestH := openPartialProducts(f), openPartialProducts(honestF)
	committedH := h
	if p.breaksOneOf("H1", "Z1", "Z2", "Z3", "Z4") {
		committedH = honestH
	}
	g, honestG := committedH[vectorCount-1], honestH[vectorCount-1]
	if p.breaksOneOf("H2") {
		g = honestG
	}
	p.sendCommitments(g)
	p.sendCommitments(committedH...)
	hadamard := p.endMessage("xH", "yH")

	zeroF, zeroH := f, committedH
	if p.breaksOneOf("Z2") {
		zeroF = honestF
	} else if p.breaksOneOf("Z3") {
		zeroH = tabulate(vectorCount, func(i int) vector { return replaceValues(committedH[i], h[i][1:]) })
	}
	left, right, diagonals := p.sendZeroArgument(append(slices.Clone(zeroF[1:]), minusU), zeroH, hadamard[0], hadamard[1])
	factors, prefixes := p.sendProductArgument(g, honestG[1:])
	coefficients := append([]vector{drawVector(p.n + 1)}, b...)
	masks, randomizers := p.sendDiagonals(coefficients, exponents, powers)
	final := p.endMessage("xZ", "xV", "xE")

	evaluate := func(x *group.Scalar, coefficients []vector) vector {
		return combineVectors(listPowers(x, len(coefficients)), coefficients...)
	}
	xZ, xV, xE := final[0], final[1], final[2]
	vL, vR, vF, vQ, vE := evaluate(xZ, left), evaluate(xZ, right), evaluate(xV, factors), evaluate(xV, prefixes), evaluate(xE, coefficients)
	mask, tau := evaluate(xE, masks), computeInnerProduct(randomizers, listPowers(xE, len(randomizers)))
	scalars := vector{vL[0], vR[0], evaluate(xZ, diagonals)[0], vF[0], vQ[0], vE[0], mask[1], mask[0], tau}
	for _, scalar := range slices.Concat(scalars, vL[1:], vR[1:], vF[1:], vQ[1:], vE[1:]) {
		p.proof = append(p.proof, scalar.Bytes()...)
	}
	return p.proof
}

// sendZeroArgument sends cL, cR and the cZ_k. It returns the openings that are the
// coefficients of left(X), right(X) and left(X) ⋆ right(X).
func (p *argumentProver) sendZeroArgument(leftStatement, h []vector, xH, yH *group.Scalar) (left, right, diagonals []vector) {
	powers := listPowers(xH, vectorCount)
	left = append([]vector{drawVector(p.n + 1)}, leftStatement...)
	right = []vector{drawVector(p.n + 1), combineVectors(powers[1:], h[1:]...)}
	for i := vectorCount - 1; i >= 1; i-- {
		right = append(right, combineVectors(vector{powers[i]}, h[i-1]))
	}
	diagonals = tabulate(2*vectorCount+1, func(k int) vector {
		sum := new(group.Scalar)
		for i := max(0, k-vectorCount); i <= min(k, vectorCount); i++ {
			sum.Add(sum, computeStarProduct(left[i][1:], right[k-i][1:], yH))
		}
		return newOpening(sum)
	})
	diagonals[vectorCount+1][0] = zero
	if p.breaksOneOf("Z4") {
		diagonals[vectorCount+1][1] = zero
	}
	p.sendCommitments(left[0], right[0])
	p.sendCommitments(diagonals...)
	return left, right, diagonals
}

// sendProductArgument sends cd, cδ and cΔ. It returns the coefficients of (rF, vF) and (rQ, vQ) in xV.
func (p *argumentProver) sendProductArgument(opening, honestValues vector) (factors, prefixes []vector) {
	if p.breaksOneOf("V1") {
		opening = replaceValues(opening, honestValues)
	}
	g, q := opening[1:], listPrefixProducts(opening[1:])
	if p.breaksOneOf("V2", "V3") {
		q = listPrefixProducts(honestValues)
	}
	d, delta := drawVector(p.n), drawVector(p.n)
	delta[0], delta[p.n-1] = d[0], zero
	nonce := newOpening(d...)
	constantTerms := newOpening(combineVectors(vector{minusOne}, multiplyEntries(d[1:], delta))...)
	linearTerms := newOpening(combineVectors(vector{one, minusOne, minusOne}, delta[1:], multiplyEntries(g[1:], delta), multiplyEntries(d[1:], q))...)
	p.sendCommitments(nonce, constantTerms, linearTerms)
	return []vector{nonce, opening}, []vector{replaceValues(constantTerms, delta), replaceValues(linearTerms, q)}
}

// sendDiagonals sends cN, the cM_k and the E_k, which it computes term by term. It
// returns the openings of the cM_k, and the τ_k.
func (p *argumentProver) sendDiagonals(coefficients []vector, exponents, powers vector) (masks []vector, randomizers vector) {
	masks, randomizers = tabulate(2*vectorCount, func(int) vector { return drawVector(2) }), drawVector(2*vectorCount)
	masks[vectorCount] = vector{zero, zero}
	randomizers[vectorCount] = multiplyScalars(minusOne, computeInnerProduct(p.randomizers, exponents))
	if p.prover.RandomizerError != nil {
		randomizers[vectorCount] = new(group.Scalar).Add(randomizers[vectorCount], p.prover.RandomizerError)
	}
	committedMasks := slices.Clone(masks)
	if p.breaksOneOf("M1", "M4") {
		// This prover added G to B_1 of output row 0, which the projection doubles.
		masks[vectorCount] = combineVectors(vector{multiplyScalars(minusOne, two)}, vector{zero, exponents[0]})
	}
	if p.breaksOneOf("M1") {
		committedMasks = masks
	}
	p.sendCommitments(coefficients[0])
	p.sendCommitments(committedMasks...)

	for k := range 2 * vectorCount {
		for column, output := range p.output {
			if last := len(output) - 1; p.prover.swapsPadding {
				output[last] = p.input[column][p.sources[last]]
			}
			diagonal := combinePoints(vector{randomizers[k], vector{zero, masks[k][1]}[column]}, p.bases[column], p.bases[0])
			for i := range vectorCount {
				if degree := k - (vectorCount - 1 - i); degree >= 0 && degree <= vectorCount {
					diagonal.Add(diagonal, combinePoints(coefficients[degree][1:], output[i*p.n:][:p.n]...))
				}
			}
			if k == vectorCount && p.breaksOneOf("M5") {
				diagonal = combinePoints(powers, p.input[column]...)
			}
			p.proof = append(p.proof, diagonal.Bytes()...)
		}
	}
	return masks, randomizers
}
