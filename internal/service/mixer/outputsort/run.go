package outputsort

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/blockpool"
	"petrel.example/petrel/protocol"
)

// CountSamples returns the size of each range's sample. 1,024 put a range's share within about 3% of its aim.
// A smaller round takes fewer, because correcting its error then moves fewer bytes than the sample would.
func CountSamples(ranges partition.Partition) int {
	return min(1024, ranges.RowCount/ranges.CountRanges()/128)
}

// Splitter is the least payload of a range. Users can make all payloads equal, so random numbers break ties.
type Splitter struct {
	Payload    protocol.Payload
	TieBreaker uint64
}

func (s *Splitter) compare(payload *protocol.Payload, tieBreaker uint64) int {
	return cmp.Or(bytes.Compare(s.Payload[:], payload[:]), cmp.Compare(s.TieBreaker, tieBreaker))
}

// ChooseSplitters returns a splitter for each range but the first, from a sample of the payloads.
func ChooseSplitters(ranges partition.Partition, sample []protocol.Payload) (splitters []Splitter) {
	candidates := make([]*Splitter, len(sample))
	for i := range sample {
		// Evenly spaced tie-breakers divide equal payloads without a sampling error.
		candidates[i] = &Splitter{sample[i], math.MaxUint64 / uint64(len(sample)) * uint64(i)}
	}
	slices.SortFunc(candidates, func(a, b *Splitter) int { return a.compare(&b.Payload, b.TieBreaker) })
	for index := 1; index < ranges.CountRanges() && len(sample) > 0; index++ {
		position := int64(len(sample)-1) * int64(locateOutputs(ranges, index).Start) / int64(ranges.RowCount)
		splitters = append(splitters, *candidates[position])
	}
	return splitters
}

// Run is one range's payloads of one slice: first those that it has decrypted, and then those that it sorts.
type Run struct {
	own      *blockpool.Array[protocol.Payload]
	ownCount int
	routed   payloadSet
	keys     []sortKey
}

// NewRun returns a run of count payloads, which the caller sets through GetTarget.
func NewRun(count int) *Run {
	return &Run{own: blockpool.NewArray[protocol.Payload](count), ownCount: count}
}

// GetTarget returns the payload at index.
func (r *Run) GetTarget(index int) *protocol.Payload { return r.own.At(index) }

// Discard recycles the memory of r, which must not be used again.
func (r *Run) Discard() { r.own.Discard() }

// Route sends each payload to the range that splitters give it. All runs of one Write have the same splitters.
func (r *Run) Route(ctx context.Context, part partition.Part, splitters []Splitter) error {
	r.routed = payloadSet{r.GetTarget}
	keys := make([][]sortKey, part.CountRanges())
	for index := range r.ownCount {
		payload, tieBreaker := r.GetTarget(index), rand.Uint64()
		owner := sort.Search(len(splitters), func(i int) bool { return splitters[i].compare(payload, tieBreaker) > 0 })
		keys[owner] = append(keys[owner], r.routed.newKey(0, index))
	}
	var err error
	r.keys, err = r.routed.exchangePayloads(ctx, part, keys)
	return err
}
