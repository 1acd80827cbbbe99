package parts

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/platform/memorylimit"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

// The coordinator keeps a round's ID files. This file lets the workers serve them from memory, so that a
// chunk crosses the coordinator's link once, however many clients download it. Each chunk has one worker.

const (
	// chunkLifetime spans a default round, since the next transcript has the same inputs under another name.
	chunkLifetime = 15 * time.Minute
	// The chunks take at most this fraction of a worker's memory limit.
	chunkMemoryDivisor = 16
)

var idFileNames = []string{protocol.InputsFile, protocol.PreviousInputsFile, protocol.BatchesFile}

// A worker calls cachedChunkMethod on the chunk's worker, which calls storedChunkMethod on the coordinator.
// That compresses its result, since a fifth of each ID is its label.
const (
	cachedChunkMethod pool.Method[chunkRequest, []byte] = "parts.cachedChunk"
	storedChunkMethod pool.Method[chunkRequest, []byte] = "parts.storedChunk"
)

type chunkID struct {
	FileHash protocol.Hash
	Index    int
}

type chunkRequest struct {
	File FileKey
	chunkID
}

func (c Catalog) readChunk(_ context.Context, request chunkRequest) ([]byte, error) {
	file, err := c.openFile(request.File)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	offset, length := contenthash.LocateChunk(file.Size(), request.Index)
	data := make([]byte, length)
	_, err = file.ReadAt(data, offset)
	return zstd.EncodeTo(nil, data), err
}

// chunkCache is a worker's share of the chunks. When it is full, it drops the oldest.
type chunkCache struct {
	layout *pool.Layout

	mutex  sync.Mutex
	chunks map[chunkID]*cachedChunk
	order  []chunkID
}

type cachedChunk struct {
	addTime time.Time
	mutex   sync.Mutex // It is held during the call that gets data.
	data    []byte
}

func (c *chunkCache) getChunk(ctx context.Context, request chunkRequest) ([]byte, error) {
	chunk := c.openChunk(request.chunkID)
	chunk.mutex.Lock()
	defer chunk.mutex.Unlock()
	if chunk.data == nil {
		data, err := storedChunkMethod.Call(ctx, c.layout.Coordinator, request)
		if err == nil {
			data, err = zstd.DecodeTo(nil, data)
		}
		if err != nil {
			return nil, err
		}
		chunk.data = data
	}
	return chunk.data, nil
}

func (c *chunkCache) openChunk(id chunkID) *cachedChunk {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maxCount := int(memorylimit.GetLimit() / chunkMemoryDivisor / contenthash.ChunkSize)
	for len(c.order) > maxCount || len(c.order) > 0 && time.Since(c.chunks[c.order[0]].addTime) > chunkLifetime {
		delete(c.chunks, c.order[0])
		c.order = c.order[1:]
	}
	if c.chunks[id] == nil {
		c.chunks[id], c.order = &cachedChunk{addTime: time.Now()}, append(c.order, id)
	}
	return c.chunks[id]
}

// cachedFile reads an ID file. archive.File asks for whole chunks, and checks each.
type cachedFile struct {
	layout *pool.Layout
	key    FileKey
	hash   protocol.Hash
}

func (f cachedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	id := chunkID{f.hash, int(offset / contenthash.ChunkSize)}
	worker := f.layout.Workers[id.Index%len(f.layout.Workers)]
	data, err := callMember(f.layout.Context, cachedChunkMethod, worker, chunkRequest{f.key, id})
	if err == nil && len(data) < len(buffer) {
		err = io.ErrUnexpectedEOF
	}
	return copy(buffer, data), err
}
