package roundrecord

import (
	"errors"
	"fmt"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/protocol"
)

// Slice is the range [Start, End) of the rows of a chain's last list.
type Slice struct {
	Start int `json:"start"`
	End   int `json:"end"`
}

// CountRows returns the number of rows in s.
func (s Slice) CountRows() int { return s.End - s.Start }

// Validate checks that s is a non-empty range of a list of rowCount rows.
func (s Slice) Validate(rowCount int) error {
	if s.Start < 0 || s.End <= s.Start || s.End > rowCount {
		return canonical.NewMalformedError("slice: [%d, %d) is not a non-empty range of %d rows", s.Start, s.End, rowCount)
	}
	return nil
}

// GetSlice returns what the decryption proofs for slice of the stage's output list bind.
func (s Stage) GetSlice(networkID protocol.Hash, slice Slice) decrypt.Slice {
	return decrypt.Slice{NetworkID: networkID, Round: s.Round, InputRoot: s.InputRoot, RowCount: s.RowCount,
		ListHash: s.OutputList, Start: slice.Start, End: slice.End}
}

// hasSlice reports whether round, chain and slice name rows of the stage's output list.
func (s Stage) hasSlice(round uint64, chain protocol.Hash, slice Slice) bool {
	return round == s.Round && chain == s.ID() && slice.Validate(s.RowCount) == nil
}

// Share is the signed record of one operator's decryption share of a slice. It
// appears between operators and in evidence, and in no transcript.
type Share struct {
	Round     uint64             `json:"round"`
	Chain     protocol.Hash      `json:"chain"` // The ID of the chain's last stage.
	Slice     Slice              `json:"slice"`
	Operator  int                `json:"operator"`
	File      protocol.Hash      `json:"file"` // The content hash of the share file.
	Signature protocol.Signature `json:"signature"`
}

// Statement returns what the operator signs.
func (s Share) Statement() protocol.Statement {
	digest := canonical.NewEncoder("petrel/v2/share-record").AppendUint64(s.Round).Append32(s.Chain).AppendInt(s.Slice.Start).AppendInt(s.Slice.End).
		AppendInt(s.Operator).Append32(s.File).Sum()
	return protocol.Statement{Type: protocol.TypeSliceShare, Round: s.Round, Digest: digest}
}

// Verify checks the record's fields and signature. It does not check the proofs.
func (s Share) Verify(verifier protocol.Verifier) error {
	if err := s.Slice.Validate(protocol.MaxRowCount); err != nil {
		return err
	}
	return verifyAuthor(verifier, s.Operator, s.Statement(), s.Signature)
}

// IsForStage reports whether s is a share of rows of the output list of stage.
func (s Share) IsForStage(stage Stage) bool { return stage.hasSlice(s.Round, s.Chain, s.Slice) }

// CheckShare is one operator's signed decryption share of the check row of a
// slice and its claimed plaintexts. It does not assert that they are right.
type CheckShare struct {
	Round      uint64             `json:"round"`
	Chain      protocol.Hash      `json:"chain"` // The ID of the chain's last stage.
	Slice      Slice              `json:"slice"`
	Plaintexts protocol.Hash      `json:"plaintexts"` // The content hash of the plaintext file.
	Operator   int                `json:"operator"`
	Data       protocol.HexBytes  `json:"data"` // The share and its proof.
	Signature  protocol.Signature `json:"signature"`
}

// Statement returns what the operator signs.
func (s CheckShare) Statement() protocol.Statement {
	digest := canonical.NewEncoder("petrel/v2/check-share-record").AppendUint64(s.Round).Append32(s.Chain).AppendInt(s.Slice.Start).AppendInt(s.Slice.End).
		Append32(s.Plaintexts).AppendInt(s.Operator).AppendString(string(s.Data)).Sum()
	return protocol.Statement{Type: protocol.TypeCheckShare, Round: s.Round, Digest: digest}
}

// Verify checks the record's fields and signature. It does not check the proof.
func (s CheckShare) Verify(verifier protocol.Verifier) error {
	if err := s.Slice.Validate(protocol.MaxRowCount); err != nil {
		return err
	}
	if len(s.Data) != decrypt.CheckShareSize {
		return canonical.NewMalformedError("check share: data has %d bytes, expected %d", len(s.Data), decrypt.CheckShareSize)
	}
	return verifyAuthor(verifier, s.Operator, s.Statement(), s.Signature)
}

// IsForStage reports whether s is a check share of rows of the output list of stage.
func (s CheckShare) IsForStage(stage Stage) bool { return stage.hasSlice(s.Round, s.Chain, s.Slice) }

// DecryptedSlice names the plaintexts of a slice, with the shares of their check row.
type DecryptedSlice struct {
	Slice      Slice         `json:"slice"`
	Plaintexts protocol.Hash `json:"plaintexts"`
	Shares     []CheckShare  `json:"shares,omitempty"` // Exactly a quorum, by operator.
}

// ListShareData returns the shares in the form that package decrypt verifies.
func (d DecryptedSlice) ListShareData() []decrypt.CheckShare {
	shares := make([]decrypt.CheckShare, len(d.Shares))
	for i, share := range d.Shares {
		shares[i] = decrypt.CheckShare{Operator: share.Operator, Data: share.Data}
	}
	return shares
}

// ErrInvalidTiling marks slices that do not cover each row of a list exactly once.
var ErrInvalidTiling = errors.New("the slices do not tile the list")

// CheckTiling checks that decrypted holds at most operatorCount non-empty slices
// that cover the rows [0, rowCount) in order.
func CheckTiling(decrypted []DecryptedSlice, rowCount, operatorCount int) error {
	if len(decrypted) > operatorCount {
		return fmt.Errorf("%w: %d slices, expected at most %d", ErrInvalidTiling, len(decrypted), operatorCount)
	}
	nextRow := 0
	for i, entry := range decrypted {
		if entry.Slice.Start != nextRow || entry.Slice.Validate(rowCount) != nil {
			return fmt.Errorf("%w: slice %d is [%d, %d), expected a non-empty range from %d to at most %d",
				ErrInvalidTiling, i+1, entry.Slice.Start, entry.Slice.End, nextRow, rowCount)
		}
		nextRow = entry.Slice.End
	}
	if nextRow != rowCount {
		return fmt.Errorf("%w: they end at row %d, expected %d", ErrInvalidTiling, nextRow, rowCount)
	}
	return nil
}
