package bayergroth

import (
	"context"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// multiExponentiationSecrets belongs to the multi-exponentiation argument
// (algorithm 8.15). It shows that E_m = Σ <b_i, C'_i> + τ_m·(G, Y), for the
// vectors b_i in the commitments cB_i.
type multiExponentiationSecrets struct {
	nonce      []group.Scalar
	nonceBlind group.Scalar // Of cN.
	// E_k is diagonal k plus the encryption of β_k·G with randomizer τ_k, and cM_k commits to β_k.
	masks, maskBlinds, randomizers [2 * m]group.Scalar
}

// openExponentNonce returns the opening of cN.
func (p *Prover) openExponentNonce() opening {
	s := &p.multiExponentiation
	s.nonceBlind = batch.DrawScalar()
	return opening{pointExponentNonce, s.nonce, &s.nonceBlind}
}

// commitToMasks writes each cM_k. Diagonal m has no mask.
func (p *Prover) commitToMasks() {
	s := &p.multiExponentiation
	batch.FillRandom(s.masks[:], s.maskBlinds[:], s.randomizers[:])
	s.masks[m].Zero()
	s.maskBlinds[m].Zero()
	p.commitToScalars(pointMasks, s.masks[:], s.maskBlinds[:])
}

// getExponentCoefficients returns entry j of the coefficients of
// exponents(X) = nonce + Σ X^(i+1)·b_i.
func (p *Prover) getExponentCoefficients(j int) (coefficients [m + 1]group.Scalar) {
	coefficients[0] = p.multiExponentiation.nonce[j]
	for i := range m {
		coefficients[i+1] = p.exponents[i][j]
	}
	return coefficients
}

// encryptDiagonals writes E_k = D_k + (τ_k·G, β_k·G + τ_k·Y), where τ_m = -Σ ρ_row·x^row over the input rows.
func (p *Prover) encryptDiagonals(ctx context.Context, witness Witness) error {
	s, vectorFactor := &p.multiExponentiation, computePower(p.x, p.n)
	sum, err := sumBlocks(ctx, p.length, func(start, end int) (sum group.Scalar) {
		// Horner's rule in x^n for the vectors, and in x for the entries.
		for i := m - 1; i >= 0; i-- {
			var entrySum group.Scalar
			for position := min(p.length*i+end, p.rows.Count) - 1; position >= p.length*i+start; position-- {
				entrySum.Multiply(&entrySum, p.x).Add(&entrySum, new(witness.GetRandomizer(position)))
			}
			sum.Multiply(&sum, vectorFactor).Add(&sum, &entrySum)
		}
		return *multiply(&sum, computePower(p.x, p.Start+start))
	})
	if err != nil {
		return err
	}
	s.randomizers[m].Negate(&sum)

	values, err := p.evaluateDiagonalPolynomial(ctx, func(position, column int) *group.CompactPoint {
		if position >= p.rows.Count {
			return group.CompactIdentity
		}
		return witness.GetOutput(position, column)
	})
	if err != nil {
		return err
	}
	defer values.Wipe()
	return parallel.For(ctx, 2*m, func(_, k int) error {
		diagonal := values.VarTimeSumRows(getInterpolationMatrix()[k][:])
		p.writePoints(pointDiagonals+k*ColumnCount,
			batch.AddPoints(diagonal[0], batch.MultiplyGenerator(&s.randomizers[k])),
			batch.AddPoints(diagonal[1], batch.MultiplyGenerator(&s.masks[k]),
				batch.MultiplyPoint(&s.randomizers[k], p.statement.Key)))
		return nil
	})
}

// writeExponentEntry writes entry j of vE = exponents(xE).
func (p *Prover) writeExponentEntry(j int) {
	coefficients := p.getExponentCoefficients(j)
	p.writeEntry(vectorExponents, j, p.exponentX, coefficients[:]...)
}

// writeExponentScalars writes rE, β, rM and τ.
func (p *Prover) writeExponentScalars() {
	s := &p.multiExponentiation
	blinds := [m + 1]group.Scalar{s.nonceBlind}
	copy(blinds[1:], p.powerBlinds[:])
	p.writeScalar(scalarExponentBlind, p.exponentX, blinds[:]...)
	p.writeScalar(scalarMask, p.exponentX, s.masks[:]...)
	p.writeScalar(scalarMaskBlind, p.exponentX, s.maskBlinds[:]...)
	p.writeScalar(scalarRandomizer, p.exponentX, s.randomizers[:]...)
}
