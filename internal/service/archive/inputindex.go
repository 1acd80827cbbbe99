package archive

import (
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

// InputIndexName is the file of a round's directory that has the nodes of its roundrecord.InputIndex.
// It is a cache: no record lists it, and its reader checks it and rebuilds it.
const InputIndexName = ".inputs.index"

// OpenUncheckedInputIDs opens the input IDs of round without reading them, for a caller that verifies what it reads.
func (a *Archive) OpenUncheckedInputIDs(round uint64) (StoredFile, error) {
	return a.openStoredFile(round, protocol.InputsFile)
}

// OpenInputIndex opens what StoreInputIndex has stored, which may be damaged.
func (a *Archive) OpenInputIndex(round uint64) (StoredFile, error) {
	return a.openStoredFile(round, InputIndexName)
}

// StoreInputIndex replaces the index of a published round, without a sync.
func (a *Archive) StoreInputIndex(round uint64, nodes []byte) error {
	defer a.uploader.queueUpload(round)
	return durable.WriteUnsynced(a.directory.getFilePath(round, InputIndexName), nodes, fileMode)
}
