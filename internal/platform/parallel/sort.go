package parallel

import (
	"slices"
	"sync"
)

// Sort sorts items with a merge sort whose halves run concurrently.
func Sort[T any](items []T, compare func(a, b T) int) {
	const minRunLength = 4096
	if slices.IsSortedFunc(items, compare) {
		return
	}
	mergeSort(items, max(minRunLength, CountBlocks(len(items), getCoreCount())), compare)
}

func mergeSort[T any](items []T, runLength int, compare func(a, b T) int) {
	if len(items) <= runLength {
		slices.SortFunc(items, compare)
		return
	}
	middle := len(items) / 2
	left, right := slices.Clone(items[:middle]), items[middle:]
	var leftSort sync.WaitGroup
	leftSort.Go(func() { mergeSort(left, runLength, compare) })
	mergeSort(right, runLength, compare)
	leftSort.Wait()
	// The write index never passes the start of right, so the rest of right is
	// already in position once left is empty.
	for i := 0; len(left) > 0; i++ {
		if len(right) > 0 && compare(right[0], left[0]) < 0 {
			items[i], right = right[0], right[1:]
		} else {
			items[i], left = left[0], left[1:]
		}
	}
}
