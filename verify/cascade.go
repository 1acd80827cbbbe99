package verify

import (
	"cmp"
	"context"
	"errors"
	"io"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/wikstrom"
	"petrel.example/petrel/protocol"
)

// checkCascade checks that the outputs are the decryption of the inputs (P2)
// after shuffles by a quorum of distinct operators (P5).
func (c *transcriptCheck) checkCascade(ctx context.Context) error {
	rowCount := c.header.InputCount
	if rowCount == 0 {
		return c.checkEmptyCascade()
	}
	ciphertexts := ciphertextReader{c.files.verified[protocol.SubmissionsFile]}
	if err := c.checkShuffleRecords(ciphertexts); err != nil {
		return err
	}
	if err := c.checkShareRecords(); err != nil {
		return err
	}
	lastList, err := c.checkShuffleProofs(ctx, elgamal.NewList(ciphertexts, rowCount))
	if err != nil {
		return err
	}
	payloads, err := c.combineShares(ctx, lastList)
	lastList.Release()
	if err != nil {
		return err
	}
	return c.checkOutputs(payloads)
}

func (c *transcriptCheck) checkEmptyCascade() error {
	if len(c.records.Shuffles) > 0 {
		return c.locateStage(StageShuffle).newFailure(ClassShuffleRecord, "an empty round has shuffles")
	}
	if len(c.records.Shares) > 0 {
		return c.locateStage(StageDecryption).newFailure(ClassShareRecord, "an empty round has shares")
	}
	return c.checkOutputs(nil)
}

func getListSize(rowCount int) int64 { return int64(rowCount) * protocol.CiphertextSize }

func (c *transcriptCheck) checkShuffleRecords(ciphertexts io.ReaderAt) error {
	var stages []protocol.StageV1
	for i, record := range c.records.Shuffles {
		position := i + 1
		if err := record.Verify(c.network); err != nil {
			return c.locateShuffle(position).newFailure(ClassShuffleRecord, "%w", err)
		}
		if record.Stage.OutputList != c.getFileHash(protocol.FormatListFileV1(position)) ||
			record.Proof != c.getFileHash(protocol.FormatProofFileV1(position)) {
			return c.locateShuffle(position).newFailure(ClassShuffleRecord, "the list or proof is not the one that the operator signed")
		}
		stages = append(stages, record.Stage)
	}
	inputList, err := contenthash.SumReader(ciphertexts, getListSize(c.header.InputCount))
	if err != nil {
		return err
	}
	input := protocol.ChainInput{Round: c.header.Round, InputRoot: c.header.InputRoot, RowCount: c.header.InputCount, List: inputList}
	if err = protocol.CheckChainV1(input, stages, c.network.Quorum()); err == nil {
		return nil
	}
	location := c.locateStage(StageShuffle)
	if chainError, isAtStage := errors.AsType[*protocol.ChainError](err); isAtStage {
		location = c.locateShuffle(chainError.Position)
	}
	if errors.Is(err, protocol.ErrBrokenLink) {
		return location.newFailure(ClassChainLink, "%w", err)
	}
	return location.newFailure(ClassShufflerCount, "%w", err)
}

func (c *transcriptCheck) getLastStage() protocol.StageV1 {
	return c.records.Shuffles[len(c.records.Shuffles)-1].Stage
}

func (c *transcriptCheck) checkShareRecords() error {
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
		case !share.IsForStage(c.getLastStage()):
			return location.newFailure(ClassShareRecord, "the share is not for the chain's last stage")
		case share.File != c.getFileHash(protocol.FormatShareFileV1(share.Operator)):
			return location.newFailure(ClassShareRecord, "the share file is not the one that the operator signed")
		}
	}
	return nil
}

// checkShuffleSizes checks the sizes of a shuffle's output list and proof.
func checkShuffleSizes(list, proof *io.SectionReader, rowCount int) error {
	return cmp.Or(checkSize("the list", list, getListSize(rowCount)), checkSize("the proof", proof, wikstrom.GetProofSize(rowCount)))
}

// checkShuffleProofs verifies the chain that starts at input, and returns its last list.
func (c *transcriptCheck) checkShuffleProofs(ctx context.Context, input *elgamal.List) (*elgamal.List, error) {
	rowCount := c.header.InputCount
	var stages []wikstrom.Stage
	for _, record := range c.records.Shuffles {
		position := record.Stage.Position
		list, proof := c.files.verified[protocol.FormatListFileV1(position)], c.files.verified[protocol.FormatProofFileV1(position)]
		if err := checkShuffleSizes(list, proof, rowCount); err != nil {
			return nil, c.locateShuffle(position).newFailure(ClassShuffleProof, "%w", err)
		}
		stages = append(stages, wikstrom.Stage{Statement: record.Stage.ProofStatement(c.network.ID), Output: elgamal.NewList(list, rowCount), Proof: proof})
	}
	err := verifyChain(ctx, wikstrom.NewChain(c.committee.GetPublicKey(), input), stages)
	if stageError, isInvalid := errors.AsType[*wikstrom.InvalidStageError](err); isInvalid {
		err = c.locateShuffle(stageError.Position).newFailure(ClassShuffleProof, "%w", stageError.Cause)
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
func (c *transcriptCheck) combineShares(ctx context.Context, list *elgamal.List) ([]protocol.Payload, error) {
	var shares []decrypt.Share
	for _, record := range c.records.Shares {
		file := c.files.verified[protocol.FormatShareFileV1(record.Operator)]
		if err := checkSize("the share", file, decrypt.GetShareSizeV1(record.RowCount)); err != nil {
			return nil, c.locateShare(record.Operator).newFailure(ClassShareProof, "%w", err)
		}
		shares = append(shares, decrypt.Share{Operator: record.Operator, Data: file})
	}
	payloads, err := c.committee.Combine(ctx, c.getLastStage().DecryptionStatement(c.network.ID), list, shares)
	if shareError, isInvalid := errors.AsType[*decrypt.InvalidShareError](err); isInvalid {
		return nil, c.locateShare(shareError.Operator).newFailure(ClassShareProof, "segment %d: %w", shareError.Segment, shareError.Cause)
	}
	return payloads, err
}

func (c *transcriptCheck) checkOutputs(payloads []protocol.Payload) error {
	location := c.locateStage(StageOutputs)
	outputs, root := protocol.SortOutputs(payloads)
	if contenthash.Sum(outputs) != c.getFileHash(protocol.OutputsFile) {
		return location.newFailure(ClassOutputs, "%s is not the sorted decryption of the last list", protocol.OutputsFile)
	}
	if root != c.header.OutputRoot {
		return location.newFailure(ClassOutputs, "the header's output root is not that of the outputs")
	}
	return nil
}
