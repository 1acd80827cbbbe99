// Package download stores files whose hashes are known. It fills them in pieces from many sources while
// they are being read, and keeps the intact files of an interrupted download.
package download

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
)

// PartialDirectory is the subdirectory that holds the downloads in progress.
const PartialDirectory = ".petrel-partial"

// Set holds the open files of one transcript or evidence list. It is an fs.FS,
// and is safe for concurrent use.
type Set struct {
	// directory receives each file once its hash is verified. If it is "", the files are
	// scratch files in os.TempDir. They have no name, so they end with the process.
	Directory string

	mutex sync.Mutex
	files map[string]*File
}

// File is one file of a Set.
type File struct {
	Storage    *os.File
	Entry      protocol.ManifestEntry
	isVerified bool
	// temporaryPath is the name under which storage was created, or "" for an unnamed file or one of an earlier
	// download.
	temporaryPath string
	// waitForRange, if set, blocks until a range has been written. No range is written twice.
	waitForRange func(offset int64, size int) error
}

// MarkLocalFailure attributes err, which can be nil, to this machine and not to the server.
func (s *Set) MarkLocalFailure(err error) error {
	if err == nil {
		return nil
	} else if s.Directory == "" {
		return &fetch.LocalError{Err: fmt.Errorf("cannot store the download in the temporary directory %s, which TMPDIR selects: %w", os.TempDir(), err)}
	}
	return &fetch.LocalError{Err: fmt.Errorf("cannot store the download in %s: %w", s.Directory, err)}
}

// CreateFile returns an empty file for entry. The caller passes it to AddFile or discardFile.
func (s *Set) CreateFile(entry protocol.ManifestEntry) (*File, error) {
	parent := os.TempDir()
	if s.Directory != "" {
		parent = filepath.Join(s.Directory, PartialDirectory)
	} else if storage, err := createUnnamedFile(parent); err == nil {
		return &File{Storage: storage, Entry: entry}, nil
	}
	// Windows renames or removes an open file only if it was opened with FILE_SHARE_DELETE,
	// which os.Root sets and os.OpenFile does not.
	root, err := os.OpenRoot(parent)
	if err != nil {
		return nil, s.MarkLocalFailure(err)
	}
	defer root.Close()
	name := "petrel-" + entry.Name + "-" + rand.Text()
	storage, err := root.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, s.MarkLocalFailure(err)
	}
	if s.Directory == "" {
		root.Remove(name)
	}
	return &File{Storage: storage, Entry: entry, temporaryPath: storage.Name()}, nil
}

// discardFile closes file, and removes it unless it has its final name.
func discardFile(file *File) {
	file.Storage.Close()
	os.Remove(file.temporaryPath)
}

// AddFile makes file readable. It replaces any file of the same name.
func (s *Set) AddFile(file *File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.files[file.Entry.Name]; previous != nil {
		discardFile(previous)
	} else if s.files == nil {
		s.files = map[string]*File{}
	}
	s.files[file.Entry.Name] = file
}

func (s *Set) getFile(name string) *File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.files[name]
}

// RetainFiles discards all files but the verified ones among entries.
func (s *Set) RetainFiles(entries []protocol.ManifestEntry) {
	s.DiscardFiles(func(file *File) bool { return !file.isVerified || !slices.Contains(entries, file.Entry) })
}

// DiscardUnverifiedFiles keeps only the files whose hash has been checked.
func (s *Set) DiscardUnverifiedFiles() {
	s.DiscardFiles(func(file *File) bool { return !file.isVerified })
}

// DiscardFiles closes the selected files, and removes those that have no final name.
func (s *Set) DiscardFiles(shouldDiscard func(*File) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, file := range s.files {
		if shouldDiscard(file) {
			discardFile(file)
			delete(s.files, name)
		}
	}
}

func (s *Set) Close() { s.RetainFiles(nil) }

// ResumeFile reports whether an earlier download left the file of entry intact, and adds that file.
func (s *Set) ResumeFile(entry protocol.ManifestEntry) bool {
	if s.getFile(entry.Name) != nil || s.Directory == "" {
		return s.getFile(entry.Name) != nil
	}
	storage, err := os.OpenInRoot(s.Directory, entry.Name) // As in CreateFile.
	if err != nil {
		return false
	}
	file := &File{Storage: storage, Entry: entry}
	if s.checkHash(file) != nil {
		storage.Close()
		return false
	}
	s.AddFile(file)
	return true
}

func (s *Set) checkHash(file *File) error {
	info, err := file.Storage.Stat()
	if err != nil {
		return s.MarkLocalFailure(err)
	}
	hash, err := contenthash.SumReader(file.Storage, info.Size())
	if err != nil {
		return s.MarkLocalFailure(err)
	}
	if file.isVerified = hash == file.Entry.Hash; !file.isVerified {
		return fetch.NewInvalidResponseError("%w", fetch.ErrDamagedFile)
	}
	return nil
}

// finishFile checks the hash of a complete file, and gives it its name in s.directory.
func (s *Set) finishFile(file *File) error {
	if err := s.checkHash(file); err != nil || s.Directory == "" {
		return err
	}
	return s.MarkLocalFailure(errors.Join(file.Storage.Chmod(0o644),
		os.Rename(file.temporaryPath, filepath.Join(s.Directory, file.Entry.Name))))
}

// saveFile adds the file that writeContent writes, if it has the hash of entry.
func (s *Set) saveFile(entry protocol.ManifestEntry, writeContent func(io.Writer) error) error {
	file, err := s.CreateFile(entry)
	if err != nil {
		return err
	}
	err = writeContent(file.Storage)
	if pathError, isPathError := errors.AsType[*fs.PathError](err); isPathError &&
		pathError.Path == file.Storage.Name() {
		err = s.MarkLocalFailure(err)
	} else if err == nil {
		err = s.finishFile(file)
	}
	if err != nil {
		discardFile(file)
		return err
	}
	s.AddFile(file)
	return nil
}

// FetchWholeFile saves one file under url, of at most entry.Size bytes, with one request.
func FetchWholeFile(
	ctx context.Context, httpClient *http.Client, url string, entry protocol.ManifestEntry, files *Set,
	response MeteredResponse,
) error {
	return files.saveFile(entry, func(destination io.Writer) error {
		request := fetch.Request{URL: wire.JoinLocation(url, entry.Name), MaxSize: entry.Size}
		return sendMeteredRequest(ctx, httpClient, request, destination, response)
	})
}

// Open implements fs.FS. The result implements io.ReaderAt.
func (s *Set) Open(name string) (fs.File, error) {
	file := s.getFile(name)
	if file == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	info, err := file.Storage.Stat()
	if err != nil {
		return nil, err
	}
	return fileHandle{io.NewSectionReader(file, 0, info.Size()), info}, nil
}

// ReadAt waits for bytes that have not arrived.
func (f *File) ReadAt(destination []byte, offset int64) (int, error) {
	if f.waitForRange != nil {
		if err := f.waitForRange(offset, len(destination)); err != nil {
			return 0, err
		}
	}
	return f.Storage.ReadAt(destination, offset)
}

// fileHandle reads a File, which stays open until its set discards it.
type fileHandle struct {
	*io.SectionReader
	info fs.FileInfo
}

func (h fileHandle) Stat() (fs.FileInfo, error) { return h.info, nil }

func (fileHandle) Close() error { return nil }
