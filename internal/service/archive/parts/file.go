package parts

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive"
)

// joinedFile reads a whole file from its parts. It implements archive.StoredFile.
type joinedFile struct {
	size  int64
	parts []locatedPart
}

type locatedPart struct {
	key     partKey
	holder  pool.Member
	extents extent.Set
	packing extent.Packing
}

func (s *Storage) openParts(round uint64, d descriptor, l listing) (archive.StoredFile, error) {
	file := joinedFile{size: d.Size}
	for _, p := range d.Parts {
		holder, err := s.findHolder(l, p)
		if err != nil {
			return nil, err
		}
		extents := p.getExtents()
		file.parts = append(file.parts, locatedPart{partKey{round, p.Name}, holder, extents, extent.NewPacking(extents)})
	}
	return file, nil
}

func (r readResult) getError() error {
	if r.Damage != "" {
		return errors.New(r.Damage)
	}
	return nil
}

func (f joinedFile) Close() error { return nil }

func (f joinedFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	requested := extent.NewSet(offset, min(offset+int64(len(buffer)), f.size))
	for _, p := range f.parts {
		pieces := p.extents.Intersect(requested)
		if len(pieces) == 0 {
			continue
		}
		// Consecutive extents are adjacent in the part.
		request := readRequest{p.key, p.packing.GetPosition(offset), pieces.GetSize()}
		result, err := callMember(context.Background(), readMethod, p.holder, request)
		if err = errors.Join(err, result.getError()); err != nil {
			return 0, err
		}
		for _, e := range pieces {
			result.Data = result.Data[copy(buffer[e.Start-offset:e.End-offset], result.Data):]
		}
	}
	if count = int(requested.GetSize()); count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

// HashChunks has each holder hash the chunks inside its part. Only those that two parts share cross the LAN.
func (f joinedFile) HashChunks() (size int64, hashes []byte, err error) {
	hashes = make([]byte, contenthash.CountChunks(f.size)*sha256.Size)
	isHashed := make([]bool, contenthash.CountChunks(f.size))
	_, err = pool.RunTasks(context.Background(), len(f.parts), func(ctx context.Context, index int) (pool.Empty, error) {
		request := hashRequest{f.parts[index].key, f.size, f.parts[index].extents}
		result, err := hashMethod.Call(ctx, f.parts[index].holder, request)
		if err = errors.Join(markUnreachable(err), result.getError()); err != nil {
			return pool.Empty{}, err
		}
		for position, chunk := range request.listChunks() {
			copy(hashes[chunk*sha256.Size:][:sha256.Size], result.Data[position*sha256.Size:])
			isHashed[chunk] = true
		}
		return pool.Empty{}, nil
	})
	buffer := make([]byte, contenthash.ChunkSize)
	for index := 0; index < len(isHashed) && err == nil; index++ {
		if chunk := locateChunk(f.size, index); !isHashed[index] {
			_, err = f.ReadAt(buffer[:chunk.GetSize()], chunk.Start)
			hash := sha256.Sum256(buffer[:chunk.GetSize()])
			copy(hashes[index*sha256.Size:], hash[:])
		}
	}
	return f.size, hashes, err
}
