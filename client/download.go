package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/protocol"
)

// partialDirectory is the subdirectory that holds the downloads in progress.
const partialDirectory = ".petrel-partial"

// downloadSet holds the open files of one transcript or evidence list. It is an fs.FS,
// and is safe for concurrent use.
type downloadSet struct {
	// directory receives each file once its hash is verified. If it is "", the files are
	// scratch files in os.TempDir. They have no name, so they end with the process.
	directory string

	mutex sync.Mutex
	files map[string]*downloadFile
}

// downloadFile is one file of a downloadSet.
type downloadFile struct {
	storage    *os.File
	entry      protocol.ManifestEntry
	isVerified bool
	// temporaryPath is the name under which storage was created, or "" for an unnamed file or one of an earlier download.
	temporaryPath string
	// waitForRange, if set, blocks until a range has been written. No range is written twice.
	waitForRange func(offset int64, size int) error
}

// markLocalFailure attributes err, which can be nil, to this machine and not to the server.
func (s *downloadSet) markLocalFailure(err error) error {
	if err == nil {
		return nil
	} else if s.directory == "" {
		return &localError{fmt.Errorf("cannot store the download in the temporary directory %s, which TMPDIR selects: %w", os.TempDir(), err)}
	}
	return &localError{fmt.Errorf("cannot store the download in %s: %w", s.directory, err)}
}

// createFile returns an empty file for entry. The caller passes it to addFile or discardFile.
func (s *downloadSet) createFile(entry protocol.ManifestEntry) (*downloadFile, error) {
	parent := os.TempDir()
	if s.directory != "" {
		parent = filepath.Join(s.directory, partialDirectory)
	} else if storage, err := createUnnamedFile(parent); err == nil {
		return &downloadFile{storage: storage, entry: entry}, nil
	}
	// Windows renames or removes an open file only if it was opened with FILE_SHARE_DELETE,
	// which os.Root sets and os.OpenFile does not.
	root, err := os.OpenRoot(parent)
	if err != nil {
		return nil, s.markLocalFailure(err)
	}
	defer root.Close()
	name := "petrel-" + entry.Name + "-" + rand.Text()
	storage, err := root.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, s.markLocalFailure(err)
	}
	if s.directory == "" {
		root.Remove(name)
	}
	return &downloadFile{storage: storage, entry: entry, temporaryPath: storage.Name()}, nil
}

// discardFile closes file, and removes it unless it has its final name.
func discardFile(file *downloadFile) {
	file.storage.Close()
	os.Remove(file.temporaryPath)
}

// addFile makes file readable. It replaces any file of the same name.
func (s *downloadSet) addFile(file *downloadFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.files[file.entry.Name]; previous != nil {
		discardFile(previous)
	} else if s.files == nil {
		s.files = map[string]*downloadFile{}
	}
	s.files[file.entry.Name] = file
}

func (s *downloadSet) getFile(name string) *downloadFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.files[name]
}

// retainFiles discards all files but the verified ones among entries.
func (s *downloadSet) retainFiles(entries []protocol.ManifestEntry) {
	s.discardFiles(func(file *downloadFile) bool { return !file.isVerified || !slices.Contains(entries, file.entry) })
}

func (s *downloadSet) discardUnverifiedFiles() {
	s.discardFiles(func(file *downloadFile) bool { return !file.isVerified })
}

func (s *downloadSet) discardFiles(shouldDiscard func(*downloadFile) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, file := range s.files {
		if shouldDiscard(file) {
			discardFile(file)
			delete(s.files, name)
		}
	}
}

func (s *downloadSet) closeFiles() { s.retainFiles(nil) }

// resumeFile reports whether an earlier download left the file of entry intact, and adds that file.
func (s *downloadSet) resumeFile(entry protocol.ManifestEntry) bool {
	if s.getFile(entry.Name) != nil || s.directory == "" {
		return s.getFile(entry.Name) != nil
	}
	storage, err := os.OpenInRoot(s.directory, entry.Name) // As in createFile.
	if err != nil {
		return false
	}
	file := &downloadFile{storage: storage, entry: entry}
	if s.checkHash(file) != nil {
		storage.Close()
		return false
	}
	s.addFile(file)
	return true
}

func (s *downloadSet) checkHash(file *downloadFile) error {
	info, err := file.storage.Stat()
	if err != nil {
		return s.markLocalFailure(err)
	}
	hash, err := contenthash.SumReader(file.storage, info.Size())
	if err != nil {
		return s.markLocalFailure(err)
	}
	if file.isVerified = hash == file.entry.Hash; !file.isVerified {
		return newInvalidResponseError("%w", ErrDamagedFile)
	}
	return nil
}

// finishFile checks the hash of a complete file, and gives it its name in s.directory.
func (s *downloadSet) finishFile(file *downloadFile) error {
	if err := s.checkHash(file); err != nil || s.directory == "" {
		return err
	}
	return s.markLocalFailure(errors.Join(file.storage.Chmod(0o644), os.Rename(file.temporaryPath, filepath.Join(s.directory, file.entry.Name))))
}

// saveFile adds the file that writeContent writes, if it has the hash of entry.
func (s *downloadSet) saveFile(entry protocol.ManifestEntry, writeContent func(io.Writer) error) error {
	file, err := s.createFile(entry)
	if err != nil {
		return err
	}
	err = writeContent(file.storage)
	if pathError, isPathError := errors.AsType[*fs.PathError](err); isPathError && pathError.Path == file.storage.Name() {
		err = s.markLocalFailure(err)
	} else if err == nil {
		err = s.finishFile(file)
	}
	if err != nil {
		discardFile(file)
		return err
	}
	s.addFile(file)
	return nil
}

// downloadWholeFile saves one file under url, of at most entry.Size bytes, with one request.
func (c *Client) downloadWholeFile(ctx context.Context, url string, entry protocol.ManifestEntry, files *downloadSet, response meteredResponse) error {
	return files.saveFile(entry, func(destination io.Writer) error {
		return c.sendMeteredRequest(ctx, httpRequest{url: url + "/" + entry.Name, maxSize: entry.Size}, destination, response)
	})
}

// Open implements fs.FS. The result implements io.ReaderAt.
func (s *downloadSet) Open(name string) (fs.File, error) {
	file := s.getFile(name)
	if file == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	info, err := file.storage.Stat()
	if err != nil {
		return nil, err
	}
	return fileHandle{io.NewSectionReader(file, 0, info.Size()), info}, nil
}

// ReadAt waits for bytes that have not arrived.
func (f *downloadFile) ReadAt(destination []byte, offset int64) (int, error) {
	if f.waitForRange != nil {
		if err := f.waitForRange(offset, len(destination)); err != nil {
			return 0, err
		}
	}
	return f.storage.ReadAt(destination, offset)
}

// fileHandle reads a downloadFile, which stays open until its set discards it.
type fileHandle struct {
	*io.SectionReader
	info fs.FileInfo
}

func (h fileHandle) Stat() (fs.FileInfo, error) { return h.info, nil }

func (fileHandle) Close() error { return nil }
