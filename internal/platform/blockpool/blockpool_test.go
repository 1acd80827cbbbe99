package blockpool

import (
	"runtime"
	"slices"
	"testing"
	"weak"
)

func TestOnlyReservedBlocksSurviveCollections(t *testing.T) {
	for _, reservedCount := range []int{2, 0} {
		if err := Reserve(t.Context(), reservedCount*BlockSize); err != nil {
			t.Fatal(err)
		}
		pointers := map[weak.Pointer[byte]]bool{}
		for _, block := range [][]byte{Acquire[byte](), Acquire[byte](), Acquire[byte]()} {
			pointers[weak.Make(&block[0])] = true
			Release(block)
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

func TestArraySpansBlocksAndIsWiped(t *testing.T) {
	const start = 5
	items := make([][3]int32, 3000)
	for i := range items {
		items[i][2] = int32(i + 1)
	}
	array, copied := NewArray[[3]int32](start+len(items)), make([][3]int32, len(items))
	array.Write(items, start)
	array.Read(copied, start)
	last := array.At(start + len(items) - 1)
	if !slices.Equal(copied, items) || *last != items[len(items)-1] {
		t.Error("the array returns other items than were written")
	}
	if array.Discard(); *last != [3]int32{} {
		t.Error("an item survives Discard")
	}
}
