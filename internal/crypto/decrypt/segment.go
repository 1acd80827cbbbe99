package decrypt

import (
	"context"
	"fmt"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// Statement identifies the list to decrypt.
type Statement struct {
	NetworkID [32]byte
	Round     uint64
	InputRoot [32]byte
	RowCount  int      // At least 1.
	ListHash  [32]byte // Content hash of the list, checked by the caller.
}

// SegmentRowCount is the number of rows in every segment of a share but the last.
const SegmentRowCount = 1280

// A segment is D_1 to D_9 for each row, and then the proof (T_1, T_2, s).
const (
	shareRowSize    = elgamal.KeyCount * group.PointSize
	noncePointsSize = 2 * group.PointSize
	proofSize       = noncePointsSize + group.ScalarSize
)

// GetShareSize returns the exact size of a share. Callers refuse a file of any other size.
func GetShareSize(rowCount int) int64 {
	return int64(rowCount)*shareRowSize + int64(parallel.CountBlocks(rowCount, SegmentRowCount))*proofSize
}

// segment is the range of rows that a worker processes, with its reusable memory.
type segment struct {
	statement  *Statement
	start, end int

	buffer      batch.Buffer
	firstColumn group.Matrix   // A_i
	rows        group.Matrix   // Ten columns.
	elements    []group.Matrix // D_ij, for each share.
	result      group.Matrix
}

// forEachSegment calls run for each segment on all cores, in ascending order of start.
func forEachSegment(ctx context.Context, statement *Statement, list *elgamal.List, shareCount int, run func(*segment) error) error {
	if err := list.CheckRowCount(statement.RowCount); err != nil {
		return fmt.Errorf("decrypt: %w", err)
	}
	segments := make([]segment, parallel.CountWorkers(statement.RowCount))
	for i := range segments {
		segments[i].statement, segments[i].elements = statement, make([]group.Matrix, shareCount)
	}
	return parallel.ForBlocks(ctx, statement.RowCount, SegmentRowCount, func(worker, start, end int) error {
		segments[worker].start, segments[worker].end = start, end
		return run(&segments[worker])
	})
}

// locateBytes returns the segment's offset in a share, and the size of its elements.
func (s *segment) locateBytes() (offset int64, elementsSize int) {
	return GetShareSize(s.start), (s.end - s.start) * shareRowSize
}

// challenger holds the weights of one segment of one share. Element (i, j) has weight e_i f_j.
type challenger struct {
	state         *fiatshamir.State
	rowWeights    []group.Scalar // e_i
	columnWeights []group.Scalar // f_j
}

func (s *segment) newChallenger(operator int, publicShares []*group.Point, elements []byte) challenger {
	state := fiatshamir.New("petrel/v1/proof/decryption")
	state.AppendBytes(s.statement.NetworkID[:])
	state.AppendUint64(s.statement.Round)
	state.AppendBytes(s.statement.InputRoot[:], s.statement.ListHash[:])
	state.AppendUint64(uint64(s.statement.RowCount), uint64(s.start), uint64(s.end), uint64(operator))
	state.AppendBytes(batch.EncodePoints(publicShares...), elements)
	rowSeed := state.DeriveSeed("rows")
	columnSeed := state.DeriveSeed("columns")
	return challenger{
		state:         state,
		rowWeights:    rowSeed.DeriveWeights(s.end - s.start),
		columnWeights: columnSeed.DeriveWeights(elgamal.KeyCount),
	}
}

// deriveChallenge returns c for the encodings of T_1 and T_2.
func (c challenger) deriveChallenge(noncePoints []byte) *group.Scalar {
	c.state.AppendBytes(noncePoints)
	return c.state.DeriveScalar("challenge")
}
