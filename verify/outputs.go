package verify

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func (c *transcriptCheck) newOutputsFailure() error {
	return c.locateStage(StageOutputs).newFailure(ClassOutputs, "%s is not the sorted decryption of the last list",
		protocol.OutputsFile)
}

// checkOutputs checks that the outputs file is in ascending order and has the header's
// output root. It adds the payloads to published.
func (c *transcriptCheck) checkOutputs(ctx context.Context, published *multisetHash) error {
	location, file, count := c.locateStage(StageOutputs), c.files.opened[protocol.OutputsFile], c.header.InputCount
	mismatch := c.newOutputsFailure()
	if file.Size() != int64(count)*protocol.PayloadSize {
		return mismatch
	}
	decodePayload := func(record []byte) protocol.Payload { return protocol.Payload(record) }
	err := forEachPayloadBlock(ctx, file, protocol.PayloadSize, count, decodePayload, func(start int, payloads []protocol.Payload) error {
		previous, err := readRange(file, int64(max(start-1, 0))*protocol.PayloadSize, protocol.PayloadSize)
		if err != nil {
			return err
		}
		for i := range payloads {
			if bytes.Compare(previous, payloads[i][:]) > 0 {
				return mismatch
			}
			previous = payloads[i][:]
		}
		published.addPayloads(payloads)
		return nil
	})
	if err != nil {
		return err
	}
	root, err := roundrecord.ReadRoot(file, protocol.PayloadSize, count)
	if err == nil && root != c.header.OutputRoot {
		return location.newFailure(ClassOutputs, "the header's output root is not that of the outputs")
	}
	return err
}

// forEachPayloadBlock decodes the records of file in blocks on all cores, and passes
// each block to visit with the index of its first record.
func forEachPayloadBlock(ctx context.Context, file io.ReaderAt, recordSize, recordCount int,
	decode func(record []byte) protocol.Payload, visit func(start int, payloads []protocol.Payload) error) error {
	const blockSize = 512
	workspaces := make([]struct {
		buffer   batch.Buffer
		payloads []protocol.Payload
	}, parallel.CountWorkers(recordCount))
	return parallel.ForBlocks(ctx, recordCount, blockSize, func(worker, start, end int) error {
		space := &workspaces[worker]
		records, err := space.buffer.Read(file, int64(start)*int64(recordSize), (end-start)*recordSize)
		if err != nil {
			return err
		}
		space.payloads = slices.Grow(space.payloads[:0], end-start)
		for record := range slices.Chunk(records, recordSize) {
			space.payloads = append(space.payloads, decode(record))
		}
		return visit(start, space.payloads)
	})
}

// multisetHash compares multisets of payloads in constant memory. It sums
// SHA-256(key || payload) as four integers modulo 2^64. The key is random and secret,
// and multiplicities are at most 2^28, so two different multisets agree in each
// integer with probability at most 2^-36, and in all four with 2^-144.
type multisetHash struct {
	key   [32]byte
	mutex sync.Mutex
	sum   PayloadSum
}

// PayloadSum is a keyed hash of a multiset of payloads. That of a union is the sum of those of its parts.
type PayloadSum [4]uint64

func newMultisetHash() *multisetHash {
	hash := new(multisetHash)
	rand.Read(hash.key[:])
	return hash
}

// addPayloads is safe for concurrent use.
func (h *multisetHash) addPayloads(payloads []protocol.Payload) {
	var sum PayloadSum
	var input [len(h.key) + protocol.PayloadSize]byte
	copy(input[:], h.key[:])
	for i := range payloads {
		copy(input[len(h.key):], payloads[i][:])
		digest := sha256.Sum256(input[:])
		for word := range sum {
			sum[word] += binary.LittleEndian.Uint64(digest[8*word:])
		}
	}
	h.addSum(sum)
}

func (h *multisetHash) addSum(sum PayloadSum) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for word := range sum {
		h.sum[word] += sum[word]
	}
}
