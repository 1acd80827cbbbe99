package mixer

import (
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/extent"
)

// The check's timing reveals weights, so its author must have no byte left to choose, in any order of arrival.
func TestHintIsUnusableWhileItsRangeLacksAByte(t *testing.T) {
	store := cryptotest.Must(bulk.NewStore(t.TempDir()))
	defer store.Close()
	extents := extent.Set{{Start: 0, End: 64}, {Start: 96, End: 160}}
	w, first, hint := new(Worker), new(workFile), &workFile{File: store.Open(bulk.Name{Round: 1}, 192, extents)}
	first.inputSum.Store(new(shuffle.InputSum))
	for _, e := range []extent.Extent{{Start: 96, End: 160}, {Start: 1, End: 64}, {Start: 0, End: 1}} {
		if w.findHint(first, hint) != nil {
			t.Errorf("the hint is usable without the bytes %v", e)
		}
		cryptotest.Must(hint.WriteAt(make([]byte, e.GetSize()), e.Start))
	}
	if w.findHint(first, hint) == nil {
		t.Error("the complete hint is unusable")
	}
}
