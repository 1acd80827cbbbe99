package parts

import (
	"context"
	"fmt"
	"io"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/protocol"
)

// uploadStepSize is the size of one write to a worker.
const uploadStepSize = 8 << 20

// Add implements archive.Storage. Each worker gets consecutive whole chunks, in proportion to its weight.
// One write is in flight at a time, which leaves the LAN to the rounds.
func (s *Storage) Add(round uint64, entry protocol.ManifestEntry, content io.ReaderAt) error {
	h := s.current.Load()
	if !h.hasWorkers() {
		return markUnreachable(fmt.Errorf("no worker can take %s", entry.Name))
	}
	var totalWeight, weight, start int64
	for _, endpoint := range h.layout.Endpoints {
		totalWeight += int64(endpoint.Weight)
	}
	d, buffer := descriptor{Version: descriptorVersion, Size: entry.Size}, make([]byte, min(uploadStepSize, entry.Size))
	var file joinedFile
	for index, endpoint := range h.layout.Endpoints {
		weight += int64(endpoint.Weight)
		end := min(int64(contenthash.CountChunks(entry.Size))*weight/totalWeight*contenthash.ChunkSize, entry.Size)
		if start == end {
			continue
		}
		extents := extent.NewSet(start, end)
		p := newPart(entry, extents)
		key := partKey{round, p.Name}
		for offset := start; offset < end; offset += uploadStepSize {
			data := buffer[:min(uploadStepSize, end-offset)]
			if _, err := io.ReadFull(io.NewSectionReader(content, offset, end-offset), data); err != nil {
				return err
			}
			request := writeRequest{key, offset - start, data, offset+uploadStepSize >= end}
			if _, err := callMember(context.Background(), writeMethod, h.members[index], request); err != nil {
				return err
			}
		}
		d.Parts, start = append(d.Parts, p), end
		file.parts = append(file.parts, locatedPart{key, h.members[index], extents, extent.NewPacking(extents)})
	}
	file.size = entry.Size
	if size, hashes, err := file.HashChunks(); err != nil {
		return err
	} else if contenthash.CombineChunks(size, hashes) != entry.Hash {
		return fmt.Errorf("the workers' copy of %s does not match its hash", entry.Name)
	}
	return writeDescriptor(s.getRoundDirectory(round), entry.Name, d)
}
