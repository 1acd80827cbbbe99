package decrypt

import (
	"fmt"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/parallel"
)

// Slice identifies the rows [Start, End) of a list to decrypt.
type Slice struct {
	NetworkID  [32]byte
	Round      uint64
	InputRoot  [32]byte
	RowCount   int      // Of the whole list.
	ListHash   [32]byte // Content hash of the list, checked by the caller.
	Start, End int
	// Part, unless it is nil, limits the work to the segments whose first row is in its range. Writers then
	// get only the bytes of those segments, and readers are still indexed by the offsets of whole files.
	Part *partition.Part
}

// GetShareSize returns the exact size of the share of a slice of rowCount rows.
// Callers refuse a file of any other size.
func GetShareSize(rowCount int) int64 {
	return computeShareSize(rowCount, GetSegmentRowCount(rowCount))
}

// GetSegmentRowCount returns the number of rows in every segment but the last of
// a slice of rowCount rows. The segments fill eight cores evenly, in as few passes
// as maxSegmentRowCount permits, and each is a whole number of eight-lane vectors.
func GetSegmentRowCount(rowCount int) int {
	const coreCount, laneCount, minSegmentRowCount = 8, 8, 64
	passCount := max(1, parallel.CountBlocks(rowCount, coreCount*maxSegmentRowCount))
	return max(minSegmentRowCount, laneCount*parallel.CountBlocks(rowCount, passCount*coreCount*laneCount))
}

// newState returns a Fiat-Shamir state that binds every field of s but Part.
func (s Slice) newState(domain string) *fiatshamir.State {
	state := fiatshamir.New(domain)
	state.AppendBytes(s.NetworkID[:])
	state.AppendUint64(s.Round)
	state.AppendBytes(s.InputRoot[:], s.ListHash[:])
	state.AppendUint64(uint64(s.RowCount), uint64(s.Start), uint64(s.End))
	return state
}

// checkList returns an error unless s is a non-empty range of list.
func (s Slice) checkList(list *elgamal.Columns) error {
	if err := list.CheckShape(s.RowCount, elgamal.ColumnCount); err != nil {
		return fmt.Errorf("decrypt: %w", err)
	}
	if s.Start < 0 || s.End <= s.Start || s.End > s.RowCount {
		return fmt.Errorf("decrypt: slice [%d, %d) is not a non-empty range of %d rows", s.Start, s.End, s.RowCount)
	}
	return nil
}

// newLayout returns the layout of a share of s.
func (s Slice) newLayout(list *elgamal.Columns) *layout {
	return &layout{
		start: s.Start, end: s.End, segmentRowCount: GetSegmentRowCount(s.End - s.Start), part: s.Part,
		newState: func(start, end int) *fiatshamir.State {
			rows := s
			rows.Start, rows.End = start, end
			return rows.newState("petrel/v2/proof/decryption")
		},
		readRows: func(rows *group.Matrix, buffer *batch.Buffer, start, end, columnCount int) error {
			return list.ReadRows(rows, buffer, start, end, 0, columnCount)
		},
	}
}
