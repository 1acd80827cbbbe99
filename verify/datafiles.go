package verify

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// checkDataFiles checks that the manifest lists exactly the files that the records call
// for, that each has the listed size and content hash, and then their contents. The
// contents are read while the hashes are computed, so a file can still be arriving.
func (c *transcriptCheck) checkDataFiles(ctx context.Context) error {
	locations, err := c.checkFileSet()
	if err != nil {
		return err
	}
	for index, entry := range c.manifest.Files {
		if err := c.files.openEntry(entry); err != nil {
			return cmp.Or(c.checkFileHashes(ctx, c.manifest.Files[:index], locations), locations[entry.Name].classifyFileError(ClassFileContent, err))
		}
	}
	return runConcurrently(ctx, func(ctx context.Context) error { return c.checkFileHashes(ctx, c.manifest.Files, locations) }, c.checkContents)
}

// checkFileHashes returns the failure of the first of entries whose open file has another content hash.
func (c *transcriptCheck) checkFileHashes(ctx context.Context, entries []protocol.ManifestEntry, locations map[string]Location) error {
	failures := make([]error, len(entries))
	for _, entry := range roundrecord.SortFilesByFirstUse(entries) {
		if err := ctx.Err(); err != nil {
			return err
		}
		err := checkHash(entry.Name, c.files.opened[entry.Name], entry.Hash)
		failures[slices.Index(entries, entry)] = locations[entry.Name].classifyFileError(ClassFileContent, err)
	}
	return cmp.Or(failures...)
}

// checkFileSet returns the author of each file, if the manifest lists exactly those that the records call for.
func (c *transcriptCheck) checkFileSet() (map[string]Location, error) {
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
			return nil, publication.newFailure(ClassFileSet, "the manifest does not list %s", name)
		}
	}
	for _, entry := range c.manifest.Files {
		if _, isExpected := locations[entry.Name]; !isExpected {
			return nil, publication.newFailure(ClassFileSet, "the manifest lists the unexpected file %s", entry.Name)
		}
	}
	return locations, nil
}

// getFileHash returns the content hash that checkDataFiles requires of a file.
func (c *transcriptCheck) getFileHash(name string) protocol.Hash {
	entry, _ := c.manifest.FindFile(name)
	return entry.Hash
}
