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
