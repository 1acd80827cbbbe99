package partition

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding"
	"fmt"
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

// fragment is the bytes of a chunk that one extent of the range owner has.
type fragment struct {
	extent.Extent
	owner int
}

// listFragments returns the fragments of each chunk, in order.
func (c Content) listFragments() [][]fragment {
	chunks := make([][]fragment, contenthash.CountChunks(c.Size))
	for owner, extents := range c.Extents {
		for _, e := range extents {
			for e.Start < e.End {
				chunk := e.Start / contenthash.ChunkSize
				end := min(e.End, (chunk+1)*contenthash.ChunkSize)
				chunks[chunk] = append(chunks[chunk], fragment{extent.Extent{Start: e.Start, End: end}, owner})
				e.Start = end
			}
		}
	}
	for _, fragments := range chunks {
		slices.SortFunc(fragments, func(a, b fragment) int { return cmp.Compare(a.Start, b.Start) })
	}
	return chunks
}

// chunkHasher is one range's call of HashChunks.
type chunkHasher struct {
	Content
	part   Part
	chunks [][]fragment
	// results has, for each chunk, the state of SHA-256 before or after this range's fragment, or the chunk's hash.
	results [][]byte
}

// HashChunks returns in every range the concatenated hashes of all chunks of content. No byte leaves
// its range: the owner of each fragment of a chunk passes the state of SHA-256 to the owner of the next.
func (p Part) HashChunks(ctx context.Context, step string, content Content) ([]byte, error) {
	h := chunkHasher{Content: content, part: p, chunks: content.listFragments()}
	h.results = make([][]byte, len(h.chunks))
	active := make([]int, len(h.chunks))
	for chunk := range active {
		active[chunk] = chunk
	}
	for depth := 0; len(active) > 0; depth++ {
		own := slices.DeleteFunc(slices.Clone(active), func(chunk int) bool {
			return h.chunks[chunk][depth].owner != p.Index
		})
		err := parallel.For(ctx, len(own), func(_, index int) error { return h.hashFragment(own[index], depth) })
		active = slices.DeleteFunc(active, func(chunk int) bool { return len(h.chunks[chunk]) == depth+1 })
		if err == nil && len(active) > 0 {
			err = h.passStates(ctx, fmt.Sprint(step, "/states/", depth), active, depth)
		}
		if err != nil {
			return nil, err
		}
	}
	return h.gatherHashes(ctx, step+"/hashes")
}

// hashFragment adds the fragment at depth to the result of chunk.
func (h *chunkHasher) hashFragment(chunk, depth int) (err error) {
	fragments, state := h.chunks[chunk], sha256.New()
	if len(fragments) == 1 {
		hash, err := h.HashChunk(chunk)
		h.results[chunk] = hash[:]
		return err
	}
	if depth > 0 {
		if err := state.(encoding.BinaryUnmarshaler).UnmarshalBinary(h.results[chunk]); err != nil {
			return err
		}
	}
	f := fragments[depth]
	if _, err := io.CopyN(state, io.NewSectionReader(h.Reader, f.Start, f.GetSize()), f.GetSize()); err != nil {
		return err
	}
	if depth == len(fragments)-1 {
		h.results[chunk] = state.Sum(nil)
	} else {
		h.results[chunk], err = state.(encoding.BinaryMarshaler).MarshalBinary()
	}
	return err
}

// passStates moves the results of chunks from the owners of their fragments at depth to those of the next.
func (h *chunkHasher) passStates(ctx context.Context, step string, chunks []int, depth int) error {
	messages, counts := make([][]byte, h.part.CountRanges()), make([]int, h.part.CountRanges())
	for _, chunk := range chunks {
		sender, receiver := h.chunks[chunk][depth].owner, h.chunks[chunk][depth+1].owner
		if sender == h.part.Index {
			messages[receiver] = append(messages[receiver], h.results[chunk]...)
		}
		if receiver == h.part.Index {
			counts[sender]++
		}
	}
	messages, err := h.part.Exchange(ctx, step, messages)
	if err != nil {
		return err
	}
	messages = slices.Clone(messages)
	for _, chunk := range chunks {
		if sender := h.chunks[chunk][depth].owner; h.chunks[chunk][depth+1].owner == h.part.Index {
			size := len(messages[sender]) / counts[sender] // All states have one size.
			h.results[chunk], messages[sender] = messages[sender][:size], messages[sender][size:]
			counts[sender]--
		}
	}
	return nil
}

// gatherHashes takes each chunk's hash from the owner of its last fragment.
func (h *chunkHasher) gatherHashes(ctx context.Context, step string) ([]byte, error) {
	getOwner := func(chunk int) int { return h.chunks[chunk][len(h.chunks[chunk])-1].owner }
	var ownHashes []byte
	for chunk, hash := range h.results {
		if getOwner(chunk) == h.part.Index {
			ownHashes = append(ownHashes, hash...)
		}
	}
	messages, err := h.part.Gather(ctx, step, ownHashes)
	if err != nil {
		return nil, err
	}
	hashes, offsets := make([]byte, 0, len(h.chunks)*sha256.Size), make([]int, len(messages))
	for chunk := range h.chunks {
		owner := getOwner(chunk)
		hashes = append(hashes, messages[owner][offsets[owner]:][:sha256.Size]...)
		offsets[owner] += sha256.Size
	}
	return hashes, nil
}
