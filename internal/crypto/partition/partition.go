// Package partition divides the rows of a round among machines that run the same computation.
//
// The shuffle proof arranges a list in VectorCount vectors of n entries, with row n·i + j as entry j
// of vector i. A range is an interval of j, and so holds one interval of rows in each vector. Every
// range calls the same function with its own Part, and the calls combine their partial results through
// Part.Exchange. One machine uses NewWhole, for which an exchange returns its argument.
package partition

import (
	"sort"

	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/platform/parallel"
)

const (
	// VectorCount is the number of vectors into which a list is split.
	VectorCount = 8
	// minVectorLength is the least n. With n = 2, the single value product argument would have no random δ_j.
	minVectorLength = 3
	// MinRangeRowCount is the least average size of a range, unless there is only one.
	MinRangeRowCount = 10240
	// MaxWeight limits each weight of New. Every range then has at least five entries.
	MaxWeight = 255
)

// GetVectorLength returns n.
func GetVectorLength(rowCount int) int {
	return max(minVectorLength, parallel.CountBlocks(rowCount, VectorCount))
}

// Interval is the rows or entries from Start up to End.
type Interval struct{ Start, End int }

// GetLength returns the number of rows or entries in i.
func (i Interval) GetLength() int { return i.End - i.Start }

// Partition is the ranges of a list.
type Partition struct {
	RowCount int
	// Bounds ascends strictly from 0 to n. Range k has the entries from Bounds[k] up to Bounds[k+1].
	Bounds []int
}

// New divides rowCount rows in proportion to weights, which are from 1 to MaxWeight. A list
// that is too short for all of them uses only the first weights.
func New(rowCount int, weights []int) Partition {
	weights = weights[:min(len(weights), max(1, rowCount/MinRangeRowCount))]
	sums := []int64{0}
	for k, weight := range weights {
		sums = append(sums, sums[k]+int64(weight))
	}
	p := Partition{RowCount: rowCount}
	for _, sum := range sums {
		p.Bounds = append(p.Bounds, int(int64(GetVectorLength(rowCount))*sum/sums[len(weights)]))
	}
	return p
}

// CountRanges returns the number of ranges.
func (p Partition) CountRanges() int { return len(p.Bounds) - 1 }

// GetEntries returns the entries of the range at index.
func (p Partition) GetEntries(index int) Interval {
	return Interval{p.Bounds[index], p.Bounds[index+1]}
}

// ListRows returns the rows of the range at index, in ascending order and without padding.
// No interval is empty, and adjacent ones are merged.
func (p Partition) ListRows(index int) (intervals []Interval) {
	for _, rows := range p.LocateColumns(index, 1, 1) {
		intervals = append(intervals, Interval{int(rows.Start), int(rows.End)})
	}
	return intervals
}

// CountRows returns the number of rows in the range at index, without padding.
func (p Partition) CountRows(index int) int { return int(p.LocateColumns(index, 1, 1).GetSize()) }

// FindOwner returns the index of the range that has row.
func (p Partition) FindOwner(row int) int {
	return sort.SearchInts(p.Bounds, row%GetVectorLength(p.RowCount)+1) - 1
}

// LocateColumns returns the bytes of the range at index in a file of columnCount consecutive
// columns, each with elementSize bytes for each row.
func (p Partition) LocateColumns(index, columnCount, elementSize int) (extents extent.Set) {
	n, entries := GetVectorLength(p.RowCount), p.GetEntries(index)
	for column := range columnCount {
		locateRow := func(row int) int64 {
			return (int64(column)*int64(p.RowCount) + int64(min(row, p.RowCount))) * int64(elementSize)
		}
		for i := range VectorCount {
			extents = extents.Add(extent.Extent{Start: locateRow(n*i + entries.Start), End: locateRow(n*i + entries.End)})
		}
	}
	return extents
}
