package blockpool

// Array is a fixed number of items in blocks. T must not contain pointers.
type Array[T any] struct{ blocks [][]T }

// NewArray returns length items of unspecified content.
func NewArray[T any](length int) *Array[T] {
	blocks := make([][]T, (length+countItems[T]()-1)/countItems[T]())
	for i := range blocks {
		blocks[i] = Acquire[T]()
	}
	return &Array[T]{blocks}
}

// At returns the item at index.
func (a *Array[T]) At(index int) *T { return &a.getBlockSuffix(index)[0] }

// Slice returns the items [start, end), which must lie in one block.
func (a *Array[T]) Slice(start, end int) []T { return a.getBlockSuffix(start)[:end-start] }

func (a *Array[T]) getBlockSuffix(index int) []T {
	return a.blocks[index/countItems[T]()][index%countItems[T]():]
}

// Read copies the items from index start on to items.
func (a *Array[T]) Read(items []T, start int) {
	for count := 0; count < len(items); {
		count += copy(items[count:], a.getBlockSuffix(start+count))
	}
}

// Write copies items to the indices from start on.
func (a *Array[T]) Write(items []T, start int) {
	for count := 0; count < len(items); {
		count += copy(a.getBlockSuffix(start+count), items[count:])
	}
}

// Discard wipes the items and recycles their blocks. It does nothing if a is nil.
func (a *Array[T]) Discard() {
	if a == nil {
		return
	}
	for _, items := range a.blocks {
		clear(items)
		Release(items)
	}
	a.blocks = nil
}
