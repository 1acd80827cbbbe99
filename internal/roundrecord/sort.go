package roundrecord

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// SortOutputs returns a round's outputs file, which is payloads in bytewise
// order, and its Merkle root. It uses all cores and leaves payloads unchanged.
func SortOutputs(payloads []protocol.Payload) (outputs []byte, root protocol.Hash) {
	type sortKey struct {
		prefix uint64
		index  int
	}
	keys := make([]sortKey, len(payloads))
	for i := range keys {
		keys[i] = sortKey{binary.BigEndian.Uint64(payloads[i][:]), i}
	}
	parallel.Sort(keys, func(a, b sortKey) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return bytes.Compare(payloads[a.index][:], payloads[b.index][:])
	})
	outputs = make([]byte, len(payloads)*protocol.PayloadSize)
	// Neither the context nor the callback can fail.
	_ = parallel.ForBlocks(context.Background(), len(keys), 4096, func(_, start, end int) error {
		for i := start; i < end; i++ {
			copy(outputs[i*protocol.PayloadSize:], payloads[keys[i].index][:])
		}
		return nil
	})
	return outputs, ComputeRoot(outputs, protocol.PayloadSize)
}
