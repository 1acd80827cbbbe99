// Package bulk stores a round's large files and moves them between operators. A file
// can be read, and relayed, while it is still being written or downloaded. The
// package has no timeouts and chooses no sources: its callers do both.
package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"petrel.example/petrel/internal/platform/extent"
)

// Name identifies a file.
type Name struct {
	Round uint64
	Key   string // Safe as part of a file name and a URL path.
}

// Store holds the files of unpublished rounds. They can be recomputed or fetched
// again, so none outlives the process.
type Store struct {
	directory string
	memory    segmentPool
	spares    spareFiles

	mutex        sync.Mutex
	files        map[Name]*File
	offers       map[offerKey]*offer
	removedRound uint64
	changed      chan struct{} // Closed and replaced whenever files or removedRound changes.
}

// NewStore returns a store in directory, which it empties.
func NewStore(directory string) (*Store, error) {
	if err := removeEntries(directory); err != nil {
		return nil, err
	}
	return &Store{directory: directory, files: map[Name]*File{}, offers: map[offerKey]*offer{}, changed: make(chan struct{})}, nil
}

// removeEntries empties directory, which may be a mount point or not exist.
func removeEntries(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}

func (s *Store) signalChange() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// Open returns the named file. If needed, it adds an empty one on disk, which owns extents of size bytes.
// It does no I/O.
func (s *Store) Open(name Name, size int64, extents extent.Set) *File {
	return s.openFile(name, size, extents, s.newDiskCreator(name, extents.GetSize()))
}

// CreatePrivateFile returns an empty file on disk that no peer can request. It does not hash
// what is written. The caller removes it.
func (s *Store) CreatePrivateFile(round uint64, size int64, extents extent.Set) *File {
	file := newFile(size, extents, s.newDiskCreator(Name{round, "private"}, extents.GetSize()))
	file.DisableEarlyHashing()
	return file
}

func (s *Store) newDiskCreator(name Name, size int64) storageCreator {
	return func(isEvicted bool) (storage, error) {
		createFile := s.spares.createFile
		if isEvicted {
			createFile = s.CreateFile
		}
		path := filepath.Join(s.directory, fmt.Sprintf("%d-%s-%.8s", name.Round, name.Key, rand.Text()))
		file, err := createFile(path, size)
		return newDiskStorage(file, size), err
	}
}

// OpenInMemory is like Open, but a file that it adds stays in memory.
func (s *Store) OpenInMemory(name Name, size int64, extents extent.Set) *File {
	return s.openFile(name, size, extents, func(bool) (storage, error) {
		return &memoryStorage{pool: &s.memory, segments: map[int64][]byte{}}, nil
	})
}

func (s *Store) openFile(name Name, size int64, extents extent.Set, createStorage storageCreator) *File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.files[name] == nil {
		s.files[name] = newFile(size, extents, createStorage)
		s.signalChange()
	}
	return s.files[name]
}

// Detach takes the named file out of the store, and reports whether it was there. The caller then calls its Remove.
func (s *Store) Detach(name Name) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, wasStored := s.files[name]
	delete(s.files, name)
	// A replacement has other bytes, which the peers must fetch again.
	for key, offer := range s.offers {
		if key.Name == name {
			offer.sentSize = 0
		}
	}
	return wasStored
}

// RemoveThrough deletes the files of all rounds up to lastRound. Hard links to them stay valid.
func (s *Store) RemoveThrough(lastRound uint64) (err error) {
	var removed []*File
	s.mutex.Lock()
	for name, file := range s.files {
		if name.Round <= lastRound {
			removed = append(removed, file)
			delete(s.files, name)
		}
	}
	maps.DeleteFunc(s.offers, func(key offerKey, _ *offer) bool { return key.Round <= lastRound })
	s.removedRound = max(s.removedRound, lastRound)
	s.signalChange()
	s.mutex.Unlock()
	// No file has taken this memory since the last call.
	err = s.memory.unmapSegments()
	for _, file := range removed {
		err = errors.Join(err, file.Remove())
	}
	return err
}

// Reset deletes all files and offers, and releases their memory. The store then accepts files of any round.
func (s *Store) Reset() error {
	err := errors.Join(s.RemoveThrough(math.MaxUint64), s.memory.unmapSegments())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removedRound = 0
	return err
}

// Close also deletes the spare files and temporary directories.
func (s *Store) Close() error { return errors.Join(s.Reset(), removeEntries(s.directory)) }

// waitForFile returns the named file once it has been opened.
func (s *Store) waitForFile(ctx context.Context, name Name) (*File, error) {
	for {
		s.mutex.Lock()
		file, changed, isRemoved := s.files[name], s.changed, name.Round <= s.removedRound
		s.mutex.Unlock()
		if file != nil {
			return file, nil
		} else if isRemoved {
			return nil, ErrRemoved
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// CreateTemporaryDirectory returns a new directory into which files can be linked. The caller removes it.
func (s *Store) CreateTemporaryDirectory() (string, error) {
	path := filepath.Join(s.directory, rand.Text())
	return path, os.MkdirAll(path, 0o700)
}
