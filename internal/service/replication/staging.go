package replication

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/resumable"
	"petrel.example/petrel/protocol"
)

// maxInterruptedCount bounds the disk space of downloads that wait for their next attempt.
const maxInterruptedCount = maxConcurrentRepairs

// stagingKey names a file of a round, or with an empty name its transcript. One key has one download at a time.
type stagingKey struct {
	round uint64
	name  string
}

// staging is a directory of unverified files. It outlives a source and a failed attempt, so that
// a download resumes.
type staging struct {
	directory string
	files     map[string]*stagedFile // By name.
}

// stagedFile is a file that is downloaded in parts.
type stagedFile struct {
	protocol.ManifestEntry
	path  string
	parts *resumable.File
}

// openFile returns the state of the file of entry. It forgets the parts of another file with that name.
func (s *staging) openFile(entry protocol.ManifestEntry) *stagedFile {
	if file := s.files[entry.Name]; file == nil || file.ManifestEntry != entry {
		s.files[entry.Name] = &stagedFile{entry, filepath.Join(s.directory, entry.Name),
			resumable.NewFile(entry.Size, partSize)}
	}
	return s.files[entry.Name]
}

// removeUnlistedFiles deletes the files of other manifests.
func (s *staging) removeUnlistedFiles(manifest protocol.Manifest) (err error) {
	for name, file := range s.files {
		if _, isListed := manifest.FindFile(name); !isListed {
			delete(s.files, name)
			err = errors.Join(err, os.RemoveAll(file.path))
		}
	}
	return err
}

// fetchIntoStaging is tryPeers with a directory that holds what earlier attempts for key have downloaded.
func (s *Service) fetchIntoStaging(key stagingKey, fetch func(source, *staging) error) error {
	target, minRate := s.takeInterrupted(key), 0.0
	if target == nil {
		if key.name != "" && key.round > s.config.Archive.GetLatestRound() { // A publication waits for the file.
			minRate = minFileRate
		}
		directory, err := s.config.Archive.CreateIncomingDirectory()
		if err != nil {
			return err
		}
		target = &staging{directory, map[string]*stagedFile{}}
	}
	err := s.tryPeers(key.round, minRate, func(peer source) error { return fetch(peer, target) })
	canResume := err != nil && len(target.files) > 0 && !errors.Is(err, errNoHolder) && !errors.Is(err, fs.ErrNotExist) && !durable.IsDiskFull(err)
	s.mutex.Lock()
	if canResume = canResume && len(s.interrupted) < maxInterruptedCount; canResume {
		s.interrupted[key] = target
	}
	s.mutex.Unlock()
	if !canResume {
		os.RemoveAll(target.directory) // The next start removes what is left.
	}
	return err
}

func (s *Service) takeInterrupted(key stagingKey) *staging {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.interrupted[key]
	delete(s.interrupted, key)
	return target
}

// removeInterrupted deletes the unfinished downloads of a round that no longer needs them.
func (s *Service) removeInterrupted(round uint64) {
	s.mutex.Lock()
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(s.interrupted)), func(key stagingKey) bool { return key.round != round })
	s.mutex.Unlock()
	for _, key := range keys {
		if target := s.takeInterrupted(key); target != nil {
			os.RemoveAll(target.directory)
		}
	}
}
