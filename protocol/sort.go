package protocol

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"petrel.example/petrel/internal/platform/parallel"
)

// sortParallel sorts items with a merge sort whose halves run concurrently.
func sortParallel[T any](items []T, compare func(a, b T) int) {
	const minRunLength = 4096
	if slices.IsSortedFunc(items, compare) {
		return
	}
	mergeSort(items, max(minRunLength, parallel.CountBlocks(len(items), runtime.GOMAXPROCS(0))), compare)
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

// SortOutputs returns a round's outputs file, which is payloads in bytewise
// order, and its Merkle root. It uses all cores and leaves payloads unchanged.
func SortOutputs(payloads []Payload) (outputs []byte, root Hash) {
	type sortKey struct {
		prefix uint64
		index  int
	}
	keys := make([]sortKey, len(payloads))
	for i := range keys {
		keys[i] = sortKey{binary.BigEndian.Uint64(payloads[i][:]), i}
	}
	sortParallel(keys, func(a, b sortKey) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return bytes.Compare(payloads[a.index][:], payloads[b.index][:])
	})
	outputs = make([]byte, len(payloads)*PayloadSize)
	// Neither the context nor the callback can fail.
	_ = parallel.ForBlocks(context.Background(), len(keys), 4096, func(_, start, end int) error {
		for i := start; i < end; i++ {
			copy(outputs[i*PayloadSize:], payloads[keys[i].index][:])
		}
		return nil
	})
	return outputs, ComputeRoot(outputs, PayloadSize)
}
