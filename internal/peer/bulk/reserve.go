package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"petrel.example/petrel/internal/platform/extent"
)

// minReservedSize is the size from which a file's page faults cost more than a spare file does.
const minReservedSize = 256 << 10

// spareFiles holds sparse files whose pages are in the page cache. They occupy no disk space
// and cause no disk traffic, and the system can reclaim their pages.
type spareFiles struct {
	reserveMutex sync.Mutex // Held by Reserve.
	mutex        sync.Mutex
	// files has the file for each index of Reserve's diskSizes, or a zero value.
	files []spareFile
}

type spareFile struct {
	path             string
	size, cachedSize int64
}

// Reserve takes in advance the page faults of files that own about diskSizes on disk, and
// memorySize bytes in memory. Those cost up to twenty times more than the writes.
// It continues the work of earlier calls, and ends when ctx is done.
func (s *Store) Reserve(ctx context.Context, diskSizes []int64, memorySize int64) error {
	s.spares.reserveMutex.Lock()
	defer s.spares.reserveMutex.Unlock()
	err := s.memory.reserveSegments(ctx, int(memorySize/segmentSize))
	for index, size := range diskSizes {
		for isComplete := size < minReservedSize; !isComplete && err == nil && ctx.Err() == nil; {
			isComplete, err = s.spares.extendFile(s.directory, index, size)
		}
	}
	return err
}

// extendFile caches a further part of the file at index, and reports whether size bytes are cached.
func (s *spareFiles) extendFile(directory string, index int, size int64) (bool, error) {
	const stepSize = 4 << 20
	s.mutex.Lock()
	s.files = append(s.files, make([]spareFile, max(index+1-len(s.files), 0))...)
	spare := &s.files[index]
	if spare.path == "" {
		spare.path = filepath.Join(directory, "spare-"+rand.Text())
	}
	step := extent.Extent{Start: spare.cachedSize, End: min(spare.cachedSize+stepSize, size)}
	if spare.size = size; step.Start >= step.End {
		s.mutex.Unlock()
		return true, nil
	}
	spare.cachedSize = step.End
	file, err := openSized(spare.path, step.End)
	s.mutex.Unlock()
	if err != nil {
		return false, err
	}
	// Reading a hole caches zero pages, and is harmless if the file has been taken meanwhile.
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, step.Start, step.End-step.Start))
	return step.End == size, errors.Join(err, file.Close())
}

// CreateFile creates or replaces a file outside the store, for size bytes. The caller enables its eviction.
func (s *Store) CreateFile(path string, size int64) (*os.File, error) {
	if size >= MinEvictedSize {
		return openSized(path, 0)
	}
	return s.spares.createFile(path, size)
}

// createFile returns a new file for size bytes at path. It is the spare file of the closest size, if one is within a factor of two.
func (s *spareFiles) createFile(path string, size int64) (*os.File, error) {
	s.mutex.Lock()
	getRatio := func(spare spareFile) float64 {
		return float64(min(spare.size, size)) / float64(max(spare.size, size, 1))
	}
	var closest spareFile
	for _, spare := range s.files {
		if getRatio(spare) > max(getRatio(closest), 0.5) {
			closest = spare
		}
	}
	if closest.path != "" {
		s.files[slices.Index(s.files, closest)] = spareFile{}
	}
	s.mutex.Unlock()
	if closest.path != "" && os.Rename(closest.path, path) == nil {
		return openSized(path, min(size, closest.cachedSize))
	}
	return openSized(path, 0)
}

// openSized opens or creates the file at path, with its directory, and sets its size.
func openSized(path string, size int64) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, err
	}
	if err := file.Truncate(size); err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(path))
	}
	return file, nil
}
