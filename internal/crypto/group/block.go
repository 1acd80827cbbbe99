package group

import (
	"context"
	"slices"
	"sync"
)

// BlockPointCount is the number of points in a Block.
const BlockPointCount = 256

// Block is the unit of memory for long lists of decoded points. Blocks are
// recycled, because page faults on new memory can cost a third as much as decoding.
type Block [BlockPointCount]CompactPoint

// blockReserve holds up to limit idle blocks that no garbage collection frees.
var blockReserve struct {
	mutex  sync.Mutex
	blocks []*Block
	limit  int
}

// blockPool holds the other idle blocks.
var blockPool = sync.Pool{New: func() any { return new(Block) }}

// AcquireBlock returns a block with unspecified contents.
func AcquireBlock() *Block {
	blockReserve.mutex.Lock()
	last := len(blockReserve.blocks) - 1
	if last < 0 {
		blockReserve.mutex.Unlock()
		return blockPool.Get().(*Block)
	}
	defer blockReserve.mutex.Unlock()
	block := blockReserve.blocks[last]
	blockReserve.blocks = slices.Delete(blockReserve.blocks, last, last+1)
	return block
}

// ReleaseBlock recycles block, unless it is nil. The caller must have wiped any
// secrets, and must not use the block again.
func ReleaseBlock(block *Block) {
	if block != nil && !addToReserve(block) {
		blockPool.Put(block)
	}
}

// addToReserve returns false if the reserve is full.
func addToReserve(block *Block) bool {
	blockReserve.mutex.Lock()
	defer blockReserve.mutex.Unlock()
	hasCapacity := len(blockReserve.blocks) < blockReserve.limit
	if hasCapacity {
		blockReserve.blocks = append(blockReserve.blocks, block)
	}
	return hasCapacity
}

// ReserveBlocks makes the process keep count idle blocks from now on, and takes the page
// faults of those that it lacks. Finished work survives cancellation.
func ReserveBlocks(ctx context.Context, count int) error {
	blockReserve.mutex.Lock()
	blockReserve.limit = count
	blockReserve.blocks = slices.Delete(blockReserve.blocks, min(count, len(blockReserve.blocks)), len(blockReserve.blocks))
	blockReserve.mutex.Unlock()
	for ctx.Err() == nil {
		block := blockPool.Get().(*Block)
		clear(block[:])
		if !addToReserve(block) {
			break
		}
	}
	return ctx.Err()
}
