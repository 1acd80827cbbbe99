package bulk

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/platform/extent"
)

var chunkBuffers = sync.Pool{New: func() any { return new([contenthash.ChunkSize]byte) }}

// chunk holds the hash of one chunk of a file's content hash.
type chunk struct {
	mutex    sync.Mutex
	isHashed bool
	hash     [sha256.Size]byte
}

// LocateChunk returns the bytes of the chunk at index of the content hash.
func (f *File) LocateChunk(index int) extent.Extent {
	offset, length := contenthash.LocateChunk(f.Size, index)
	return extent.Extent{Start: offset, End: offset + int64(length)}
}

// ListMissingChunks returns the indexes of the chunks of which an owned byte is not held, in ascending order.
func (f *File) ListMissingChunks() (indexes []int) {
	for _, e := range f.listMissingExtents(f.Extents) {
		for index := int(e.Start / contenthash.ChunkSize); index < contenthash.CountChunks(e.End); index++ {
			indexes = append(indexes, index)
		}
	}
	return slices.Compact(indexes)
}

// startHashing hashes the chunks that a write has completed, while they are in the processor's cache.
func (f *File) startHashing(written extent.Extent) {
	for index := int(written.Start / contenthash.ChunkSize); index < contenthash.CountChunks(written.End); index++ {
		if f.isHeld(f.LocateChunk(index)) {
			go f.HashChunk(index) // A later call tries again after an error.
		}
	}
}

// HashChunk returns the hash of the chunk at index of the content hash. All its bytes must be held.
// Each chunk is hashed once, when it becomes complete, so later damage does not show.
func (f *File) HashChunk(index int) (hash [sha256.Size]byte, err error) {
	c, bytes := &f.chunks[index], f.LocateChunk(index)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isHashed {
		return c.hash, nil
	} else if !f.isHeld(bytes) {
		return hash, fmt.Errorf("bulk: chunk %d is not held", index)
	}
	buffer := chunkBuffers.Get().(*[contenthash.ChunkSize]byte)
	defer chunkBuffers.Put(buffer)
	if _, err := (heldReader{f}).ReadAt(buffer[:bytes.GetSize()], bytes.Start); err != nil {
		return hash, err
	}
	c.hash, c.isHashed = sha256.Sum256(buffer[:bytes.GetSize()]), true
	f.observeRead(HashReader, bytes.Start)
	return c.hash, nil
}

// ComputeHash waits until a file that owns all its bytes is complete, and returns its content hash.
func (f *File) ComputeHash(ctx context.Context) (hash [sha256.Size]byte, err error) {
	if err := f.WaitForExtents(ctx, extent.NewSet(0, f.Size)); err != nil {
		return hash, err
	}
	chunkHashes := make([]byte, 0, len(f.chunks)*sha256.Size)
	for index := range f.chunks {
		chunkHash, err := f.HashChunk(index)
		if err != nil {
			return hash, err
		}
		chunkHashes = append(chunkHashes, chunkHash[:]...)
	}
	return contenthash.CombineChunks(f.Size, chunkHashes), nil
}
