package group

import "sync"

// BlockPointCount is the number of points in a Block.
const BlockPointCount = 256

// Block is the unit of memory for long lists of decoded points. Blocks are
// recycled, because page faults on new memory can cost a third as much as decoding.
type Block [BlockPointCount]CompactPoint

var blockPool = sync.Pool{New: func() any { return new(Block) }}

// AcquireBlock returns a block with unspecified contents.
func AcquireBlock() *Block { return blockPool.Get().(*Block) }

// ReleaseBlock recycles block, unless it is nil. The caller must have wiped any
// secrets, and must not use the block again.
func ReleaseBlock(block *Block) {
	if block != nil {
		blockPool.Put(block)
	}
}
