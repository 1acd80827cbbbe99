package group

import (
	"fmt"

	"petrel.example/petrel/internal/crypto/field"
)

// Matrix is a block of decoded points, of 160 bytes each. The zero value is an
// empty matrix. Every method that sets a matrix resizes it and reuses its memory.
// Concurrent reads are safe. All byte and slice forms are in row-major order.
//
// Any shape works. A multiple of 8 between 512 and 2048 is the most efficient
// row count.
type Matrix struct {
	rowCount, columnCount int
	// packs is in column-major order with no gaps. Lanes past the last point
	// hold arbitrary curve points.
	packs []pack
	// isAffine is true if z = 1 in all packs.
	isAffine bool
}

func countPacks(pointCount int) int { return (pointCount + laneCount - 1) / laneCount }

func (m *Matrix) setShape(rowCount, columnCount int, isAffine bool) {
	m.rowCount, m.columnCount, m.isAffine = rowCount, columnCount, isAffine
	resizeBuffer(&m.packs, countPacks(rowCount*columnCount))
}

func requireEqual(name string, actual, expected int) {
	if actual != expected {
		panic(fmt.Sprintf("group: %s is %d, expected %d", name, actual, expected))
	}
}

func requireRange(start, end, length int) {
	if start < 0 || start > end || end > length {
		panic(fmt.Sprintf("group: range [%d, %d) is outside [0, %d)", start, end, length))
	}
}

func countRows(length, rowLength int) int {
	requireEqual("input length modulo row length", length%rowLength, 0)
	return length / rowLength
}

// listIndices returns the row-major index of the point in each used lane of a pack.
func (m *Matrix) listIndices(packIndex int, buffer *[laneCount]int) []int {
	first := packIndex * laneCount
	row, column := first%m.rowCount, first/m.rowCount
	indices := buffer[:min(laneCount, m.rowCount*m.columnCount-first)]
	for lane := range indices {
		indices[lane] = row*m.columnCount + column
		if row++; row == m.rowCount {
			row, column = 0, column+1
		}
	}
	return indices
}

// copyPoints copies count points. The offsets count points, not packs.
func copyPoints(target []pack, targetOffset int, source []pack, sourceOffset, count int) {
	copied := 0
	if targetOffset%laneCount == 0 && sourceOffset%laneCount == 0 {
		copied = laneCount * copy(target[targetOffset/laneCount:], source[sourceOffset/laneCount:][:count/laneCount])
	}
	for ; copied < count; copied++ {
		to, from := targetOffset+copied, sourceOffset+copied
		target[to/laneCount].copyLane(to%laneCount, &source[from/laneCount], from%laneCount)
	}
}

func fillWithIdentity(packs []pack) {
	for i := range packs {
		packs[i] = *identity
	}
}

// setShapeForCopy is setShape that initializes the lanes past the last point.
func (m *Matrix) setShapeForCopy(rowCount, columnCount int, isAffine bool) {
	m.setShape(rowCount, columnCount, isAffine)
	fillWithIdentity(m.packs[rowCount*columnCount/laneCount:])
}

// Reset sets m to a matrix of identities.
func (m *Matrix) Reset(rowCount, columnCount int) {
	m.setShape(rowCount, columnCount, true)
	fillWithIdentity(m.packs)
}

// Wipe empties m and zeroes its memory, which it keeps for reuse.
func (m *Matrix) Wipe() { m.setShape(0, 0, false) }

// SetColumns sets m to columns [start, end) of source, which must not be m.
func (m *Matrix) SetColumns(source *Matrix, start, end int) {
	requireRange(start, end, source.columnCount)
	m.setShapeForCopy(source.rowCount, end-start, source.isAffine)
	copyPoints(m.packs, 0, source.packs, start*m.rowCount, m.columnCount*m.rowCount)
}

// SetRows sets m to rows [start, end) of source, which has one column and must not be m.
func (m *Matrix) SetRows(source *Matrix, start, end int) {
	requireEqual("column count", source.columnCount, 1)
	requireRange(start, end, source.rowCount)
	m.setShapeForCopy(end-start, 1, source.isAffine)
	copyPoints(m.packs, 0, source.packs, start, end-start)
}

// JoinColumns sets m to the columns of one or more sources, none of which may be m.
func (m *Matrix) JoinColumns(sources ...*Matrix) {
	rowCount, columnCount, isAffine := sources[0].rowCount, 0, true
	for _, source := range sources {
		requireEqual("row count", source.rowCount, rowCount)
		columnCount, isAffine = columnCount+source.columnCount, isAffine && source.isAffine
	}
	m.setShapeForCopy(rowCount, columnCount, isAffine)
	offset := 0
	for _, source := range sources {
		copyPoints(m.packs, offset, source.packs, 0, rowCount*source.columnCount)
		offset += rowCount * source.columnCount
	}
}

func (m *Matrix) requireSameShape(other *Matrix) {
	requireEqual("row count", other.rowCount, m.rowCount)
	requireEqual("column count", other.columnCount, m.columnCount)
}

// Add sets m = a + b, element by element. m may be a or b.
func (m *Matrix) Add(a, b *Matrix) {
	if a.isAffine {
		a, b = b, a
	}
	m.addSigned(a, b, 0)
}

// Subtract sets m = a - b, element by element. m may be a or b.
func (m *Matrix) Subtract(a, b *Matrix) { m.addSigned(a, b, field.AllLanes) }

// SubtractFromColumns subtracts b from the columns of m from firstColumn on.
func (m *Matrix) SubtractFromColumns(firstColumn int, b *Matrix) {
	requireEqual("row count", b.rowCount, m.rowCount)
	requireEqual("column count", firstColumn+b.columnCount, m.columnCount)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	offset, pointCount := firstColumn*m.rowCount, m.rowCount*m.columnCount
	for i := offset / laneCount; i < len(m.packs); i++ {
		start, end := max(i*laneCount, offset), min((i+1)*laneCount, pointCount)
		fillWithIdentity(resizeBuffer(&w.packs, 1))
		copyPoints(w.packs, start%laneCount, b.packs, start-offset, end-start)
		w.addSignedPack(&m.packs[i], &m.packs[i], &w.packs[0], b.isAffine, field.AllLanes)
	}
	m.isAffine = false
}

func (m *Matrix) addSigned(a, b *Matrix, isNegative field.Mask) {
	a.requireSameShape(b)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	isOperandAffine := b.isAffine
	m.setShape(a.rowCount, a.columnCount, false)
	for i := range m.packs {
		w.addSignedPack(&m.packs[i], &a.packs[i], &b.packs[i], isOperandAffine, isNegative)
	}
}

// addSignedPack is addSigned for a pack q, which has z = 1 if isAffine.
func (w *workspace) addSignedPack(r, p, q *pack, isAffine bool, isNegative field.Mask) {
	w.operand.setPack(q)
	if isAffine {
		w.addAffine(r, p, &w.operand.affineAddend, isNegative)
	} else {
		w.addSigned(r, p, &w.operand, isNegative)
	}
}

// Double sets m = 2a. m may be a.
func (m *Matrix) Double(a *Matrix) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	m.setShape(a.rowCount, a.columnCount, false)
	for i := range m.packs {
		w.doublePack(&m.packs[i], &a.packs[i], 1)
	}
}

// normalizeMatrix returns m if it is affine, and otherwise an affine copy in w's memory.
func (w *workspace) normalizeMatrix(m *Matrix) *Matrix {
	if m.isAffine {
		return m
	}
	w.normalized.setShape(m.rowCount, m.columnCount, true)
	for start := 0; start < len(m.packs); start += inversionPackCount {
		w.normalizePacks(w.normalized.packs[start:], m.packs[start:min(start+inversionPackCount, len(m.packs))])
	}
	return &w.normalized
}
