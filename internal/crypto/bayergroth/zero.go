package bayergroth

import (
	"context"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
)

// zeroSecrets belongs to the zero argument (algorithm 8.22). With
// u ⋆ v = Σ yH^(j+1)·u_j·v_j, it shows that
//
//	Σ f_i ⋆ xH^i·h_(i-1)  +  (-1, ..., -1) ⋆ Σ xH^i·h_i  =  0,  for i in [1, m).
//
// The left side is the coefficient of X^(m+1) in left(X) ⋆ right(X), where
//
//	left(X)  = leftNonce  + Σ X^i·f_i - X^m·(1, ..., 1),
//	right(X) = rightNonce + X·Σ xH^i·h_i + Σ X^(m+1-i)·xH^i·h_(i-1).
type zeroSecrets struct {
	leftNonce, rightNonce []group.Scalar
	leftBlind, rightBlind group.Scalar          // Of cL and cR.
	diagonalBlinds        [2*m + 1]group.Scalar // Of cZ_k.
	hadamardPowers        []group.Scalar        // xH^i, which is public.
}

// openZeroNonces returns the openings of cL and cR.
func (p *Prover) openZeroNonces() []opening {
	z := &p.zero
	z.leftBlind, z.rightBlind = batch.DrawScalar(), batch.DrawScalar()
	return []opening{{pointZeroLeftNonce, z.leftNonce, &z.leftBlind}, {pointZeroRightNonce, z.rightNonce, &z.rightBlind}}
}

// getRightCoefficients returns the coefficients of right(X), given one entry of
// rightNonce and of each h_i, or the blinds of their commitments.
func (z *zeroSecrets) getRightCoefficients(nonce *group.Scalar, partialProducts *[m]group.Scalar) (right [m + 1]group.Scalar) {
	right[0] = *nonce
	var term group.Scalar
	for i := 1; i < m; i++ {
		right[1].Add(&right[1], term.Multiply(&z.hadamardPowers[i], &partialProducts[i]))
		right[m+1-i].Multiply(&z.hadamardPowers[i], &partialProducts[i-1])
	}
	return right
}

// getZeroCoefficients returns entry j of the coefficients of left(X) and right(X).
func (p *Prover) getZeroCoefficients(j int) (left, right [m + 1]group.Scalar) {
	var partialProducts [m]group.Scalar
	for i := range m {
		left[i], partialProducts[i] = p.hadamard.factors[i][j], p.hadamard.partialProducts[i][j]
	}
	left[0], left[m] = p.zero.leftNonce[j], *minusOne
	return left, p.zero.getRightCoefficients(&p.zero.rightNonce[j], &partialProducts)
}

// commitToZeroDiagonals writes each cZ_k, the commitment to the coefficient of X^k
// in left(X) ⋆ right(X) (algorithm 8.24).
func (p *Prover) commitToZeroDiagonals(ctx context.Context) error {
	p.zero.hadamardPowers = listPowers(p.hadamardX, m)
	partialSums, err := mapBlocks(ctx, p.length, func(start, end int) (sums [2*m + 1]group.Scalar) {
		var term group.Scalar
		weight := computePower(p.hadamardY, p.Start+start)
		for j := start; j < end; j++ {
			weight.Multiply(weight, p.hadamardY)
			left, right := p.getZeroCoefficients(j)
			for i := range left {
				left[i].Multiply(&left[i], weight)
				for k := range right {
					sums[i+k].Add(&sums[i+k], term.Multiply(&left[i], &right[k]))
				}
			}
		}
		return sums
	})
	defer clear(partialSums)
	if err != nil {
		return err
	}
	diagonals := partialSums[0][:]
	for i := 1; i < len(partialSums); i++ {
		for k := range diagonals {
			diagonals[k].Add(&diagonals[k], &partialSums[i][k])
		}
	}
	batch.FillRandom(p.zero.diagonalBlinds[:])
	p.zero.diagonalBlinds[m+1].Zero()
	p.commitToScalars(pointZeroDiagonals, diagonals, p.zero.diagonalBlinds[:])
	return nil
}

// writeZeroEntries writes entry j of vL = left(xZ) and vR = right(xZ).
func (p *Prover) writeZeroEntries(j int) {
	left, right := p.getZeroCoefficients(j)
	p.writeEntry(vectorZeroLeft, j, p.zeroX, left[:]...)
	p.writeEntry(vectorZeroRight, j, p.zeroX, right[:]...)
}

// writeZeroScalars writes rL, rR and rZ, the blinds for vL, vR and vL ⋆ vR.
func (p *Prover) writeZeroScalars() {
	left := [m]group.Scalar{p.zero.leftBlind}
	for i := 1; i < m; i++ {
		left[i] = p.getFactorBlind(i)
	}
	right := p.zero.getRightCoefficients(&p.zero.rightBlind, &p.hadamard.blinds)
	p.writeScalar(scalarZeroLeftBlind, p.zeroX, left[:]...)
	p.writeScalar(scalarZeroRightBlind, p.zeroX, right[:]...)
	p.writeScalar(scalarZeroDiagonalBlind, p.zeroX, p.zero.diagonalBlinds[:]...)
}
