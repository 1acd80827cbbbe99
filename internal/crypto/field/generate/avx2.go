package main

import (
	"fmt"
	"slices"
	"strings"
)

// maxChainWeight is the number of limb products that one accumulator can take.
const maxChainWeight = 3

// maxOffsetTermCount is the number of remainders whose sum stays exact with an offset of 3 units.
const maxOffsetTermCount = 2

// halfCount is the number of vectors in one limb of an element.
const halfCount = 2

// blockSize is the number of lanes in a vector.
const blockSize = laneCount / halfCount

// listColumnTerms returns the terms of one column of the unreduced product.
func listColumnTerms(column int, isSquare bool) (terms []term) {
	for left := max(0, column-limbCount+1); left <= min(column, limbCount-1); left++ {
		switch right := column - left; {
		case !isSquare || left == right:
			terms = append(terms, term{left, right, 1})
		case left < right:
			terms = append(terms, term{left, right, 2})
		}
	}
	return terms
}

// startHalfFunction emits <name>AVX2, which calls <name>HalfAVX2 on both halves of
// elements and ignores aliasCount further parameters. It then opens <name>HalfAVX2.
func (g *generator) startHalfFunction(name string, aliasCount int, elements ...string) {
	g.isDefined = map[string]bool{}
	parameters := strings.Join(elements, ", ")
	g.emitLine("\nfunc %sAVX2(%s%s *Element) {", name, parameters, strings.Repeat(", _", aliasCount))
	g.emitRepeated(2, name+"HalfAVX2(getHalf("+strings.Join(elements, ", #), getHalf(")+", #))")
	g.emitLine("}\n\nfunc %sHalfAVX2(%s *halfLimbs) {\nk := avx2Constants", name, parameters)
}

func (g *generator) loadHalfLimb(index int) string {
	return g.defineOnce(fmt.Sprint("a", index), "a[%d]", 2*index)
}

// hasOneChain reports whether one accumulator takes all products of column.
func hasOneChain(column int) bool {
	return column >= 0 && len(listColumnTerms(column, false)) <= maxChainWeight
}

// emitColumn defines high<column> and low<column>, which are H and L of the column. A high part from
// one chain keeps its offset of 3, and the next column's low part cancels that. Its remainders after
// the first maxOffsetTermCount are then summed in rest<column>.
func (g *generator) emitColumn(column int, isSquare bool) {
	g.emitLine("\n// Column %d.\nh = three", column)
	weight, high, isOffset := 0, "h", hasOneChain(column-1)
	for i, t := range listColumnTerms(column, isSquare) {
		if weight += t.factor; weight > maxChainWeight {
			weight, high = t.factor, "h.Add("+g.defineOnce(fmt.Sprint("chain", column), "h")+")"
			g.emitLine("h = k.minusThree")
		}
		left, right := fmt.Sprintf("a[%d]", 2*t.left), fmt.Sprintf("b[%d]", 2*t.right)
		if isSquare {
			left, right = g.loadHalfLimb(t.left), g.loadHalfLimb(t.right)
		} else {
			right = g.defineOnce(fmt.Sprintf("b%dColumn%d", t.right, column), "%s", right)
		}
		if t.factor == 2 {
			left = g.defineOnce(fmt.Sprint("doubled", t.left), "%s.Add(%[1]s)", left)
		}
		previous, sum := "h", fmt.Sprint("low", column)
		if isOffset && i == 0 {
			previous = g.loadConstant("threeMinusThreeUnits")
		} else if isOffset && i >= maxOffsetTermCount {
			sum = fmt.Sprint("rest", column)
		}
		g.emitLine("previous, h = %s, %s.MulAdd(%s, h)", previous, right, left)
		if remainder := fmt.Sprintf("%s.MulAdd(%s, previous.Sub(h))", right, left); g.isDefined[sum] {
			g.emitLine("%s = %[1]s.Add(%s)", sum, remainder)
		} else {
			g.defineOnce(sum, "%s", remainder)
		}
	}
	if column == 2*limbCount-2 {
		high = "h.Sub(three)" // No column follows.
	}
	g.emitLine("high%d := %s", column, high)
}

// emitCarries stores the limbs that result from the remainders r# and the carries c#.
func (g *generator) emitCarries(result string) {
	for i := 1; i < limbCount; i++ {
		g.emitLine("%s[%d] = c%d.MulAdd(%s, r%d)", result, 2*i, i-1, g.loadConstant("unit"), i)
	}
	g.emitLine("%s[0] = c4.MulAdd(k.nineteenUnits, r0)", result)
}

// emitReduction defines c<i> and r<i> from t<i> and t<i+5>.
func (g *generator) emitReduction(i int, isSquare bool) {
	canOverflow := i == limbCount-1 && !isSquare
	if canOverflow {
		g.emitLine("integerPart := roundToInteger(t4)\nt4 = t4.Sub(integerPart)")
	}
	g.emitLine("c%d := roundToInteger(k.nineteen.MulAdd(t%d, t%[1]d))", i, i+limbCount)
	g.emitLine("r%d := t%[1]d.Sub(t%d.MulAdd(k.minusNineteen, c%[1]d))", i, i+limbCount)
	if canOverflow {
		g.emitLine("c4 = c4.Add(integerPart)")
	}
}

// emitUnreducedLimb defines t<i>, and reduces it once the limb five positions away exists too.
func (g *generator) emitUnreducedLimb(i int, isSquare bool) {
	switch name := fmt.Sprint("t", i); i {
	case 0:
		g.defineOnce(name, "low0.Mul(%s)", g.loadConstant("radix"))
	case 2*limbCount - 1:
		g.defineOnce(name, "high%d", i-1)
	default:
		g.defineOnce(name, "low%d.MulAdd(%s, high%d)", i, g.loadConstant("radix"), i-1)
		if g.isDefined[fmt.Sprint("rest", i)] {
			g.emitLine("%s = rest%d.MulAdd(radix, %[1]s)", name, i)
		}
	}
	if g.isDefined[fmt.Sprint("t", (i+limbCount)%(2*limbCount))] {
		g.emitReduction(i%limbCount, isSquare)
	}
}

// emitAVX2Product emits the columns in the order that measured fastest on Zen 3. Other orders take
// up to a third longer, so measure again after any change of the operations (journal/kernel-avx2.md).
func (g *generator) emitAVX2Product(isSquare bool) {
	columns := []int{4, 5, 6, 7, 8, 3, 2, 1, 0}
	if isSquare {
		columns = []int{4, 5, 3, 6, 2, 7, 1, 8, 0}
	}
	g.emitLine("var h, previous float64x4")
	g.loadConstant("three")
	for index, column := range columns {
		g.emitColumn(column, isSquare)
		// t<i> needs the columns i-1 and i.
		if !slices.Contains(columns[index:], column+1) {
			g.emitUnreducedLimb(column+1, isSquare)
		}
		if !slices.Contains(columns[index:], column-1) {
			g.emitUnreducedLimb(column, isSquare)
		}
	}
	g.emitCarries("z")
	g.emitLine("}")
}

// emitAVX2Sums emits the body of a half function. Each of sums is a result, followed by the expression for its limb #.
func (g *generator) emitAVX2Sums(sums ...string) {
	g.loadConstant("unit")
	for pair := range slices.Chunk(sums, 2) {
		g.emitLine("{")
		for i := range limbCount {
			g.emitLine("s%d := %s", i, strings.ReplaceAll(pair[1], "#", fmt.Sprint(halfCount*i)))
		}
		g.emitRepeated(limbCount, "c#, r# := roundToInteger(s#), s#.Sub(roundToInteger(s#))")
		g.emitCarries(pair[0])
		g.emitLine("}")
	}
	g.emitLine("}")
}

// emitAVX2SignedSums is emitAVX2Sums for a whole function, whose expressions may use the sign bits of a Mask.
func (g *generator) emitAVX2SignedSums(name, sum, difference string) {
	g.isDefined = map[string]bool{}
	g.emitLine("\nfunc %sAVX2(sum, difference, a, b *Element, isNegative Mask) {", name)
	g.emitLine("signs0, signs1 := expandSigns(isNegative)")
	g.emitRepeated(halfCount,
		name+"HalfAVX2(getHalf(sum, #), getHalf(difference, #), getHalf(a, #), getHalf(b, #), signs#)")
	g.emitLine("}\n\nfunc %sHalfAVX2(sum, difference, a, b *halfLimbs, signs uint64x4) {\nk := avx2Constants", name)
	g.emitAVX2Sums("sum", sum, "difference", difference)
}

// emitAVX2Transposition emits the body of a Gather or Scatter for records of count limbs.
func (g *generator) emitAVX2Transposition(count int, isGather bool) {
	g.emitLine("var v0, v1, v2, v3 uint64x4\nfor lane := 0; lane < LaneCount; lane += halfLaneCount {")
	g.emitRepeated(blockSize, "stored# := &records[indices[lane+#]][0]")
	g.emitLine("half := (*cacheLine)(unsafe.Pointer(&limbs[0][lane]))")
	for start := 0; start < count; start += blockSize {
		offset := min(start, count-blockSize)
		source, target := fmt.Sprintf("getBlock(half, (%d+#)*LaneCount)", offset), fmt.Sprintf("getBlock(stored#, %d)", start)
		if isGather {
			source, target = target, source
		}
		g.emitAVX2Block(source, target)
	}
	g.emitLine("}")
}

// emitAVX2Block emits a 4x4 transposition. source and target are the addresses of vector #.
func (g *generator) emitAVX2Block(source, target string) {
	g.emitRepeated(blockSize, "v# = *"+source)
	for i := 0; i < blockSize; i += 2 {
		g.emitLine("v%d, v%d = v%[1]d.InterleaveLoGrouped(v%[2]d), v%[1]d.InterleaveHiGrouped(v%[2]d)", i, i+1)
	}
	for i := range 2 {
		g.emitLine("v%d, v%d = joinLowPairs(v%[1]d, v%[2]d), joinHighPairs(v%[1]d, v%[2]d)", i, i+2)
	}
	g.emitRepeated(blockSize, "*"+target+" = v#")
}

// emitAVX2PairTransposition emits Gather or Scatter of a PairTable.
func (g *generator) emitAVX2PairTransposition(name string, isGather bool) {
	g.emitLine("\nfunc %sPairAVX2(t PairTable, pair *Pair, indices *ShortIndices) {", name)
	g.emitLine("var v0, v1, v2, v3 uint64x4")
	g.emitLine("for lane := 0; lane < LaneCount; lane += halfLaneCount {")
	g.emitRepeated(blockSize, "record# := &t[indices[lane+#]]")
	g.emitLine("half := (*cacheLine)(unsafe.Pointer(&pair[0].lines[0][lane]))")
	for start := 0; start < laneCount; start += blockSize {
		source, target := fmt.Sprintf("getBlock(half, (%d+#)*LaneCount)", start), fmt.Sprintf("getBlock(&record#.head, %d)", start)
		if isGather {
			source, target = target, source
		}
		g.emitAVX2Block(source, target)
	}
	const tailLimbs, interleaved = "*getBlock(half, 8*LaneCount), *getBlock(half, 9*LaneCount)", "v0.InterleaveLoGrouped(v1), v0.InterleaveHiGrouped(v1)"
	if isGather {
		g.emitLine("v0, v1 = joinTails(record0, record2).AsUint64x4(), joinTails(record1, record3).AsUint64x4()")
		g.emitLine(tailLimbs + " = " + interleaved)
	} else {
		g.emitLine("v0, v1 = " + tailLimbs + "\nv0, v1 = " + interleaved)
		for lane := range blockSize {
			g.emitLine("*asTail(record%d) = v%d.AsInt64x4().%s()", lane, lane%2, [...]string{"GetLo", "GetHi"}[lane/2])
		}
	}
	g.emitLine("}\n}")
}

func (g *generator) emitAVX2() {
	g.emitLine("import \"unsafe\"")
	g.startHalfFunction("multiply", 2, "z", "a", "b")
	g.emitAVX2Product(false)
	g.startHalfFunction("square", 1, "z", "a")
	g.emitAVX2Product(true)
	const sum, difference, signedB = "a[#].Add(b[#])", "a[#].Sub(b[#])", "(flipSigns(b[#], signs))"
	g.startHalfFunction("add", 0, "z", "a", "b")
	g.emitAVX2Sums("z", sum)
	g.startHalfFunction("subtract", 0, "z", "a", "b")
	g.emitAVX2Sums("z", difference)
	g.startHalfFunction("addAndSubtract", 0, "sum", "difference", "a", "b")
	g.emitAVX2Sums("sum", sum, "difference", difference)
	g.startHalfFunction("subtractFromSquare", 0, "z", "a", "b") // a holds the square, and then the decrease.
	g.emitAVX2Sums("a", "z[#].Add(z[#]).Add(z[#].Sub(b[#].Add(a[#])))", "z", "z[#].Sub(a[#])")
	g.emitAVX2SignedSums("addAndSubtractSigned", "a[#].Add"+signedB, "a[#].Sub"+signedB)
	g.emitAVX2SignedSums("doubleAndAddAndSubtract", "a[#].Add(a[#]).Add"+signedB, "a[#].Add(a[#]).Sub"+signedB)
	g.emitAVX2SignedSums("addAndSubtractAndNegate", sum, "flipSigns("+difference+", signs)")
	g.emitTranspositions("AVX2", g.emitAVX2Transposition)
	g.emitAVX2PairTransposition("gather", true)
	g.emitAVX2PairTransposition("scatter", false)
}
