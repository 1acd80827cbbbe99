// Package contenthash names bulk data with a two-level SHA-256 hash, so that
// chunks can be hashed in parallel and in the order of their arrival:
//
//	SHA-256("petrel/v1/content" || u64be(size) || SHA-256(chunk_0) || SHA-256(chunk_1) || ...)
package contenthash

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"petrel.example/petrel/internal/platform/parallel"
)

// ChunkSize is the size in bytes of every chunk but the last. It holds exactly
// 576 ciphertext rows.
const ChunkSize = 184320

const domain = "petrel/v1/content"

// CountChunks returns the number of chunks in size bytes. Empty content has none.
func CountChunks(size int64) int {
	return int((size + ChunkSize - 1) / ChunkSize)
}

// LocateChunk returns the offset and length of chunk index in size bytes.
func LocateChunk(size int64, index int) (offset int64, length int) {
	offset = int64(index) * ChunkSize
	return offset, int(min(ChunkSize, size-offset))
}

// CombineChunks returns the content hash of size bytes from the concatenated
// SHA-256 hashes of its chunks.
func CombineChunks(size int64, chunkHashes []byte) [sha256.Size]byte {
	return sha256.Sum256(append(binary.BigEndian.AppendUint64([]byte(domain), uint64(size)), chunkHashes...))
}

// HashChunks returns the concatenated SHA-256 hashes of the chunks of data.
func HashChunks(data []byte) []byte {
	// The callback returns no error.
	chunkHashes, _ := hashChunks(int64(len(data)), func(_ int, offset int64, length int) ([]byte, error) {
		return data[offset:][:length], nil
	})
	return chunkHashes
}

// Sum returns the content hash of data.
func Sum(data []byte) [sha256.Size]byte {
	return CombineChunks(int64(len(data)), HashChunks(data))
}

// SumReader returns the content hash of the first size bytes of source.
func SumReader(source io.ReaderAt, size int64) ([sha256.Size]byte, error) {
	chunkHashes, err := ReadChunkHashes(source, size)
	if err != nil {
		return [sha256.Size]byte{}, err
	}
	return CombineChunks(size, chunkHashes), nil
}

// ReadChunkHashes is HashChunks for the first size bytes of source.
func ReadChunkHashes(source io.ReaderAt, size int64) ([]byte, error) {
	buffers := make([][]byte, parallel.CountWorkers(CountChunks(size)))
	return hashChunks(size, func(worker int, offset int64, length int) ([]byte, error) {
		buffers[worker] = slices.Grow(buffers[worker][:0], length)[:length]
		if count, err := source.ReadAt(buffers[worker], offset); count < length {
			return nil, fmt.Errorf("read %d bytes at offset %d: %w", length, offset, err)
		}
		return buffers[worker], nil
	})
}

func hashChunks(size int64, getChunk func(worker int, offset int64, length int) ([]byte, error)) ([]byte, error) {
	chunkHashes := make([]byte, CountChunks(size)*sha256.Size)
	return chunkHashes, parallel.For(context.Background(), CountChunks(size), func(worker, index int) error {
		offset, length := LocateChunk(size, index)
		chunk, err := getChunk(worker, offset, length)
		hash := sha256.Sum256(chunk)
		copy(chunkHashes[index*sha256.Size:], hash[:])
		return err
	})
}
