package group

import (
	"fmt"

	"petrel.example/petrel/internal/crypto/field"
	"petrel.example/petrel/internal/platform/parallel"
)

// maxBatchPointCount bounds the points that an Accumulator buffers, at 120 bytes each.
const maxBatchPointCount = 10 << 13

// Accumulator computes one multi-scalar multiplication for each column of a list
// that arrives in blocks, with one scalar per row. It is not safe for concurrent
// use: give each goroutine its own, and add their sums.
//
// The scalars index memory but, unless IsPublic is set, select no branch: use it
// for public values and single-use secrets, never for keys.
type Accumulator struct {
	// IsPublic permits branches on the scalars and leaves the buffered points
	// unwiped, which saves a few percent.
	IsPublic bool

	columnCount, scalarBits int
	// packCapacity is the number of packs of each column in a full batch.
	packCapacity int
	// batch comes from acquireBatch, and is nil when no row is buffered.
	batch *batch
	// sums is one row: the sums of all earlier batches.
	sums Matrix
}

// batch buffers rows, because Pippenger's cost per row falls with the row count.
type batch struct {
	// addends holds packCapacity entries for each column. A group of eight columns
	// uses its entries for one row each, and any other column for eight rows each.
	addends      []affineAddend
	packCapacity int
	// scalars has one scalar for each buffered lane, with zero for unused lanes.
	scalars []Scalar

	// A reserved batch also holds the memory for its buckets.
	isReserved bool
	records    field.Table
}

// getAddends returns the entries from those of firstColumn on.
func (b *batch) getAddends(firstColumn int) []affineAddend {
	return b.addends[firstColumn*b.packCapacity:]
}

var batchPool = parallel.Pool{New: func() any { return new(batch) }}

// NewAccumulator returns an accumulator for scalars below 2^scalarBits, with
// scalarBits in [1, FullScalarBits]. expectedRowCount estimates the number of rows
// that this accumulator will receive, and affects only speed and memory.
func NewAccumulator(columnCount, scalarBits, expectedRowCount int) *Accumulator {
	if columnCount < 1 || scalarBits < 1 || scalarBits > FullScalarBits {
		panic(fmt.Sprintf("group: invalid columnCount %d or scalarBits %d", columnCount, scalarBits))
	}
	// The factor of two avoids a small second batch when rows are split unevenly.
	rowCapacity := max(1, min(2*expectedRowCount, maxBatchPointCount/columnCount))
	a := &Accumulator{columnCount: columnCount, scalarBits: scalarBits, packCapacity: countPacks(rowCapacity)}
	a.sums.Reset(1, columnCount)
	return a
}

// VarTimeAdd adds scalars[i] * m[i][j] to sum j, for every row i. It keeps no
// reference to its arguments. A scalar longer than scalarBits causes a panic, in
// this call or a later one.
func (a *Accumulator) VarTimeAdd(m *Matrix, scalars []Scalar) {
	requireEqual("column count", m.columnCount, a.columnCount)
	requireEqual("len(scalars)", len(scalars), m.rowCount)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	m = w.normalizeMatrix(m)
	for row := 0; row < m.rowCount; row += laneCount {
		a.bufferRows(w, m, row, scalars[row:min(row+laneCount, m.rowCount)])
		if len(a.batch.scalars) == a.packCapacity*laneCount {
			a.flushBatch(w)
		}
	}
}

// bufferRows appends up to laneCount rows of the affine matrix m to the batch.
func (a *Accumulator) bufferRows(w *workspace, m *Matrix, firstRow int, scalars []Scalar) {
	if a.batch == nil {
		a.batch = acquireBatch(a.columnCount, a.packCapacity)
		a.batch.packCapacity = a.packCapacity
		resizeBuffer(&a.batch.addends, a.columnCount*a.packCapacity)
		a.batch.scalars = resizeBuffer(&a.batch.scalars, a.packCapacity*laneCount)[:0]
	}
	bufferedCount, groupedCount := len(a.batch.scalars), a.columnCount-a.columnCount%laneCount
	for first := 0; first < groupedCount; first += laneCount {
		w.transposeColumns(a.batch.getAddends(first)[bufferedCount:], m, firstRow, first)
	}
	for column := groupedCount; column < a.columnCount; column++ {
		a.batch.getAddends(column)[bufferedCount/laneCount].setPack(w.getRows(m, firstRow, column))
	}
	var padded [laneCount]Scalar
	copy(padded[:], scalars)
	a.batch.scalars = append(a.batch.scalars, padded[:]...)
}

// getRows returns the pack of eight rows of one column. Lanes past the last row
// hold arbitrary points.
func (w *workspace) getRows(m *Matrix, firstRow, column int) *pack {
	offset := column*m.rowCount + firstRow
	if offset%laneCount == 0 {
		return &m.packs[offset/laneCount]
	}
	fillWithIdentity(resizeBuffer(&w.packs, 1))
	copyPoints(w.packs, 0, m.packs, offset, min(laneCount, m.rowCount-firstRow))
	return &w.packs[0]
}

// transposeColumns sets rows[:8] to eight rows of eight columns, one column in each lane.
func (w *workspace) transposeColumns(rows []affineAddend, m *Matrix, firstRow, firstColumn int) {
	w.records.Resize(laneCount*laneCount, affineElementCount)
	for column := range laneCount {
		indices := listSpacedIndices(column, laneCount)
		w.affineOperand.setPack(w.getRows(m, firstRow, firstColumn+column))
		w.records.Scatter(w.affineOperand.asRecord(), &indices)
	}
	for row := range laneCount {
		indices := listSpacedIndices(row*laneCount, 1)
		w.records.Gather(rows[row].asRecord(), &indices)
	}
}

func (a *Accumulator) flushBatch(w *workspace) {
	if a.batch.isReserved {
		w.records, a.batch.records = a.batch.records, w.records
	}
	w.addProducts(&a.sums, a.batch, a.scalarBits, a.IsPublic)
	if a.batch.isReserved {
		w.records.Resize(0, packElementCount)
		w.records, a.batch.records = a.batch.records, w.records
	}
	a.Discard()
}

// flushRows adds the buffered rows, if any, to a.sums.
func (a *Accumulator) flushRows() {
	if a.batch != nil {
		w := acquireWorkspace()
		a.flushBatch(w)
		releaseWorkspace(w)
	}
}

// Discard drops the buffered rows, and wipes them unless IsPublic is set.
func (a *Accumulator) Discard() {
	if a.batch == nil {
		return
	}
	resizeBuffer(&a.batch.scalars, 0)
	if !a.IsPublic {
		clear(a.batch.addends)
	}
	a.batch.addends = a.batch.addends[:0]
	releaseBatch(a.batch)
	a.batch = nil
}

// VarTimeSum returns the sum of each column, and resets the sums to the identity.
// It processes the buffered rows, which can be most of the work, so call it on
// the accumulators of several goroutines in parallel.
func (a *Accumulator) VarTimeSum() []*Point {
	a.flushRows()
	sums := a.sums.GetPoints()
	a.sums.Reset(1, a.columnCount)
	return sums
}

// VarTimeSumRows returns, for each column j, the sum of scalars[i] * m[i][j] over
// all rows i. It branches on the scalars.
func (m *Matrix) VarTimeSumRows(scalars []Scalar) []*Point {
	a := NewAccumulator(m.columnCount, max(1, getMaxBitLength(scalars)), m.rowCount)
	a.IsPublic = true
	a.VarTimeAdd(m, scalars)
	return a.VarTimeSum()
}
