package verify

import (
	"context"
	"errors"
	"maps"
	"slices"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func (c *transcriptCheck) checkManifest() error {
	location := Location{Stage: StagePublication}
	file, err := c.files.openFile(protocol.ManifestFile)
	if err != nil {
		return location.classifyFileError(ClassManifest, err)
	}
	text, err := readPrefix(file, protocol.MaxManifestSize)
	if err != nil {
		return err
	}
	switch c.manifest, err = protocol.ParseManifest(c.network, text); {
	case errors.Is(err, protocol.ErrWrongNetwork):
		return location.newFailure(ClassWrongNetwork, "%w", err)
	case err != nil:
		return location.newFailure(ClassManifest, "%w", err)
	}
	return nil
}

func (c *transcriptCheck) parseDocuments() (err error) {
	c.header, err = parseDocument(c, protocol.HeaderFile, protocol.MaxHeaderFileSize, protocol.ParseSignedHeader)
	if err != nil {
		return err
	}
	c.records, err = parseDocument(c, protocol.RecordsFile, protocol.MaxRecordsFileSize, roundrecord.ParseTranscriptRecords)
	if err == nil && c.records.Version != c.manifest.Version {
		return c.locateStage(StagePublication).newFailure(ClassFormat, "%s has version %d, the manifest has %d", protocol.RecordsFile, c.records.Version, c.manifest.Version)
	}
	if isV1 := c.records.Version == 1; (isV1 && !c.records.Mix.IsZero()) || (!isV1 && len(c.records.Shuffles)+len(c.records.Shares) > 0) {
		return c.locateStage(StagePublication).newFailure(ClassFormat, "%s of version %d has a member of another version", protocol.RecordsFile, c.records.Version)
	}
	return err
}

func parseDocument[T any](c *transcriptCheck, name string, maxSize int64, parse func([]byte) (T, error)) (document T, err error) {
	location := c.locateStage(StagePublication)
	entry, isListed := c.manifest.FindFile(name)
	if !isListed {
		return document, location.newFailure(ClassFileSet, "the manifest does not list %s", name)
	}
	if err := c.files.verifyEntry(entry); err != nil {
		return document, location.classifyFileError(ClassFileContent, err)
	}
	text, err := readPrefix(c.files.verified[name], maxSize)
	if err != nil {
		return document, err
	}
	if document, err = parse(text); err != nil {
		return document, location.newFailure(ClassFormat, "%w", err)
	}
	return document, nil
}

// checkDataFiles checks that the manifest lists exactly the files that the
// records call for, and that each has the listed size and content hash.
func (c *transcriptCheck) checkDataFiles(ctx context.Context) error {
	publication := c.locateStage(StagePublication)
	locations := map[string]Location{
		protocol.HeaderFile:         publication,
		protocol.RecordsFile:        publication,
		protocol.BatchesFile:        c.locateStage(StageInputs),
		protocol.PreviousInputsFile: c.locateStage(StageInputs),
		protocol.InputsFile:         c.locateStage(StageInputs),
		protocol.SubmissionsFile:    c.locateStage(StageInputs),
		protocol.OutputsFile:        c.locateStage(StageOutputs),
	}
	for position := 1; position <= len(c.records.Shuffles); position++ {
		locations[roundrecord.FormatListFileV1(position)] = c.locateShuffle(position)
		locations[roundrecord.FormatProofFileV1(position)] = c.locateShuffle(position)
	}
	for _, share := range c.records.Shares {
		locations[roundrecord.FormatShareFileV1(share.Operator)] = c.locateShare(share.Operator)
	}
	c.locateMixFiles(locations)
	for _, name := range slices.Sorted(maps.Keys(locations)) {
		if _, isListed := c.manifest.FindFile(name); !isListed {
			return publication.newFailure(ClassFileSet, "the manifest does not list %s", name)
		}
	}
	for _, entry := range c.manifest.Files {
		if _, isExpected := locations[entry.Name]; !isExpected {
			return publication.newFailure(ClassFileSet, "the manifest lists the unexpected file %s", entry.Name)
		}
	}
	for _, entry := range c.manifest.Files {
		if err := ctx.Err(); err != nil {
			return err
		}
		if c.files.verified[entry.Name] != nil {
			continue
		}
		if err := c.files.verifyEntry(entry); err != nil {
			return locations[entry.Name].classifyFileError(ClassFileContent, err)
		}
	}
	return nil
}

// getFileHash returns the content hash of a file that checkDataFiles has verified.
func (c *transcriptCheck) getFileHash(name string) protocol.Hash {
	entry, _ := c.manifest.FindFile(name)
	return entry.Hash
}
