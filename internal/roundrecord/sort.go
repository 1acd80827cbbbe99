package roundrecord

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// outputsPerWrite gives writes of 4 MiB.
const outputsPerWrite = 1 << 14

// WriteOutputs writes a round's outputs file, which is its count payloads in bytewise order,
// and returns its Merkle root. It uses all cores and leaves the payloads unchanged.
func WriteOutputs(file io.Writer, count int, getPayload func(index int) *protocol.Payload) (root protocol.Hash, err error) {
	type sortKey struct {
		prefix uint64
		index  int
	}
	keys := make([]sortKey, count)
	for i := range keys {
		keys[i] = sortKey{binary.BigEndian.Uint64(getPayload(i)[:]), i}
	}
	parallel.Sort(keys, func(a, b sortKey) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return bytes.Compare(getPayload(a.index)[:], getPayload(b.index)[:])
	})
	var hashing sync.WaitGroup
	hashing.Go(func() {
		root = computeRoot(count, func(i int) protocol.Hash { return hashLeaf(getPayload(keys[i].index)[:]) })
	})
	buffer := make([]byte, min(count, outputsPerWrite)*protocol.PayloadSize)
	for chunk := range slices.Chunk(keys, outputsPerWrite) {
		// Neither the context nor the callback can fail.
		_ = parallel.ForBlocks(context.Background(), len(chunk), 2048, func(_, start, end int) error {
			for i := start; i < end; i++ {
				copy(buffer[i*protocol.PayloadSize:], getPayload(chunk[i].index)[:])
			}
			return nil
		})
		if _, err = file.Write(buffer[:len(chunk)*protocol.PayloadSize]); err != nil {
			break
		}
	}
	hashing.Wait()
	return root, err
}
