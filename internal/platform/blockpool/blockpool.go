// Package blockpool recycles the memory of a round's large arrays, in blocks of one size.
// In a virtual machine, the first write to a page can cost 4 ms for each MB, which is a third
// of the arithmetic on the points that it holds. Reserve pays that before the cutoff.
package blockpool

import (
	"context"
	"slices"
	"sync"
	"unsafe"
)

// BlockSize is the size of a block in bytes.
const BlockSize = 16 << 10

type block [BlockSize / 8]uint64

// reserve holds up to limit idle blocks that no garbage collection frees.
var reserve struct {
	mutex  sync.Mutex
	blocks []*block
	limit  int
}

// overflow holds the other idle blocks.
var overflow = sync.Pool{New: func() any { return new(block) }}

func countItems[T any]() int { return BlockSize / int(unsafe.Sizeof(*new(T))) }

// Acquire returns a block as items of unspecified content. T must not contain pointers.
func Acquire[T any]() []T { return unsafe.Slice((*T)(unsafe.Pointer(takeBlock())), countItems[T]()) }

func takeBlock() *block {
	reserve.mutex.Lock()
	last := len(reserve.blocks) - 1
	if last < 0 {
		reserve.mutex.Unlock()
		return overflow.Get().(*block)
	}
	defer reserve.mutex.Unlock()
	taken := reserve.blocks[last]
	reserve.blocks = slices.Delete(reserve.blocks, last, last+1)
	return taken
}

// Release recycles a result of Acquire, unless items is nil. The caller must have wiped any
// secrets, and must not use items again. A block that is never released is garbage collected.
func Release[T any](items []T) {
	if released := (*block)(unsafe.Pointer(unsafe.SliceData(items))); released != nil && !addToReserve(released) {
		overflow.Put(released)
	}
}

// addToReserve returns false if the reserve is full.
func addToReserve(idle *block) bool {
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	hasCapacity := len(reserve.blocks) < reserve.limit
	if hasCapacity {
		reserve.blocks = append(reserve.blocks, idle)
	}
	return hasCapacity
}

// Reserve makes the process keep size bytes of idle blocks from now on, and takes the page
// faults of those that it lacks. Finished work survives cancellation.
func Reserve(ctx context.Context, size int) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	setLimit(func(int) int { return size / BlockSize })
	for ctx.Err() == nil {
		idle := overflow.Get().(*block)
		clear(idle[:])
		if !addToReserve(idle) {
			break
		}
	}
	return ctx.Err()
}

// LimitReserve lowers the size of the last Reserve to at most maxSize bytes.
func LimitReserve(maxSize int) {
	setLimit(func(limit int) int { return min(limit, maxSize/BlockSize) })
}

func setLimit(update func(limit int) int) {
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	reserve.limit = update(reserve.limit)
	reserve.blocks = slices.Delete(reserve.blocks, min(reserve.limit, len(reserve.blocks)), len(reserve.blocks))
}
