package group

import (
	"math/big"
	"slices"

	"petrel.example/petrel/internal/crypto/field"
)

// combinationStep adds or subtracts an odd multiple of a term, and then doubles the
// sum doublingCount times.
type combinationStep struct {
	multiple, doublingCount int
	signBit                 uint32
}

// chooseDigitWidth returns the width of the non-adjacent form with the fewest
// additions for a coefficient of bitCount bits, counting those for its odd multiples.
func chooseDigitWidth(bitCount int) int {
	switch {
	case bitCount < 32:
		return 2
	case bitCount < 64:
		return 3
	}
	return 4
}

// planCombination is Horner's rule over the non-adjacent forms of coefficients. At
// width w, about one digit in w+1 is not zero, and it is odd and below 2^(w-1). The
// steps index a table with the first multipleCounts[k] odd multiples of each term k.
func planCombination(coefficients []*big.Int) (steps []combinationStep, multipleCounts []int) {
	tableSize := 0
	for _, coefficient := range coefficients {
		absolute, width := new(big.Int).Abs(coefficient), chooseDigitWidth(coefficient.BitLen())
		for bit, carry := 0, 0; bit < absolute.BitLen() || carry == 1; {
			if int(absolute.Bit(bit)) == carry {
				bit++
				continue
			}
			digit := carry
			for offset := range width {
				digit += int(absolute.Bit(bit+offset)) << offset
			}
			carry = digit >> (width - 1)
			magnitude, signBit := splitDigit(uint32(coefficient.Sign() * (digit - carry<<width)))
			steps = append(steps, combinationStep{multiple: tableSize + int(magnitude)/2, doublingCount: bit, signBit: signBit})
			bit += width
		}
		multipleCounts = append(multipleCounts, 1<<(width-2))
		tableSize += 1 << (width - 2)
	}
	// So far each step counts all doublings after it. Leave it those before the next step.
	slices.SortFunc(steps, func(a, b combinationStep) int { return b.doublingCount - a.doublingCount })
	for i := 1; i < len(steps); i++ {
		steps[i-1].doublingCount -= steps[i].doublingCount
	}
	return steps, multipleCounts
}

// VarTimeCombine sets m to the sum of coefficients[k] * terms[k], for one or more
// terms of equal shape. The coefficients are public signed integers, and the
// time is proportional to their bit length. m may be one of terms.
func (m *Matrix) VarTimeCombine(coefficients []*big.Int, terms []*Matrix) {
	requireEqual("len(coefficients)", len(coefficients), len(terms))
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	steps, multipleCounts := planCombination(coefficients)
	var isAffine []bool // For each multiple.
	for k, term := range terms {
		terms[0].requireSameShape(term)
		for i := range multipleCounts[k] {
			isAffine = append(isAffine, i == 0 && term.isAffine)
		}
	}
	multiples := resizeBuffer(&w.addends, len(isAffine))
	m.setShape(terms[0].rowCount, terms[0].columnCount, false)
	for i := range m.packs {
		unset := multiples
		for k, term := range terms {
			w.setOddMultiples(unset[:multipleCounts[k]], &term.packs[i])
			unset = unset[multipleCounts[k]:]
		}
		sum := &m.packs[i]
		*sum = *identity
		for _, step := range steps {
			if multiple := &multiples[step.multiple]; isAffine[step.multiple] {
				w.startAffineAddition(sum, &sum.z, &multiple.affineAddend, -field.Mask(step.signBit))
			} else {
				w.startAddition(sum, multiple, -field.Mask(step.signBit))
			}
			if step.doublingCount == 0 {
				w.storeExtended(sum)
				continue
			}
			w.storeProjective(sum)
			w.doublePack(sum, sum, step.doublingCount)
		}
	}
}

// setOddMultiples sets multiples[i] = (2i+1) * p.
func (w *workspace) setOddMultiples(multiples []addend, p *pack) {
	multiples[0].setPack(p)
	if len(multiples) > 1 {
		w.doublePack(&w.first, p, 1)
	}
	for i := 1; i < len(multiples); i++ {
		w.addSigned(&w.second, &w.first, &multiples[i-1], 0)
		multiples[i].setPack(&w.second)
	}
}
