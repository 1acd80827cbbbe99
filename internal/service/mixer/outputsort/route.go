package outputsort

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/protocol"
)

// samplesPerRange puts the size of a range's share within about 3% of its aim.
const samplesPerRange = 1024

// sample is a payload, followed by a number that breaks ties. Users can make all payloads equal.
type sample [protocol.PayloadSize + 8]byte

// getTieBreaker spreads the equal payloads of all passes and ranges evenly, as random numbers would.
func (s *Sorter) getTieBreaker(index int) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return uint64(index*s.part.CountRanges()+s.part.Index) * goldenRatio
}

// Extend adds count payloads, which the caller sets through getTarget before the next RoutePayloads.
func (s *Sorter) Extend(count int) (getTarget func(index int) *protocol.Payload) {
	start := s.ownCount
	s.ownCount += count
	return func(index int) *protocol.Payload { return s.own.At(start + index) }
}

// RoutePayloads ends a pass, and sends its payloads to their ranges. All ranges make the same number
// of passes. The first one supplies the sample, so later ones overlap the arrival of the payloads.
func (s *Sorter) RoutePayloads(ctx context.Context) (err error) {
	added := partition.Interval{Start: s.routedCount, End: s.ownCount}
	s.routedCount, s.passCount = added.End, s.passCount+1
	if s.passCount == 1 && s.part.CountRanges() > 1 {
		if s.splitters, err = s.chooseSplitters(ctx, added.End); err != nil {
			return err
		}
	}
	keys := make([][]sortKey, s.part.CountRanges())
	keys[s.part.Index] = s.keys
	for index := added.Start; index < added.End; index++ {
		owner := s.findOwner(index)
		keys[owner] = s.appendKey(keys[owner], 0, index)
	}
	s.keys, keys[s.part.Index] = keys[s.part.Index], nil
	keys, err = s.exchangePayloads(ctx, fmt.Sprint("pass-", s.passCount), keys)
	for _, received := range keys {
		s.keys = append(s.keys, received...)
	}
	return err
}

// chooseSplitters returns the least sample of each range but the first, from the first count payloads of every range.
func (s *Sorter) chooseSplitters(ctx context.Context, count int) (splitters []sample, err error) {
	var message []byte
	for i, sampleCount := 0, min(count, samplesPerRange); i < sampleCount; i++ {
		index := i * count / sampleCount
		message = binary.BigEndian.AppendUint64(append(message, s.own.At(index)[:]...), s.getTieBreaker(index))
	}
	messages, err := s.part.Gather(ctx, "samples", message)
	if err != nil {
		return nil, err
	}
	samples := slices.SortedFunc(slices.Chunk(slices.Concat(messages...), len(sample{})), bytes.Compare)
	for index := 1; index < s.part.CountRanges() && len(samples) > 0; index++ {
		position := int64(len(samples)-1) * int64(locateOutputs(s.part.Partition, index).Start) / int64(s.part.RowCount)
		splitters = append(splitters, sample(samples[position]))
	}
	return splitters, nil
}

// findOwner returns the range that sorts the added payload at index.
func (s *Sorter) findOwner(index int) int {
	return sort.Search(len(s.splitters), func(position int) bool {
		splitter := &s.splitters[position]
		return cmp.Or(bytes.Compare(s.own.At(index)[:], splitter[:protocol.PayloadSize]),
			cmp.Compare(s.getTieBreaker(index), binary.BigEndian.Uint64(splitter[protocol.PayloadSize:]))) < 0
	})
}
