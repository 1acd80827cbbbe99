package verify

import (
	"context"
	"errors"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// checkMixRecords checks all of the mix that needs no group arithmetic: that the
// records are signed and linked, start at firstList, and name the mix files.
func (c *transcriptCheck) checkMixRecords(ctx context.Context, firstList *inputList) error {
	for _, check := range []func() error{
		func() error { return c.checkChainRecords(ctx, firstList) }, c.checkSliceRecords, c.checkMixFiles,
	} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

func (c *transcriptCheck) getLastStage() roundrecord.Stage {
	return c.records.Mix.Stages[len(c.records.Mix.Stages)-1].Stage
}

func (c *transcriptCheck) checkChainRecords(ctx context.Context, firstList *inputList) error {
	listHash, err := firstList.computeHash(ctx, c.part)
	if err != nil {
		return err
	}
	input := roundrecord.ChainInput{Round: c.header.Round, InputRoot: c.header.InputRoot, RowCount: c.header.InputCount, List: listHash}
	_, err = roundrecord.LinkChain(c.network, input, c.records.Mix.Stages, c.records.Mix.Proofs)
	return c.classifyChainError(err)
}

// classifyChainError turns the result of a chain check into a failure, or nil.
func (c *transcriptCheck) classifyChainError(err error) error {
	class, locatePosition := ClassProofRecord, c.locateProof
	switch {
	case err == nil:
		return nil
	case errors.Is(err, roundrecord.ErrStageRecord):
		class, locatePosition = ClassShuffleRecord, c.locateShuffle
	case errors.Is(err, roundrecord.ErrBrokenLink):
		class, locatePosition = ClassChainLink, c.locateShuffle
	case errors.Is(err, roundrecord.ErrRepeatedShuffler), errors.Is(err, roundrecord.ErrTooFewShuffles):
		class, locatePosition = ClassShufflerCount, c.locateShuffle
	case errors.Is(err, roundrecord.ErrProjectionMismatch):
		class = ClassProjectionLink
	}
	return c.locateChainError(err, locatePosition).newFailure(class, "%w", err)
}

func (c *transcriptCheck) locateChainError(err error, locatePosition func(position int) Location) Location {
	if chainError, isAtStage := errors.AsType[*roundrecord.ChainError](err); isAtStage {
		return locatePosition(chainError.Position)
	}
	return c.locateStage(StageShuffle)
}

func (c *transcriptCheck) checkSliceRecords() error {
	if err := roundrecord.CheckTiling(c.records.Mix.Slices, c.header.InputCount, c.network.OperatorCount()); err != nil {
		return c.locateStage(StageDecryption).newFailure(ClassTiling, "%w", err)
	}
	for i, entry := range c.records.Mix.Slices {
		if err := c.checkShareRecords(i+1, entry); err != nil {
			return err
		}
	}
	return nil
}

func (c *transcriptCheck) checkShareRecords(number int, entry roundrecord.DecryptedSlice) error {
	if quorum := c.network.Quorum(); len(entry.Shares) != quorum {
		return c.locateStage(StageDecryption).newFailure(ClassShareRecord, "slice %d: %d shares, expected %d", number, len(entry.Shares), quorum)
	}
	for i, share := range entry.Shares {
		err := share.Verify(c.network)
		switch {
		case err != nil:
		case i > 0 && share.Operator <= entry.Shares[i-1].Operator:
			err = errors.New("the shares are not strictly ascending by operator")
		case !share.IsForStage(c.getLastStage()):
			err = errors.New("the share is not for the chain's last list")
		case share.Slice != entry.Slice || share.Plaintexts != entry.Plaintexts:
			err = errors.New("the share is for other rows or other plaintexts")
		}
		if err != nil {
			return c.locateShare(share.Operator).newFailure(ClassShareRecord, "slice %d: %w", number, err)
		}
	}
	return nil
}

// checkMixFiles checks that the files, which match the manifest, are those that the records name.
func (c *transcriptCheck) checkMixFiles() error {
	signed := protocol.Manifest{Files: c.records.Mix.ListFiles()}
	for _, listed := range c.manifest.Files {
		if expected, isMixFile := signed.FindFile(listed.Name); isMixFile && listed != expected {
			return c.locateMixFiles(map[string]Location{})[listed.Name].newFailure(ClassMixFile,
				"%s has %d bytes and hash %s, the records require %d bytes and hash %s", listed.Name, listed.Size, listed.Hash, expected.Size, expected.Hash)
		}
	}
	return nil
}

// locateMixFiles adds the author of each mix file to locations, and returns it.
func (c *transcriptCheck) locateMixFiles(locations map[string]Location) map[string]Location {
	mix := c.records.Mix
	if len(mix.Stages) == 0 {
		return locations
	}
	for _, file := range mix.ListFiles() {
		locations[file.Name] = c.locateStage(StageDecryption)
	}
	locations[roundrecord.ListFile] = c.locateShuffle(len(mix.Stages))
	for position := 1; position <= len(mix.Proofs); position++ {
		a, b := roundrecord.FormatProjectionFiles(position)
		for _, name := range []string{a, b, roundrecord.FormatProofFile(position)} {
			if _, isMixFile := locations[name]; isMixFile {
				locations[name] = c.locateProof(position)
			}
		}
	}
	return locations
}
