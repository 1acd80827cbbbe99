package inputset

import (
	"testing"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/platform/memorylimit"
	"petrel.example/petrel/protocol"
)

func TestBacklogTakesMemoryFromTheCaches(t *testing.T) {
	const rowCount, bodySize = 10, 10 * protocol.SubmissionSize
	defer func(original func() int64) { getMemoryLimit = original }(getMemoryLimit)
	getMemoryLimit = func() int64 { return backlogCacheDivisor * 3 * bodySize }
	source := newBatchSource(nil)
	check := func(cachedCount int, backlogSize int64) {
		t.Helper()
		if actual := memorylimit.GetLimit() - memorylimit.GetRoundLimit(); len(source.bodies) != cachedCount || actual != backlogSize {
			t.Errorf("%d bodies and a backlog of %d bytes, expected %d and %d", len(source.bodies), actual, cachedCount, backlogSize)
		}
	}
	addBatch := func(label uint64) {
		source.addBatch(intake.IndexBatch{Header: protocol.BatchHeader{Label: label, Count: rowCount}, IDs: []byte{0}, Body: make([]byte, bodySize)})
	}
	for label := range uint64(3) {
		addBatch(label + 1)
	}
	check(3, 2*(rowCount*backlogRowSize+bodySize))
	addBatch(4)
	check(1, 3*rowCount*backlogRowSize)
	source.evictBatches(2, nil)
	check(0, rowCount*backlogRowSize)
	source.evictBatches(4, nil)
	check(0, 0)
}
