package mixer

import (
	"errors"
	"fmt"
	"path/filepath"

	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

// Transcript is the mixer's part of a round's transcript.
type Transcript struct {
	Shuffles []protocol.ShuffleV1
	Shares   []protocol.ShareV1 // In ascending order of operator.
	Mix      protocol.Mix
	Files    []protocol.ManifestEntry
}

type transcript struct {
	Transcript
	files []*bulk.File // Parallel to Files.
}

func (t *transcript) addFile(name string, file *bulk.File) {
	t.Files = append(t.Files, protocol.ManifestEntry{Name: name, Size: file.Size, Hash: file.Hash})
	t.files = append(t.files, file)
}

func (r *round) saveTranscript(job cascade.Combine, outputs []byte) error {
	outputsFile, err := r.Files.Put(r.number, outputs)
	if err != nil {
		return err
	}
	result := &transcript{Transcript: Transcript{Shuffles: job.Chain, Shares: job.Shares}}
	result.addFile(protocol.OutputsFile, outputsFile)
	addFile := func(name string, kind cascade.FileKind, hash protocol.Hash) {
		file, openErr := r.openFile(kind, job.Shares[0].RowCount, hash)
		if err = errors.Join(err, openErr); openErr == nil {
			result.addFile(name, file)
		}
	}
	for _, record := range job.Chain {
		addFile(protocol.FormatListFileV1(record.Stage.Position), cascade.ListFile, record.Stage.OutputList)
		addFile(protocol.FormatProofFileV1(record.Stage.Position), cascade.ProofFile, record.Proof)
	}
	for _, record := range job.Shares {
		addFile(protocol.FormatShareFileV1(record.Operator), cascade.ShareFile, record.File)
	}
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.transcript = result
	return nil
}

// LinkFiles syncs the lists, proofs, shares and outputs of a decrypted, non-empty
// round, and hard-links them into directory. The caller syncs directory.
func (m *Mixer) LinkFiles(round uint64, directory string) (Transcript, error) {
	result := m.findTranscript(round)
	if result == nil {
		return Transcript{}, fmt.Errorf("round %d has not been decrypted by this process", round)
	}
	for i, file := range result.files {
		if err := errors.Join(file.Sync(), durable.LinkOrCopy(file.Path(), filepath.Join(directory, result.Files[i].Name))); err != nil {
			return Transcript{}, err
		}
	}
	return result.Transcript, nil
}

func (m *Mixer) findTranscript(round uint64) *transcript {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	r := m.rounds[round]
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.transcript
}
