// Package format1 verifies the shuffles and decryption shares of transcript format 1, which
// docs/spec-format-1.md defines. No operator writes that format any more.
package format1

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/format1/wikstrom"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Check names the check that a Violation fails. The values are those of verify.Class.
type Check string

// The checks of a cascade.
const (
	CheckShuffleRecord Check = "shuffle_record"
	CheckShuffleProof  Check = "shuffle_proof"
	CheckShareRecord   Check = "share_record"
	CheckShareProof    Check = "share_proof"
)

// Violation is the verdict against a shuffle or a share.
type Violation struct {
	Check Check
	// Index is the position of the shuffle or the operator of the share. It is nil for a fault of the whole list.
	Index *int
	Err   error
}

func (v *Violation) Error() string { return v.Err.Error() }

func newViolation(check Check, index int, format string, arguments ...any) error {
	return &Violation{check, &index, fmt.Errorf(format, arguments...)}
}

// Cascade is a transcript whose header and list of files are checked.
type Cascade struct {
	Network   *protocol.Network
	Committee *decrypt.Committee
	Header    protocol.Header
	Manifest  protocol.Manifest
	Records   roundrecord.TranscriptRecords
	// Ciphertexts is the input list, and Files holds each file of Manifest by name.
	Ciphertexts io.ReaderAt
	Files       map[string]*io.SectionReader
}

// Verify returns the decrypted payloads. Its verdict is a *Violation, or a *ChainError.
func (c *Cascade) Verify(ctx context.Context) ([]protocol.Payload, error) {
	switch rowCount := c.Header.InputCount; {
	case rowCount == 0 && len(c.Records.Shuffles) > 0:
		return nil, &Violation{Check: CheckShuffleRecord, Err: errors.New("an empty round has shuffles")}
	case rowCount == 0 && len(c.Records.Shares) > 0:
		return nil, &Violation{Check: CheckShareRecord, Err: errors.New("an empty round has shares")}
	case rowCount == 0:
		return nil, nil
	}
	if err := c.checkShuffleRecords(c.Ciphertexts); err != nil {
		return nil, err
	}
	if err := c.checkShareRecords(); err != nil {
		return nil, err
	}
	lastList, err := c.checkShuffleProofs(ctx, elgamal.NewList(c.Ciphertexts, c.Header.InputCount))
	if err != nil {
		return nil, err
	}
	defer lastList.Release()
	return c.combineShares(ctx, lastList)
}

// ChainError holds the verdict of roundrecord.CheckChainV1.
type ChainError struct{ Err error }

func (e *ChainError) Error() string { return e.Err.Error() }

func (c *Cascade) getFileHash(name string) protocol.Hash {
	entry, _ := c.Manifest.FindFile(name)
	return entry.Hash
}

func getListSize(rowCount int) int64 { return int64(rowCount) * protocol.CiphertextSize }

func checkSize(name string, file *io.SectionReader, expectedSize int64) error {
	if file.Size() != expectedSize {
		return fmt.Errorf("%s has %d bytes, expected %d", name, file.Size(), expectedSize)
	}
	return nil
}

func (c *Cascade) checkShuffleRecords(ciphertexts io.ReaderAt) error {
	var stages []roundrecord.StageV1
	for i, record := range c.Records.Shuffles {
		position := i + 1
		if err := record.Verify(c.Network); err != nil {
			return newViolation(CheckShuffleRecord, position, "%w", err)
		}
		if record.Stage.OutputList != c.getFileHash(roundrecord.FormatListFileV1(position)) ||
			record.Proof != c.getFileHash(roundrecord.FormatProofFileV1(position)) {
			return newViolation(CheckShuffleRecord, position,
				"the list or proof is not the one that the operator signed")
		}
		stages = append(stages, record.Stage)
	}
	inputList, err := contenthash.SumReader(ciphertexts, getListSize(c.Header.InputCount))
	if err != nil {
		return err
	}
	input := roundrecord.ChainInput{Round: c.Header.Round, InputRoot: c.Header.InputRoot, RowCount: c.Header.InputCount,
		List: inputList}
	if err := roundrecord.CheckChainV1(input, stages, c.Network.Quorum()); err != nil {
		return &ChainError{err}
	}
	return nil
}

func (c *Cascade) getLastStage() roundrecord.StageV1 {
	return c.Records.Shuffles[len(c.Records.Shuffles)-1].Stage
}

func (c *Cascade) checkShareRecords() error {
	shares := c.Records.Shares
	if len(shares) != c.Network.Quorum() {
		return &Violation{Check: CheckShareRecord,
			Err: fmt.Errorf("%d shares, expected %d", len(shares), c.Network.Quorum())}
	}
	for i, share := range shares {
		if err := share.Verify(c.Network); err != nil {
			return newViolation(CheckShareRecord, share.Operator, "%w", err)
		}
		switch {
		case i > 0 && share.Operator <= shares[i-1].Operator:
			return newViolation(CheckShareRecord, share.Operator, "the shares are not strictly ascending by operator")
		case !share.IsForStage(c.getLastStage()):
			return newViolation(CheckShareRecord, share.Operator, "the share is not for the chain's last stage")
		case share.File != c.getFileHash(roundrecord.FormatShareFileV1(share.Operator)):
			return newViolation(CheckShareRecord, share.Operator,
				"the share file is not the one that the operator signed")
		}
	}
	return nil
}

// checkShuffleSizes checks the sizes of a shuffle's output list and proof.
func checkShuffleSizes(list, proof *io.SectionReader, rowCount int) error {
	return cmp.Or(checkSize("the list", list, getListSize(rowCount)),
		checkSize("the proof", proof, wikstrom.GetProofSize(rowCount)))
}

// checkShuffleProofs verifies the chain that starts at input, and returns its last list.
func (c *Cascade) checkShuffleProofs(ctx context.Context, input *elgamal.List) (*elgamal.List, error) {
	rowCount := c.Header.InputCount
	var stages []wikstrom.Stage
	for _, record := range c.Records.Shuffles {
		position := record.Stage.Position
		list, proof := c.Files[roundrecord.FormatListFileV1(position)], c.Files[roundrecord.FormatProofFileV1(position)]
		if err := checkShuffleSizes(list, proof, rowCount); err != nil {
			return nil, newViolation(CheckShuffleProof, position, "%w", err)
		}
		stages = append(stages, wikstrom.Stage{Statement: newShuffleStatement(record.Stage, c.Network.ID),
			Output: elgamal.NewList(list, rowCount), Proof: proof})
	}
	err := verifyChain(ctx, wikstrom.NewChain(c.Committee.GetPublicKey(), input), stages)
	if stageError, isInvalid := errors.AsType[*wikstrom.InvalidStageError](err); isInvalid {
		err = newViolation(CheckShuffleProof, stageError.Position, "%w", stageError.Cause)
	}
	return stages[len(stages)-1].Output, err
}

func verifyChain(ctx context.Context, chain *wikstrom.Chain, stages []wikstrom.Stage) (err error) {
	for _, stage := range stages {
		if chain, err = chain.Append(ctx, stage); err != nil {
			return err
		}
	}
	// Decryption reads the last list again. If it cannot be preloaded, Verify
	// meets the same error and attributes it.
	_ = stages[len(stages)-1].Output.Preload(ctx)
	return chain.Verify(ctx)
}

// combineShares verifies the shares of list, and returns its plaintexts.
func (c *Cascade) combineShares(ctx context.Context, list *elgamal.List) ([]protocol.Payload, error) {
	var shares []decrypt.Share
	for _, record := range c.Records.Shares {
		file := c.Files[roundrecord.FormatShareFileV1(record.Operator)]
		if err := checkSize("the share", file, decrypt.GetShareSizeV1(record.RowCount)); err != nil {
			return nil, newViolation(CheckShareProof, record.Operator, "%w", err)
		}
		shares = append(shares, decrypt.Share{Operator: record.Operator, Data: file})
	}
	payloads, err := c.Committee.Combine(ctx, newShareStatement(c.Records.Shares[0], c.Network.ID), list, shares)
	if shareError, isInvalid := errors.AsType[*decrypt.InvalidShareError](err); isInvalid {
		return nil, newViolation(CheckShareProof, shareError.Operator, "segment %d: %w", shareError.Segment,
			shareError.Cause)
	}
	return payloads, err
}

// newShuffleStatement returns what the shuffle proof of s binds.
func newShuffleStatement(s roundrecord.StageV1, networkID protocol.Hash) wikstrom.Statement {
	return wikstrom.Statement{NetworkID: networkID, Round: s.Round, InputRoot: s.InputRoot, RowCount: s.RowCount,
		Position: s.Position, Prover: s.Operator, InputHash: s.InputList, OutputHash: s.OutputList}
}

// newShareStatement returns what the proofs in the share file of s bind.
func newShareStatement(s roundrecord.ShareV1, networkID protocol.Hash) decrypt.Statement {
	return decrypt.Statement{NetworkID: networkID, Round: s.Round, InputRoot: s.InputRoot, RowCount: s.RowCount,
		ListHash: s.List}
}
