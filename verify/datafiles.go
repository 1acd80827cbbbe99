package verify

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// checkDataFiles checks that the manifest lists exactly the files that the records call for, that those
// of c.extents have the listed size and content hash, and then runs contentChecks. The contents are
// read while the hashes are computed, so a file can still be arriving.
func (c *transcriptCheck) checkDataFiles(ctx context.Context, contentChecks ...func(context.Context) error) error {
	locations, err := c.checkFileSet()
	if err != nil {
		return err
	}
	var entries []protocol.ManifestEntry
	for _, entry := range c.manifest.Files {
		extents, isRead := c.extents[c.part.Index][entry.Name]
		if !isRead {
			continue
		}
		if err := c.files.openEntry(entry); err != nil {
			return cmp.Or(c.checkFileHashes(ctx, entries, locations),
				locations[entry.Name].classifyFileError(ClassFileContent, err))
		}
		c.files.opened[entry.Name] = io.NewSectionReader(hashedReader{c.files.opened[entry.Name], extents}, 0, entry.Size)
		entries = append(entries, entry)
	}
	checkHashes := func(ctx context.Context) error { return c.checkFileHashes(ctx, entries, locations) }
	return runConcurrently(ctx, slices.Insert(contentChecks, 0, checkHashes)...)
}

// checkFileHashes returns the failure of the first of entries whose open file has another content hash.
func (c *transcriptCheck) checkFileHashes(
	ctx context.Context, entries []protocol.ManifestEntry, locations map[string]Location,
) error {
	failures := make([]error, len(entries))
	var exchanges sync.WaitGroup // A range that has its files earlier does not wait for the others.
	for _, entry := range roundrecord.SortFilesByFirstUse(entries) {
		chunkHashes, err := c.hashOwnChunks(ctx, entry.Name)
		if err != nil && c.part.CountRanges() > 1 {
			return err // The other ranges would wait for these hashes.
		}
		exchanges.Go(func() {
			if err == nil {
				err = c.checkChunkHashes(ctx, entry, chunkHashes)
			}
			failures[slices.Index(entries, entry)] = locations[entry.Name].classifyFileError(ClassFileContent, err)
		})
	}
	exchanges.Wait()
	return cmp.Or(ctx.Err(), cmp.Or(failures...))
}

// hashOwnChunks returns the concatenated hashes of the chunks that this range reads of a file.
func (c *transcriptCheck) hashOwnChunks(ctx context.Context, name string) (chunkHashes []byte, err error) {
	for _, e := range c.extents[c.part.Index][name] {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		hashes, err := contenthash.ReadChunkHashes(io.NewSectionReader(c.files.opened[name], e.Start, e.GetSize()),
			e.GetSize())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		chunkHashes = append(chunkHashes, hashes...)
	}
	return chunkHashes, nil
}

// checkChunkHashes returns nil if the chunks of all ranges give the content hash of entry, with this range's copy
// of each chunk that it shares with another. A source can send different bytes to each range.
func (c *transcriptCheck) checkChunkHashes(ctx context.Context, entry protocol.ManifestEntry, own []byte) error {
	gathered, err := c.part.Gather(ctx, "chunks/"+entry.Name, own)
	if err != nil {
		return err
	}
	chunkHashes := make([]byte, contenthash.CountChunks(entry.Size)*sha256.Size)
	for step := range gathered {
		index := (c.part.Index + 1 + step) % len(gathered) // This range is the last.
		source := bytes.NewBuffer(gathered[index])
		for _, e := range c.extents[index][entry.Name] {
			hashes := source.Next(contenthash.CountChunks(e.GetSize()) * sha256.Size)
			copy(chunkHashes[e.Start/contenthash.ChunkSize*sha256.Size:], hashes)
		}
	}
	return compareHashes(entry.Name, contenthash.CombineChunks(entry.Size, chunkHashes), entry.Hash)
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
