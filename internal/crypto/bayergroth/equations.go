package bayergroth

import (
	"context"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/generators"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/msm"
)

// commitmentEquation states, for the points of a proof and U = Com(1, ..., 1; 0), that
//
//	Σ pointCoefficients[k]·point_k = Com(values; blind) + valueOffset·U.
type commitmentEquation struct {
	name               EquationError
	pointCoefficients  [pointDiagonals]group.Scalar
	values             []group.Scalar // At most n.
	blind, valueOffset group.Scalar
}

// addPoints adds multiples of the points from index firstPoint on to the left side.
func (e *commitmentEquation) addPoints(firstPoint int, coefficients ...group.Scalar) {
	for k := range coefficients {
		total := &e.pointCoefficients[firstPoint+k]
		total.Add(total, &coefficients[k])
	}
}

// subtractGeneratorSum subtracts coefficient·U from the left side.
func (e *commitmentEquation) subtractGeneratorSum(coefficient *group.Scalar) {
	e.valueOffset.Add(&e.valueOffset, coefficient)
}

// checkEquations checks a random linear combination of equations. If that fails,
// it returns the name of the first equation that fails alone.
func (p *decodedProof) checkEquations(ctx context.Context, equations []commitmentEquation) error {
	isValid, err := p.evaluateCombination(ctx, equations, batch.DrawScalars(len(equations)))
	if err != nil || isValid {
		return err
	}
	last := len(equations) - 1
	for i := range last {
		if err := p.checkEquations(ctx, equations[i:i+1]); err != nil {
			return err
		}
	}
	return equations[last].name
}

// evaluateCombination reports whether Σ weights[i]·equations[i] holds.
func (p *decodedProof) evaluateCombination(ctx context.Context, equations []commitmentEquation, weights []group.Scalar) (bool, error) {
	var combined commitmentEquation
	for i := range equations {
		addMultiples(combined.pointCoefficients[:], &weights[i], equations[i].pointCoefficients[:])
		combined.blind.Add(&combined.blind, multiply(&weights[i], &equations[i].blind))
		combined.subtractGeneratorSum(multiply(&weights[i], &equations[i].valueOffset))
	}
	vector, err := generators.GetVector(ctx, p.n)
	if err != nil {
		return false, err
	}
	right, err := msm.VarTimeSumColumns(ctx, []msm.ColumnReader{msm.NewMemoryReader(vector)}, p.n, group.FullScalarBits, func(values []group.Scalar, start int) {
		for j := range values {
			values[j] = combined.valueOffset
		}
		for i := range equations {
			addMultiples(values, &weights[i], equations[i].values[min(start, len(equations[i].values)):])
		}
	})
	if err != nil {
		return false, err
	}
	var commitments group.Matrix
	commitments.Load(p.points[:pointDiagonals], 1)
	left := commitments.VarTimeSumRows(combined.pointCoefficients[:])
	return left[0].Equal(batch.AddPoints(right[0], batch.MultiplyPoint(&combined.blind, generators.H))) == 1, nil
}

// addMultiples adds weight·terms[j] to sums[j], for each index j of both.
func addMultiples(sums []group.Scalar, weight *group.Scalar, terms []group.Scalar) {
	var product group.Scalar
	for j := range min(len(sums), len(terms)) {
		sums[j].Add(&sums[j], product.Multiply(weight, &terms[j]))
	}
}
