package bulk

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync/atomic"
)

// ErrDamaged reports that the disk returns other bytes than were written.
var ErrDamaged = errors.New("bulk: file has changed on disk")

// blockSize is the unit of checksums. It divides pieceSize, so a block has one writer.
const blockSize = 4096

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// diskStorage is a file whose reads return what was written, or an error. An operator that
// signed or proved something about damaged bytes would create evidence against itself, and a
// round that needs it could never finish.
type diskStorage struct {
	*os.File
	// blocks holds, for each block, its written size in the high half and the CRC of those bytes in the low half.
	blocks []atomic.Uint64
}

func newDiskStorage(file *os.File, size int64) *diskStorage {
	return &diskStorage{file, make([]atomic.Uint64, size/blockSize+1)}
}

// WrapFile returns a File outside any store, which writes to the empty file handle. The caller closes handle.
func WrapFile(handle *os.File, size int64) *File {
	return newFile(size, func(bool) (storage, error) { return newDiskStorage(handle, size), nil })
}

// WriteAt implements io.WriterAt. offset is the start of a block, or the end of the last write to it.
func (f *diskStorage) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	if errors.Is(err, os.ErrClosed) {
		return count, ErrRemoved
	}
	for err == nil && len(data) > 0 {
		block, start := &f.blocks[offset/blockSize], offset%blockSize
		size, checksum := min(int64(len(data)), blockSize-start), uint32(0)
		if start > 0 {
			checksum = uint32(block.Load())
		}
		block.Store(uint64(start+size)<<32 | uint64(crc32.Update(checksum, castagnoliTable, data[:size])))
		data, offset = data[size:], offset+size
	}
	return count, err
}

// ReadAt implements io.ReaderAt for bytes that have been written.
func (f *diskStorage) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		rest, position := buffer[count:], offset+int64(count)
		size := len(rest) / blockSize * blockSize
		if position%blockSize == 0 && (size == len(rest) || size >= pieceSize) {
			err = f.readBlocks(rest[:size], position, f.blocks[(position+int64(size)-1)/blockSize].Load())
		} else {
			size, err = f.readUnaligned(rest, position)
		}
		if err == io.EOF {
			err = ErrDamaged // The file has been truncated.
		} else if errors.Is(err, os.ErrClosed) {
			err = ErrRemoved
		}
		if err != nil {
			return 0, fmt.Errorf("read %s at offset %d: %w", f.Name(), position, err)
		}
		count += size
	}
	return count, nil
}

// readUnaligned fills up to pieceSize bytes of buffer with one read of the blocks that contain them.
func (f *diskStorage) readUnaligned(buffer []byte, offset int64) (int, error) {
	scratch := pieceBuffers.Get().(*pieceBuffer)
	defer pieceBuffers.Put(scratch)
	start := offset / blockSize * blockSize
	lastIndex := (min(offset+int64(len(buffer)), start+pieceSize) - 1) / blockSize
	lastState := f.blocks[lastIndex].Load()
	blocks := scratch[:lastIndex*blockSize+int64(lastState>>32)-start]
	if err := f.readBlocks(blocks, start, lastState); err != nil {
		return 0, err
	}
	return copy(buffer, blocks[offset-start:]), nil
}

// readBlocks reads and checks the blocks from offset on. The last one may still be growing, and
// buffer ends at the size in lastState.
func (f *diskStorage) readBlocks(buffer []byte, offset int64, lastState uint64) error {
	if _, err := f.File.ReadAt(buffer, offset); err != nil {
		return err
	}
	for ; len(buffer) > blockSize; buffer, offset = buffer[blockSize:], offset+blockSize {
		if crc32.Checksum(buffer[:blockSize], castagnoliTable) != uint32(f.blocks[offset/blockSize].Load()) {
			return ErrDamaged
		}
	}
	if crc32.Checksum(buffer, castagnoliTable) != uint32(lastState) {
		return ErrDamaged
	}
	return nil
}

func (f *diskStorage) link(path string) error { return os.Link(f.Name(), path) }

func (f *diskStorage) remove() error { return errors.Join(os.RemoveAll(f.Name()), f.Close()) }
