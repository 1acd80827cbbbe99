package mixer

import (
	"fmt"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
)

type transcript struct {
	archive.CascadeFiles
	files []*poolFile // Parallel to Files. The outputs come last.
	// plaintexts is one of the files from which the outputs were sorted.
	plaintexts job.File
}

func (r *round) setMix(spec job.SetMix) {
	outputs := r.outputs[spec.OutputRoot]
	entries := append(spec.Mix.ListFiles(), protocol.ManifestEntry{Name: protocol.OutputsFile, Size: getFileSize(outputs.Name), Hash: *outputs.hash.Load()})
	plaintexts := spec.Files[len(spec.Files)-1]
	r.transcript = &transcript{archive.CascadeFiles{Mix: spec.Mix, Files: entries}, append(r.openFiles(spec.Files), outputs), plaintexts}
}

// LinkFiles adds synced copies of the mix files and the outputs of a decrypted, non-empty
// round to its transcript in directory. The bytes stay on their workers. The caller syncs directory.
func (m *Mixer) LinkFiles(round uint64, directory string) (archive.CascadeFiles, error) {
	result := m.findTranscript(round)
	if result == nil {
		return archive.CascadeFiles{}, fmt.Errorf("round %d has not been decrypted by this process", round)
	}
	var exports errgroup.Group
	for i, file := range result.files {
		exports.Go(func() error { return file.archiveParts(m.ctx, directory, result.Files[i]) })
	}
	return result.CascadeFiles, exports.Wait()
}

func (m *Mixer) findTranscript(round uint64) *transcript {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if r := m.rounds[round]; r != nil {
		return r.transcript
	}
	return nil
}
