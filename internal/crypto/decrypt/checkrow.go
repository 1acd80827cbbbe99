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
	"petrel.example/petrel/internal/platform/parallel"
)

// CheckShareSize is the size in bytes of the share of a check row: a segment of one row.
const CheckShareSize = shareRowSize + proofSize

// blockRowCount is the number of rows that are decoded together. It is small, so
// that a slice of a few thousand rows fills eight cores.
const blockRowCount = 256

// ErrWrongPlaintexts says that a plaintext file is not the decryption of its slice.
var ErrWrongPlaintexts = errors.New("the plaintexts are not the decryption of the slice")

// CheckRow is the row Σ r_i (A_i, B_i1 - M_i1, ..., B_i9 - M_i9) of a slice and its
// claimed plaintexts M. The weights r_i are hashed from both, so it decrypts to
// nine identities only if M is right, except with probability 2^-128.
type CheckRow struct{ layout *layout }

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
	err = k.writeSegments(ctx, row, nil, &share)
	return share.Bytes(), err
}

// ComputeCheckRow returns the check row of slice and plaintexts. The caller checks
// that plaintexts has the content hash plaintextHash and the size of the slice.
func ComputeCheckRow(ctx context.Context, slice Slice, list *elgamal.Columns, plaintexts io.ReaderAt, plaintextHash [32]byte) (*CheckRow, error) {
	if err := slice.checkList(list); err != nil {
		return nil, err
	}
	row, err := claim{slice, plaintextHash}.sumRows(ctx, elgamal.ColumnCount, func(block *segment) error {
		encodings, err := readPlaintexts(&block.buffer, plaintexts, block.start-slice.Start, block.end-slice.Start)
		if err != nil {
			return err
		}
		if block.rows.Decode(encodings, elgamal.KeyCount) != nil {
			return fmt.Errorf("%w: %w", ErrWrongPlaintexts, ErrInvalidEncoding)
		}
		// (A_i, B_i) - (0, M_i)
		block.firstColumn.Reset(block.end-block.start, 1)
		block.result.JoinColumns(&block.firstColumn, &block.rows)
		if err := list.ReadRows(&block.rows, &block.buffer, block.start, block.end, 0, elgamal.ColumnCount); err != nil {
			return err
		}
		block.rows.Subtract(&block.rows, &block.result)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &CheckRow{row}, nil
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
	if err := c.combineSegments(context.Background(), row.layout, segments, &plaintext); err != nil {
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
	return c.verifySegments(ctx, row, segments)
}

func (s CheckShare) openData() (Share, error) {
	if len(s.Data) != CheckShareSize {
		return Share{}, &InvalidShareError{Operator: s.Operator, Cause: ErrInvalidEncoding}
	}
	return Share{Operator: s.Operator, Data: bytes.NewReader(s.Data)}, nil
}

// sumFirstColumn is sumRows for Σ r_i A_i alone.
func (c claim) sumFirstColumn(ctx context.Context, list *elgamal.Columns) (*layout, error) {
	return c.sumRows(ctx, 1, func(block *segment) error {
		return list.ReadRows(&block.rows, &block.buffer, block.start, block.end, 0, 1)
	})
}

// sumRows returns the one-row list Σ r_i row_i. readBlock sets block.rows to
// columnCount columns of the rows [block.start, block.end).
func (c claim) sumRows(ctx context.Context, columnCount int, readBlock func(block *segment) error) (*layout, error) {
	rowCount, seed := c.slice.End-c.slice.Start, c.newState("petrel/v2/check-row").DeriveSeed("rows")
	accumulators := make([]*group.Accumulator, parallel.CountWorkers(parallel.CountBlocks(rowCount, blockRowCount)))
	for worker := range accumulators {
		accumulators[worker] = group.NewAccumulator(columnCount, group.ShortScalarBits, rowCount/len(accumulators))
		accumulators[worker].IsPublic = true
	}
	err := parallel.ForBlocks(ctx, rowCount, blockRowCount, func(worker, start, end int) error {
		block := segmentPool.Get().(*segment)
		defer segmentPool.Put(block)
		block.start, block.end = c.slice.Start+start, c.slice.Start+end
		if err := readBlock(block); err != nil {
			return err
		}
		var weights [blockRowCount]group.Scalar
		for i := range end - start {
			weights[i] = seed.DeriveWeight(start + i)
		}
		accumulators[worker].VarTimeAdd(&block.rows, weights[:end-start])
		return nil
	})
	if err != nil {
		return nil, err
	}
	partialSums := make([][]*group.Point, len(accumulators))
	err = parallel.For(ctx, len(accumulators), func(_, index int) error {
		partialSums[index] = accumulators[index].VarTimeSum()
		return nil
	})
	if err != nil {
		return nil, err
	}
	sums := partialSums[0]
	for _, partial := range partialSums[1:] {
		for column, sum := range sums {
			sum.Add(sum, partial[column])
		}
	}
	return &layout{
		end: 1, segmentRowCount: 1,
		newState: func(_, _ int) *fiatshamir.State { return c.newState("petrel/v2/proof/check-share") },
		readRows: func(rows *group.Matrix, _ *batch.Buffer, _, _, columnCount int) error {
			rows.SetPoints(sums[:columnCount], columnCount)
			return nil
		},
	}, nil
}
