package bayergroth

import (
	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
)

// Claim is an equation Σ weight_row·C_row = sum over the rows C of one list. The
// sum runs over the real rows only, which makes every padding row the identity.
type Claim struct {
	span  span
	terms []outerProduct // The weights are the sum of these.
	sum   Ciphertext
}

// outerProduct gives row n·i + j the weight vectorFactors[i]·entryFactors[j-span.Start].
type outerProduct struct {
	vectorFactors [m]group.Scalar
	entryFactors  []group.Scalar
}

// GetWeights sets weights to those of the rows from start on, which lie in the range of the verifier.
func (c *Claim) GetWeights(weights []group.Scalar, start int) {
	clear(weights)
	var product group.Scalar
	for k := range c.terms {
		term := &c.terms[k]
		for offset := range weights {
			i, j := (start+offset)/c.span.n, (start+offset)%c.span.n-c.span.Start
			weights[offset].Add(&weights[offset], product.Multiply(&term.vectorFactors[i], &term.entryFactors[j]))
		}
	}
}

// IsSatisfiedBy reports whether the claim holds, given the weighted sum of the list.
func (c *Claim) IsSatisfiedBy(sum Ciphertext) bool {
	return c.sum[0].Equal(sum[0]) == 1 && c.sum[1].Equal(sum[1]) == 1
}

// MergeClaims returns first + w·second, for two claims on one list and a scalar w that it
// derives from a fresh secret seed. If either is false, the result holds for at most one value of w.
func MergeClaims(first, second *Claim, seed [32]byte) *Claim {
	weight, merged := expandSeed(seed, 1)[0], &Claim{span: first.span}
	for _, term := range second.terms {
		for i := range term.vectorFactors {
			term.vectorFactors[i].Multiply(&term.vectorFactors[i], &weight)
		}
		merged.terms = append(merged.terms, term)
	}
	merged.terms = append(merged.terms, first.terms...)
	for column := range merged.sum {
		merged.sum[column] = batch.AddPoints(first.sum[column], batch.MultiplyPoint(&weight, second.sum[column]))
	}
	return merged
}

// expandSeed returns count uniform scalars.
func expandSeed(seed [32]byte, count int) []group.Scalar {
	state, scalars := fiatshamir.New("petrel/batch-weights"), make([]group.Scalar, count)
	state.AppendBytes(seed[:])
	for i := range scalars {
		scalars[i] = *state.DeriveScalar("weight")
	}
	return scalars
}
