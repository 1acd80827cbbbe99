package verify

import (
	"cmp"
	"context"
	"errors"
	"io"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/wikstrom"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// checkCascadeV1 is checkMix for transcript format 1, which docs/spec-format-1.md defines.
func (c *transcriptCheck) checkCascadeV1(ctx context.Context) error {
	rowCount := c.header.InputCount
	if rowCount == 0 {
		return c.checkEmptyCascadeV1(ctx)
	}
	ciphertexts := ciphertextReader{c.files.opened[protocol.SubmissionsFile]}
	if err := c.checkShuffleRecordsV1(ciphertexts); err != nil {
		return err
	}
	if err := c.checkShareRecordsV1(); err != nil {
		return err
	}
	lastList, err := c.checkShuffleProofsV1(ctx, elgamal.NewList(ciphertexts, rowCount))
	if err != nil {
		return err
	}
	payloads, err := c.combineSharesV1(ctx, lastList)
	lastList.Release()
	if err != nil {
		return err
	}
	decrypted := newMultisetHash()
	decrypted.addPayloads(payloads)
	return c.checkOutputs(ctx, decrypted)
}

func (c *transcriptCheck) checkEmptyCascadeV1(ctx context.Context) error {
	if len(c.records.Shuffles) > 0 {
		return c.locateStage(StageShuffle).newFailure(ClassShuffleRecord, "an empty round has shuffles")
	}
	if len(c.records.Shares) > 0 {
		return c.locateStage(StageDecryption).newFailure(ClassShareRecord, "an empty round has shares")
	}
	return c.checkOutputs(ctx, newMultisetHash())
}

func (c *transcriptCheck) checkShuffleRecordsV1(ciphertexts io.ReaderAt) error {
	var stages []roundrecord.StageV1
	for i, record := range c.records.Shuffles {
		position := i + 1
		if err := record.Verify(c.network); err != nil {
			return c.locateShuffle(position).newFailure(ClassShuffleRecord, "%w", err)
		}
		if record.Stage.OutputList != c.getFileHash(roundrecord.FormatListFileV1(position)) ||
			record.Proof != c.getFileHash(roundrecord.FormatProofFileV1(position)) {
			return c.locateShuffle(position).newFailure(ClassShuffleRecord, "the list or proof is not the one that the operator signed")
		}
		stages = append(stages, record.Stage)
	}
	inputList, err := contenthash.SumReader(ciphertexts, getListSize(c.header.InputCount))
	if err != nil {
		return err
	}
	input := roundrecord.ChainInput{Round: c.header.Round, InputRoot: c.header.InputRoot, RowCount: c.header.InputCount, List: inputList}
	return c.classifyChainError(roundrecord.CheckChainV1(input, stages, c.network.Quorum()))
}

func (c *transcriptCheck) getLastStageV1() roundrecord.StageV1 {
	return c.records.Shuffles[len(c.records.Shuffles)-1].Stage
}

func (c *transcriptCheck) checkShareRecordsV1() error {
	shares := c.records.Shares
	if len(shares) != c.network.Quorum() {
		return c.locateStage(StageDecryption).newFailure(ClassShareRecord, "%d shares, expected %d", len(shares), c.network.Quorum())
	}
	for i, share := range shares {
		location := c.locateShare(share.Operator)
		if err := share.Verify(c.network); err != nil {
			return location.newFailure(ClassShareRecord, "%w", err)
		}
		switch {
		case i > 0 && share.Operator <= shares[i-1].Operator:
			return location.newFailure(ClassShareRecord, "the shares are not strictly ascending by operator")
		case !share.IsForStage(c.getLastStageV1()):
			return location.newFailure(ClassShareRecord, "the share is not for the chain's last stage")
		case share.File != c.getFileHash(roundrecord.FormatShareFileV1(share.Operator)):
			return location.newFailure(ClassShareRecord, "the share file is not the one that the operator signed")
		}
	}
	return nil
}

// checkShuffleSizesV1 checks the sizes of a shuffle's output list and proof.
func checkShuffleSizesV1(list, proof *io.SectionReader, rowCount int) error {
	return cmp.Or(checkSize("the list", list, getListSize(rowCount)), checkSize("the proof", proof, wikstrom.GetProofSize(rowCount)))
}

// checkShuffleProofsV1 verifies the chain that starts at input, and returns its last list.
func (c *transcriptCheck) checkShuffleProofsV1(ctx context.Context, input *elgamal.List) (*elgamal.List, error) {
	rowCount := c.header.InputCount
	var stages []wikstrom.Stage
	for _, record := range c.records.Shuffles {
		position := record.Stage.Position
		list, proof := c.files.opened[roundrecord.FormatListFileV1(position)], c.files.opened[roundrecord.FormatProofFileV1(position)]
		if err := checkShuffleSizesV1(list, proof, rowCount); err != nil {
			return nil, c.locateShuffle(position).newFailure(ClassShuffleProof, "%w", err)
		}
		stages = append(stages, wikstrom.Stage{Statement: record.Stage.ProofStatement(c.network.ID), Output: elgamal.NewList(list, rowCount), Proof: proof})
	}
	err := verifyChainV1(ctx, wikstrom.NewChain(c.committee.GetPublicKey(), input), stages)
	if stageError, isInvalid := errors.AsType[*wikstrom.InvalidStageError](err); isInvalid {
		err = c.locateShuffle(stageError.Position).newFailure(ClassShuffleProof, "%w", stageError.Cause)
	}
	return stages[len(stages)-1].Output, err
}

func verifyChainV1(ctx context.Context, chain *wikstrom.Chain, stages []wikstrom.Stage) (err error) {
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

// combineSharesV1 verifies the shares of list, and returns its plaintexts.
func (c *transcriptCheck) combineSharesV1(ctx context.Context, list *elgamal.List) ([]protocol.Payload, error) {
	var shares []decrypt.Share
	for _, record := range c.records.Shares {
		file := c.files.opened[roundrecord.FormatShareFileV1(record.Operator)]
		if err := checkSize("the share", file, decrypt.GetShareSizeV1(record.RowCount)); err != nil {
			return nil, c.locateShare(record.Operator).newFailure(ClassShareProof, "%w", err)
		}
		shares = append(shares, decrypt.Share{Operator: record.Operator, Data: file})
	}
	payloads, err := c.committee.Combine(ctx, c.getLastStageV1().DecryptionStatement(c.network.ID), list, shares)
	if shareError, isInvalid := errors.AsType[*decrypt.InvalidShareError](err); isInvalid {
		return nil, c.locateShare(shareError.Operator).newFailure(ClassShareProof, "segment %d: %w", shareError.Segment, shareError.Cause)
	}
	return payloads, err
}

// confirmBadShuffleV1 returns nil if a list or the proof of stage is invalid.
func confirmBadShuffleV1(ctx context.Context, network *protocol.Network, stage roundrecord.StageV1, input, output, proof *io.SectionReader) error {
	if checkShuffleSizesV1(output, proof, stage.RowCount) != nil {
		return nil
	}
	return confirmInvalidProofV1[*wikstrom.InvalidStageError](ctx, network, input, stage.RowCount, func(committee *decrypt.Committee, list *elgamal.List) error {
		return wikstrom.Verify(ctx, committee.GetPublicKey(), list,
			wikstrom.Stage{Statement: stage.ProofStatement(network.ID), Output: elgamal.NewList(output, stage.RowCount), Proof: proof})
	})
}

// confirmBadShareV1 returns nil if file is not a valid share of input.
func confirmBadShareV1(ctx context.Context, network *protocol.Network, share roundrecord.ShareV1, input, file *io.SectionReader) error {
	if file.Size() != decrypt.GetShareSizeV1(share.RowCount) {
		return nil
	}
	return confirmInvalidProofV1[*decrypt.InvalidShareError](ctx, network, input, share.RowCount, func(committee *decrypt.Committee, list *elgamal.List) error {
		return committee.VerifyShare(ctx, share.ProofStatement(network.ID), list, decrypt.Share{Operator: share.Operator, Data: file})
	})
}

// confirmInvalidProofV1 returns nil if verifyProof fails with a ProverError on the list
// in input, or if that list is invalid: an honest operator decodes it before it signs.
func confirmInvalidProofV1[ProverError error](ctx context.Context, network *protocol.Network, input *io.SectionReader, rowCount int, verifyProof func(*decrypt.Committee, *elgamal.List) error) error {
	if input.Size() != getListSize(rowCount) {
		return nil
	}
	list := elgamal.NewList(input, rowCount)
	err := parallel.ForBlocks(ctx, rowCount, elgamal.BlockRowCount, func(_, start, end int) error {
		return list.ReadRows(new(group.Matrix), new(batch.Buffer), start, end)
	})
	if _, isInputInvalid := errors.AsType[*elgamal.InvalidRowError](err); isInputInvalid {
		return nil
	} else if err != nil {
		return err
	}
	committee, err := roundrecord.DeriveCommittee(network)
	if err != nil {
		return err
	}
	return confirmError[ProverError](verifyProof(committee, list), "the proof is valid")
}
