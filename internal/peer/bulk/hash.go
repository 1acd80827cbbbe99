package bulk

import (
	"context"
	"crypto/sha256"
	"sync"

	"petrel.example/petrel/internal/crypto/contenthash"
)

var chunkBuffers = sync.Pool{New: func() any { return new([contenthash.ChunkSize]byte) }}

// chunk holds the hash of one chunk of a file's content hash.
type chunk struct {
	mutex    sync.Mutex
	isHashed bool
	hash     [sha256.Size]byte
}

// startHashing hashes the chunks that a write has completed, while they are in the processor's cache.
func (f *File) startHashing(written Range) {
	for index := int(written.Start / contenthash.ChunkSize); index < contenthash.CountChunks(written.End); index++ {
		offset, length := contenthash.LocateChunk(f.Size, index)
		if f.CountHeldBytes(Range{offset, offset + int64(length)}) == int64(length) {
			go f.hashChunk(index) // ComputeHash tries again after an error.
		}
	}
}

// hashChunk sets the hash of a chunk that is held, unless it is set.
func (f *File) hashChunk(index int) error {
	c := &f.chunks[index]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isHashed {
		return nil
	}
	buffer := chunkBuffers.Get().(*[contenthash.ChunkSize]byte)
	defer chunkBuffers.Put(buffer)
	offset, length := contenthash.LocateChunk(f.Size, index)
	if _, err := (heldReader{f}).ReadAt(buffer[:length], offset); err != nil {
		return err
	}
	c.hash, c.isHashed = sha256.Sum256(buffer[:length]), true
	f.observeRead(HashReader, offset)
	return nil
}

// ComputeHash waits until the file is complete, and returns the content hash of the bytes that
// were written. Each chunk is hashed once, when it becomes complete, so later damage does not show.
func (f *File) ComputeHash(ctx context.Context) (hash [sha256.Size]byte, err error) {
	if err := f.WaitForSize(ctx, f.Size); err != nil {
		return hash, err
	}
	chunkHashes := make([]byte, 0, len(f.chunks)*sha256.Size)
	for index := range f.chunks {
		if err := f.hashChunk(index); err != nil {
			return hash, err
		}
		chunkHashes = append(chunkHashes, f.chunks[index].hash[:]...)
	}
	return contenthash.CombineChunks(f.Size, chunkHashes), nil
}
