// Package outputsort sorts a round's payloads on the ranges of a pool, and computes their Merkle root.
//
// It is a sample sort. Each slice's payloads are routed to the range that a sample assigns to them, and each
// range sorts what it then has. A last exchange moves the few payloads by which the sample has
// erred, so that each range ends with the part of the outputs file that Locate gives it.
package outputsort

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// outputsPerWrite gives writes of 4 MiB.
const outputsPerWrite = 1 << 14

// Locate returns the bytes of the outputs file that the range at index writes.
func Locate(ranges partition.Partition, index int) extent.Set {
	outputs := locateOutputs(ranges, index)
	return extent.NewSet(int64(outputs.Start)*protocol.PayloadSize, int64(outputs.End)*protocol.PayloadSize)
}

// locateOutputs divides the outputs in proportion to the ranges, at whole Merkle subtrees.
func locateOutputs(ranges partition.Partition, index int) partition.Interval {
	getBound := func(index int) int {
		if index == ranges.CountRanges() {
			return ranges.RowCount
		}
		return min(ranges.Bounds[index]*partition.VectorCount, ranges.RowCount) / roundrecord.SubtreeSize * roundrecord.SubtreeSize
	}
	return partition.Interval{Start: getBound(index), End: getBound(index + 1)}
}

// Write writes this range's outputs to file, in bytewise order, and returns the Merkle root of all outputs.
// Together, the routed runs of all ranges have part.RowCount payloads.
func Write(ctx context.Context, part partition.Part, runs []*Run, file io.Writer) (protocol.Hash, error) {
	payloads, keys := mergeRuns(runs)
	parallel.Sort(keys, func(a, b sortKey) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return bytes.Compare(payloads.getPayload(a)[:], payloads.getPayload(b)[:])
	})
	keys, err := payloads.balanceRanges(ctx, part, keys)
	if err != nil {
		return protocol.Hash{}, err
	}
	var subtreeRoots []byte
	var hashing sync.WaitGroup
	hashing.Go(func() {
		subtreeRoots = roundrecord.HashSubtrees(len(keys), func(i int) []byte { return payloads.getPayload(keys[i])[:] })
	})
	err = payloads.writePayloads(ctx, file, keys)
	hashing.Wait()
	if err != nil {
		return protocol.Hash{}, err
	}
	messages, err := part.Gather(ctx, "subtree-roots", subtreeRoots)
	return roundrecord.CombineSubtrees(slices.Concat(messages...)), err
}

func mergeRuns(runs []*Run) (payloads payloadSet, keys []sortKey) {
	for _, run := range runs {
		keys = slices.Grow(keys, len(run.keys))
		for _, key := range run.keys {
			key.block += uint32(len(payloads))
			keys = append(keys, key)
		}
		payloads = append(payloads, run.routed...)
	}
	return payloads, keys
}

// balanceRanges returns the keys of exactly this range's outputs, given the sorted keys of each range.
func (s *payloadSet) balanceRanges(ctx context.Context, part partition.Part, sorted []sortKey) ([]sortKey, error) {
	counts, err := part.Gather(ctx, "counts", binary.BigEndian.AppendUint64(nil, uint64(len(sorted))))
	if err != nil {
		return nil, err
	}
	firstOutput, totalCount := 0, 0
	for index, count := range counts {
		if index == part.Index {
			firstOutput = totalCount
		}
		totalCount += int(binary.BigEndian.Uint64(count))
	}
	if totalCount != part.RowCount {
		return nil, fmt.Errorf("outputsort: the runs have %d payloads, expected %d", totalCount, part.RowCount)
	}
	findKey := func(output int) int { return min(max(output-firstOutput, 0), len(sorted)) }
	keys := make([][]sortKey, part.CountRanges())
	for index := range keys {
		outputs := locateOutputs(part.Partition, index)
		keys[index] = sorted[findKey(outputs.Start):findKey(outputs.End)]
	}
	return s.exchangePayloads(ctx, part, keys)
}

func (s payloadSet) writePayloads(ctx context.Context, file io.Writer, keys []sortKey) (err error) {
	var buffer []byte
	for chunk := range slices.Chunk(keys, outputsPerWrite) {
		if buffer, err = s.packPayloads(ctx, buffer, chunk); err != nil {
			return err
		}
		if _, err = file.Write(buffer); err != nil {
			return err
		}
	}
	return nil
}
