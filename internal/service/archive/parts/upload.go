package parts

import (
	"context"
	"fmt"
	"io"
	"slices"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

// uploadStepSize is the size of one write to a worker.
const uploadStepSize = 8 << 20

// uploadPart stores and syncs a part of partSize bytes on member. One write is in flight at a time,
// which leaves the LAN to the rounds.
func uploadPart(
	ctx context.Context, member pool.Member, key partKey, partSize int64, read func(position, size int64) ([]byte, error),
) error {
	for position := int64(0); position < partSize; position += uploadStepSize {
		data, err := read(position, min(uploadStepSize, partSize-position))
		if err == nil {
			_, err = callMember(ctx, writeMethod, member, writeRequest{key, position, data, position+uploadStepSize >= partSize})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Add implements archive.Storage. Each worker gets consecutive whole chunks, in proportion to its weight.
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
		located := locatePart(round, p, h.members[index])
		err := uploadPart(context.Background(), located.holder, located.key, end-start, func(position, size int64) ([]byte, error) {
			_, err := io.ReadFull(io.NewSectionReader(content, start+position, size), buffer[:size])
			return buffer[:size], err
		})
		if err != nil {
			return err
		}
		d.Parts, start = append(d.Parts, p), end
		file.parts = append(file.parts, located)
	}
	file.size = entry.Size
	if err := file.checkHash(entry); err != nil {
		return err
	}
	if err := h.removeOtherCopies(file.parts); err != nil {
		return err
	}
	return writeDescriptor(s.getRoundDirectory(round), entry.Name, d)
}

// removeOtherCopies deletes each of checked from all members that checked does not name for it. A reader takes the
// first copy with the right size, which could otherwise be the damaged one that is being replaced.
func (h *holders) removeOtherCopies(checked []locatedPart) error {
	removeCopies := func(ctx context.Context, index int) (pool.Empty, error) {
		var request removeRequest
		for _, p := range checked {
			isKept := func(other locatedPart) bool { return other.key == p.key && other.holder == h.members[index] }
			if !slices.ContainsFunc(checked, isKept) {
				request = removeRequest{p.key.Round, append(request.Names, p.key.Name)}
			}
		}
		if len(request.Names) == 0 {
			return pool.Empty{}, nil
		}
		return callMember(ctx, removeMethod, h.members[index], request)
	}
	_, err := pool.RunTasks(context.Background(), len(h.members), removeCopies)
	return err
}
