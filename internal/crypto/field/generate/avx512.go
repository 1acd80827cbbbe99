package main

import (
	"fmt"
	"strings"
)

// The compiler allocates only 15 vector registers and spills to an unaligned
// stack, so the statements are ordered to keep fewer than 15 values live.

// term is the product factor * a[left] * b[right].
type term struct{ left, right, factor int }

func (t term) getColumn() int { return (t.left + t.right) % limbCount }

func newTerm(left, right, factor int) term {
	if left+right >= limbCount {
		factor *= 19 // 2^255 = 19 mod p.
	}
	return term{left, right, factor}
}

// listProductTerms orders the terms by left limb, so that only one left limb is
// live, and each right limb is dead once its multiple of 19 exists.
func listProductTerms() (terms []term) {
	for left := range limbCount {
		for right := range limbCount {
			terms = append(terms, newTerm(left, right, 1))
		}
	}
	return terms
}

// listSquareTerms orders the terms by right limb, and orients them to need few
// distinct multiples.
func listSquareTerms() (terms []term) {
	for _, pair := range [][2]int{
		{4, 4}, {1, 4}, {2, 4}, {3, 4}, {0, 0}, {4, 0}, {1, 0}, {2, 0}, {3, 0},
		{3, 3}, {2, 3}, {1, 1}, {3, 1}, {2, 1}, {2, 2},
	} {
		factor := 2
		if pair[0] == pair[1] {
			factor = 1
		}
		terms = append(terms, newTerm(pair[0], pair[1], factor))
	}
	return terms
}

func (g *generator) loadLimb(operand string, index int, isFloat bool) string {
	name := fmt.Sprint(operand, index)
	if isFloat {
		return g.defineOnce(name+"Float", "asAVX512Limbs(%s)[%d].ConvertToFloat64()", operand, index)
	}
	return g.defineOnce(name, "asAVX512Limbs(%sAlias)[%d]", operand, index)
}

// loadMultiple returns factor times a limb. A float is also divided by 2^51.
func (g *generator) loadMultiple(operand string, index, factor int, isFloat bool) string {
	name, scaledName := g.loadLimb(operand, index, isFloat), fmt.Sprint(operand, index, "Scaled")
	switch {
	case isFloat && factor%19 == 0:
		name = g.defineOnce(scaledName+"x19", "%s.Mul(scaledNineteen)", name)
	case isFloat:
		name = g.defineOnce(scaledName, "%s.Mul(scale)", name)
	case factor%19 == 0:
		name = g.defineOnce(name+"x19", "%s.Mul(nineteen)", name)
	}
	if factor%2 == 0 {
		name = g.defineOnce(name+"x2", "%s.Add(%[1]s)", name)
	}
	return name
}

// emitAVX512Product emits a multiplication. store handles limb # of the product, which is in r.
func (g *generator) emitAVX512Product(signature, rightOperand string, terms []term, store string) {
	g.isDefined = map[string]bool{}
	g.emitLine("\nfunc %s {\nk := avx512Constants", signature)

	g.emitLine("\n// q[i] estimates column i divided by 2^51.")
	g.emitLine("scale := k.floatScale")
	g.emitLine("scaledNineteen := k.scaledNineteen")
	for _, t := range terms {
		left, right := g.loadLimb("a", t.left, true), g.loadMultiple(rightOperand, t.right, t.factor, true)
		if sum := fmt.Sprint("sum", t.getColumn()); g.isDefined[sum] {
			g.emitLine("%s = %s.MulAdd(%s, %[1]s)", sum, left, right)
		} else {
			g.defineOnce(sum, "%s.Mul(%s)", left, right)
		}
	}
	for i := range limbCount {
		g.emitLine("q%d := sum%[1]d.ConvertToInt64()", i)
	}

	g.emitLine("\n// t[i] = column i - q[i]*2^51 + q[i-1], modulo 2^64.")
	g.emitLine("nineteen := k.nineteen")
	g.emitLine("t0 := q4.Mul(nineteen).Sub(q0.ShiftAllLeft(limbBits))")
	for i := 1; i < limbCount; i++ {
		g.emitLine("t%d := q%d.Sub(q%[1]d.ShiftAllLeft(limbBits))", i, i-1)
	}
	for _, t := range terms {
		left, right := g.loadLimb("a", t.left, false), g.loadMultiple(rightOperand, t.right, t.factor, false)
		g.emitLine("t%d = t%[1]d.Add(%s.Mul(%s))", t.getColumn(), left, right)
	}

	g.emitLine("\n// One carry step gives magnitude 1.")
	g.emitLine("mask := k.limbMask")
	g.emitLine("r := t0.And(mask).Add(t4.ShiftAllRight(limbBits).Mul(nineteen))")
	for i := range limbCount {
		if i > 0 {
			g.emitLine("r = t%d.And(mask).Add(t%d.ShiftAllRight(limbBits))", i, i-1)
		}
		g.emitLine("%s", strings.ReplaceAll(store, "#", fmt.Sprint(i)))
	}
	g.emitLine("}")
}

func (g *generator) emitLimbwise(signature, prologue, body string) {
	g.emitLine("\nfunc %s {%s", signature, prologue)
	g.emitRepeated(limbCount, body)
	g.emitLine("}")
}

func (g *generator) emitAVX512LimbwiseFunctions() {
	const (
		declareOperands = "\nvar x, y int64x8"
		loadOperands    = "x, y = asAVX512Limbs(a)[#], asAVX512Limbs(b)[#]\n"
		loadMask        = "\nmask := archsimd.Mask64x8FromBits(uint8(condition))"
	)
	g.emitLimbwise("addAVX512(z, a, b *Element)", "", "asAVX512Limbs(z)[#] = asAVX512Limbs(a)[#].Add(asAVX512Limbs(b)[#])")
	g.emitLimbwise("subtractAVX512(z, a, b *Element)", "", "asAVX512Limbs(z)[#] = asAVX512Limbs(a)[#].Sub(asAVX512Limbs(b)[#])")
	g.emitLimbwise("addAndSubtractAVX512(sum, difference, a, b *Element)", declareOperands,
		loadOperands+"asAVX512Limbs(sum)[#] = x.Add(y)\nasAVX512Limbs(difference)[#] = x.Sub(y)")
	g.emitLimbwise("selectAVX512(z, a, b *Element, condition Mask)", loadMask,
		"asAVX512Limbs(z)[#] = asAVX512Limbs(a)[#].Merge(asAVX512Limbs(b)[#], mask)")
	g.emitLimbwise("negateIfAVX512(z, a *Element, condition Mask)", loadMask+".ToInt64x8()",
		"asAVX512Limbs(z)[#] = asAVX512Limbs(a)[#].Xor(mask).Sub(mask)")

	g.emitLine("\nfunc permuteAVX512(results, firsts, seconds []Element, sources *Permutation) {")
	g.emitLine("indices := *(*archsimd.Uint64x8)(unsafe.Pointer(sources))")
	g.emitLine("for i := range results {\nz, a, b := &results[i], &firsts[i], &seconds[i]")
	g.emitRepeated(limbCount, "asAVX512Limbs(z)[#] = asAVX512Limbs(a)[#].ConcatPermute(asAVX512Limbs(b)[#], indices)")
	g.emitLine("}\n}")
}

// emitExchanges emits one step of an 8x8 transposition, for the vectors whose index is a multiple of stride.
func (g *generator) emitExchanges(distance, stride int) {
	exchange := "v%d, v%d = v%[1]d.ConcatPermute(v%[2]d, even), v%[1]d.ConcatPermute(v%[2]d, odd)"
	if distance == 1 {
		exchange = "v%d, v%d = v%[1]d.InterleaveLoGrouped(v%[2]d), v%[1]d.InterleaveHiGrouped(v%[2]d)"
	}
	for i := 0; i < laneCount; i += stride {
		if i&distance == 0 {
			g.emitLine(exchange, i, i+distance)
		}
	}
}

// emitAVX512Transposition emits the body of a Gather or Scatter for records of count limbs.
func (g *generator) emitAVX512Transposition(count int, isGather bool) {
	g.emitRepeated(laneCount, "stored# := &records[indices[#]]")
	g.emitLine("even, odd := avx512Constants.evenPairs, avx512Constants.oddPairs\nvar v0, v1, v2, v3, v4, v5, v6, v7 int64x8")
	for line := 0; line*laneCount < count; line++ {
		firstLimb, stride := min(line*laneCount, count-laneCount), 1
		if count-line*laneCount == laneCount/2 {
			firstLimb, stride = line*laneCount, 2
		}
		stored := fmt.Sprintf("*asInt64x8(&stored#[%d])", line)
		emitLimbs := func(template string) {
			for i := 0; i < laneCount; i += stride {
				g.emitLine(template, i, firstLimb+i/stride)
			}
		}
		if isGather {
			g.emitRepeated(laneCount, "v# = "+stored)
			if stride == 1 {
				g.emitExchanges(1, 1)
			}
			for i := 0; stride == 2 && i < laneCount; i += stride {
				g.emitLine("v%d = v%[1]d.InterleaveLoGrouped(v%d)", i, i+1)
			}
			g.emitExchanges(2, stride)
			g.emitExchanges(4, stride)
			emitLimbs("*asInt64x8(&limbs[%[2]d]) = v%[1]d")
			continue
		}
		emitLimbs("v%d = *asInt64x8(&limbs[%d])")
		g.emitExchanges(2, stride)
		if g.emitExchanges(4, stride); stride == 1 {
			g.emitExchanges(1, 1)
		}
		for i := 0; stride == 2 && i < laneCount; i += stride {
			g.emitLine("v%d = v%d.InterleaveHiGrouped(v%[2]d)", i+1, i)
		}
		g.emitRepeated(laneCount, stored+" = v#")
	}
}

func (g *generator) emitAVX512() {
	g.emitLine("import (\n\"simd/archsimd\"\n\"unsafe\"\n)")
	const store = "asAVX512Limbs(z)[#] = r"
	g.emitAVX512Product("multiplyAVX512(z, a, b, aAlias, bAlias *Element)", "b", listProductTerms(), store)
	g.emitAVX512Product("addAndSubtractProductAVX512(sum, difference, c, a, b, aAlias, bAlias *Element)", "b", listProductTerms(),
		"c# := asAVX512Limbs(c)[#]\nasAVX512Limbs(sum)[#] = c#.Add(r)\nasAVX512Limbs(difference)[#] = c#.Sub(r)")
	g.emitAVX512Product("squareAVX512(z, a, aAlias *Element)", "a", listSquareTerms(), store)
	g.emitAVX512LimbwiseFunctions()
	g.emitTranspositions("AVX512", g.emitAVX512Transposition)
}
