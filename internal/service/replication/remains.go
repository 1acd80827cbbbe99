package replication

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
)

// chunkHashesQuery asks a peer for the concatenated chunk hashes of a file, in place of its bytes.
const chunkHashesQuery = "chunk-hashes"

// copyIntactChunks writes to target those chunks of remains, a damaged copy of the file of entry, that are
// intact, and returns them. It copies none unless the source supplies the chunk hashes that belong to entry.
func (s source) copyIntactChunks(
	ctx context.Context, entry protocol.ManifestEntry, remains io.ReaderAt, target *bulk.File,
) (copied extent.Set, err error) {
	chunkCount := contenthash.CountChunks(entry.Size)
	if remains == nil || s.former != nil || chunkCount < 2 {
		return nil, nil
	}
	hashes, err := s.readFile(entry.Name+"?"+chunkHashesQuery, int64(chunkCount*sha256.Size))
	if err != nil || len(hashes) != chunkCount*sha256.Size || contenthash.CombineChunks(entry.Size, hashes) != entry.Hash {
		return nil, nil
	}
	buffer := make([]byte, contenthash.ChunkSize)
	for index := 0; index < chunkCount && ctx.Err() == nil; index++ {
		offset, length := contenthash.LocateChunk(entry.Size, index)
		count, err := remains.ReadAt(buffer[:length], offset)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, archive.ErrUnreachable) {
			break
		} else if count < length || sha256.Sum256(buffer[:length]) != [sha256.Size]byte(hashes[index*sha256.Size:]) {
			continue
		}
		if _, err := target.WriteAt(buffer[:length], offset); err != nil {
			return nil, err
		}
		copied = copied.Add(extent.Extent{Start: offset, End: offset + int64(length)})
	}
	return copied, nil
}
