package field

//go:generate go run ./generate

// The frequent operations are called through variables, which lets their methods
// inline. The others branch, so that their arguments do not escape to the heap.
var (
	addLanes                   = selectFunction(addAVX512, addAVX2, addPortable)
	subtractLanes              = selectFunction(subtractAVX512, subtractAVX2, subtractPortable)
	addAndSubtractLanes        = selectFunction(addAndSubtractAVX512, addAndSubtractAVX2, addAndSubtractPortable)
	multiplyLanes              = selectFunction(multiplyAVX512, multiplyAVX2, multiplyPortable)
	addAndSubtractProductLanes = selectFunction(addAndSubtractProductAVX512, addAndSubtractProductAVX2, addAndSubtractProductPortable)
	squareLanes                = selectFunction(squareAVX512, squareAVX2, squarePortable)
	selectLanes                = selectFunction(selectAVX512, selectAVX2, selectPortable)
	negateIfLanes              = selectFunction(negateIfAVX512, negateIfAVX2, negateIfPortable)

	addAndSubtractSignedLanes = selectFunction(
		addAndSubtractSignedAVX512, addAndSubtractSignedAVX2, addAndSubtractSignedPortable)
	addAndSubtractFromDoubleLanes = selectFunction(
		addAndSubtractFromDoubleAVX512, addAndSubtractFromDoubleAVX2, addAndSubtractFromDoublePortable)
	multiplyAndSubtractLanes = selectFunction(multiplyAndSubtractAVX512, multiplyAndSubtractGeneric, multiplyAndSubtractGeneric)
	squareAndSubtractLanes   = selectFunction(squareAndSubtractAVX512, squareAndSubtractAVX2, squareAndSubtractPortable)
	subtractRecordsLanes     = selectFunction(subtractRecordsAVX512, subtractRecordsGeneric, subtractRecordsGeneric)
	gatherPairLanes          = selectFunction(gatherPairAVX512, gatherPairAVX2, gatherPairPortable)
	scatterPairLanes         = selectFunction(scatterPairAVX512, scatterPairAVX2, scatterPairPortable)
)

func selectFunction[Function any](avx512, avx2, portable Function) Function {
	return [...]Function{kernelAVX512: avx512, kernelAVX2: avx2, kernelPortable: portable}[activeKernel]
}

// ClearVectorState zeroes the upper bits of the vector registers. Call it after
// a bulk operation: some CPUs run SSE instructions slowly until then.
func ClearVectorState() {
	if hasVectorKernels && activeKernel != kernelPortable {
		clearVectorState()
	}
}

// SetWords sets z to the low 255 bits of words, which need not be below p.
func (z *Element) SetWords(words *Words) {
	switch {
	case hasVectorKernels && activeKernel == kernelAVX512:
		setWordsAVX512(z, words)
	case hasVectorKernels && activeKernel == kernelAVX2:
		setWordsAVX2(z, words)
	default:
		setWordsPortable(z, words)
	}
}

// GetWords sets words to the canonical value of z, in [0, p).
func (z *Element) GetWords(words *Words) {
	switch {
	case hasVectorKernels && activeKernel == kernelAVX512:
		getWordsAVX512(z, words)
	case hasVectorKernels && activeKernel == kernelAVX2:
		getWordsAVX2(z, words)
	default:
		getWordsPortable(z, words)
	}
}

// IsNegative returns the lanes in which the canonical value of z is odd.
func (z *Element) IsNegative() Mask {
	if hasVectorKernels && activeKernel == kernelAVX512 {
		return isNegativeAVX512(z)
	}
	var words Words
	z.GetWords(&words)
	return words.IsOdd()
}

// Equal returns the lanes in which w and other hold the same integer.
func (w *Words) Equal(other *Words) Mask {
	if hasVectorKernels && activeKernel == kernelAVX512 {
		return compareWordsAVX512(w, other)
	}
	return compareWordsGeneric(w, other)
}

// Add sets z = a + b.
func (z *Element) Add(a, b *Element) { addLanes(z, a, b) }

// Subtract sets z = a - b.
func (z *Element) Subtract(a, b *Element) { subtractLanes(z, a, b) }

// AddAndSubtract sets sum = a + b and difference = a - b. sum must not alias a or b.
func AddAndSubtract(sum, difference, a, b *Element) { addAndSubtractLanes(sum, difference, a, b) }

// Multiply sets z = a * b.
func (z *Element) Multiply(a, b *Element) { multiplyLanes(z, a, b, a, b) }

// The next three functions take a sign s, which is -1 in the lanes of isNegative and 1 in the others.
// They let a point addition negate its operand without a pass over memory.

// AddAndSubtractSigned sets sum = a + s*b and difference = a - s*b. sum must not alias a or b.
func AddAndSubtractSigned(sum, difference, a, b *Element, isNegative Mask) {
	addAndSubtractSignedLanes(sum, difference, a, b, isNegative)
}

// AddAndSubtractProduct sets sum = c + a*b and difference = s * (c - a*b). Neither may alias c.
func AddAndSubtractProduct(sum, difference, c, a, b *Element, isNegative Mask) {
	addAndSubtractProductLanes(sum, difference, c, a, b, a, b, isNegative)
}

// AddAndSubtractFromDouble sets sum = 2c + s*a*b and difference = 2c - s*a*b. Neither may alias c.
func AddAndSubtractFromDouble(sum, difference, c, a, b *Element, isNegative Mask) {
	addAndSubtractFromDoubleLanes(sum, difference, c, a, b, a, b, isNegative)
}

// Square sets z = a * a.
func (z *Element) Square(a *Element) { squareLanes(z, a, a) }

// MultiplyAndSubtract sets z = a*b - z, with magnitude 1. It may overwrite b. No two arguments may alias.
func (z *Element) MultiplyAndSubtract(a, b *Element) { multiplyAndSubtractLanes(z, a, b, a, b) }

func multiplyAndSubtractGeneric(z, a, b, _, _ *Element) {
	b.Multiply(a, b)
	z.Subtract(b, z)
}

// SquareAndSubtract sets z = a*a - z - (z - b), with magnitude 1, and
// decrease to the old z minus the new one. No two arguments may alias.
func (z *Element) SquareAndSubtract(decrease, a, b *Element) {
	squareAndSubtractLanes(z, decrease, a, a, b)
}

// Select sets z to a in the lanes of condition, and to b in the others.
func (z *Element) Select(a, b *Element, condition Mask) { selectLanes(z, a, b, condition) }

// NegateIf sets z to -a in the lanes of condition, and to a in the others.
func (z *Element) NegateIf(a *Element, condition Mask) { negateIfLanes(z, a, condition) }

// CopyLane sets one lane of z to lane sourceLane of source.
func (z *Element) CopyLane(lane int, source *Element, sourceLane int) {
	if hasVectorKernels && activeKernel != kernelPortable {
		copyLaneVector(z, lane, source, sourceLane)
	} else {
		copyLanePortable(z, lane, source, sourceLane)
	}
}

// Permutation holds a source for each lane: an index in [0, 2*LaneCount).
type Permutation [LaneCount]uint64

// Permute sets each lane of z[i] to lane sources[lane] of the concatenation of a[i]
// and b[i]. sources may be secret. The slices have equal lengths, and z must not overlap the others.
func Permute(z, a, b []Element, sources *Permutation) {
	switch {
	case hasVectorKernels && activeKernel == kernelAVX512:
		permuteAVX512(z, a, b, sources)
	case hasVectorKernels && activeKernel == kernelAVX2:
		permuteAVX2(z, a, b, sources)
	default:
		permutePortable(z, a, b, sources)
	}
}

// Gather sets lane i of record to the stored record indices[i].
func (t *Table) Gather(record []Element, indices *Indices) {
	switch {
	case hasVectorKernels && activeKernel == kernelAVX512:
		gatherAVX512(t, record, indices)
	case hasVectorKernels && activeKernel == kernelAVX2:
		gatherAVX2(t, record, indices)
	default:
		gatherPortable(t, record, indices)
	}
}

// Scatter stores lane i of record as record indices[i]. Of equal indices, the
// highest lane is stored.
func (t *Table) Scatter(record []Element, indices *Indices) {
	switch {
	case hasVectorKernels && activeKernel == kernelAVX512:
		scatterAVX512(t, record, indices)
	case hasVectorKernels && activeKernel == kernelAVX2:
		scatterAVX2(t, record, indices)
	default:
		scatterPortable(t, record, indices)
	}
}

// Gather sets lane i of pair to the stored record indices[i].
func (t PairTable) Gather(pair *Pair, indices *ShortIndices) { gatherPairLanes(t, pair, indices) }

// Scatter stores lane i of pair as record indices[i]. Of equal indices, the highest lane is stored.
func (t PairTable) Scatter(pair *Pair, indices *ShortIndices) { scatterPairLanes(t, pair, indices) }

// SubtractRecords sets difference to minuend minus the result of Gather, whose second
// element it first negates in the lanes of isNegative. difference must not alias minuend.
func (t PairTable) SubtractRecords(difference, minuend *Pair, indices *ShortIndices, isNegative Mask) {
	subtractRecordsLanes(t, difference, indices, minuend, isNegative)
}

func subtractRecordsGeneric(t PairTable, difference *Pair, indices *ShortIndices, minuend *Pair, isNegative Mask) {
	t.Gather(difference, indices)
	difference[1].NegateIf(&difference[1], isNegative)
	difference[0].Subtract(&minuend[0], &difference[0])
	difference[1].Subtract(&minuend[1], &difference[1])
}
