package inputset

import (
	"cmp"
	"context"
	"encoding/binary"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// idTable holds the encoded IDs of each batch of a round.
type idTable [][]byte

// idLocation is the position of an ID in an idTable.
type idLocation struct {
	// prefix is one bit that is set for the later label, and 63 bits of the hash.
	prefix       uint64
	batch, index int32
}

func (t idTable) getID(location idLocation) protocol.SubmissionID {
	encoded := t[location.batch][int(location.index)*protocol.SubmissionIDSize:]
	return protocol.SubmissionID{Label: binary.BigEndian.Uint64(encoded), Hash: protocol.Hash(encoded[8:])}
}

// readIDs sets the first elements of ids to the IDs at locations.
func (t idTable) readIDs(ids []protocol.SubmissionID, locations []idLocation) {
	for i, location := range locations {
		ids[i] = t.getID(location)
	}
}

// sortIDs returns the IDs, which have label round-1 or round, in order with their locations.
func (t idTable) sortIDs(ctx context.Context, round uint64, buffers *preallocation) ([]protocol.SubmissionID, []idLocation, error) {
	idCount := 0
	for _, encoded := range t {
		idCount += len(encoded) / protocol.SubmissionIDSize
	}
	ids, locations := buffers.ids.takeItems(idCount), buffers.locations.takeItems(idCount)[:0]
	for batch, encoded := range t {
		for index := range len(encoded) / protocol.SubmissionIDSize {
			location := idLocation{batch: int32(batch), index: int32(index)}
			id := t.getID(location)
			location.prefix = (id.Label+1-round)<<63 | binary.BigEndian.Uint64(id.Hash[:])>>1
			locations = append(locations, location)
		}
	}
	parallel.Sort(locations, func(a, b idLocation) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return t.getID(a).Compare(t.getID(b))
	})
	return ids, locations, parallel.ForBlocks(ctx, idCount, locationBlockSize, func(_, start, end int) error {
		t.readIDs(ids[start:], locations[start:end])
		return nil
	})
}
