package parallel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
)

func TestForBlocksVisitsEachItemOnce(t *testing.T) {
	const blockSize = 7
	for _, itemCount := range []int{0, 1, blockSize, blockSize + 1, 1000} {
		visitCounts := make([]int, itemCount)
		isBusy := make([]atomic.Bool, CountWorkers(CountBlocks(itemCount, blockSize)))
		err := ForBlocks(t.Context(), itemCount, blockSize, func(worker, start, end int) error {
			if isBusy[worker].Swap(true) {
				return fmt.Errorf("calls of worker %d overlap", worker)
			}
			defer isBusy[worker].Store(false)
			for i := start; i < end; i++ {
				visitCounts[i]++
			}
			return nil
		})
		if err != nil || !slices.Equal(visitCounts, slices.Repeat([]int{1}, itemCount)) {
			t.Fatalf("itemCount %d: error %v, visit counts %v", itemCount, err, visitCounts)
		}
	}
}

func TestForStopsAndReturnsLowestError(t *testing.T) {
	const taskCount, firstFailure = 1000, 20
	for range 100 {
		var callCount atomic.Int64
		err := For(t.Context(), taskCount, func(_, index int) error {
			if callCount.Add(1); index >= firstFailure {
				return fmt.Errorf("task %d", index)
			}
			return nil
		})
		if fmt.Sprint(err) != "task 20" || int(callCount.Load()) > firstFailure+CountWorkers(taskCount) {
			t.Fatalf("got error %v after %d calls", err, callCount.Load())
		}
	}
}

func TestForStartsNothingAfterCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := For(ctx, 100, func(_, _ int) error { return errors.New("a task ran") })
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v, expected context.Canceled", err)
	}
}

func TestSortMatchesTheStandardSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, itemCount := range []int{0, 1, 4096, 4097, 50_001} {
		items := make([]int, itemCount)
		for i := range items {
			items[i] = random.IntN(1000)
		}
		expected := slices.Sorted(slices.Values(items))
		if Sort(items, cmp.Compare); !slices.Equal(items, expected) {
			t.Errorf("%d items are out of order", itemCount)
		}
	}
}
