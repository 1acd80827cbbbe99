package partition

import (
	"context"
	"crypto/sha256"
	"io"
	"slices"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/platform/parallel"
)

// Content is bytes that are divided among the ranges of a job.
type Content struct {
	Size int64
	// Extents has the bytes of each range. Together they have each offset below Size once.
	Extents []extent.Set
	// Reader reads the bytes of this range, at their offsets in the whole content.
	Reader io.ReaderAt
	// HashChunk returns the hash of a chunk that lies in this range. It is called concurrently.
	HashChunk func(index int) ([sha256.Size]byte, error)
}

func (c Content) locateChunk(index int) extent.Extent {
	offset, length := contenthash.LocateChunk(c.Size, index)
	return extent.Extent{Start: offset, End: offset + int64(length)}
}

// listChunks returns the chunks that the range at index hashes, which are those that start in it,
// and the bytes of those that it shares with other ranges.
func (c Content) listChunks(index int) (chunks []int, shared extent.Set) {
	for _, e := range c.Extents[index] {
		for chunk := contenthash.CountChunks(e.Start); chunk < contenthash.CountChunks(e.End); chunk++ {
			chunks = append(chunks, chunk)
			if bytes := c.locateChunk(chunk); bytes.End > e.End {
				shared = shared.Add(bytes)
			}
		}
	}
	return chunks, shared
}

func (c Content) readExtents(extents extent.Set) ([]byte, error) {
	data := make([]byte, extents.GetSize())
	rest := data
	for _, e := range extents {
		if count, err := c.Reader.ReadAt(rest[:e.GetSize()], e.Start); int64(count) < e.GetSize() {
			return nil, err
		}
		rest = rest[e.GetSize():]
	}
	return data, nil
}

// HashChunks returns in every range the concatenated hashes of all chunks of content.
func (p Part) HashChunks(ctx context.Context, step string, content Content) (_ []byte, err error) {
	chunks, shared, messages := make([][]int, p.CountRanges()), make([]extent.Set, p.CountRanges()), make([][]byte, p.CountRanges())
	for k := range chunks {
		chunks[k], shared[k] = content.listChunks(k)
		if messages[k], err = content.readExtents(shared[k].Intersect(content.Extents[p.Index])); err != nil {
			return nil, err
		}
	}
	if messages, err = p.Exchange(ctx, step+"/bytes", messages); err != nil {
		return nil, err
	}
	fragments := splitMessages(messages, shared[p.Index], content.Extents)
	ownHashes := make([]byte, len(chunks[p.Index])*sha256.Size)
	err = parallel.For(ctx, len(chunks[p.Index]), func(_, position int) error {
		chunk, target := chunks[p.Index][position], ownHashes[position*sha256.Size:][:sha256.Size]
		if fragments[chunk] == nil {
			hash, err := content.HashChunk(chunk)
			copy(target, hash[:])
			return err
		}
		state := sha256.New()
		for _, f := range fragments[chunk] {
			state.Write(f.data)
		}
		state.Sum(target[:0])
		return nil
	})
	if err != nil {
		return nil, err
	}
	if messages, err = p.Gather(ctx, step+"/hashes", ownHashes); err != nil {
		return nil, err
	}
	hashes := make([]byte, contenthash.CountChunks(content.Size)*sha256.Size)
	for k, message := range messages {
		for position, chunk := range chunks[k] {
			copy(hashes[chunk*sha256.Size:], message[position*sha256.Size:][:sha256.Size])
		}
	}
	return hashes, nil
}

// fragment is the bytes of a chunk that one extent has.
type fragment struct {
	offset int64
	data   []byte
}

// splitMessages returns the fragments of each chunk in shared, in order. messages[k] has the bytes of extents[k] in shared.
func splitMessages(messages [][]byte, shared extent.Set, extents []extent.Set) map[int][]fragment {
	fragments := map[int][]fragment{}
	for k, message := range messages {
		for _, e := range shared.Intersect(extents[k]) {
			for e.Start < e.End {
				chunk := int(e.Start / contenthash.ChunkSize)
				size := min(e.End, int64(chunk+1)*contenthash.ChunkSize) - e.Start
				fragments[chunk] = append(fragments[chunk], fragment{e.Start, message[:size]})
				message, e.Start = message[size:], e.Start+size
			}
		}
	}
	for _, list := range fragments {
		slices.SortFunc(list, func(a, b fragment) int { return int(a.offset - b.offset) })
	}
	return fragments
}
