package archive

import (
	"fmt"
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

type evidenceSet struct {
	writeMutex sync.Mutex
	items      atomic.Pointer[[]roundrecord.Evidence]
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
func (a *Archive) ListEvidenceKeys() (keys []EvidenceKey) {
	for _, item := range a.GetEvidence() {
		keys = append(keys, NewEvidenceKey(item))
	}
	return keys
}

// GetEvidence returns the stored evidence. The result must not be modified.
func (a *Archive) GetEvidence() []roundrecord.Evidence { return *a.evidence.items.Load() }

// MeasureEvidence returns the size of all stored evidence in bytes.
func (a *Archive) MeasureEvidence() (size int64, err error) {
	entries, err := os.ReadDir(a.getPath(evidenceName))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil { // A temporary file may be gone.
			size += info.Size()
		}
	}
	return size, err
}

func (a *Archive) loadEvidence() error {
	entries, err := os.ReadDir(a.getPath(evidenceName))
	var items []roundrecord.Evidence
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		var evidence roundrecord.Evidence
		if err := readEnvelope(a.getPath(evidenceName, entry.Name()), &evidence); durable.IsLocalFailure(err) {
			return err
		} else if err != nil {
			a.config.Logger.Error("stored evidence is damaged and is not served", "error", err)
			continue
		}
		items = append(items, evidence)
	}
	a.evidence.items.Store(&items)
	return err
}

// SaveEvidence stores evidence, whose files are in directory under their hashes. Repeated evidence is ignored.
func (a *Archive) SaveEvidence(evidence roundrecord.Evidence, directory string) error {
	return a.storeEvidence(evidence, func(hash protocol.Hash, path string) error {
		return durable.LinkOrCopy(filepath.Join(directory, hash.String()), path)
	})
}

// SaveBatchEvidence is SaveEvidence for intake, whose evidence has no file or only body.
func (a *Archive) SaveBatchEvidence(evidence roundrecord.Evidence, body []byte) {
	err := a.storeEvidence(evidence, func(_ protocol.Hash, path string) error { return durable.WriteFile(path, body, fileMode) })
	a.logFailure("cannot store evidence", evidence.Round, err)
}

func (a *Archive) storeEvidence(evidence roundrecord.Evidence, createFile func(hash protocol.Hash, path string) error) error {
	a.evidence.writeMutex.Lock()
	defer a.evidence.writeMutex.Unlock()
	items, key := a.GetEvidence(), NewEvidenceKey(evidence)
	if key.IsCoveredBy(a.ListEvidenceKeys()) {
		return nil
	}
	a.config.Logger.Error("found proof of misbehaviour", "kind", evidence.Kind, "accused", evidence.Operator, "round", evidence.Round)
	for _, hash := range evidence.Files() {
		if err := createFile(hash, a.getPath(evidenceName, hash.String())); err != nil {
			return err
		}
	}
	if err := durable.SyncDirectory(a.getPath(evidenceName)); err != nil {
		return err
	}
	if err := writeEnvelope(a.getPath(evidenceName, key.FormatName()), evidence, durable.WriteFile); err != nil {
		return err
	}
	items = append(slices.Clip(items), evidence)
	a.evidence.items.Store(&items)
	return nil
}

// OpenEvidenceFile opens a file that stored evidence names.
func (a *Archive) OpenEvidenceFile(hash protocol.Hash) (*File, error) {
	path := a.getPath(evidenceName, hash.String())
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	file, err := openLocalFile(path)
	if err != nil {
		return nil, err
	}
	entry := protocol.ManifestEntry{Name: hash.String(), Size: info.Size(), Hash: hash}
	return a.chunkHashes.checkReads(file, entry, func(err error) error { return err })
}
