package verify

import (
	"context"
	"errors"
	"fmt"
	"io"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// errRecordMismatch marks a file that no honest operator names in a record: it has
// the wrong size, or is not the projection that the record says.
var errRecordMismatch = errors.New("a signed record does not describe its file")

// mixEvidenceCheck repeats the check that the accused's record is said to fail.
type mixEvidenceCheck struct {
	roundrecord.Evidence
	networkID protocol.Hash
	committee *decrypt.Committee
	files     map[string]*io.SectionReader // By content hash.
	last      roundrecord.Stage            // The chain's last stage, or the accused stage.
}

// confirmMixEvidence returns nil if evidence of version 2, whose records and files are authentic, holds.
func confirmMixEvidence(
	ctx context.Context, network *protocol.Network, keyID protocol.Hash, evidence roundrecord.Evidence,
	files map[string]*io.SectionReader,
) error {
	key, err := roundrecord.DeriveKey(network, keyID, evidence.Key)
	if err != nil {
		return fmt.Errorf("%w: %w", protocol.ErrInvalidEvidence, err)
	}
	c := &mixEvidenceCheck{Evidence: evidence, networkID: network.ID, committee: key.Committee, files: files}
	if evidence.Kind == protocol.EvidenceBadList {
		c.last = evidence.Stage.Stage
	} else {
		c.last = evidence.Stages[len(evidence.Stages)-1]
	}
	err = c.checkRecord(ctx)
	// An honest operator decodes all of a list before it signs a record about it.
	_, isUndecodable := errors.AsType[*elgamal.InvalidRowError](err)
	_, isInvalidStage := errors.AsType[*shuffle.InvalidStageError](err)
	if isUndecodable || isInvalidStage || errors.Is(err, errRecordMismatch) {
		return nil
	}
	return confirmError[*decrypt.InvalidShareError](err, "the record and its files are valid")
}

func (c *mixEvidenceCheck) checkRecord(ctx context.Context) error {
	switch c.Kind {
	case protocol.EvidenceBadShuffleProof:
		return c.checkShuffleProof(ctx)
	case protocol.EvidenceBadInputProjection:
		return c.checkProjection(ctx, c.Stages[c.Proof.Position-1].InputList, c.Proof.Input)
	case protocol.EvidenceBadOutputProjection:
		return c.checkProjection(ctx, c.Stages[c.Proof.Position-1].OutputList, c.Proof.Output)
	}
	list, err := c.openColumns(c.last.OutputList, elgamal.ColumnCount)
	switch {
	case err != nil:
	case c.Kind == protocol.EvidenceBadSliceShare:
		err = c.checkSliceShare(ctx, list, *c.SliceShare)
	case c.Kind == protocol.EvidenceBadCheckShare:
		share := decrypt.CheckShare{Operator: c.CheckShare.Operator, Data: c.CheckShare.Data}
		err = c.committee.VerifyCheckShare(ctx, c.last.GetSlice(c.networkID, c.CheckShare.Slice), list, c.CheckShare.Plaintexts, share)
	}
	if err != nil {
		return err
	}
	return batch.ForEachBlock(ctx, c.last.RowCount, func(space *batch.Workspace, start, end int) error {
		return list.ReadRows(&space.Points, &space.Buffer, start, end, 0, elgamal.ColumnCount)
	})
}

func (c *mixEvidenceCheck) openFile(hash protocol.Hash, expectedSize int64) (io.ReaderAt, error) {
	file := c.files[hash.String()]
	if file.Size() != expectedSize {
		return nil, errRecordMismatch
	}
	return file, nil
}

func (c *mixEvidenceCheck) openColumns(hash protocol.Hash, columnCount int) (*elgamal.Columns, error) {
	file, err := c.openFile(hash, int64(columnCount)*getColumnSize(c.last.RowCount))
	return elgamal.NewColumns(file, c.last.RowCount, columnCount), err
}

// openSide opens what a proof covers of one of its lists: the list itself at an end of
// the chain, where the projection is zero, and otherwise the projection's two columns.
func (c *mixEvidenceCheck) openSide(projection roundrecord.Projection, endList protocol.Hash) (list, a, b *elgamal.Columns, err error) {
	if projection == (roundrecord.Projection{}) {
		list, err = c.openColumns(endList, elgamal.ColumnCount)
		return list, nil, nil, err
	}
	a, errA := c.openColumns(projection.A, 1)
	b, errB := c.openColumns(projection.B, 1)
	return nil, a, b, errors.Join(errA, errB)
}

func (c *mixEvidenceCheck) checkShuffleProof(ctx context.Context) error {
	first, inputA, inputB, inputErr := c.openSide(c.Proof.Input, c.Stages[0].InputList)
	last, outputA, outputB, outputErr := c.openSide(c.Proof.Output, c.last.OutputList)
	proof, proofErr := c.openFile(c.Proof.Proof, shuffle.GetProofSize(c.last.RowCount))
	if err := errors.Join(inputErr, outputErr, proofErr); err != nil {
		return err
	}
	verifier := shuffle.NewVerifier(c.committee.GetPublicKey(), c.last.GetChain(c.networkID), partition.NewWhole(c.last.RowCount), first, last)
	return verifier.VerifyStage(ctx, c.Proof.NewStage(proof, outputA, outputB), inputA, inputB)
}

func (c *mixEvidenceCheck) checkProjection(ctx context.Context, listHash protocol.Hash, signed roundrecord.Projection) error {
	list, err := c.openColumns(listHash, elgamal.ColumnCount)
	if err != nil {
		return err
	}
	actual, err := shuffle.Project(ctx, c.last.GetChain(c.networkID), list)
	if err == nil && (actual.A != signed.A || actual.B != signed.B) {
		return errRecordMismatch
	}
	return err
}

func (c *mixEvidenceCheck) checkSliceShare(ctx context.Context, list *elgamal.Columns, share roundrecord.Share) error {
	file, err := c.openFile(share.File, decrypt.GetShareSize(share.Slice.CountRows()))
	if err != nil {
		return err
	}
	return c.committee.VerifySliceShare(ctx, c.last.GetSlice(c.networkID, share.Slice), list, decrypt.Share{Operator: share.Operator, Data: file})
}
