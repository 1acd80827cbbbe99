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
	return s.useStaging(key, func(target *staging, isResumed bool) error {
		minRate := 0.0
		if !isResumed && key.name != "" && key.round > s.config.Archive.GetLatestRound() { // A publication waits for it.
			minRate = minFileRate
		}
		return s.tryPeers(key.round, minRate, func(peer source) error { return fetch(peer, target) })
	})
}

// useStaging calls fetch with the staging of key, and keeps that if another attempt can resume it.
func (f *fetcher) useStaging(key stagingKey, fetch func(target *staging, isResumed bool) error) error {
	target := f.takeInterrupted(key)
	isResumed := target != nil
	if !isResumed {
		directory, err := f.createDirectory()
		if err != nil {
			return err
		}
		target = &staging{directory, map[string]*stagedFile{}}
	}
	err := fetch(target, isResumed)
	canResume := err != nil && len(target.files) > 0 && !errors.Is(err, errNoHolder) && !errors.Is(err, fs.ErrNotExist) && !durable.IsDiskFull(err)
	f.stagingMutex.Lock()
	if canResume = canResume && len(f.interrupted) < maxInterruptedCount; canResume {
		f.interrupted[key] = target
	}
	f.stagingMutex.Unlock()
	if !canResume {
		os.RemoveAll(target.directory) // The next start removes what is left.
	}
	return err
}

func (f *fetcher) takeInterrupted(key stagingKey) *staging {
	f.stagingMutex.Lock()
	defer f.stagingMutex.Unlock()
	target := f.interrupted[key]
	delete(f.interrupted, key)
	return target
}

// removeInterrupted deletes the unfinished downloads of a round that no longer needs them.
func (f *fetcher) removeInterrupted(round uint64) {
	f.stagingMutex.Lock()
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(f.interrupted)), func(key stagingKey) bool { return key.round != round })
	f.stagingMutex.Unlock()
	for _, key := range keys {
		if target := f.takeInterrupted(key); target != nil {
			os.RemoveAll(target.directory)
		}
	}
}
