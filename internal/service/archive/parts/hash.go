package parts

import (
	"context"
	"crypto/sha256"
	"encoding"
	"errors"
	"os"
	"slices"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
)

// This file hashes the chunks of a file without moving its bytes. If parts share a chunk, each
// holder continues the SHA-256 state of the one before.

// fragment is consecutive bytes of one chunk in one part.
type fragment struct {
	_              struct{} `cbor:",toarray"`
	Position, Size int64
	State          []byte // After the chunk's earlier bytes. Nil if there are none.
	IsLast         bool
}

type hashRequest struct {
	Part      partKey
	Fragments []fragment
}

const hashMethod pool.Method[hashRequest, readResult[[][]byte]] = "parts.hash"

// hashFragments returns, for each fragment, the chunk's hash if it is the last, and otherwise the next state.
// It uses one core, so that it does not delay a round.
func (s Store) hashFragments(ctx context.Context, request hashRequest) (readResult[[][]byte], error) {
	return readPart(s, request.Part, func(file *os.File) (results [][]byte, err error) {
		buffer := make([]byte, contenthash.ChunkSize)
		for _, f := range request.Fragments {
			if _, err := file.ReadAt(buffer[:f.Size], f.Position); err != nil {
				return nil, err
			} else if ctx.Err() != nil {
				return nil, context.Canceled
			}
			result, err := f.continueHash(buffer[:f.Size])
			if err != nil {
				return nil, err
			}
			results = append(results, result)
		}
		return results, nil
	})
}

func (f fragment) continueHash(data []byte) ([]byte, error) {
	state := sha256.New()
	if f.State != nil {
		if err := state.(encoding.BinaryUnmarshaler).UnmarshalBinary(f.State); err != nil {
			return nil, err
		}
	}
	state.Write(data)
	if f.IsLast {
		return state.Sum(nil), nil
	}
	return state.(encoding.BinaryMarshaler).MarshalBinary()
}

// chunkProgress is the bytes of a chunk that remain to be hashed, with the result for the others.
type chunkProgress struct {
	remaining extent.Extent
	result    []byte
}

// HashChunks implements archive.StoredFile.
func (f joinedFile) HashChunks() (size int64, hashes []byte, err error) {
	chunks := make([]*chunkProgress, contenthash.CountChunks(f.size))
	for index := range chunks {
		offset, length := contenthash.LocateChunk(f.size, index)
		chunks[index] = &chunkProgress{remaining: extent.Extent{Start: offset, End: offset + int64(length)}}
	}
	for pending := slices.Clone(chunks); len(pending) > 0; {
		if err := f.hashNextFragments(pending); err != nil {
			return 0, nil, err
		}
		pending = slices.DeleteFunc(pending, func(c *chunkProgress) bool { return c.remaining.GetSize() == 0 })
	}
	for _, c := range chunks {
		hashes = append(hashes, c.result...)
	}
	return f.size, hashes, nil
}

// hashNextFragments advances each of chunks by one fragment, with one call to each holder.
func (f joinedFile) hashNextFragments(chunks []*chunkProgress) error {
	chunksByPart := make([][]*chunkProgress, len(f.parts))
	for _, c := range chunks {
		firstByte := extent.Extent{Start: c.remaining.Start, End: c.remaining.Start + 1}
		index := slices.IndexFunc(f.parts, func(p locatedPart) bool { return p.extents.Contains(firstByte) })
		chunksByPart[index] = append(chunksByPart[index], c)
	}
	_, err := pool.RunTasks(context.Background(), len(f.parts), func(ctx context.Context, index int) (pool.Empty, error) {
		return pool.Empty{}, f.parts[index].hashNextFragments(ctx, chunksByPart[index])
	})
	return err
}

// hashNextFragments advances chunks, whose next bytes are in p.
func (p locatedPart) hashNextFragments(ctx context.Context, chunks []*chunkProgress) error {
	if len(chunks) == 0 {
		return nil
	}
	request := hashRequest{Part: p.key}
	for _, c := range chunks {
		start := c.remaining.Start
		end := min(c.remaining.End, p.extents[p.extents.Find(start)].End)
		request.Fragments = append(request.Fragments,
			fragment{Position: p.packing.GetPosition(start), Size: end - start, State: c.result, IsLast: end == c.remaining.End})
		c.remaining.Start = end
	}
	response, err := hashMethod.Call(ctx, p.holder, request)
	for index, result := range response.Value {
		chunks[index].result = result
	}
	return errors.Join(markUnreachable(err), response.getError())
}
