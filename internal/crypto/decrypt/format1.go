package decrypt

import (
	"context"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
)

// Statement identifies a list of transcript format 1, which is row-major and
// whose shares cover all of its rows.
type Statement struct {
	NetworkID [32]byte
	Round     uint64
	InputRoot [32]byte
	RowCount  int      // At least 1.
	ListHash  [32]byte // Content hash of the list, checked by the caller.
}

// GetShareSizeV1 is GetShareSize for transcript format 1.
func GetShareSizeV1(rowCount int) int64 { return computeShareSize(rowCount, maxSegmentRowCount) }

func (s Statement) newLayout(list *elgamal.List) (*layout, error) {
	if err := list.CheckRowCount(s.RowCount); err != nil {
		return nil, fmt.Errorf("decrypt: %w", err)
	}
	return &layout{
		end: s.RowCount, segmentRowCount: maxSegmentRowCount,
		newState: func(start, end int) *fiatshamir.State {
			return Slice{s.NetworkID, s.Round, s.InputRoot, s.RowCount, s.ListHash, start, end, nil}.newState("petrel/v1/proof/decryption")
		},
		readRows: func(rows *group.Matrix, buffer *batch.Buffer, start, end, columnCount int) error {
			if columnCount == 1 {
				return list.ReadFirstColumn(rows, buffer, start, end)
			}
			return list.ReadRows(rows, buffer, start, end)
		},
	}, nil
}

// VerifyShare checks one share of list.
func (c *Committee) VerifyShare(ctx context.Context, statement Statement, list *elgamal.List, share Share) error {
	rows, err := statement.newLayout(list)
	if err != nil {
		return err
	}
	return c.verifySegments(ctx, rows, share)
}

// Combine verifies exactly threshold shares by distinct operators, and returns
// the payloads in list order.
func (c *Committee) Combine(ctx context.Context, statement Statement, list *elgamal.List, shares []Share) ([]elgamal.Payload, error) {
	rows, err := statement.newLayout(list)
	if err != nil {
		return nil, err
	}
	payloads := make(payloadWriter, 0, statement.RowCount)
	if err := c.combineSegments(ctx, rows, shares, &payloads); err != nil {
		return nil, err
	}
	return payloads, nil
}

// payloadWriter collects the payloads of the whole plaintext rows written to it.
type payloadWriter []elgamal.Payload

func (w *payloadWriter) Write(plaintexts []byte) (int, error) {
	for row := range slices.Chunk(plaintexts, PlaintextRowSize) {
		*w = append(*w, elgamal.ExtractPayload(row))
	}
	return len(plaintexts), nil
}
