package verify

import (
	"context"
	"errors"
	"io"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// checkMix checks that the plaintexts are the decryption of the inputs, after
// shuffles by a quorum of distinct operators.
func (c *transcriptCheck) checkMix(ctx context.Context) error {
	rowCount := c.header.InputCount
	if rowCount == 0 {
		if !c.records.Mix.IsZero() {
			return c.locateStage(StageShuffle).newFailure(ClassShuffleRecord, "an empty round has mix records")
		}
		return nil
	}
	ciphertexts := newInputList(c.files.opened[protocol.SubmissionsFile], rowCount)
	if err := c.checkMixRecords(ctx, ciphertexts); err != nil {
		return err
	}
	first := elgamal.NewColumns(ciphertexts, rowCount, elgamal.ColumnCount)
	last := elgamal.NewColumns(c.files.opened[roundrecord.ListFile], rowCount, elgamal.ColumnCount)
	// The last proof and the check rows both read the last list.
	if c.part.CountRows(c.part.Index) <= elgamal.MaxCachedRowCount {
		last.EnableCache(c.part.ListRows(c.part.Index))
	}
	defer last.Release()
	return runConcurrently(ctx,
		func(ctx context.Context) error { return c.checkShuffleProofs(ctx, first, last) },
		func(ctx context.Context) error { return c.checkPlaintexts(ctx, last) },
		c.sumPayloads)
}

func (c *transcriptCheck) checkShuffleProofs(ctx context.Context, first, last *elgamal.Columns) error {
	proofs := c.records.Mix.Proofs
	chain := c.getLastStage().GetChain(c.network.ID)
	verifier := shuffle.NewVerifier(c.committee.GetPublicKey(), chain, c.part, first, last)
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
		slice, part := c.getLastStage().GetSlice(c.network.ID, entry.Slice), c.part
		slice.Part, part.Exchanger = &part, prefixedExchanger{c.part.Exchanger, name}
		row, err := decrypt.ComputeCheckRow(ctx, slice, list, c.files.opened[name], entry.Plaintexts)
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
// Several ranges must take the parts in one order, because each part waits for the other ranges.
func (c *transcriptCheck) forEachPart(ctx context.Context, partCount int, check func(index int) error) error {
	groupSize := 1
	if c.header.InputCount > elgamal.MaxCachedRowCount || c.part.CountRanges() > 1 {
		groupSize = partCount
	}
	return parallel.ForBlocks(ctx, partCount, groupSize, func(_, start, end int) (err error) {
		for index := start; index < end && err == nil; index++ {
			err = check(index)
		}
		return err
	})
}

// sumPayloads adds the plaintexts of c.part to c.decrypted.
func (c *transcriptCheck) sumPayloads(ctx context.Context) error {
	addPayloads := func(_ int, payloads []protocol.Payload) error {
		c.decrypted.addPayloads(payloads)
		return nil
	}
	for index, entry := range c.records.Mix.Slices {
		file := c.files.opened[roundrecord.FormatPlaintextsFile(index+1)]
		for _, e := range locatePlaintexts(c.part, entry.Slice) {
			err := forEachPayloadBlock(ctx, io.NewSectionReader(file, e.Start, e.GetSize()), decrypt.PlaintextRowSize,
				int(e.GetSize()/decrypt.PlaintextRowSize), elgamal.ExtractPayload, addPayloads)
			if err != nil {
				return err
			}
		}
	}
	return nil
}
