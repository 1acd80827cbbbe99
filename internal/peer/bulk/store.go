// Package bulk stores a round's large files by content hash and moves them
// between operators. A file travels in chunks that are checked one by one, so an
// operator can use and relay the start of a file while the rest is arriving.
package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"petrel.example/petrel/internal/crypto/contenthash"
)

// Store holds the files of unpublished rounds. They can be recomputed or fetched
// again, so none outlives the process.
type Store struct {
	directory string

	mutex  sync.Mutex
	files  map[Name]*File
	opened chan struct{} // Closed and replaced whenever a file is added.
}

// NewStore returns a store in directory, which it empties.
func NewStore(directory string) (*Store, error) {
	if err := errors.Join(os.RemoveAll(directory), os.MkdirAll(directory, 0o700)); err != nil {
		return nil, err
	}
	return &Store{directory: directory, files: map[Name]*File{}, opened: make(chan struct{})}, nil
}

// Open returns the file with the given name, adding an empty one if needed.
func (s *Store) Open(name Name) (*File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file, ok := s.files[name]; ok {
		return file, nil
	}
	handle, err := os.Create(filepath.Join(s.directory, fmt.Sprintf("%d-%x-%d", name.Round, name.Hash[:], name.Size)))
	if err != nil {
		return nil, err
	}
	s.files[name] = newFile(name, handle)
	close(s.opened)
	s.opened = make(chan struct{})
	return s.files[name], nil
}

// Put stores data as a complete file of round. The caller must not modify data afterward.
func (s *Store) Put(round uint64, data []byte) (*File, error) {
	size, index := int64(len(data)), contenthash.HashChunks(data)
	file, err := s.Open(Name{round, contenthash.CombineChunks(size, index), size})
	if err != nil {
		return nil, err
	}
	file.setContent(index, data)
	return file, nil
}

// RemoveThrough deletes the files of all rounds up to lastRound. Hard links to
// them stay valid.
func (s *Store) RemoveThrough(lastRound uint64) error {
	var removed []*File
	s.mutex.Lock()
	for name, file := range s.files {
		if name.Round <= lastRound {
			removed = append(removed, file)
			delete(s.files, name)
		}
	}
	s.mutex.Unlock()
	var err error
	for _, file := range removed {
		close(file.removed)
		err = errors.Join(err, os.Remove(file.Path()), file.handle.Close())
	}
	return err
}

// waitForFile returns the named file once it has been opened.
func (s *Store) waitForFile(ctx context.Context, name Name) (*File, error) {
	for {
		s.mutex.Lock()
		file, opened := s.files[name], s.opened
		s.mutex.Unlock()
		if file != nil {
			return file, nil
		}
		select {
		case <-opened:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
