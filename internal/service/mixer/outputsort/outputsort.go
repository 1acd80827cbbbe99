// Package outputsort sorts a round's payloads on the ranges of a pool, and computes their Merkle root.
//
// It is a sample sort. Each range routes its payloads to the range that a sample assigns to them, and sorts
// what it then has. A last exchange moves the few payloads by which the sample has erred, so that each
// range ends with the part of the outputs file that Locate has given it in advance.
package outputsort

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/blockpool"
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

// sortKey refers to a payload. Block 0 is Sorter.own, and block b is Sorter.received[b-1].
type sortKey struct {
	prefix       uint64
	block, index uint32
}

// Sorter is one range's state of one sort. It is not safe for concurrent use.
type Sorter struct {
	part     partition.Part
	own      *blockpool.Array[protocol.Payload]
	ownCount int
	received [][]byte
	keys     []sortKey // Of the payloads that this range sorts.

	passCount, routedCount int
	splitters              []sample
}

// New returns a sorter to which this range adds payloadCount payloads. Together, the ranges add part.RowCount.
func New(part partition.Part, payloadCount int) *Sorter {
	return &Sorter{part: part, own: blockpool.NewArray[protocol.Payload](payloadCount), keys: make([]sortKey, 0, payloadCount)}
}

// Discard wipes the added payloads. s must not be used again.
func (s *Sorter) Discard() { s.own.Discard() }

func (s *Sorter) getPayload(key sortKey) *protocol.Payload {
	if key.block == 0 {
		return s.own.At(int(key.index))
	}
	return (*protocol.Payload)(s.received[key.block-1][int(key.index)*protocol.PayloadSize:])
}

func (s *Sorter) appendKey(keys []sortKey, block, index int) []sortKey {
	key := sortKey{block: uint32(block), index: uint32(index)}
	key.prefix = binary.BigEndian.Uint64(s.getPayload(key)[:])
	return append(keys, key)
}

// appendMessage appends the keys of the payloads in message.
func (s *Sorter) appendMessage(keys []sortKey, message []byte) []sortKey {
	s.received = append(s.received, message)
	for index := range len(message) / protocol.PayloadSize {
		keys = s.appendKey(keys, len(s.received), index)
	}
	return keys
}

// packPayloads returns the payloads of keys, in the memory of buffer if they fit.
func (s *Sorter) packPayloads(ctx context.Context, buffer []byte, keys []sortKey) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], len(keys)*protocol.PayloadSize)[:len(keys)*protocol.PayloadSize]
	return buffer, parallel.ForBlocks(ctx, len(keys), 2048, func(_, start, end int) error {
		for i := start; i < end; i++ {
			copy(buffer[i*protocol.PayloadSize:], s.getPayload(keys[i])[:])
		}
		return nil
	})
}

// exchangePayloads sends the payloads of keys[k] to range k, and returns the keys of those from each range.
func (s *Sorter) exchangePayloads(ctx context.Context, step string, keys [][]sortKey) (_ [][]sortKey, err error) {
	messages := make([][]byte, len(keys))
	for index := range keys {
		if index == s.part.Index {
			continue
		} else if messages[index], err = s.packPayloads(ctx, nil, keys[index]); err != nil {
			return nil, err
		}
	}
	if messages, err = s.part.Exchange(ctx, step, messages); err != nil {
		return nil, err
	}
	for index, message := range messages {
		if index != s.part.Index {
			keys[index] = s.appendMessage(nil, message)
		}
	}
	return keys, nil
}

// Finish writes this range's outputs to file, in bytewise order, and returns the Merkle root of all outputs.
func (s *Sorter) Finish(ctx context.Context, file io.Writer) (protocol.Hash, error) {
	parallel.Sort(s.keys, func(a, b sortKey) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return bytes.Compare(s.getPayload(a)[:], s.getPayload(b)[:])
	})
	keys, err := s.balanceRanges(ctx)
	if err != nil {
		return protocol.Hash{}, err
	}
	var subtreeRoots []byte
	var hashing sync.WaitGroup
	hashing.Go(func() {
		subtreeRoots = roundrecord.HashSubtrees(len(keys), func(index int) []byte { return s.getPayload(keys[index])[:] })
	})
	err = s.writePayloads(ctx, file, keys)
	hashing.Wait()
	if err != nil {
		return protocol.Hash{}, err
	}
	messages, err := s.part.Gather(ctx, "subtree-roots", subtreeRoots)
	return roundrecord.CombineSubtrees(slices.Concat(messages...)), err
}

// balanceRanges returns the keys of exactly this range's outputs, given the sorted keys of each range.
func (s *Sorter) balanceRanges(ctx context.Context) ([]sortKey, error) {
	counts, err := s.part.Gather(ctx, "counts", binary.BigEndian.AppendUint64(nil, uint64(len(s.keys))))
	if err != nil {
		return nil, err
	}
	firstOutput := 0
	for _, count := range counts[:s.part.Index] {
		firstOutput += int(binary.BigEndian.Uint64(count))
	}
	findKey := func(output int) int { return min(max(output-firstOutput, 0), len(s.keys)) }
	keys := make([][]sortKey, s.part.CountRanges())
	for index := range keys {
		outputs := locateOutputs(s.part.Partition, index)
		keys[index] = s.keys[findKey(outputs.Start):findKey(outputs.End)]
	}
	keys, err = s.exchangePayloads(ctx, "balance", keys)
	return slices.Concat(keys...), err
}

func (s *Sorter) writePayloads(ctx context.Context, file io.Writer, keys []sortKey) (err error) {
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
