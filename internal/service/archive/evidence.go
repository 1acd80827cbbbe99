package archive

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// maxEvidencePerKind bounds the proofs of one kind against one operator. One
// proof is conclusive, and each can hold two lists.
const maxEvidencePerKind = 4

// evidenceStore keeps the proofs of misbehaviour. It is safe for concurrent use.
type evidenceStore struct {
	directory   dataDirectory
	logger      *slog.Logger
	chunkHashes chunkHashCache
	writeMutex  sync.Mutex
	items       atomic.Pointer[[]roundrecord.Evidence]
}

// EvidenceKey identifies an item of stored evidence.
type EvidenceKey struct {
	Kind     protocol.EvidenceKind `json:"kind"`
	Round    uint64                `json:"round"`
	Operator int                   `json:"operator"`
}

// NewEvidenceKey returns the key of evidence.
func NewEvidenceKey(evidence roundrecord.Evidence) EvidenceKey {
	return EvidenceKey{evidence.Kind, evidence.Round, evidence.Operator}
}

// FormatName returns the item's file name.
func (k EvidenceKey) FormatName() string {
	return fmt.Sprintf("%020d-%s-%d.json", k.Round, k.Kind, k.Operator)
}

// IsCoveredBy reports whether an archive with storedKeys has the item, or enough of its kind.
func (k EvidenceKey) IsCoveredBy(storedKeys []EvidenceKey) bool {
	similarCount := 0
	for _, stored := range storedKeys {
		if stored.Kind == k.Kind && stored.Operator == k.Operator {
			similarCount++
		}
	}
	// Each lost receipt is a new loss, and its evidence is small.
	return similarCount >= maxEvidencePerKind && k.Kind != protocol.EvidenceLostReceipt || slices.Contains(storedKeys, k)
}

// ListEvidenceKeys returns the keys of the stored evidence.
func (e *evidenceStore) ListEvidenceKeys() (keys []EvidenceKey) {
	for _, item := range e.GetEvidence() {
		keys = append(keys, NewEvidenceKey(item))
	}
	return keys
}

// GetEvidence returns the stored evidence. The result must not be modified.
func (e *evidenceStore) GetEvidence() []roundrecord.Evidence { return *e.items.Load() }

// MeasureEvidence returns the size of all stored evidence in bytes.
func (e *evidenceStore) MeasureEvidence() (size int64, err error) {
	entries, err := os.ReadDir(e.directory.getPath(evidenceName))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil { // A temporary file may be gone.
			size += info.Size()
		}
	}
	return size, err
}

func (e *evidenceStore) loadEvidence() error {
	entries, err := os.ReadDir(e.directory.getPath(evidenceName))
	var items []roundrecord.Evidence
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		var evidence roundrecord.Evidence
		if err := readEnvelope(e.directory.getPath(evidenceName, entry.Name()), &evidence); durable.IsLocalFailure(err) {
			return err
		} else if err != nil {
			e.logger.Error("stored evidence is damaged and is not served", "error", err)
			continue
		}
		items = append(items, evidence)
	}
	e.items.Store(&items)
	return err
}

// SaveEvidence stores evidence, whose files are in directory under their hashes. Repeated evidence is ignored.
func (e *evidenceStore) SaveEvidence(evidence roundrecord.Evidence, directory string) error {
	return e.storeEvidence(evidence, func(hash protocol.Hash, path string) error {
		return durable.LinkOrCopy(filepath.Join(directory, hash.String()), path)
	})
}

// SaveBatchEvidence is SaveEvidence for intake, whose evidence has no file or only body.
func (a *Archive) SaveBatchEvidence(evidence roundrecord.Evidence, body []byte) {
	err := a.storeEvidence(evidence, func(_ protocol.Hash, path string) error { return durable.WriteFile(path, body, fileMode) })
	a.logFailure("cannot store evidence", evidence.Round, err)
}

func (e *evidenceStore) storeEvidence(evidence roundrecord.Evidence, createFile func(hash protocol.Hash, path string) error) error {
	e.writeMutex.Lock()
	defer e.writeMutex.Unlock()
	items, key := e.GetEvidence(), NewEvidenceKey(evidence)
	if key.IsCoveredBy(e.ListEvidenceKeys()) {
		return nil
	}
	e.logger.Error("found proof of misbehaviour", "kind", evidence.Kind, "accused", evidence.Operator, "round", evidence.Round)
	for _, hash := range evidence.Files() {
		if err := createFile(hash, e.directory.getPath(evidenceName, hash.String())); err != nil {
			return err
		}
	}
	if err := durable.SyncDirectory(e.directory.getPath(evidenceName)); err != nil {
		return err
	}
	if err := writeEnvelope(e.directory.getPath(evidenceName, key.FormatName()), evidence, durable.WriteFile); err != nil {
		return err
	}
	items = append(slices.Clip(items), evidence)
	e.items.Store(&items)
	return nil
}

// OpenEvidenceFile opens a file that stored evidence names.
func (e *evidenceStore) OpenEvidenceFile(hash protocol.Hash) (*File, error) {
	path := e.directory.getPath(evidenceName, hash.String())
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	file, err := openLocalFile(path)
	if err != nil {
		return nil, err
	}
	entry := protocol.ManifestEntry{Name: hash.String(), Size: info.Size(), Hash: hash}
	return e.chunkHashes.checkReads(file, entry, func(err error) error { return err })
}
