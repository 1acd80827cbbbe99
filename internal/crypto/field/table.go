package field

import "slices"

// Table is an array of records. A record is one lane of a fixed number of
// elements, stored contiguously, so that each lane can address its own record.
// Gather and Scatter index memory by their indices.
type Table struct {
	lines          []cacheLine
	linesPerRecord int
}

// Indices holds one record index for each lane.
type Indices [LaneCount]uint32

// Resize makes room for recordCount records of 3 or 4 elements, reusing
// the table's memory. A change of size wipes the records.
func (t *Table) Resize(recordCount, elementCount int) {
	if elementCount != 3 && elementCount != 4 {
		panic("field: elementCount must be 3 or 4")
	}
	t.linesPerRecord = (elementCount*limbCount + LaneCount - 1) / LaneCount
	lineCount := recordCount * t.linesPerRecord
	if lineCount != len(t.lines) {
		clear(t.lines)
	}
	t.lines = slices.Grow(t.lines[:0], lineCount)[:lineCount]
}

// Fill sets every record to the last lane of record.
func (t *Table) Fill(record []Element) {
	t.Scatter(record, &Indices{})
	repeatPrefix(t.lines, t.linesPerRecord)
}

// repeatPrefix fills values with copies of its first period items.
func repeatPrefix[T any](values []T, period int) {
	const maxSourcePeriodCount = 32 // Keeps the source of each copy in the L1 cache.
	for filled := period; filled < len(values); {
		filled += copy(values[filled:], values[:min(filled, maxSourcePeriodCount*period)])
	}
}

func (t *Table) getRecord(index uint32) []cacheLine {
	return t.lines[int(index)*t.linesPerRecord:][:t.linesPerRecord]
}
