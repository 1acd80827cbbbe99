package inputset

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// bucketBits gives buckets that fit the L1 cache in a round of 2,000,000.
const bucketBits = 12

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

func (t idTable) visitLocations(round uint64, visit func(bucket uint64, location idLocation)) {
	for batch, encoded := range t {
		for index := range len(encoded) / protocol.SubmissionIDSize {
			location := idLocation{batch: int32(batch), index: int32(index)}
			id := t.getID(location)
			location.prefix = (id.Label+1-round)<<63 | binary.BigEndian.Uint64(id.Hash[:])>>1
			visit(location.prefix>>(64-bucketBits), location)
		}
	}
}

// sortIDs returns the IDs, which have label round-1 or round, in order with their
// locations. Hashes are uniform, so a counting sort on the first bits leaves small
// buckets. Skewed IDs only cost parallelism.
func (t idTable) sortIDs(ctx context.Context, round uint64, buffers *preallocation) ([]protocol.SubmissionID, []idLocation, error) {
	const bucketCount = 1 << bucketBits
	starts := make([]int, bucketCount+1)
	t.visitLocations(round, func(bucket uint64, _ idLocation) { starts[bucket+1]++ })
	for bucket := range bucketCount {
		starts[bucket+1] += starts[bucket]
	}
	ids, locations := buffers.ids.takeItems(starts[bucketCount]), buffers.locations.takeItems(starts[bucketCount])
	ends := slices.Clone(starts)
	t.visitLocations(round, func(bucket uint64, location idLocation) {
		locations[ends[bucket]] = location
		ends[bucket]++
	})
	return ids, locations, parallel.For(ctx, bucketCount, func(_, bucket int) error {
		slices.SortFunc(locations[starts[bucket]:ends[bucket]], func(a, b idLocation) int {
			if a.prefix != b.prefix {
				return cmp.Compare(a.prefix, b.prefix)
			}
			return t.getID(a).Compare(t.getID(b))
		})
		for i := starts[bucket]; i < ends[bucket]; i++ {
			ids[i] = t.getID(locations[i])
		}
		return nil
	})
}
