package mixer

import (
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/extent"
)

// The check of a hint branches on the secret weights, so the first shuffler must not choose a byte after it has begun.
func TestHintIsCheckedOnlyWhenComplete(t *testing.T) {
	const size = 64
	store := cryptotest.Must(bulk.NewStore(t.TempDir()))
	defer store.Close()
	r, first, hint := new(Worker), new(workFile), &workFile{File: store.OpenInMemory(bulk.Name{Round: 1}, size, extent.NewSet(0, size))}
	first.inputSum.Store(new(shuffle.InputSum))
	for heldSize := 1; heldSize <= size; heldSize++ {
		cryptotest.Must(hint.Write([]byte{0}))
		if isFound := r.findHint(first, hint) != nil; isFound != (heldSize == size) {
			t.Fatalf("isFound is %t with %d of %d bytes", isFound, heldSize, size)
		}
	}
}

// The check's timing reveals weights, so the hint's author must have no byte left to choose.
func TestHintOfARangeIsNotCheckedWithAGap(t *testing.T) {
	store := cryptotest.Must(bulk.NewStore(t.TempDir()))
	defer store.Close()
	extents := extent.Set{{Start: 0, End: 64}, {Start: 96, End: 160}}
	w, first, hint := new(Worker), new(workFile), &workFile{File: store.Open(bulk.Name{Round: 1}, 192, extents)}
	first.inputSum.Store(new(shuffle.InputSum))
	for index, e := range []extent.Extent{{Start: 96, End: 160}, {Start: 1, End: 64}, {Start: 0, End: 1}} {
		cryptotest.Must(hint.WriteAt(make([]byte, e.GetSize()), e.Start))
		if isFound := w.findHint(first, hint) != nil; isFound != (index == 2) {
			t.Errorf("isFound is %t after the bytes %v", isFound, e)
		}
	}
}
