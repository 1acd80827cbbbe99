package decrypt

import (
	"context"
	"errors"
	"fmt"
	"io"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/parallel"
)

// A share is a sequence of segments, each with its own proof, so that creation,
// transfer and verification overlap. A segment is D_1 to D_9 for each of its
// rows, and then the proof (T_1, T_2, s).
const (
	shareRowSize    = elgamal.KeyCount * group.PointSize
	noncePointsSize = 2 * group.PointSize
	proofSize       = noncePointsSize + group.ScalarSize

	maxSegmentRowCount = 1280
	// blockRowCount is the number of rows that are decoded together. Five shares of them fit the L2 cache.
	blockRowCount = 64
)

func computeShareSize(rowCount, segmentRowCount int) int64 {
	return int64(rowCount)*shareRowSize + int64(parallel.CountBlocks(rowCount, segmentRowCount))*proofSize
}

// layout divides the rows [start, end) of a list into the segments of a share.
type layout struct {
	start, end, segmentRowCount int
	part                        *partition.Part // As in Slice.
	// newState returns the Fiat-Shamir state that identifies the segment [start, end).
	newState func(start, end int) *fiatshamir.State
	// readRows reads the first columnCount columns, which is 1 or all, of the rows [start, end).
	readRows func(rows *group.Matrix, buffer *batch.Buffer, start, end, columnCount int) error
}

// segment is the range of rows that a worker processes, with its reusable memory.
type segment struct {
	layout            *layout
	index, start, end int
	// position is the index among the segments of the layout's part.
	position int

	buffer, output batch.Buffer
	firstColumn    group.Matrix    // A_i
	rows           group.Matrix    // Ten columns.
	terms          []*group.Matrix // D_ij, for each share.
	result         group.Matrix
}

var segmentPool = parallel.Pool{New: func() any { return new(segment) }}

// forEachSegment calls run for each segment on all cores, in ascending order of start.
func (l *layout) forEachSegment(ctx context.Context, run func(*segment) error) error {
	segments := l.listSegments()
	return parallel.For(ctx, len(segments), func(_, position int) error {
		s := segmentPool.Get().(*segment)
		defer func() { s.layout = nil; segmentPool.Put(s) }()
		s.layout, s.position, s.start, s.end = l, position, segments[position].Start, segments[position].End
		s.index = (s.start - l.start) / l.segmentRowCount
		return run(s)
	})
}

// errEarlierSegment is never returned: forEachSegment reports the earlier segment's error.
var errEarlierSegment = errors.New("decrypt: an earlier segment failed")

// writeSegments calls encode for each segment on all cores, and writes the
// results to output in order. It writes nothing from the first failure on.
func (l *layout) writeSegments(ctx context.Context, output io.Writer, encode func(*segment) ([]byte, error)) error {
	// canWrite[i] receives whether all segments before i have been written.
	canWrite := make([]chan bool, len(l.listSegments())+1)
	for i := range canWrite {
		canWrite[i] = make(chan bool, 1)
	}
	canWrite[0] <- true
	// A segment that cancellation skipped would never signal its successor.
	return l.forEachSegment(context.WithoutCancel(ctx), func(s *segment) (err error) {
		defer func() { canWrite[s.position+1] <- err == nil }()
		if err := ctx.Err(); err != nil {
			return err
		}
		data, err := encode(s)
		if err != nil {
			return err
		}
		if !<-canWrite[s.position] {
			return errEarlierSegment
		}
		if _, err := output.Write(data); err != nil {
			return fmt.Errorf("decrypt: write segment %d: %w", s.index, err)
		}
		return nil
	})
}

func (s *segment) readFirstColumn() error {
	return s.layout.readRows(&s.firstColumn, &s.buffer, s.start, s.end, 1)
}

// getOffset returns the segment's offset in a share.
func (s *segment) getOffset() int64 {
	return computeShareSize(s.start-s.layout.start, s.layout.segmentRowCount)
}

// getElementsSize returns the size in bytes of nine points for each row.
func (s *segment) getElementsSize() int { return (s.end - s.start) * shareRowSize }

// getRows returns the rows [start, end) of the list from elements, which has nine points for each row of s.
func (s *segment) getRows(elements []byte, start, end int) []byte {
	return elements[(start-s.start)*shareRowSize : (end-s.start)*shareRowSize]
}

// challenger holds the weights of one segment of one share. Element (i, j) has weight e_i f_j.
type challenger struct {
	state         *fiatshamir.State
	rowWeights    []group.Scalar // e_i
	columnWeights []group.Scalar // f_j
}

func (s *segment) newChallenger(operator int, publicShares []*group.Point, elements []byte) challenger {
	state := s.layout.newState(s.start, s.end)
	state.AppendUint64(uint64(operator))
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
