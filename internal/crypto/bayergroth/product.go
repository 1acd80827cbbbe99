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
	// terms holds the values of cδ, and later those of cΔ. Entry n-1 is zero.
	terms                                  []group.Scalar
	nonceBlind, constantBlind, linearBlind group.Scalar // Of cd, cδ and cΔ.
}

// openProductNonces returns the openings of cd = Com(d) and cδ = Com(-δ_j·d_(j+1)).
// The last entry of cδ needs the next range, and stays zero until openLinearTerms.
func (p *Prover) openProductNonces(ctx context.Context) ([]opening, error) {
	s := &p.product
	s.nonceBlind, s.constantBlind = batch.DrawScalar(), batch.DrawScalar()
	if p.isFirst() {
		s.prefixNonce[0] = s.factorNonce[0]
	}
	if p.isLast() {
		s.prefixNonce[p.length-1].Zero()
	}
	err := forEachBlock(ctx, p.length-1, func(start, end int) {
		for j := start; j < end; j++ {
			s.terms[j].Negate(s.terms[j].Multiply(&s.prefixNonce[j], &s.factorNonce[j+1]))
		}
	})
	return []opening{{pointFactorNonce, s.factorNonce, &s.nonceBlind}, {pointConstantTerms, s.terms, &s.constantBlind}}, err
}

// productEntry is d_j, δ_j and g_j.
type productEntry struct{ factorNonce, prefixNonce, factor *group.Scalar }

func (p *Prover) getProductEntry(j int) productEntry {
	return productEntry{&p.product.factorNonce[j], &p.product.prefixNonce[j], &p.hadamard.partialProducts[m-1][j]}
}

// openLinearTerms returns the opening of cΔ = Com(δ_(j+1) - g_(j+1)·δ_j - q_j·d_(j+1)), and completes cδ.
func (p *Prover) openLinearTerms(ctx context.Context) (opening, error) {
	s, factors := &p.product, p.hadamard.partialProducts[m-1]
	fillBlock := func(product *group.Scalar, start, end int) group.Scalar {
		for j := start; j < end; j++ {
			product = s.prefixes[j].Multiply(product, &factors[j])
		}
		return *product
	}
	products, err := mapBlocks(ctx, p.length, func(start, end int) group.Scalar { return fillBlock(one, start, end) })
	defer clear(products)
	if err != nil {
		return opening{}, err
	}
	earlier, next, err := p.exchangeProducts(ctx, multiplyAll(products))
	if err != nil {
		return opening{}, err
	}
	// Replace the product of each block by that of all earlier entries.
	for i := range products {
		products[i], earlier = earlier, *multiply(&earlier, &products[i])
	}
	writeTerm := func(j int, next productEntry) {
		var product group.Scalar
		s.terms[j].Subtract(next.prefixNonce, product.Multiply(next.factor, &s.prefixNonce[j]))
		s.terms[j].Subtract(&s.terms[j], product.Multiply(&s.prefixes[j], next.factorNonce))
	}
	err = forEachBlock(ctx, p.length, func(start, end int) {
		fillBlock(&products[start/blockLength], start, end)
		for j := start; j < min(end, p.length-1); j++ {
			writeTerm(j, p.getProductEntry(j+1))
		}
	})
	if last := p.length - 1; !p.isLast() {
		writeTerm(last, next)
		var generator group.Matrix
		generator.Load(p.generators[last:], 1)
		term := batch.MultiplyPoint(multiply(&s.prefixNonce[last], next.factorNonce), generator.GetPoints()[0])
		p.writePoints(pointConstantTerms, batch.SubtractPoints(p.getPartialPoint(pointConstantTerms), term))
	}
	s.linearBlind = batch.DrawScalar()
	return opening{pointLinearTerms, s.terms, &s.linearBlind}, err
}

// exchangeProducts takes the product of this range's entries of g. It returns that of all earlier
// ranges, and the first entry of the next range, if there is one.
func (p *Prover) exchangeProducts(
	ctx context.Context, product group.Scalar,
) (earlier group.Scalar, next productEntry, err error) {
	part, first := p.statement.Part, p.getProductEntry(0)
	own := []group.Scalar{product, *first.factorNonce, *first.prefixNonce, *first.factor}
	defer clear(own)
	gathered, err := part.GatherScalars(ctx, p.statement.Step+"/products", own...)
	if err != nil {
		return earlier, next, err
	}
	p.gathered = gathered
	earlier = *one
	for _, scalars := range gathered[:part.Index] {
		earlier.Multiply(&earlier, &scalars[0])
	}
	if !p.isLast() {
		scalars := gathered[part.Index+1]
		next = productEntry{&scalars[1], &scalars[2], &scalars[3]}
	}
	return earlier, next, nil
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
