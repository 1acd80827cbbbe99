package decrypt

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/msm"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/parallel"
)

// CheckShareSize is the size in bytes of the share of a check row: a segment of one row.
const CheckShareSize = shareRowSize + proofSize

// ErrWrongPlaintexts says that a plaintext file is not the decryption of its slice.
var ErrWrongPlaintexts = errors.New("the plaintexts are not the decryption of the slice")

var plaintextMatrices = parallel.Pool{New: func() any { return new(group.Matrix) }}

// CheckRow is the row Σ r_i (A_i, B_i1 - M_i1, ..., B_i9 - M_i9) of a slice and its
// claimed plaintexts M. The weights r_i are hashed from both, so it decrypts to
// nine identities only if M is right, except with probability 2^-128.
type CheckRow struct {
	claim claim
	sums  []*group.Point
}

// CheckShare is one operator's share of a check row.
type CheckShare struct {
	Operator int
	Data     []byte
}

// claim is the assertion that a slice decrypts to the file with plaintextHash.
type claim struct {
	slice         Slice
	plaintextHash [32]byte
}

func (c claim) newState(domain string) *fiatshamir.State {
	state := c.slice.newState(domain)
	state.AppendBytes(c.plaintextHash[:])
	return state
}

// CreateCheckShare returns the share of the check row of slice and the plaintext
// file with plaintextHash. The caller must have verified the chain that ends in
// list, as for WriteShare. The row is always computed here: a share of a point that
// a peer supplied could decrypt anything.
func (k *KeyShare) CreateCheckShare(ctx context.Context, slice Slice, list *elgamal.Columns, plaintextHash [32]byte) ([]byte, error) {
	if err := slice.checkList(list); err != nil {
		return nil, err
	}
	row, err := claim{slice, plaintextHash}.sumFirstColumn(ctx, list)
	if err != nil {
		return nil, err
	}
	var share bytes.Buffer
	err = k.writeSegments(ctx, row.newLayout(), nil, nil, &share)
	return share.Bytes(), err
}

// ComputeCheckRow returns the check row of slice and plaintexts. The caller checks
// that plaintexts has the content hash plaintextHash and the size of the slice.
func ComputeCheckRow(ctx context.Context, slice Slice, list *elgamal.Columns, plaintexts io.ReaderAt, plaintextHash [32]byte) (*CheckRow, error) {
	if err := slice.checkList(list); err != nil {
		return nil, err
	}
	return claim{slice, plaintextHash}.sumRows(ctx, elgamal.ColumnCount, func(rows *group.Matrix, buffer *batch.Buffer, start, end int) error {
		encodings, err := readPlaintexts(buffer, plaintexts, start-slice.Start, end-slice.Start)
		if err != nil {
			return err
		}
		points := plaintextMatrices.Get().(*group.Matrix)
		defer plaintextMatrices.Put(points)
		if points.Decode(encodings, elgamal.KeyCount) != nil {
			return fmt.Errorf("%w: %w", ErrWrongPlaintexts, ErrInvalidEncoding)
		}
		if err := list.ReadRows(rows, buffer, start, end, 0, elgamal.ColumnCount); err != nil {
			return err
		}
		// (A_i, B_i - M_i)
		rows.SubtractFromColumns(1, points)
		return nil
	})
}

// Encode returns the points of r, for DecodeCheckRow on another machine of the same operator.
func (r *CheckRow) Encode() []byte { return batch.EncodePoints(r.sums...) }

// DecodeCheckRow returns the result of ComputeCheckRow for slice and plaintextHash, given its encoding.
func DecodeCheckRow(slice Slice, plaintextHash [32]byte, encoding []byte) (*CheckRow, error) {
	if len(encoding) != elgamal.RowSize {
		return nil, fmt.Errorf("decrypt: the check row has %d bytes, expected %d", len(encoding), elgamal.RowSize)
	}
	sums, err := batch.DecodePoints(encoding)
	return &CheckRow{claim{slice, plaintextHash}, sums}, err
}

// VerifyCheckRow verifies exactly threshold shares of row by distinct operators,
// and checks that they decrypt it to nine identities. Its verdicts are
// *InvalidShareError and, if every share is valid, ErrWrongPlaintexts.
func (c *Committee) VerifyCheckRow(row *CheckRow, shares []CheckShare) error {
	var segments []Share
	for _, share := range shares {
		segment, err := share.openData()
		if err != nil {
			return err
		}
		segments = append(segments, segment)
	}
	var plaintext bytes.Buffer
	if err := c.combineSegments(context.Background(), row.newLayout(), segments, &plaintext); err != nil {
		return err
	}
	// (D3) Σ r_i (B_ij - M_ij) - Σ_k a_k D_kj = 0 for each j. The identity's encoding is zero.
	if [PlaintextRowSize]byte(plaintext.Bytes()) != [PlaintextRowSize]byte{} {
		return ErrWrongPlaintexts
	}
	return nil
}

// VerifyCheckShare checks one share of a check row. That needs only the first
// column of list, and says nothing about the plaintexts.
func (c *Committee) VerifyCheckShare(ctx context.Context, slice Slice, list *elgamal.Columns, plaintextHash [32]byte, share CheckShare) error {
	if err := slice.checkList(list); err != nil {
		return err
	}
	segments, err := share.openData()
	if err != nil {
		return err
	}
	row, err := claim{slice, plaintextHash}.sumFirstColumn(ctx, list)
	if err != nil {
		return err
	}
	return c.verifySegments(ctx, row.newLayout(), segments)
}

func (s CheckShare) openData() (Share, error) {
	if len(s.Data) != CheckShareSize {
		return Share{}, &InvalidShareError{Operator: s.Operator, Cause: ErrInvalidEncoding}
	}
	return Share{Operator: s.Operator, Data: bytes.NewReader(s.Data)}, nil
}

// sumFirstColumn is sumRows for Σ r_i A_i alone.
func (c claim) sumFirstColumn(ctx context.Context, list *elgamal.Columns) (*CheckRow, error) {
	return c.sumRows(ctx, 1, func(rows *group.Matrix, buffer *batch.Buffer, start, end int) error {
		return list.ReadRows(rows, buffer, start, end, 0, 1)
	})
}

// sumRows returns Σ r_i row_i, in every range. readBlock sets columnCount
// columns, and takes the row indices of the whole list.
func (c claim) sumRows(ctx context.Context, columnCount int, readBlock msm.ColumnReader) (*CheckRow, error) {
	seed := c.newState("petrel/v2/check-row").DeriveSeed("rows")
	var rows []partition.Interval
	for _, interval := range c.slice.newLayout(nil).locateRows() {
		rows = append(rows, partition.Interval{Start: int(interval.Start), End: int(interval.End)})
	}
	sums, err := msm.VarTimeSumRows(ctx, readBlock, rows, columnCount, group.ShortScalarBits, func(weights []group.Scalar, start int) {
		for i := range weights {
			weights[i] = seed.DeriveWeight(start - c.slice.Start + i)
		}
	})
	if err == nil && c.slice.Part != nil {
		sums, err = c.slice.Part.SumPoints(ctx, "check-row", sums)
	}
	if err != nil {
		return nil, err
	}
	return &CheckRow{c, sums}, nil
}

// newLayout returns r as a list of one row.
func (r *CheckRow) newLayout() *layout {
	return &layout{
		end: 1, segmentRowCount: 1,
		newState: func(_, _ int) *fiatshamir.State { return r.claim.newState("petrel/v2/proof/check-share") },
		readRows: func(rows *group.Matrix, _ *batch.Buffer, _, _, columnCount int) error {
			rows.SetPoints(r.sums[:columnCount], columnCount)
			return nil
		},
	}
}
