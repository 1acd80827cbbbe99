package elgamal

import (
	"sync"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/group"
)

// BlockRowCount is the number of rows in a rowBlock: one chunk of the content hash.
const BlockRowCount = contenthash.ChunkSize / RowSize

// rowBlock holds consecutive decoded rows. Blocks are recycled from list to list,
// because page faults on new memory can cost a third as much as decoding.
type rowBlock [BlockRowCount * ColumnCount]group.CompactPoint

var blockPool = sync.Pool{New: func() any { return new(rowBlock) }}

// acquireBlock returns a block with unspecified contents.
func acquireBlock() *rowBlock { return blockPool.Get().(*rowBlock) }

// releaseBlocks recycles the blocks that are not nil. The caller must not use them again.
func releaseBlocks(blocks ...*rowBlock) {
	for _, block := range blocks {
		if block != nil {
			blockPool.Put(block)
		}
	}
}

// getRows returns the points of rows [start, end) of the block.
func (b *rowBlock) getRows(start, end int) []group.CompactPoint {
	return b[start*ColumnCount : end*ColumnCount]
}
