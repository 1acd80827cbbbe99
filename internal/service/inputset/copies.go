package inputset

import (
	"hash/maphash"
	"slices"
	"sync"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// maxHonestQuotaCount is the size of an honest round in units of max_round_size: two labels
// that each overshoot to twice the limit.
const maxHonestQuotaCount = 4

type encodedID = [protocol.SubmissionIDSize]byte

// copyFilter removes repeated IDs before they are sorted, so that a flood of copies
// takes no memory. It is safe for concurrent use. A nil filter removes nothing.
type copyFilter struct {
	seed   maphash.Seed
	shards [256]struct {
		mutex sync.Mutex
		ids   map[encodedID]struct{}
	}
	// selectedIndexes maps a tip to the indexes, in its batch, of the IDs that were new.
	selectedIndexes sync.Map
}

// newCopyFilter returns nil unless job has a flood. Sorting alone is faster for the few copies of an honest round.
func newCopyFilter(job intake.BuildInputSet) *copyFilter {
	count := 0
	for _, header := range job.Batches {
		count += header.Count
	}
	if count <= maxHonestQuotaCount*job.Configuration.Settings(job.Round).MaxRoundSize {
		return nil
	}
	filter := &copyFilter{seed: maphash.MakeSeed()}
	for index := range filter.shards {
		filter.shards[index].ids = map[encodedID]struct{}{}
	}
	return filter
}

// selectNewIDs returns those of encodedIDs that no earlier call has seen.
func (f *copyFilter) selectNewIDs(tip roundrecord.Tip, encodedIDs []byte) (newIDs []byte) {
	if f == nil {
		return encodedIDs
	}
	var indexes []int
	index := 0
	for id := range slices.Chunk(encodedIDs, protocol.SubmissionIDSize) {
		shard := &f.shards[maphash.Bytes(f.seed, id)%uint64(len(f.shards))]
		shard.mutex.Lock()
		if _, isSeen := shard.ids[encodedID(id)]; !isSeen {
			shard.ids[encodedID(id)] = struct{}{}
			newIDs, indexes = append(newIDs, id...), append(indexes, index)
		}
		shard.mutex.Unlock()
		index++
	}
	if indexes != nil {
		f.selectedIndexes.Store(tip, indexes)
	}
	return newIDs
}

// selectSubmissions returns the submissions of body that belong to the non-empty result of selectNewIDs.
func (f *copyFilter) selectSubmissions(tip roundrecord.Tip, body []byte) (selected []byte) {
	if f == nil {
		return body
	}
	indexes, _ := f.selectedIndexes.Load(tip)
	for _, index := range indexes.([]int) {
		selected = append(selected, body[index*protocol.SubmissionSize:][:protocol.SubmissionSize]...)
	}
	return selected
}
