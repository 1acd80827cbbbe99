package decrypt

import (
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/extent"
)

// This file divides a slice among the ranges of a pool. A segment belongs to the range of its first row.

// listSegments returns the rows of each segment of l that belongs to its part, in ascending order.
func (l *layout) listSegments() (segments []partition.Interval) {
	for start := l.start; start < l.end; start += l.segmentRowCount {
		if l.part == nil || l.part.FindOwner(start) == l.part.Index {
			segments = append(segments, partition.Interval{Start: start, End: min(start+l.segmentRowCount, l.end)})
		}
	}
	return segments
}

// locateSegments returns the union of the segments of l, given the offset of each row.
func (l *layout) locateSegments(getOffset func(row int) int64) (extents extent.Set) {
	for _, rows := range l.listSegments() {
		extents = extents.Add(extent.Extent{Start: getOffset(rows.Start), End: getOffset(rows.End)})
	}
	return extents
}

// locateRows returns the rows of the segments of l, as indexes in the list.
func (l *layout) locateRows() extent.Set {
	return l.locateSegments(func(row int) int64 { return int64(row) })
}

// LocateShare returns the bytes of a share of s that belong to s.Part.
func (s Slice) LocateShare() extent.Set {
	l := s.newLayout(nil)
	return l.locateSegments(func(row int) int64 { return computeShareSize(row-s.Start, l.segmentRowCount) })
}

// LocatePlaintexts returns the bytes of the plaintext file of s that belong to s.Part.
func (s Slice) LocatePlaintexts() extent.Set {
	return s.newLayout(nil).locateSegments(func(row int) int64 { return int64(row-s.Start) * PlaintextRowSize })
}
