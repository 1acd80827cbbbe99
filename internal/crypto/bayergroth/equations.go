package bayergroth

import (
	"context"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/generators"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/msm"
	"petrel.example/petrel/internal/crypto/partition"
)

// commitmentEquation states, for the points of a proof and U = Com(1, ..., 1; 0), that
//
//	Σ pointCoefficients[k]·point_k = Com(values; blind) + valueOffset·U.
type commitmentEquation struct {
	name               EquationError
	pointCoefficients  [pointDiagonals]group.Scalar
	values             []group.Scalar // The first entries of the range. The others are zero.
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
func (v verifier) checkEquations(ctx context.Context, equations []commitmentEquation) error {
	seed, err := v.Part.DrawSeed(ctx, v.Step+"/weights")
	if err != nil {
		return err
	}
	isValid, err := v.evaluateCombination(ctx, "all", equations, expandSeed(seed, len(equations)))
	if err != nil || isValid {
		return err
	}
	last := len(equations) - 1
	for i := range last {
		isValid, err := v.evaluateCombination(ctx, string(equations[i].name), equations[i:i+1], []group.Scalar{*one})
		if err != nil {
			return err
		}
		if !isValid {
			return equations[i].name
		}
	}
	return equations[last].name
}

// evaluateCombination reports whether Σ weights[i]·equations[i] holds. name is unique in the proof.
func (v verifier) evaluateCombination(ctx context.Context, name string, equations []commitmentEquation,
	weights []group.Scalar,
) (bool, error) {
	var combined commitmentEquation
	for i := range equations {
		addMultiples(combined.pointCoefficients[:], &weights[i], equations[i].pointCoefficients[:])
		combined.blind.Add(&combined.blind, multiply(&weights[i], &equations[i].blind))
		combined.subtractGeneratorSum(multiply(&weights[i], &equations[i].valueOffset))
	}
	vector, err := generators.GetVector(ctx, v.End)
	if err != nil {
		return false, err
	}
	columns, entries := []msm.ColumnReader{msm.NewMemoryReader(vector)}, []partition.Interval{v.Interval}
	right, err := msm.VarTimeSumColumns(ctx, columns, entries, group.FullScalarBits,
		func(values []group.Scalar, start int) {
			for j := range values {
				values[j] = combined.valueOffset
			}
			for i := range equations {
				addMultiples(values, &weights[i], equations[i].values[min(start-v.Start, len(equations[i].values)):])
			}
		})
	if err == nil {
		right, err = v.Part.SumPoints(ctx, v.Step+"/equation/"+name, right)
	}
	if err != nil {
		return false, err
	}
	var commitments group.Matrix
	commitments.Load(v.points[:pointDiagonals], 1)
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
