package bayergroth

import (
	"context"
	"fmt"
	"io"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
)

// EquationError names the equation of docs/spec-shuffle.md that a proof fails.
type EquationError string

func (e EquationError) Error() string { return "shuffle proof fails equation " + string(e) }

// The errors for the two claims that Verify returns.
const (
	ErrInputClaim  EquationError = "M2"
	ErrOutputClaim EquationError = "M5"
)

// verifier holds a decoded proof and its challenges.
type verifier struct {
	Statement
	*decodedProof
	*challenges
	totals *totals
}

// Verify checks every equation that involves neither list (algorithm 8.12), and
// returns the other two. The proof is valid only if the input list satisfies
// input and the output list satisfies output, which the caller must check.
//
// An invalid proof gives an EquationError or batch.ErrInvalidEncoding. Any other
// error comes from ctx or source. The caller checks the size of source.
//
// Every range gets the same EquationError. Beside its own bytes, a range reads the points and
// scalars, and two entries of the next range.
func Verify(ctx context.Context, statement Statement, source io.ReaderAt) (input, output *Claim, err error) {
	if statement.Part.RowCount < 1 {
		return nil, nil, fmt.Errorf("bayergroth: RowCount is %d, expected at least 1", statement.Part.RowCount)
	}
	proof, err := decodeProof(ctx, source, newSpan(statement.Part))
	if err != nil {
		return nil, nil, err
	}
	v := verifier{Statement: statement, decodedProof: proof, challenges: newChallenges(statement, proof.pointEncodings)}
	v.hashMessage1()
	v.hashMessage2()
	v.hashMessage3()
	v.hashMessage4()
	if v.totals, err = v.gatherTotals(ctx); err != nil {
		return nil, nil, err
	}

	var equations []commitmentEquation
	for _, check := range []func(context.Context) ([]commitmentEquation, error){
		v.checkHadamardArgument, v.checkZeroArgument, v.checkProductArgument, v.checkMultiExponentiationArgument,
	} {
		deferred, err := check(ctx)
		if err != nil {
			return nil, nil, err
		}
		equations = append(equations, deferred...)
	}
	if err := v.checkEquations(ctx, equations); err != nil {
		return nil, nil, err
	}
	if input, err = v.getInputClaim(ctx); err != nil {
		return nil, nil, err
	}
	return input, v.getOutputClaim(), nil
}

// addFactorCommitment adds coefficient·cF_i to the left side of e, where cF_i = y·cA_i + cB_i - z·U.
func (v verifier) addFactorCommitment(e *commitmentEquation, i int, coefficient *group.Scalar) {
	e.addPoints(pointPermutation+i, *multiply(coefficient, v.y))
	e.addPoints(pointPowers+i, *coefficient)
	e.subtractGeneratorSum(multiply(coefficient, v.z))
}

// selectFirstEntry returns this range's values of Com(value), where value is entry 0.
func (v verifier) selectFirstEntry(value group.Scalar) []group.Scalar {
	if !v.isFirst() {
		return nil
	}
	return []group.Scalar{value}
}

// Each of the next four methods checks the cheap equations of one argument, and
// returns those that open a commitment.

// checkHadamardArgument is algorithm 8.21.
func (v verifier) checkHadamardArgument(context.Context) ([]commitmentEquation, error) {
	// (H1) cH_0 = cF_0
	first := commitmentEquation{name: "H1"}
	v.addFactorCommitment(&first, 0, one)
	first.addPoints(pointPartialProducts, *minusOne)

	// (H2) cH_(m-1) = cP
	if v.getPoint(pointPartialProducts+m-1).Equal(v.getPoint(pointProduct)) != 1 {
		return nil, EquationError("H2")
	}
	return []commitmentEquation{first}, nil
}

// checkZeroArgument is algorithm 8.23, on the statement of algorithm 8.21.
func (v verifier) checkZeroArgument(context.Context) ([]commitmentEquation, error) {
	powers, hadamardPowers := listPowers(v.zeroX, 2*m+1), listPowers(v.hadamardX, m)
	leftValues, rightValues := v.vectors[vectorZeroLeft], v.vectors[vectorZeroRight]

	// (Z1) cZ_(m+1) = O
	if !batch.IsIdentity(v.getPoint(pointZeroDiagonals + m + 1)) {
		return nil, EquationError("Z1")
	}

	// (Z2) cL + Σ xZ^i·cF_i - xZ^m·U = Com(vL; rL), for i in [1, m)
	left := commitmentEquation{name: "Z2", values: leftValues, blind: v.scalars[scalarZeroLeftBlind]}
	left.addPoints(pointZeroLeftNonce, *one)
	for i := 1; i < m; i++ {
		v.addFactorCommitment(&left, i, &powers[i])
	}
	left.subtractGeneratorSum(&powers[m])

	// (Z3) cR + Σ xH^i·(xZ·cH_i + xZ^(m+1-i)·cH_(i-1)) = Com(vR; rR), for i in [1, m)
	right := commitmentEquation{name: "Z3", values: rightValues, blind: v.scalars[scalarZeroRightBlind]}
	right.addPoints(pointZeroRightNonce, *one)
	for i := 1; i < m; i++ {
		right.addPoints(pointPartialProducts+i, *multiply(&hadamardPowers[i], v.zeroX))
		right.addPoints(pointPartialProducts+i-1, *multiply(&hadamardPowers[i], &powers[m+1-i]))
	}

	// (Z4) Σ xZ^k·cZ_k = Com(Σ yH^(j+1)·vL_j·vR_j; rZ)
	diagonals := commitmentEquation{name: "Z4", blind: v.scalars[scalarZeroDiagonalBlind]}
	diagonals.values = v.selectFirstEntry(v.totals.starProduct)
	diagonals.addPoints(pointZeroDiagonals, powers...)
	return []commitmentEquation{left, right, diagonals}, nil
}

// checkProductArgument is algorithm 8.26.
func (v verifier) checkProductArgument(ctx context.Context) ([]commitmentEquation, error) {
	factors, prefixes := v.vectors[vectorFactors], v.vectors[vectorPrefixes]

	// (V1) cd + xV·cP = Com(vF; rF)
	opening := commitmentEquation{name: "V1", values: factors, blind: v.scalars[scalarFactorBlind]}
	opening.addPoints(pointFactorNonce, *one)
	opening.addPoints(pointProduct, *v.productX)

	// (V2) cδ + xV·cΔ = Com(xV·vQ_(j+1) - vQ_j·vF_(j+1) for j in [0, n-1); rQ)
	steps := commitmentEquation{name: "V2", values: make([]group.Scalar, len(factors)-1),
		blind: v.scalars[scalarPrefixBlind]}
	steps.addPoints(pointConstantTerms, *one)
	steps.addPoints(pointLinearTerms, *v.productX)
	err := forEachBlock(ctx, len(steps.values), func(start, end int) {
		var next, product group.Scalar
		for j := start; j < end; j++ {
			steps.values[j].Subtract(next.Multiply(v.productX, &prefixes[j+1]), product.Multiply(&prefixes[j], &factors[j+1]))
		}
	})
	if err != nil {
		return nil, err
	}

	// (V3) vQ_0 = vF_0
	if v.totals.firstPrefix.Equal(&v.totals.firstFactor) != 1 {
		return nil, EquationError("V3")
	}

	// (V4) vQ_(n-1) = xV·Π (y·row + x^row - z), for row in [0, m·n)
	if v.totals.lastPrefix.Equal(multiply(v.productX, &v.totals.expectedProduct)) != 1 {
		return nil, EquationError("V4")
	}
	return []commitmentEquation{opening, steps}, nil
}

// checkMultiExponentiationArgument is algorithm 8.16, without the two claims.
func (v verifier) checkMultiExponentiationArgument(context.Context) ([]commitmentEquation, error) {
	powers := listPowers(v.exponentX, 2*m)

	// (M1) cM_m = O
	if !batch.IsIdentity(v.getPoint(pointMasks + m)) {
		return nil, EquationError("M1")
	}

	// (M3) cN + Σ xE^(i+1)·cB_i = Com(vE; rE)
	exponents := commitmentEquation{name: "M3", values: v.vectors[vectorExponents], blind: v.scalars[scalarExponentBlind]}
	exponents.addPoints(pointExponentNonce, *one)
	exponents.addPoints(pointPowers, powers[1:m+1]...)

	// (M4) Σ xE^k·cM_k = Com(β; rM)
	masks := commitmentEquation{name: "M4", values: v.selectFirstEntry(v.scalars[scalarMask]),
		blind: v.scalars[scalarMaskBlind]}
	masks.addPoints(pointMasks, powers...)
	return []commitmentEquation{exponents, masks}, nil
}

// getInputClaim returns (M2) Σ x^row·C_row = E_m.
func (v verifier) getInputClaim(ctx context.Context) (*Claim, error) {
	weights := outerProduct{entryFactors: make([]group.Scalar, v.length)}
	fillPowers(weights.vectorFactors[:], computePower(v.x, v.n), 0)
	err := forEachBlock(ctx, v.length, func(start, end int) {
		fillPowers(weights.entryFactors[start:end], v.x, v.Start+start)
	})
	const diagonal = pointDiagonals + m*ColumnCount
	return &Claim{span: v.span, terms: []outerProduct{weights},
		sum: Ciphertext{v.getPoint(diagonal), v.getPoint(diagonal + 1)}}, err
}

// getOutputClaim returns (M5) Σ xE^(m-1-i)·vE_j·C'_(n·i+j) = Σ xE^k·E_k - (τ·G, β·G + τ·Y).
func (v verifier) getOutputClaim() *Claim {
	powers := listPowers(v.exponentX, 2*m)
	weights := outerProduct{vectorFactors: [m]group.Scalar(powers), entryFactors: v.vectors[vectorExponents]}
	slices.Reverse(weights.vectorFactors[:])

	var diagonals group.Matrix
	diagonals.Load(v.points[pointDiagonals:], ColumnCount)
	sum, randomizer := diagonals.VarTimeSumRows(powers), &v.scalars[scalarRandomizer]
	return &Claim{span: v.span, terms: []outerProduct{weights}, sum: Ciphertext{
		batch.SubtractPoints(sum[0], batch.MultiplyGenerator(randomizer)),
		batch.SubtractPoints(sum[1], new(group.Point).VarTimeDoubleScalarBaseMult(randomizer, v.Key,
			&v.scalars[scalarMask])),
	}}
}
