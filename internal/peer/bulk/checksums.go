package bulk

import (
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/platform/extent"
)

// blockSize is the unit of checksums.
const blockSize = 4096

// blockBuffer holds the blocks of any pieceSize consecutive bytes.
type blockBuffer [pieceSize + blockSize]byte

var (
	blockBuffers    = sync.Pool{New: func() any { return new(blockBuffer) }}
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	zeroChecksum    = crc32.Checksum(zeroPiece[:blockSize], castagnoliTable)
	wholeBlock      = extent.NewSet(0, blockSize)
)

// block describes the bytes of one block that have been written.
type block struct {
	written extent.Set // Relative to the block's start. It is replaced, never modified.
	// checksum is the CRC of the block with zeros for the other bytes, XORed with zeroChecksum. That
	// function is linear, so the checksums of a block's writes can be XORed in any order.
	checksum uint32
}

// computeChecksum returns block.checksum for data at offset start of a block.
func computeChecksum(data []byte, start int64) (checksum uint32) {
	for _, bytes := range [][]byte{zeroPiece[:start], data, zeroPiece[start+int64(len(data)) : blockSize]} {
		checksum = crc32.Update(checksum, castagnoliTable, bytes)
	}
	return checksum ^ zeroChecksum
}

func (b block) getWrittenEnd() int64 { return b.written[len(b.written)-1].End }

// checkBytes reports whether data, which is the whole block, has the written bytes.
func (b block) checkBytes(data []byte) bool {
	var checksum uint32
	for _, e := range b.written {
		checksum ^= computeChecksum(data[e.Start:e.End], e.Start)
	}
	return checksum == b.checksum
}

// checksums has the block at each index of a file. It is safe for concurrent use.
type checksums struct {
	// complete has completeFlag and the checksum for each block whose bytes have all been written, and otherwise 0.
	complete []atomic.Uint64

	mutex   sync.Mutex
	partial map[int64]block
}

const completeFlag = 1 << 32

func newChecksums(size int64) *checksums {
	return &checksums{complete: make([]atomic.Uint64, size/blockSize+1), partial: map[int64]block{}}
}

// addBytes records the only write of data at position.
func (c *checksums) addBytes(data []byte, position int64) {
	for len(data) > 0 {
		index, start := position/blockSize, position%blockSize
		size := min(int64(len(data)), blockSize-start)
		if checksum := computeChecksum(data[:size], start); size == blockSize {
			c.complete[index].Store(completeFlag | uint64(checksum))
		} else {
			c.addFragment(index, extent.Extent{Start: start, End: start + size}, checksum)
		}
		data, position = data[size:], position+size
	}
}

func (c *checksums) addFragment(index int64, fragment extent.Extent, checksum uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.partial[index]
	c.partial[index] = block{slices.Clone(previous.written).Add(fragment), previous.checksum ^ checksum}
	if b := c.partial[index]; b.written.GetSize() == blockSize {
		c.complete[index].Store(completeFlag | uint64(b.checksum))
		delete(c.partial, index)
	}
}

// getBlock returns the block at index, of which a byte has been written.
func (c *checksums) getBlock(index int64) block {
	if c.complete[index].Load() == 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if b, isPartial := c.partial[index]; isPartial {
			return b
		}
	}
	return block{wholeBlock, uint32(c.complete[index].Load())}
}
