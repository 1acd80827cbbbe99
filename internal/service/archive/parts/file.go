package parts

import (
	"context"
	"errors"
	"io"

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
	part    part
	key     partKey
	holder  pool.Member
	extents extent.Set
	packing extent.Packing
}

func locatePart(round uint64, p part, holder pool.Member) locatedPart {
	extents := p.getExtents()
	return locatedPart{p, partKey{round, p.Name}, holder, extents, extent.NewPacking(extents)}
}

func (s *Storage) openParts(round uint64, d descriptor, l listing) (joinedFile, error) {
	file := joinedFile{size: d.Size}
	for _, p := range d.Parts {
		holder, err := s.findHolder(l, p)
		if err != nil {
			return joinedFile{}, err
		}
		file.parts = append(file.parts, locatePart(round, p, holder))
	}
	return file, nil
}

// OpenRemains implements archive.Storage. A lost part has no holder.
func (s *Storage) OpenRemains(round uint64, name string) (archive.StoredFile, error) {
	d, err := readDescriptor(s.getRoundDirectory(round), name)
	if err != nil {
		return nil, err
	}
	file, l := joinedFile{size: d.Size}, s.listParts(round)
	for _, p := range d.Parts {
		holder, _ := s.findHolder(l, p)
		file.parts = append(file.parts, locatePart(round, p, holder))
	}
	return file, nil
}

func (f joinedFile) Close() error { return nil }

func (f joinedFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	requested := extent.NewSet(offset, min(offset+int64(len(buffer)), f.size))
	for _, p := range f.parts {
		pieces := p.extents.Intersect(requested)
		if len(pieces) == 0 {
			continue
		} else if p.holder == nil {
			return 0, archive.ErrLost
		}
		// Consecutive extents are adjacent in the part.
		request := readRequest{p.key, p.packing.GetPosition(offset), pieces.GetSize()}
		result, err := callMember(context.Background(), readMethod, p.holder, request)
		if err = errors.Join(err, result.getError()); err != nil {
			return 0, err
		}
		for _, e := range pieces {
			result.Value = result.Value[copy(buffer[e.Start-offset:e.End-offset], result.Value):]
		}
	}
	if count = int(requested.GetSize()); count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}
