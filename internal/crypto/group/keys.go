package group

import "petrel.example/petrel/internal/crypto/field"

// MultiplyByKeys uses signed combs. A key k is written as the sum of ±2^i for
// i < 256, whose signs are the bits of (k + 2^256 - 1)/2 modulo the group order.
// Bit (comb*toothCount + tooth)*toothSpacing + offset belongs to a tooth of a comb.
// A row's doublings and comb tables serve all keys, and each key then costs
// combCount*toothSpacing additions and toothSpacing-1 doublings.
const (
	combCount    = 8
	toothCount   = 4
	toothSpacing = 8
)

// comb holds, for each of eight rows, the points Q[3] ± Q[2] ± Q[1] ± Q[0] of its four
// teeth Q, one in each lane. Bit i of the lane index is set if Q[i] is added. So a
// constant-time lookup is a permutation of lanes.
type comb [laneCount]addend

// combSelection selects a comb entry and its sign for each lane of a pack of products.
type combSelection struct {
	sources    field.Permutation
	isNegative field.Mask
}

// combSchedule holds the selections of one pack of products, by offset and comb.
type combSchedule [toothSpacing][combCount]combSelection

var combKeyOffset = new(Scalar).Subtract(newPowerOfTwo(256), newPowerOfTwo(0))

// MultiplyByKeys sets m[i][j] = keys[j] * points[i][0] in constant time. points
// has one column and must not be m. Fewer than eight keys take as long as eight.
func (m *Matrix) MultiplyByKeys(points *Matrix, keys []Scalar) {
	requireEqual("column count", points.columnCount, 1)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	// products holds eight rows in row-major order. With at least eight columns,
	// a pack spans at most two rows. The schedules of a new workspace are zero.
	columnCount := max(laneCount, len(keys))
	products, schedules := resizeBuffer(&w.packs, columnCount), resizeBuffer(&w.combSchedules, columnCount)
	for j := range keys {
		var recoded Scalar
		signs := HalveScalar(&recoded, recoded.Add(&keys[j], combKeyOffset)).Bytes()
		for row := range laneCount {
			packIndex, lane := (row*columnCount+j)/laneCount, (row*columnCount+j)%laneCount
			schedules[packIndex].setLane(lane, row-packIndex*laneCount/columnCount, signs)
		}
		clear(signs)
	}

	m.setShapeForCopy(points.rowCount, len(keys), false)
	combs := resizeBuffer(&w.combs, combCount)
	for i := range points.packs {
		w.buildCombs(combs, &points.packs[i], products[:laneCount])
		w.multiplyByCombs(products, combs, schedules)
		for row := range min(laneCount, m.rowCount-i*laneCount) {
			for j := range keys {
				copyPoints(m.packs, j*m.rowCount+i*laneCount+row, products, row*columnCount+j, 1)
			}
		}
	}
}

// setLane assigns a key to one lane, in the first (rowOffset 0) or second row of
// the pack. It never branches on signs or indexes memory by them.
func (s *combSchedule) setLane(lane, rowOffset int, signs []byte) {
	for offset := range s {
		for c := range s[offset] {
			bits := uint64(0)
			for tooth := range toothCount {
				bit := (c*toothCount+tooth)*toothSpacing + offset
				bits |= uint64(signs[bit/8]>>(bit%8)&1) << tooth
			}
			s[offset][c].setLane(lane, rowOffset, bits)
		}
	}
}

// setLane selects for one lane the sum of four terms, of which term i is subtracted unless bit i of signs is set.
func (s *combSelection) setLane(lane, rowOffset int, signs uint64) {
	// If the top term is subtracted, negate the entry with all signs flipped.
	flip := signs>>(toothCount-1) - 1
	s.sources[lane] = uint64(rowOffset*laneCount) + (signs^flip)%laneCount
	s.isNegative |= field.Mask(flip&1) << lane
}

// buildCombs uses entries as eight temporaries.
func (w *workspace) buildCombs(combs []comb, p *pack, entries []pack) {
	resizeBuffer(&w.addends, 2*(toothCount-1))
	teeth, doubledTeeth, power := w.addends[:toothCount-1], w.addends[toothCount-1:], &w.first
	*power = *p
	for c := range combs {
		if c > 0 {
			w.doublePack(power, power, toothSpacing)
		}
		for tooth := range teeth {
			teeth[tooth].setPack(power)
			w.doublePack(power, power, 1)
			doubledTeeth[tooth].setPack(power)
			w.doublePack(power, power, toothSpacing-1)
		}
		entries[0] = *power
		for tooth := range teeth {
			w.addSigned(&entries[0], &entries[0], &teeth[tooth], field.AllLanes)
		}
		for tooth := range teeth {
			for index := range 1 << tooth {
				w.addUnsigned(&entries[index|1<<tooth], &entries[index], &doubledTeeth[tooth])
			}
		}
		w.transposeEntries(&combs[c], func(index int) *addend {
			w.operand.setPack(&entries[index])
			return &w.operand
		})
	}
}

// transposeEntries sets table from its eight entries, each of which has one row in each lane.
func (w *workspace) transposeEntries(table *comb, getEntry func(index int) *addend) {
	w.records.Resize(laneCount*laneCount, packElementCount)
	for index := range laneCount {
		indices := listSpacedIndices(index, laneCount)
		w.records.Scatter(getEntry(index).asRecord(), &indices)
	}
	for row := range table {
		indices := listSpacedIndices(row*laneCount, 1)
		w.records.Gather(table[row].asRecord(), &indices)
	}
}

// multiplyByCombs has the products in its inner loop, so that a comb stays in the L1 cache.
func (w *workspace) multiplyByCombs(products []pack, combs []comb, schedules []combSchedule) {
	fillWithIdentity(products)
	for offset := toothSpacing - 1; offset >= 0; offset-- {
		for c := range combs {
			for i := range products {
				row, selection := i*laneCount/len(products), &schedules[i][offset][c]
				first, second := &combs[c][row], &combs[c][(row+1)%laneCount]
				field.Permute(w.operand.asRecord(), first.asRecord(), second.asRecord(), &selection.sources)
				w.addSigned(&products[i], &products[i], &w.operand, selection.isNegative)
			}
		}
		for i := 0; offset > 0 && i < len(products); i++ {
			w.doublePack(&products[i], &products[i], 1)
		}
	}
}
