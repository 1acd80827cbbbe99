package inputrows

import (
	"testing"

	"petrel.example/petrel/internal/platform/memorylimit"
	"petrel.example/petrel/protocol"
)

func TestBacklogTakesMemoryFromTheCaches(t *testing.T) {
	const rowCount, bodySize = 10, 10 * protocol.SubmissionSize
	c := newCache(backlogCacheDivisor * 3 * bodySize)
	check := func(cachedCount int, backlogSize int64) {
		t.Helper()
		if actual := memorylimit.GetLimit() - memorylimit.GetRoundLimit(); len(c.chunks) != cachedCount || actual != backlogSize {
			t.Errorf("%d chunks and a backlog of %d bytes, expected %d and %d", len(c.chunks), actual, cachedCount, backlogSize)
		}
	}
	addChunk := func(label uint64) {
		added := rows{IDs: make([]byte, rowCount*protocol.SubmissionIDSize), Body: make([]byte, bodySize)}
		c.applyUpdate(update{Chunks: []chunk{{ID: chunkID{BodyHash: protocol.Hash{byte(label)}}, Label: label, Rows: added}}})
	}
	for label := range uint64(3) {
		addChunk(label + 1)
	}
	check(3, 2*(rowCount*backlogRowSize+bodySize))
	addChunk(4)
	check(1, 3*rowCount*backlogRowSize)
	c.applyUpdate(update{PublishedRound: 2})
	check(0, rowCount*backlogRowSize)
	c.applyUpdate(update{PublishedRound: 4})
	if check(0, 0); c.bodySize != 0 {
		t.Errorf("%d bytes remain", c.bodySize)
	}
}
