package bayergroth

import (
	"context"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
)

// productSecrets belongs to the single value product argument (algorithm 8.25). It
// shows that the entries of g = h_(m-1) have a given product, through the relation
// q_(j+1) = q_j·g_(j+1) between their prefix products.
type productSecrets struct {
	prefixes                 []group.Scalar // q
	factorNonce, prefixNonce []group.Scalar // d and δ
	// terms holds the values of cδ, and later those of cΔ. Its last entry is zero.
	terms                                  []group.Scalar
	nonceBlind, constantBlind, linearBlind group.Scalar // Of cd, cδ and cΔ.
}

// openProductNonces returns the openings of cd = Com(d) and cδ = Com(-δ_j·d_(j+1)).
func (p *Prover) openProductNonces(ctx context.Context) ([]opening, error) {
	s := &p.product
	s.nonceBlind, s.constantBlind = batch.DrawScalar(), batch.DrawScalar()
	s.prefixNonce[0] = s.factorNonce[0]
	s.prefixNonce[p.n-1].Zero()
	err := forEachRange(ctx, p.n-1, func(start, end int) {
		for j := start; j < end; j++ {
			s.terms[j].Negate(s.terms[j].Multiply(&s.prefixNonce[j], &s.factorNonce[j+1]))
		}
	})
	return []opening{{pointFactorNonce, s.factorNonce, &s.nonceBlind}, {pointConstantTerms, s.terms, &s.constantBlind}}, err
}

// openLinearTerms returns the opening of cΔ = Com(δ_(j+1) - g_(j+1)·δ_j - q_j·d_(j+1)).
func (p *Prover) openLinearTerms(ctx context.Context) (opening, error) {
	s, factors := &p.product, p.hadamard.partialProducts[m-1]
	if err := fillPrefixProducts(ctx, s.prefixes, factors); err != nil {
		return opening{}, err
	}
	err := forEachRange(ctx, p.n-1, func(start, end int) {
		var product group.Scalar
		for j := start; j < end; j++ {
			s.terms[j].Subtract(&s.prefixNonce[j+1], product.Multiply(&factors[j+1], &s.prefixNonce[j]))
			s.terms[j].Subtract(&s.terms[j], product.Multiply(&s.prefixes[j], &s.factorNonce[j+1]))
		}
	})
	s.linearBlind = batch.DrawScalar()
	return opening{pointLinearTerms, s.terms, &s.linearBlind}, err
}

// fillPrefixProducts sets prefixes[j] to the product of factors[:j+1], on all cores.
func fillPrefixProducts(ctx context.Context, prefixes, factors []group.Scalar) error {
	fillRange := func(product *group.Scalar, start, end int) group.Scalar {
		for j := start; j < end; j++ {
			product = prefixes[j].Multiply(product, &factors[j])
		}
		return *product
	}
	products, err := mapRanges(ctx, len(factors), func(start, end int) group.Scalar { return fillRange(one, start, end) })
	defer clear(products)
	if err != nil {
		return err
	}
	// Replace the product of each range by that of all earlier ranges.
	earlier := *one
	for i := range products {
		next := multiply(&earlier, &products[i])
		products[i], earlier = earlier, *next
	}
	return forEachRange(ctx, len(factors), func(start, end int) { fillRange(&products[start/rangeLength], start, end) })
}

// writeProductEntries writes entry j of vF = d + xV·g and vQ = δ + xV·q.
func (p *Prover) writeProductEntries(j int) {
	p.writeEntry(vectorFactors, j, p.productX, p.product.factorNonce[j], p.hadamard.partialProducts[m-1][j])
	p.writeEntry(vectorPrefixes, j, p.productX, p.product.prefixNonce[j], p.product.prefixes[j])
}

// writeProductScalars writes rF and rQ.
func (p *Prover) writeProductScalars() {
	p.writeScalar(scalarFactorBlind, p.productX, p.product.nonceBlind, p.hadamard.blinds[m-1])
	p.writeScalar(scalarPrefixBlind, p.productX, p.product.constantBlind, p.product.linearBlind)
}
