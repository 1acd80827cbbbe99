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

// GetEvidence returns the stored evidence. The result must not be modified.
func (a *Archive) GetEvidence() []roundrecord.Evidence { return *a.evidence.items.Load() }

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
	items := a.GetEvidence()
	var provenRounds []uint64
	for _, item := range items {
		if item.Kind == evidence.Kind && item.Operator == evidence.Operator {
			provenRounds = append(provenRounds, item.Round)
		}
	}
	// Each lost receipt is a new loss, and its evidence is small.
	if len(provenRounds) >= maxEvidencePerKind && evidence.Kind != protocol.EvidenceLostReceipt || slices.Contains(provenRounds, evidence.Round) {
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
	name := fmt.Sprintf("%020d-%s-%d.json", evidence.Round, evidence.Kind, evidence.Operator)
	if err := writeEnvelope(a.getPath(evidenceName, name), evidence, durable.WriteFile); err != nil {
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
	return a.openFile(path, protocol.ManifestEntry{Size: info.Size(), Hash: hash}, func(err error) error { return err })
}
