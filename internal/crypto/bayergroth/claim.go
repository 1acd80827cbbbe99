package bayergroth

import (
	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
)

// Claim is an equation Σ weight_row·C_row = sum over the rows C of one list. The
// sum runs over the real rows only, which makes every padding row the identity.
type Claim struct {
	terms []outerProduct // The weights are the sum of these.
	sum   Ciphertext
}

// outerProduct gives row n·i + j the weight vectorFactors[i]·entryFactors[j].
type outerProduct struct {
	vectorFactors [m]group.Scalar
	entryFactors  []group.Scalar
}

// GetWeights sets weights to those of the rows from start on.
func (c *Claim) GetWeights(weights []group.Scalar, start int) {
	clear(weights)
	var product group.Scalar
	for k := range c.terms {
		term, n := &c.terms[k], len(c.terms[k].entryFactors)
		for offset := range weights {
			row := start + offset
			weights[offset].Add(&weights[offset], product.Multiply(&term.vectorFactors[row/n], &term.entryFactors[row%n]))
		}
	}
}

// IsSatisfiedBy reports whether the claim holds, given the weighted sum of the list.
func (c *Claim) IsSatisfiedBy(sum Ciphertext) bool {
	return c.sum[0].Equal(sum[0]) == 1 && c.sum[1].Equal(sum[1]) == 1
}

// MergeClaims returns first + w·second, for two claims on one list and a random
// scalar w. If either is false, the result holds for at most one value of w.
func MergeClaims(first, second *Claim) *Claim {
	weight, merged := batch.DrawScalar(), new(Claim)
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
