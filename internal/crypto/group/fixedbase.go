package group

import "petrel.example/petrel/internal/crypto/field"

// maxTableWindowWidth limits a base to 32 windows and 528 kB, which fit the L2
// cache. Wider windows lose to cache misses what they save in additions.
const maxTableWindowWidth = 8

// BaseTable holds multiples of fixed bases. It is immutable and safe for concurrent use.
type BaseTable struct {
	layout windowLayout
	// multiples has one record for each base, window and absolute digit:
	// the affineAddend of digit * 2^getFirstBit(window) * base.
	multiples            *field.Table
	firstBase, baseCount int
}

// NewBaseTable builds the table that minimizes the total time for expectedRowCount
// multiplications of each base: from 50 kB per base for one row to 528 kB for many.
func NewBaseTable(bases []*Point, expectedRowCount int) *BaseTable {
	const additionsPerRecord = 4
	layout := chooseWindowLayout(FullScalarBits, maxTableWindowWidth, func(l windowLayout) int {
		return l.count * (additionsPerRecord*l.getMaxDigit(0) + min(expectedRowCount, 1<<20))
	})
	t := &BaseTable{layout: layout, multiples: new(field.Table), baseCount: len(bases)}

	// powers[base*count + window] = 2^getFirstBit(window) * base.
	var current, powers Matrix
	current.SetPoints(bases, 1)
	powers.Reset(layout.count, len(bases))
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	for window := range layout.count {
		for base := range bases {
			copyPoints(powers.packs, base*layout.count+window, current.packs, base, 1)
		}
		for i := range current.packs {
			w.doublePack(&current.packs[i], &current.packs[i], layout.getWidth(window))
		}
	}

	t.multiples.Resize(len(powers.packs)*laneCount*layout.countWindowRecords(), affineElementCount)
	step := max(1, inversionPackCount/layout.getMaxDigit(0))
	for start := 0; start < len(powers.packs); start += step {
		t.storeMultiples(w, powers.packs[start:min(start+step, len(powers.packs))], start*laneCount)
	}
	return t
}

// storeMultiples writes the records of consecutive windows, given their powers.
func (t *BaseTable) storeMultiples(w *workspace, powers []pack, firstWindow int) {
	digitCount := t.layout.countWindowRecords()
	multiples := resizeBuffer(&w.packs, len(powers)*digitCount)
	for i := range powers {
		byDigit := multiples[i*digitCount:][:digitCount]
		byDigit[0] = *identity
		byDigit[1] = powers[i]
		w.operand.setPack(&powers[i])
		for digit := 2; digit < digitCount; digit++ {
			w.addSigned(&byDigit[digit], &byDigit[digit-1], &w.operand, 0)
		}
	}
	w.normalizePacks(multiples, multiples)
	for i := range multiples {
		indices := t.layout.listRecords(firstWindow+i/digitCount*laneCount, i%digitCount)
		w.affineOperand.setPack(&multiples[i])
		t.multiples.Scatter(w.affineOperand.asRecord(), &indices)
	}
}

// Slice returns the table of bases [start, end). It shares t's memory.
func (t *BaseTable) Slice(start, end int) *BaseTable {
	requireRange(start, end, t.baseCount)
	return &BaseTable{t.layout, t.multiples, t.firstBase + start, end - start}
}

// VarTimeMultiplyBases sets m[i][j] = scalars[i] * base j. The scalars index
// memory but select no branch: use it for single-use secrets, never for keys.
func (m *Matrix) VarTimeMultiplyBases(table *BaseTable, scalars []Scalar) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	m.setShape(len(scalars), table.baseCount, false)
	layout := table.layout
	biased, stride := w.biasScalars(layout, scalars), layout.countWindowRecords()
	addends := resizeBuffer(&w.affineAddends, layout.count)
	var readers [FullScalarBits / minWindowWidth]digitReader
	var indices [len(readers)]field.Indices
	var isNegative [len(readers)]field.Mask
	defer clear(indices[:])
	defer clear(isNegative[:])
	for window := range addends {
		readers[window] = layout.newDigitReader(window)
	}
	for i := range m.packs {
		var rows, firstRecords [laneCount]int // Unused lanes use row 0 and base 0.
		for lane := range min(laneCount, m.rowCount*m.columnCount-i*laneCount) {
			base := table.firstBase + (i*laneCount+lane)/m.rowCount
			rows[lane], firstRecords[lane] = (i*laneCount+lane)%m.rowCount, base*layout.count*stride
		}
		for window := range addends {
			reader, signBits := readers[window], uint32(0)
			for lane := laneCount - 1; lane >= 0; lane-- {
				absolute, signBit := reader.readDigit(&biased[rows[lane]])
				indices[window][lane], signBits = uint32(firstRecords[lane]+window*stride)+absolute, 2*signBits+signBit
			}
			isNegative[window] = field.Mask(signBits)
		}
		// Gathering all windows in one loop lets their cache misses overlap.
		for window := range addends {
			table.multiples.Gather(addends[window].asRecord(), &indices[window])
		}
		m.packs[i] = *identity
		for window := range addends {
			w.addAffine(&m.packs[i], &m.packs[i], &addends[window], isNegative[window])
		}
	}
}
