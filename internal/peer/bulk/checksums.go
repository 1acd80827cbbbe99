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

// checkedFile is a file whose reads return what was written, or an error. An operator that
// signed or proved something about damaged bytes would create evidence against itself, and a
// round that needs it could never finish.
type checkedFile struct {
	*os.File
	// blocks holds, for each block, its written size in the high half and the CRC of those bytes in the low half.
	blocks []atomic.Uint64
}

func newCheckedFile(file *os.File, size int64) *checkedFile {
	return &checkedFile{file, make([]atomic.Uint64, size/blockSize+1)}
}

// WriteAt implements io.WriterAt. offset is the start of a block, or the end of the last write to it.
func (f *checkedFile) WriteAt(data []byte, offset int64) (int, error) {
	if end := offset + int64(len(data)); end > int64(len(f.blocks))*blockSize {
		return 0, fmt.Errorf("bulk: a write up to offset %d exceeds the size of %s", end, f.Name())
	}
	count, err := f.File.WriteAt(data, offset)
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
func (f *checkedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if _, err := f.File.ReadAt(buffer, offset); err != nil {
		return 0, f.convertError(err, offset)
	}
	for rest := buffer; len(rest) > 0; {
		state, start := f.blocks[offset/blockSize].Load(), offset%blockSize
		size := min(int64(len(rest)), blockSize-start)
		block := rest[:size]
		if writtenSize := int64(state >> 32); size < writtenSize {
			// The checksum covers more than the caller has asked for.
			block = make([]byte, writtenSize)
			if _, err := f.File.ReadAt(block, offset-start); err != nil {
				return 0, f.convertError(err, offset)
			}
			copy(rest[:size], block[start:])
		}
		if crc32.Checksum(block, castagnoliTable) != uint32(state) {
			return 0, f.convertError(ErrDamaged, offset)
		}
		rest, offset = rest[size:], offset+size
	}
	return len(buffer), nil
}

func (f *checkedFile) convertError(err error, offset int64) error {
	if err == io.EOF {
		err = ErrDamaged // The file has been truncated.
	}
	return fmt.Errorf("read %s at offset %d: %w", f.Name(), offset, err)
}
