package field

import (
	"crypto/subtle"
	"unsafe"

	library "filippo.io/edwards25519/field"
)

type libraryLanes = [LaneCount]library.Element

// This fails to compile unless both views of an Element have the same size.
var _ [unsafe.Sizeof(Element{})]byte = [unsafe.Sizeof(libraryLanes{})]byte{}

// laneWords is libraryLanes for code that only moves or masks its words.
type laneWords = [LaneCount][limbCount]int64

func asLanes(z *Element) *libraryLanes { return (*libraryLanes)(unsafe.Pointer(z)) }

func asLibraryElements(lines []cacheLine) []library.Element {
	count := uintptr(len(lines)) * unsafe.Sizeof(cacheLine{}) / unsafe.Sizeof(library.Element{})
	return unsafe.Slice((*library.Element)(unsafe.Pointer(&lines[0])), count)
}

func setWordsPortable(z *Element, words *Words) {
	var encoding [32]byte
	for lane := range LaneCount {
		words.PutBytes(lane, encoding[:])
		_, _ = asLanes(z)[lane].SetBytes(encoding[:]) // Fails only for a length other than 32.
	}
}

func getWordsPortable(z *Element, words *Words) {
	for lane := range LaneCount {
		words.SetBytes(lane, asLanes(z)[lane].Bytes())
	}
}

func addPortable(z, a, b *Element) {
	for lane := range LaneCount {
		asLanes(z)[lane].Add(&asLanes(a)[lane], &asLanes(b)[lane])
	}
}

func subtractPortable(z, a, b *Element) {
	for lane := range LaneCount {
		asLanes(z)[lane].Subtract(&asLanes(a)[lane], &asLanes(b)[lane])
	}
}

func addAndSubtractPortable(sum, difference, a, b *Element) {
	addPortable(sum, a, b)
	subtractPortable(difference, a, b)
}

func multiplyPortable(z, a, b, _, _ *Element) {
	for lane := range LaneCount {
		asLanes(z)[lane].Multiply(&asLanes(a)[lane], &asLanes(b)[lane])
	}
}

func addAndSubtractSignedPortable(sum, difference, a, b *Element, isNegative Mask) {
	addAndSubtractPortable(sum, difference, a, b)
	for lane := range LaneCount {
		asLanes(sum)[lane].Swap(&asLanes(difference)[lane], int(isNegative>>lane&1))
	}
}

func addAndSubtractProductPortable(sum, difference, c, a, b, _, _ *Element, isNegative Mask) {
	for lane := range LaneCount {
		var product library.Element
		product.Multiply(&asLanes(a)[lane], &asLanes(b)[lane])
		minuend := asLanes(c)[lane]
		asLanes(sum)[lane].Add(&minuend, &product)
		minuend.Swap(&product, int(isNegative>>lane&1))
		asLanes(difference)[lane].Subtract(&minuend, &product)
	}
}

func addAndSubtractFromDoublePortable(sum, difference, c, a, b, _, _ *Element, isNegative Mask) {
	var double Element
	addPortable(&double, c, c)
	multiplyPortable(difference, a, b, a, b)
	addAndSubtractSignedPortable(sum, difference, &double, difference, isNegative)
}

func squarePortable(z, a, _ *Element) {
	for lane := range LaneCount {
		asLanes(z)[lane].Square(&asLanes(a)[lane])
	}
}

func squareAndSubtractPortable(z, decrease, a, _, b *Element) {
	for lane := range LaneCount {
		var result library.Element
		old := &asLanes(z)[lane]
		result.Square(&asLanes(a)[lane]).Add(&result, &asLanes(b)[lane]).Subtract(&result, old).Subtract(&result, old)
		asLanes(decrease)[lane].Subtract(old, &result)
		*old = result
	}
}

func selectPortable(z, a, b *Element, condition Mask) {
	for lane := range LaneCount {
		asLanes(z)[lane].Select(&asLanes(a)[lane], &asLanes(b)[lane], int(condition>>lane&1))
	}
}

func negateIfPortable(z, a *Element, condition Mask) {
	var negated Element
	subtractPortable(&negated, &negated, a)
	selectPortable(z, &negated, a, condition)
}

func copyLanePortable(z *Element, lane int, source *Element, sourceLane int) {
	asLanes(z)[lane] = asLanes(source)[sourceLane]
}

// permutePortable reads every lane of both sources, and masks all but one.
func permutePortable(z, a, b []Element, sources *Permutation) {
	for lane, source := range sources {
		var masks [2][LaneCount]int64
		for i := range 2 * LaneCount {
			masks[i/LaneCount][i%LaneCount] = -int64(subtle.ConstantTimeEq(int32(i), int32(source)))
		}
		for element := range z {
			x, y := (*laneWords)(unsafe.Pointer(&a[element])), (*laneWords)(unsafe.Pointer(&b[element]))
			words, m, n := &(*laneWords)(unsafe.Pointer(&z[element]))[lane], &masks[0], &masks[1]
			for i := range words {
				words[i] = m[0]&x[0][i] | m[1]&x[1][i] | m[2]&x[2][i] | m[3]&x[3][i] |
					m[4]&x[4][i] | m[5]&x[5][i] | m[6]&x[6][i] | m[7]&x[7][i] |
					n[0]&y[0][i] | n[1]&y[1][i] | n[2]&y[2][i] | n[3]&y[3][i] |
					n[4]&y[4][i] | n[5]&y[5][i] | n[6]&y[6][i] | n[7]&y[7][i]
			}
		}
	}
}

func gatherPortable(t *Table, record []Element, indices *Indices) {
	for lane, index := range indices {
		stored := asLibraryElements(t.getRecord(index))
		for i := range record {
			asLanes(&record[i])[lane] = stored[i]
		}
	}
}

func scatterPortable(t *Table, record []Element, indices *Indices) {
	for lane, index := range indices {
		stored := asLibraryElements(t.getRecord(index))
		for i := range record {
			stored[i] = asLanes(&record[i])[lane]
		}
	}
}

func gatherPairPortable(t PairTable, pair *Pair, indices *ShortIndices) {
	words := (*[2]laneWords)(unsafe.Pointer(pair))
	for lane, index := range indices {
		head, tail := &t[index].head, &t[index].tail
		words[0][lane], words[1][lane] = [limbCount]int64(head[:]), [...]int64{head[5], head[6], head[7], tail[0], tail[1]}
	}
}

func scatterPairPortable(t PairTable, pair *Pair, indices *ShortIndices) {
	words := (*[2]laneWords)(unsafe.Pointer(pair))
	for lane, index := range indices {
		x, y := &words[0][lane], &words[1][lane]
		t[index] = pairRecord{cacheLine{x[0], x[1], x[2], x[3], x[4], y[0], y[1], y[2]}, pairTail{y[3], y[4]}}
	}
}
