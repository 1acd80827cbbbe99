package partition

// Rows numbers the rows of one range in ascending order. A row's number is its position.
// The padding rows of the range have the positions from Count on.
type Rows struct {
	Count        int
	entries      Interval
	vectorLength int
}

// GetRows returns the numbering of the range at index.
func (p Partition) GetRows(index int) Rows {
	return Rows{Count: p.CountRows(index), entries: p.GetEntries(index), vectorLength: GetVectorLength(p.RowCount)}
}

// GetRow returns the row at position.
func (r Rows) GetRow(position int) int {
	length := r.entries.GetLength()
	return position/length*r.vectorLength + r.entries.Start + position%length
}

// FindPosition returns the position of row, which is meaningless unless isOwn is true.
func (r Rows) FindPosition(row int) (position int, isOwn bool) {
	// Rows have 32 bits, and that division is faster.
	vector := int(uint32(row) / uint32(r.vectorLength))
	entry, length := row-vector*r.vectorLength-r.entries.Start, r.entries.GetLength()
	return vector*length + entry, uint(entry) < uint(length)
}

// SumLengths returns the number of rows in intervals.
func SumLengths(intervals []Interval) (count int) {
	for _, interval := range intervals {
		count += interval.GetLength()
	}
	return count
}

// SelectRows returns the rows at the positions [start, end) of the concatenation of intervals.
func SelectRows(intervals []Interval, start, end int) (selected []Interval) {
	for _, interval := range intervals {
		length := interval.GetLength()
		if first, last := max(start, 0), min(end, length); first < last {
			selected = append(selected, Interval{interval.Start + first, interval.Start + last})
		}
		start, end = start-length, end-length
	}
	return selected
}
