package group

import "petrel.example/petrel/internal/crypto/field"

// MultiplyByKeys uses signed combs. A key k is written as the sum of ±2^i for
// i < 255, whose signs are the bits of (k + 2^255 - 1)/2 modulo the group order.
// Bit (comb*toothCount + tooth)*toothSpacing + offset belongs to a tooth of a comb.
// A row's doublings and comb tables serve all keys, and each key then costs
// combCount*toothSpacing additions and toothSpacing-1 doublings.
const (
	combCount    = 3
	toothCount   = 5
	toothSpacing = 17

	combEntryCount = 1 << (toothCount - 1)
	// offsetPackCount is the number of packs that have one offset in each lane.
	offsetPackCount = (toothSpacing + laneCount - 1) / laneCount
)

// entryLanes holds eight table entries of each of eight rows, with one
// entry in each lane. So a constant-time lookup is a permutation of lanes.
type entryLanes [laneCount]addend

// comb holds the points Q[4] ± Q[3] ± ... ± Q[0] of its teeth Q. Bit i of an entry's index is set if Q[i] is added.
type comb [combEntryCount / laneCount]entryLanes

// entrySelection selects a table entry and its sign for each lane.
type entrySelection struct {
	sources    field.Permutation
	isNegative field.Mask
}

// combSchedule holds selections by comb and offset. Each group of eight keys shares one, with a key in each
// lane. Each remaining key has its own, with an offset in each lane, and so uses only offsetPackCount for a comb.
type combSchedule [combCount][toothSpacing]entrySelection

var combKeyOffset = new(Scalar).Subtract(newPowerOfTwo(combCount*toothCount*toothSpacing), newPowerOfTwo(0))

// MultiplyByKeys sets m[i][j] = keys[j] * points[i][0] in constant time. points has one column and must not be m.
func (m *Matrix) MultiplyByKeys(points *Matrix, keys []Scalar) {
	requireEqual("column count", points.columnCount, 1)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	groupedCount := len(keys) - len(keys)%laneCount
	schedules := resizeBuffer(&w.combSchedules, len(keys)) // Those of a new workspace are zero.
	for j := range keys {
		if j < groupedCount {
			schedules[j-j%laneCount].setKey(&keys[j], func(offset int) (int, int) { return offset, j % laneCount })
		} else {
			schedules[j].setKey(&keys[j], func(offset int) (int, int) { return offset / laneCount, offset % laneCount })
		}
	}

	m.setShapeForCopy(points.rowCount, len(keys), false)
	combs, packs := resizeBuffer(&w.combs, combCount), resizeBuffer(&w.packs, combEntryCount)
	w.records.Resize(combCount*offsetPackCount*laneCount*laneCount, packElementCount)
	for i := range points.packs {
		w.buildCombs(combs, &points.packs[i], packs)
		firstRow, rowCount := i*laneCount, min(laneCount, m.rowCount-i*laneCount)
		for first := 0; first < groupedCount; first += laneCount {
			w.multiplyByEightKeys(packs[:rowCount], combs, &schedules[first])
			for row := range rowCount {
				for lane := range laneCount {
					copyPoints(m.packs, (first+lane)*m.rowCount+firstRow+row, packs[row:], lane, 1)
				}
			}
		}
		for j := groupedCount; j < len(keys); j++ {
			w.multiplyByOneKey(packs[:1], combs, &schedules[j])
			copyPoints(m.packs, j*m.rowCount+firstRow, packs, 0, rowCount)
		}
	}
}

// setKey sets the lane of the selection that locate returns for each offset.
// It never branches on key or indexes memory by it.
func (s *combSchedule) setKey(key *Scalar, locate func(offset int) (index, lane int)) {
	var recoded Scalar
	signs := HalveScalar(&recoded, recoded.Add(key, combKeyOffset)).Bytes()
	defer clear(signs)
	for c := range s {
		for offset := range toothSpacing {
			bits := uint64(0)
			for tooth := range toothCount {
				bit := (c*toothCount+tooth)*toothSpacing + offset
				bits |= uint64(signs[bit/8]>>(bit%8)&1) << tooth
			}
			index, lane := locate(offset)
			s[c][index].setLane(lane, bits, toothCount)
		}
	}
}

// setLane selects for one lane the sum of termCount terms, of which term i is subtracted unless bit i of signs is set.
func (s *entrySelection) setLane(lane int, signs uint64, termCount int) {
	// If the top term is subtracted, negate the entry with all signs flipped.
	flip := signs>>(termCount-1) - 1
	s.sources[lane] = (signs ^ flip) & (1<<(termCount-1) - 1)
	s.isNegative |= field.Mask(flip&1) << lane
}

// buildCombs uses entries as combEntryCount temporaries.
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
				w.addSigned(&entries[index|1<<tooth], &entries[index], &doubledTeeth[tooth], 0)
			}
		}
		for half := range combs[c] {
			w.transposeEntries(&combs[c][half], func(index int) *addend {
				w.operand.setPack(&entries[half*laneCount+index])
				return &w.operand
			})
		}
	}
}

// transposeEntries sets table from its eight entries, each of which has one row
// in each lane. It overwrites the first 64 of w.records.
func (w *workspace) transposeEntries(table *entryLanes, getEntry func(index int) *addend) {
	for index := range laneCount {
		indices := listSpacedIndices(index, laneCount)
		w.records.Scatter(getEntry(index).asRecord(), &indices)
	}
	for row := range table {
		indices := listSpacedIndices(row*laneCount, 1)
		w.records.Gather(table[row].asRecord(), &indices)
	}
}

// lookUpEntries sets w.operand to the entries of one row that selection names, without their signs.
func (w *workspace) lookUpEntries(table *comb, row int, selection *entrySelection) {
	field.Permute(w.operand.asRecord(), table[0][row].asRecord(), table[1][row].asRecord(), &selection.sources)
}

// multiplyByEightKeys sets one of products for each row, with one key in each lane.
func (w *workspace) multiplyByEightKeys(products []pack, combs []comb, schedule *combSchedule) {
	const rowCountPerPass = 2 // Their additions overlap, and their combs fit the L1 cache.
	for first := 0; first < len(products); first += rowCountPerPass {
		w.sumCombEntries(products[first:min(first+rowCountPerPass, len(products))], func(index, c, offset int) field.Mask {
			w.lookUpEntries(&combs[c], first+index, &schedule[c][offset])
			return schedule[c][offset].isNegative
		})
	}
}

// multiplyByOneKey sets the only pack of products, with one row in each lane. It looks up eight
// offsets of a row at once, and transposes those entries through w.records, at public indices.
func (w *workspace) multiplyByOneKey(products []pack, combs []comb, schedule *combSchedule) {
	getRecord := func(c, offset, row int) int { return (c*offsetPackCount*laneCount+offset)*laneCount + row }
	for c := range combs {
		for row := range laneCount {
			for index := range offsetPackCount {
				w.lookUpEntries(&combs[c], row, &schedule[c][index])
				indices := listSpacedIndices(getRecord(c, index*laneCount, row), laneCount)
				w.records.Scatter(w.operand.asRecord(), &indices)
			}
		}
	}
	w.sumCombEntries(products, func(_, c, offset int) field.Mask {
		indices := listSpacedIndices(getRecord(c, offset, 0), 1)
		w.records.Gather(w.operand.asRecord(), &indices)
		return -(schedule[c][offset/laneCount].isNegative >> (offset % laneCount) & 1)
	})
}

// sumCombEntries applies Horner's rule to the offsets. loadEntry sets w.operand
// for the product at index, and returns the lanes in which it is subtracted.
func (w *workspace) sumCombEntries(products []pack, loadEntry func(index, c, offset int) field.Mask) {
	fillWithIdentity(products)
	for offset := toothSpacing - 1; offset >= 0; offset-- {
		for c := range combCount {
			for i := range products {
				w.startAddition(&products[i], &w.operand, loadEntry(i, c, offset))
				if c < combCount-1 || offset == 0 {
					w.storeExtended(&products[i])
				} else {
					w.storeProjective(&products[i])
				}
			}
		}
		for i := 0; offset > 0 && i < len(products); i++ {
			w.doublePack(&products[i], &products[i], 1)
		}
	}
}
