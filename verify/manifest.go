package verify

import (
	"errors"
	"sync"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Parsing takes several times a document's size, so concurrent checks parse
// one document above largeDocumentSize at a time.
const largeDocumentSize = 4 << 20

var largeDocumentMutex sync.Mutex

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
	c.network, err = c.manifest.FindRoster(c.network)
	return err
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
	if err = c.files.openEntry(entry); err == nil {
		err = checkHash(name, c.files.opened[name], entry.Hash)
	}
	if err != nil {
		return document, location.classifyFileError(ClassFileContent, err)
	}
	if entry.Size > largeDocumentSize {
		largeDocumentMutex.Lock()
		defer largeDocumentMutex.Unlock()
	}
	text, err := readPrefix(c.files.opened[name], maxSize)
	if err != nil {
		return document, err
	}
	if document, err = parse(text); err != nil {
		return document, location.newFailure(ClassFormat, "%w", err)
	}
	return document, nil
}
