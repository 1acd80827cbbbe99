package main

import (
	"fmt"
	"slices"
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

// listProductTerms orders the terms by left limb, so that only one left limb is live. The
// multiples of 19 come first, because each right limb is dead once its multiple exists.
func listProductTerms() (terms []term) {
	for left := range limbCount {
		for right := limbCount - 1; right >= 0; right-- {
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

// loadMultiple returns factor times the variable name. one and nineteen name the constants
// that stand for those factors. one is empty if it is exactly 1.
func (g *generator) loadMultiple(name string, factor int, one, nineteen string) string {
	if factor%19 == 0 {
		name = g.defineOnce(name+"x19", "%s.Mul(%s)", name, g.loadConstant(nineteen))
	} else if one != "" {
		name = g.defineOnce(name+"x1", "%s.Mul(%s)", name, g.loadConstant(one))
	}
	if factor%2 == 0 {
		name = g.defineOnce(name+"x2", "%s.Add(%[1]s)", name)
	}
	return name
}

// emitFloatColumns adds each term to sum<column>, which it defines if necessary.
// one and nineteen are as for loadMultiple.
func (g *generator) emitFloatColumns(rightOperand string, terms []term, one, nineteen string) {
	for i, t := range terms {
		left, right := g.loadLimb("a", t.left, true), g.loadMultiple(g.loadLimb(rightOperand, t.right, true), t.factor, one, nineteen)
		// MulAdd overwrites its receiver, which costs a move unless that is its last use.
		if slices.ContainsFunc(terms[i+1:], func(later term) bool { return later.left == t.left }) &&
			!slices.ContainsFunc(terms[i+1:], func(later term) bool { return later.right == t.right && later.factor%t.factor == 0 }) {
			left, right = right, left
		}
		if sum := fmt.Sprint("sum", t.getColumn()); g.isDefined[sum] {
			g.emitLine("%s = %s.MulAdd(%s, %[1]s)", sum, left, right)
		} else {
			g.defineOnce(sum, "%s.Mul(%s)", left, right)
		}
	}
}

// emitConvertedQuotients defines each t<i> as q[i-1] - q[i]*2^51, for a squaring.
func (g *generator) emitConvertedQuotients() {
	g.emitLine("\n// q[i] estimates column i divided by 2^51.")
	g.emitFloatColumns("a", listSquareTerms(), "floatScale", "scaledNineteen")
	g.emitRepeated(limbCount, "q# := sum#.ConvertToInt64()")
	g.emitLine("t0 := q4.Mul(%s).Sub(q0.ShiftAllLeft(limbBits))", g.loadConstant("nineteen"))
	for i := 1; i < limbCount; i++ {
		g.emitLine("t%d := q%d.Sub(q%[1]d.ShiftAllLeft(limbBits))", i, i-1)
	}
}

// emitBiasedQuotients is emitConvertedQuotients for a multiplication.
func (g *generator) emitBiasedQuotients() {
	g.emitLine("\n// n[i] estimates column i divided by 2^61, and q[i] = n[i] * 2^10.")
	for i := 1; i < limbCount; i++ {
		g.defineOnce(fmt.Sprint("sum", i), "k.bias")
	}
	g.emitFloatColumns("b", listProductTerms(), "", "floatNineteen")
	g.emitLine("sum0 = sum0.Add(k.bias)")
	g.emitRepeated(limbCount, "n# := sum#.AsInt64x8().Sub(k.bias.AsInt64x8())")
	g.emitLine("t0 := n4.Mul(k.shiftedNineteen).Sub(n0.ShiftAllLeft(limbBits + quotientShift))")
	for i := 1; i < limbCount; i++ {
		g.emitLine("t%d := n%d.ShiftAllLeft(quotientShift).Sub(n%[1]d.ShiftAllLeft(limbBits + quotientShift))", i, i-1)
	}
}

// emitAVX512Product emits a multiplication or a squaring. adjust, unless it is empty, changes limb t# before
// the carry step. store handles limb # of the result, which is in r.
func (g *generator) emitAVX512Product(signature string, isSquare bool, adjust, store string) {
	g.isDefined = map[string]bool{}
	g.emitLine("\nfunc %s {\nk := avx512Constants", signature)
	rightOperand, terms, emitQuotients := "b", listProductTerms(), g.emitBiasedQuotients
	if isSquare {
		rightOperand, terms, emitQuotients = "a", listSquareTerms(), g.emitConvertedQuotients
	}
	emitQuotients()

	g.emitLine("\n// t[i] = column i - q[i]*2^51 + q[i-1], modulo 2^64.")
	for _, t := range terms {
		left, right := g.loadLimb("a", t.left, false), g.loadMultiple(g.loadLimb(rightOperand, t.right, false), t.factor, "", "nineteen")
		g.emitLine("t%d = t%[1]d.Add(%s.Mul(%s))", t.getColumn(), left, right)
	}

	if adjust != "" {
		g.emitRepeated(limbCount, adjust)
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
	const storeBoth = "asAVX512Limbs(sum)[#] = x.Add(y)\nasAVX512Limbs(difference)[#] = x.Sub(y)"
	g.emitLimbwise("addAndSubtractAVX512(sum, difference, a, b *Element)", declareOperands, loadOperands+storeBoth)
	g.emitLimbwise("addAndSubtractSignedAVX512(sum, difference, a, b *Element, condition Mask)",
		declareOperands+loadMask, loadOperands+"y = int64x8{}.Sub(y).Merge(y, mask)\n"+storeBoth)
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

func formatTranspositionName(count int, isGather bool) string {
	if isGather {
		return fmt.Sprintf("gather%dLimbsAVX512", count)
	}
	return fmt.Sprintf("scatter%dLimbsAVX512", count)
}

func (g *generator) emitAVX512TranspositionCall(count int, isGather bool) {
	g.emitLine("%s(limbs,", formatTranspositionName(count, isGather))
	g.emitRepeated(laneCount, "&records[indices[#]],")
	g.emitLine(")")
}

// emitAVX512Transposition emits a Gather or Scatter for records of count limbs. Their addresses
// are parameters, because the compiler would otherwise recompute one for each cache line.
func (g *generator) emitAVX512Transposition(count int, isGather bool) {
	g.emitLine("\nfunc %s(limbs *[%d]cacheLine,", formatTranspositionName(count, isGather), count)
	g.emitRepeated(laneCount, fmt.Sprintf("stored# *[%d]cacheLine,", (count+laneCount-1)/laneCount))
	g.emitLine(") {")
	defer g.emitLine("}")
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

// emitAVX512PairTransposition emits a function that transposes the first eight limbs of the records of a PairTable.
// store handles limb #, which is in v#. The caller completes the function.
func (g *generator) emitAVX512PairTransposition(signature, source, store string) {
	g.emitLine("\nfunc %s {", signature)
	g.emitRepeated(laneCount, "record# := &t[indices[#]]")
	g.emitLine("limbs := asPairLimbs(pair)")
	g.emitLine("even, odd := avx512Constants.evenPairs, avx512Constants.oddPairs\nvar v0, v1, v2, v3, v4, v5, v6, v7 int64x8")
	g.emitRepeated(laneCount, "v# = "+source)
	for _, distance := range []int{1, 2, 4} {
		g.emitExchanges(distance, 1)
	}
	g.emitRepeated(laneCount, store)
}

// emitAVX512PairGather emits a function that passes each limb of eight records to the statement of getStore.
func (g *generator) emitAVX512PairGather(signature string, getStore func(limb int, value string) string) {
	g.emitAVX512PairTransposition(signature, "*asInt64x8(&record#.head)", "")
	for limb := range laneCount {
		g.emitLine("%s", getStore(limb, fmt.Sprint("v", limb)))
	}
	// v0 gets the tails of the even lanes, and v1 those of the odd ones.
	for parity := range 2 {
		g.emitLine("v%d = v%[1]d.SetLo(joinTails(record%[1]d, record%d)).SetHi(joinTails(record%d, record%d))",
			parity, parity+2, parity+4, parity+6)
	}
	g.emitExchanges(1, laneCount)
	g.emitLine("%s\n%s\n}", getStore(laneCount, "v0"), getStore(laneCount+1, "v1"))
}

func (g *generator) emitAVX512PairFunctions() {
	const parameters = "(t PairTable, pair *Pair, indices *ShortIndices"
	g.emitAVX512PairGather("gatherPairAVX512"+parameters+")", func(limb int, value string) string {
		return fmt.Sprintf("limbs[%d] = %s", limb, value)
	})
	g.emitAVX512PairGather("subtractRecordsAVX512"+parameters+", minuend *Pair, isNegative Mask)", func(limb int, value string) string {
		if limb >= limbCount {
			value = fmt.Sprintf("int64x8{}.Sub(%s).Merge(%[1]s, archsimd.Mask64x8FromBits(uint8(isNegative)))", value)
		}
		return fmt.Sprintf("limbs[%d] = asPairLimbs(minuend)[%[1]d].Sub(%s)", limb, value)
	})
	g.emitAVX512PairTransposition("scatterPairAVX512"+parameters+")", "limbs[#]", "*asInt64x8(&record#.head) = v#")
	g.emitLine("v0, v1 = limbs[8], limbs[9]")
	g.emitExchanges(1, laneCount)
	for lane := range laneCount {
		halves := [...]string{"GetLo", "GetHi"}
		g.emitLine("*asTail(record%d) = v%d.%s().%s()", lane, lane%2, halves[lane/4], halves[lane/2%2])
	}
	g.emitLine("}")
}

func (g *generator) emitAVX512() {
	g.emitLine("import (\n\"simd/archsimd\"\n\"unsafe\"\n)")
	const store = "asAVX512Limbs(z)[#] = r"
	g.emitAVX512Product("multiplyAVX512(z, a, b, aAlias, bAlias *Element)", false, "", store)
	const (
		fusedParameters = "(sum, difference, c, a, b, aAlias, bAlias *Element, isNegative Mask)"
		isNegative      = "archsimd.Mask64x8FromBits(uint8(isNegative))"
	)
	g.emitAVX512Product("addAndSubtractProductAVX512"+fusedParameters, false, "",
		"c# := asAVX512Limbs(c)[#]\nasAVX512Limbs(sum)[#] = c#.Add(r)\n"+
			"asAVX512Limbs(difference)[#] = r.Sub(c#).Merge(c#.Sub(r), "+isNegative+")")
	g.emitAVX512Product("addAndSubtractFromDoubleAVX512"+fusedParameters, false, "",
		"c# := asAVX512Limbs(c)[#]\nc#, r = c#.Add(c#), int64x8{}.Sub(r).Merge(r, "+isNegative+")\n"+
			"asAVX512Limbs(sum)[#] = c#.Add(r)\nasAVX512Limbs(difference)[#] = c#.Sub(r)")
	g.emitAVX512Product("squareAVX512(z, a, aAlias *Element)", true, "", store)
	g.emitAVX512Product("multiplyAndSubtractAVX512(z, a, b, aAlias, bAlias *Element)", false,
		"t# = t#.Sub(asAVX512Limbs(z)[#])", store)
	g.emitAVX512Product("squareAndSubtractAVX512(z, decrease, a, aAlias, b *Element)", true,
		"z# := asAVX512Limbs(z)[#]\nt# = t#.Sub(z#).Sub(z#.Sub(asAVX512Limbs(b)[#]))",
		store+"\nasAVX512Limbs(decrease)[#] = z#.Sub(r)")
	g.emitAVX512LimbwiseFunctions()
	g.emitTranspositions("AVX512", g.emitAVX512TranspositionCall)
	for _, elementCount := range recordElementCounts {
		g.emitAVX512Transposition(elementCount*limbCount, true)
		g.emitAVX512Transposition(elementCount*limbCount, false)
	}
	g.emitAVX512PairFunctions()
}
