package verify

import (
	"context"
	"errors"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// checkMix checks that the outputs are the decryption of the inputs, after
// shuffles by a quorum of distinct operators.
func (c *transcriptCheck) checkMix(ctx context.Context) error {
	rowCount := c.header.InputCount
	if rowCount == 0 {
		if !c.records.Mix.IsZero() {
			return c.locateStage(StageShuffle).newFailure(ClassShuffleRecord, "an empty round has mix records")
		}
		return c.checkOutputs(ctx, newMultisetHash())
	}
	ciphertexts := newInputList(c.files.opened[protocol.SubmissionsFile], rowCount)
	if err := c.checkMixRecords(ctx, ciphertexts); err != nil {
		return err
	}
	first := elgamal.NewColumns(ciphertexts, rowCount, elgamal.ColumnCount)
	last := elgamal.NewColumns(c.files.opened[roundrecord.ListFile], rowCount, elgamal.ColumnCount)
	// The last proof and the check rows both read the last list.
	if rowCount <= elgamal.MaxCachedRowCount {
		last.EnableCache([]partition.Interval{{End: rowCount}})
	}
	defer last.Release()
	return runConcurrently(ctx,
		func(ctx context.Context) error { return c.checkShuffleProofs(ctx, first, last) },
		func(ctx context.Context) error { return c.checkPlaintexts(ctx, last) },
		c.checkPayloads)
}

func (c *transcriptCheck) checkShuffleProofs(ctx context.Context, first, last *elgamal.Columns) error {
	proofs := c.records.Mix.Proofs
	chain := c.getLastStage().GetChain(c.network.ID)
	verifier := shuffle.NewVerifier(c.committee.GetPublicKey(), chain, partition.NewWhole(chain.RowCount), first, last)
	openColumn := func(name string) *elgamal.Columns {
		return elgamal.NewColumns(c.files.opened[name], c.header.InputCount, 1)
	}
	err := c.forEachPart(ctx, len(proofs), func(index int) error {
		a, b := roundrecord.FormatProjectionFiles(index + 1)
		return verifier.AddStage(ctx, proofs[index].NewStage(c.files.opened[roundrecord.FormatProofFile(index+1)], openColumn(a), openColumn(b)))
	})
	if err == nil {
		err = verifier.Finish(ctx)
	}
	if stageError, isInvalid := errors.AsType[*shuffle.InvalidStageError](err); isInvalid {
		return c.locateProof(stageError.Position).newFailure(ClassShuffleProof, "%w", stageError.Cause)
	}
	return err
}

// checkPlaintexts checks that each plaintext file is the decryption of its slice of list.
func (c *transcriptCheck) checkPlaintexts(ctx context.Context, list *elgamal.Columns) error {
	return c.forEachPart(ctx, len(c.records.Mix.Slices), func(index int) error {
		entry, name := c.records.Mix.Slices[index], roundrecord.FormatPlaintextsFile(index+1)
		row, err := decrypt.ComputeCheckRow(ctx, c.getLastStage().GetSlice(c.network.ID, entry.Slice), list, c.files.opened[name], entry.Plaintexts)
		if err == nil {
			err = c.committee.VerifyCheckRow(row, entry.ListShareData())
		}
		if shareError, isInvalid := errors.AsType[*decrypt.InvalidShareError](err); isInvalid {
			return c.locateShare(shareError.Operator).newFailure(ClassShareProof, "slice %d: %w", index+1, shareError.Cause)
		}
		if errors.Is(err, decrypt.ErrWrongPlaintexts) {
			return c.locateStage(StageDecryption).newFailure(ClassPlaintexts, "%s: %w", name, err)
		}
		return err
	})
}

// forEachPart checks partCount stages or slices, and returns the error of the first
// that fails. In a large round one part fills all cores, and more would only cost memory.
func (c *transcriptCheck) forEachPart(ctx context.Context, partCount int, check func(index int) error) error {
	groupSize := 1
	if c.header.InputCount > elgamal.MaxCachedRowCount {
		groupSize = partCount
	}
	return parallel.ForBlocks(ctx, partCount, groupSize, func(_, start, end int) (err error) {
		for index := start; index < end && err == nil; index++ {
			err = check(index)
		}
		return err
	})
}

// checkPayloads checks the outputs against the plaintext files.
func (c *transcriptCheck) checkPayloads(ctx context.Context) error {
	decrypted := newMultisetHash()
	for index, entry := range c.records.Mix.Slices {
		file := c.files.opened[roundrecord.FormatPlaintextsFile(index+1)]
		err := forEachPayloadBlock(ctx, file, decrypt.PlaintextRowSize, entry.Slice.CountRows(), elgamal.ExtractPayload,
			func(_ int, payloads []protocol.Payload) error {
				decrypted.addPayloads(payloads)
				return nil
			})
		if err != nil {
			return err
		}
	}
	return c.checkOutputs(ctx, decrypted)
}
