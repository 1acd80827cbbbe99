package bulk

import (
	"errors"
	"fmt"
	"io"
	"os"

	"petrel.example/petrel/internal/platform/extent"
)

// ErrDamaged reports that the disk returns other bytes than were written.
var ErrDamaged = errors.New("bulk: file has changed on disk")

// diskStorage is a file whose reads return what was written, or an error. An operator that
// signed or proved something about damaged bytes would create evidence against itself, and a
// round that needs it could never finish.
type diskStorage struct {
	*os.File
	checksums *checksums
}

func newDiskStorage(file *os.File, size int64) *diskStorage {
	return &diskStorage{file, newChecksums(size)}
}

// WrapFile returns a whole File outside any store, which writes to the empty file handle. The caller closes handle.
func WrapFile(handle *os.File, size int64) *File {
	createStorage := func(bool) (storage, error) { return newDiskStorage(handle, size), nil }
	return newFile(size, extent.NewSet(0, size), createStorage)
}

// WriteAt implements io.WriterAt for bytes that have not been written.
func (f *diskStorage) WriteAt(data []byte, position int64) (int, error) {
	count, err := f.File.WriteAt(data, position)
	if errors.Is(err, os.ErrClosed) {
		return count, ErrRemoved
	} else if err == nil {
		f.checksums.addBytes(data, position)
	}
	return count, err
}

func (f *diskStorage) preallocate(position, size int64) error {
	_, err := f.File.WriteAt(zeroPiece[:size], position)
	return err
}

// ReadAt implements io.ReaderAt for bytes that have been written.
func (f *diskStorage) ReadAt(buffer []byte, position int64) (count int, err error) {
	for count < len(buffer) {
		rest, start := buffer[count:], position+int64(count)
		size := len(rest) / blockSize * blockSize
		if start%blockSize == 0 && (size == len(rest) || size >= pieceSize) {
			err = f.readBlocks(rest[:size], start)
		} else {
			size, err = f.readUnaligned(rest, start)
		}
		if errors.Is(err, os.ErrClosed) {
			err = ErrRemoved
		}
		if err != nil {
			return 0, fmt.Errorf("read %s at offset %d: %w", f.Name(), start, err)
		}
		count += size
	}
	return count, nil
}

// readUnaligned fills at least a piece of buffer, or all of it, with one read of the blocks that contain those bytes.
func (f *diskStorage) readUnaligned(buffer []byte, position int64) (int, error) {
	scratch := blockBuffers.Get().(*blockBuffer)
	defer blockBuffers.Put(scratch)
	skippedSize := int(position % blockSize)
	blocks := scratch[:min((skippedSize+len(buffer)+blockSize-1)/blockSize*blockSize, len(scratch))]
	if err := f.readBlocks(blocks, position-int64(skippedSize)); err != nil {
		return 0, err
	}
	return copy(buffer, blocks[skippedSize:]), nil
}

// readBlocks reads and checks whole blocks from position on. Only the first and the last may be incomplete.
func (f *diskStorage) readBlocks(buffer []byte, position int64) error {
	firstIndex, lastIndex := position/blockSize, (position+int64(len(buffer)))/blockSize-1
	// These precede the read, because a writer may be adding to either block.
	first, last := f.checksums.getBlock(firstIndex), f.checksums.getBlock(lastIndex)
	count, err := f.File.ReadAt(buffer, position)
	if err != nil && err != io.EOF {
		return err
	} else if int64(count) < int64(len(buffer))-blockSize+last.getWrittenEnd() {
		return ErrDamaged // The file has been truncated.
	}
	for index := firstIndex; index <= lastIndex; index, buffer = index+1, buffer[blockSize:] {
		expected := first
		if index == lastIndex {
			expected = last
		} else if index > firstIndex {
			expected = f.checksums.getBlock(index)
		}
		if !expected.checkBytes(buffer[:blockSize]) {
			return ErrDamaged
		}
	}
	return nil
}

func (f *diskStorage) link(path string) error { return os.Link(f.Name(), path) }

func (f *diskStorage) remove() error { return errors.Join(os.RemoveAll(f.Name()), f.Close()) }
