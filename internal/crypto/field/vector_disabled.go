//go:build !(goexperiment.simd && amd64 && !go1.28)

package field

import "golang.org/x/sys/cpu"

const hasVectorKernels = false

var currentPlatform = platform{
	hasAVX512:     cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ,
	hasAVX2AndFMA: cpu.X86.HasAVX2 && cpu.X86.HasFMA,
}

// These functions are never called, and exist so that dispatch.go type-checks.
var (
	clearVectorState func()
	copyLaneVector   func(z *Element, lane int, source *Element, sourceLane int)

	addAndSubtractSignedAVX512, addAndSubtractSignedAVX2 func(sum, difference, a, b *Element, isNegative Mask)
	addAndSubtractProductAVX512, addAndSubtractProductAVX2,
	addAndSubtractFromDoubleAVX512, addAndSubtractFromDoubleAVX2 func(_, _, _, _, _, _, _ *Element, isNegative Mask)

	multiplyAndSubtractAVX512, squareAndSubtractAVX512, squareAndSubtractAVX2 func(_, _, _, _, _ *Element)
	subtractRecordsAVX512                                                     func(t PairTable, difference *Pair, indices *ShortIndices, minuend *Pair, isNegative Mask)
	gatherPairAVX512, gatherPairAVX2, scatterPairAVX512, scatterPairAVX2      func(t PairTable, pair *Pair, indices *ShortIndices)

	isNegativeAVX512   func(z *Element) Mask
	compareWordsAVX512 func(a, b *Words) Mask

	setWordsAVX512, setWordsAVX2, getWordsAVX512, getWordsAVX2 func(z *Element, words *Words)
	addAVX512, addAVX2, subtractAVX512, subtractAVX2           func(z, a, b *Element)
	addAndSubtractAVX512, addAndSubtractAVX2                   func(sum, difference, a, b *Element)
	multiplyAVX512, multiplyAVX2                               func(z, a, b, aAlias, bAlias *Element)
	squareAVX512, squareAVX2                                   func(z, a, aAlias *Element)
	selectAVX512, selectAVX2                                   func(z, a, b *Element, condition Mask)
	negateIfAVX512, negateIfAVX2                               func(z, a *Element, condition Mask)
	permuteAVX512, permuteAVX2                                 func(z, a, b []Element, sources *Permutation)
	gatherAVX512, gatherAVX2, scatterAVX512, scatterAVX2       func(t *Table, record []Element, indices *Indices)
)
