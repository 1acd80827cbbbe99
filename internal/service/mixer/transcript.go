package mixer

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Transcript is the mixer's part of a round's transcript.
type Transcript struct {
	Mix   roundrecord.Mix
	Files []protocol.ManifestEntry
}

type transcript struct {
	Transcript
	files []*poolFile // Parallel to Files. The outputs come last.
	// plaintexts is one of the files from which the outputs were sorted.
	plaintexts job.File
}

func (r *round) setMix(spec job.SetMix) {
	outputs := r.outputs[spec.OutputRoot]
	entries := append(spec.Mix.ListFiles(), protocol.ManifestEntry{Name: protocol.OutputsFile, Size: getFileSize(outputs.Name), Hash: *outputs.hash.Load()})
	plaintexts := spec.Files[len(spec.Files)-1]
	r.transcript = &transcript{Transcript{spec.Mix, entries}, append(r.openFiles(spec.Files), outputs), plaintexts}
}

// LinkFiles puts synced copies of the mix files and the outputs of a decrypted,
// non-empty round into directory. The caller syncs directory.
func (m *Mixer) LinkFiles(round uint64, directory string) (Transcript, error) {
	result := m.findTranscript(round)
	if result == nil {
		return Transcript{}, fmt.Errorf("round %d has not been decrypted by this process", round)
	}
	var exports errgroup.Group
	for i, file := range result.files {
		exports.Go(func() error { return file.exportCopy(m.ctx, filepath.Join(directory, result.Files[i].Name)) })
	}
	return result.Transcript, exports.Wait()
}

func (m *Mixer) findTranscript(round uint64) *transcript {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if r := m.rounds[round]; r != nil {
		return r.transcript
	}
	return nil
}
