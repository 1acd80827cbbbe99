package group

import (
	"runtime"
	"testing"
	"weak"
)

func TestOnlyReservedBlocksSurviveCollections(t *testing.T) {
	for _, reservedCount := range []int{2, 0} {
		if err := ReserveBlocks(t.Context(), reservedCount); err != nil {
			t.Fatal(err)
		}
		pointers := map[weak.Pointer[Block]]bool{}
		for _, block := range []*Block{AcquireBlock(), AcquireBlock(), AcquireBlock()} {
			pointers[weak.Make(block)] = true
			ReleaseBlock(block)
		}
		for range 3 { // A sync.Pool keeps its objects through one collection.
			runtime.GC()
		}
		liveCount := 0
		for pointer := range pointers {
			if pointer.Value() != nil {
				liveCount++
			}
		}
		if len(pointers) != 3 || liveCount != reservedCount {
			t.Errorf("%d of %d distinct blocks survive, expected %d of 3", liveCount, len(pointers), reservedCount)
		}
	}
}
