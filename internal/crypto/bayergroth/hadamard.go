package bayergroth

import (
	"context"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/msm"
)

// hadamardSecrets belongs to the product and Hadamard arguments (algorithms 8.18
// and 8.20), which show that cP commits to the entrywise product of the f_i.
type hadamardSecrets struct {
	// factors[i] is f_i = y·a_i + b_i - z. Until y is known, it is a_i.
	factors [m][]group.Scalar
	// partialProducts[i] is h_i, the entrywise product of f_0 to f_i.
	partialProducts [m][]group.Scalar
	blinds          [m]group.Scalar // Of cH_i.
	// generatorSum is this range's term of U = Com(1, ..., 1; 0). It is public.
	generatorSum *group.Point
}

// sumGenerators computes U.
func (p *Prover) sumGenerators(ctx context.Context) error {
	ones := slices.Repeat([]group.Scalar{*one}, group.BlockPointCount)
	sums, err := msm.VarTimeAccumulate(ctx, 1, p.length, []msm.Shape{{ColumnCount: 1, ScalarBits: 1, IsPublic: true}},
		func(space *batch.Workspace, accumulators []*group.Accumulator, _, start, end int) error {
			space.Points.Load(p.generators[start:end], 1)
			accumulators[0].VarTimeAdd(&space.Points, ones[:end-start])
			return nil
		})
	if err == nil {
		p.hadamard.generatorSum = sums[0][0]
	}
	return err
}

// getFactorBlind returns the blind of cF_i = y·cA_i + cB_i - z·U, the commitment to f_i.
func (p *Prover) getFactorBlind(i int) group.Scalar {
	return *add(multiply(p.y, &p.permutationBlinds[i]), &p.powerBlinds[i])
}

// commitToProducts writes cP, every cH_i, and cΔ.
func (p *Prover) commitToProducts(ctx context.Context) error {
	h := &p.hadamard
	err := forEachBlock(ctx, p.length, func(start, end int) {
		for j := start; j < end; j++ {
			product := one
			for i := range m {
				factor := &h.factors[i][j]
				factor.Multiply(factor, p.y).Add(factor, &p.exponents[i][j]).Subtract(factor, p.z)
				product = h.partialProducts[i][j].Multiply(product, factor)
			}
		}
	})
	if err != nil {
		return err
	}
	linearTerms, err := p.openLinearTerms(ctx)
	if err != nil {
		return err
	}
	openings := append(listOpenings(pointPartialProducts, &h.partialProducts, &h.blinds)[1:], linearTerms)
	if err := p.commitToVectors(ctx, group.FullScalarBits, openings); err != nil {
		return err
	}

	// cH_0 = cF_0, and cP = cH_(m-1).
	h.blinds[0] = p.getFactorBlind(0)
	p.writePoints(pointPartialProducts, new(group.Point).VarTimeMultiScalarMult(
		[]*group.Scalar{p.y, one, negate(p.z)},
		[]*group.Point{p.getPartialPoint(pointPermutation), p.getPartialPoint(pointPowers), h.generatorSum}))
	p.writePoints(pointProduct, p.getPartialPoint(pointPartialProducts+m-1))
	return nil
}
