package verify

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/protocol"
)

// errFileContent marks a file that is absent or differs from its description, as
// opposed to one that could not be read.
var errFileContent = errors.New("missing or damaged file")

// fileSet keeps the files of one check open.
type fileSet struct {
	directory fs.FS
	handles   []fs.File
	// opened holds the files by name. No verdict on their contents counts before checkHash has passed.
	opened map[string]*io.SectionReader
}

func newFileSet(directory fs.FS) *fileSet {
	return &fileSet{directory: directory, opened: map[string]*io.SectionReader{}}
}

func (s *fileSet) closeFiles() {
	for _, handle := range s.handles {
		handle.Close()
	}
}

// openFile opens a regular file. Opening any other kind could block.
func (s *fileSet) openFile(name string) (*io.SectionReader, error) {
	info, err := fs.Stat(s.directory, name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %s does not exist", errFileContent, name)
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%w: %s is not a regular file", errFileContent, name)
	}
	handle, err := s.directory.Open(name)
	if err != nil {
		return nil, err
	}
	s.handles = append(s.handles, handle)
	reader, isReaderAt := handle.(io.ReaderAt)
	if !isReaderAt {
		return nil, fmt.Errorf("%s does not implement io.ReaderAt", name)
	}
	s.opened[name] = io.NewSectionReader(reader, 0, info.Size())
	return s.opened[name], nil
}

// checkHash returns nil if file has the content hash expected.
func checkHash(name string, file *io.SectionReader, expected protocol.Hash) error {
	actual, err := contenthash.SumReader(file, file.Size())
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return compareHashes(name, actual, expected)
}

func compareHashes(name string, actual, expected protocol.Hash) error {
	if actual != expected {
		return fmt.Errorf("%w: %s has content hash %s, expected %s", errFileContent, name, actual, expected)
	}
	return nil
}

// openEntry opens the file that entry describes, and checks its size.
func (s *fileSet) openEntry(entry protocol.ManifestEntry) error {
	file, err := s.openFile(entry.Name)
	if err != nil {
		return err
	}
	if file.Size() > entry.Size { // A private copy ends one byte after entry.Size.
		return fmt.Errorf("%w: %s has at least %d bytes, expected %d", errFileContent, entry.Name, file.Size(), entry.Size)
	} else if file.Size() < entry.Size {
		return fmt.Errorf("%w: %s has %d bytes, expected %d", errFileContent, entry.Name, file.Size(), entry.Size)
	}
	return nil
}

// readPrefix reads up to maxSize+1 bytes, enough for a parser to refuse a larger file.
func readPrefix(file *io.SectionReader, maxSize int64) ([]byte, error) {
	return readRange(file, 0, int(min(file.Size(), maxSize+1)))
}

func readRange(file io.ReaderAt, offset int64, size int) ([]byte, error) {
	data := make([]byte, size)
	if count, err := file.ReadAt(data, offset); count < size {
		return nil, fmt.Errorf("read %d bytes at offset %d: %w", size, offset, err)
	}
	return data, nil
}

// classifyFileError turns errFileContent into a failure, and returns other errors unchanged.
func (l Location) classifyFileError(class Class, err error) error {
	if errors.Is(err, errFileContent) {
		return l.newFailure(class, "%w", err)
	}
	return err
}

func checkSize(name string, file *io.SectionReader, expectedSize int64) error {
	if file.Size() != expectedSize {
		return fmt.Errorf("%s has %d bytes, expected %d", name, file.Size(), expectedSize)
	}
	return nil
}
