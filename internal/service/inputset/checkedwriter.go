package inputset

import (
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync"
)

// checkedWriter remembers a checksum of each write. The manifest's hash is read from the
// disk, so without them it would vouch for bytes that were damaged in between.
type checkedWriter struct {
	file   *os.File
	mutex  sync.Mutex
	writes map[int64]checkedWrite // By offset.
	offset int64                  // Of the next Write.
}

type checkedWrite struct {
	size     int
	checksum uint32
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	size, err := w.WriteAt(data, w.offset)
	w.offset += int64(size)
	return size, err
}

// WriteAt may be called concurrently, for ranges that do not overlap.
func (w *checkedWriter) WriteAt(data []byte, offset int64) (int, error) {
	write := checkedWrite{len(data), crc32.ChecksumIEEE(data)}
	w.mutex.Lock()
	w.writes[offset] = write
	w.mutex.Unlock()
	return w.file.WriteAt(data, offset)
}

// takeWrites reads consecutive whole writes back into data. Their range may then be written again.
func (w *checkedWriter) takeWrites(data []byte, offset int64) error {
	if _, err := w.file.ReadAt(data, offset); err != nil {
		return fmt.Errorf("reread %s at offset %d: %w", w.file.Name(), offset, err)
	}
	for len(data) > 0 {
		write, isKnown := w.writes[offset]
		if !isKnown || crc32.ChecksumIEEE(data[:write.size]) != write.checksum {
			return fmt.Errorf("%s has changed on disk at offset %d", w.file.Name(), offset)
		}
		delete(w.writes, offset)
		data, offset = data[write.size:], offset+int64(write.size)
	}
	return nil
}

// verifyWrites returns an error unless the file holds what was written.
func (w *checkedWriter) verifyWrites() error {
	var buffer []byte
	for offset, write := range w.writes {
		buffer = slices.Grow(buffer[:0], write.size)[:write.size]
		if err := w.takeWrites(buffer, offset); err != nil {
			return err
		}
	}
	return nil
}
