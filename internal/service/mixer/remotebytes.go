package mixer

import (
	"context"
	"io"

	"petrel.example/petrel/internal/platform/extent"
)

// This file reads bytes that another member of the pool stores.

type readRequest struct {
	File fileVersion
	extent.Extent
}

const readTask task[readRequest, []byte] = "mixer.read"

func (t rangeTask) readFile(ctx context.Context, request readRequest) ([]byte, error) {
	data := make([]byte, request.GetSize())
	_, err := t.openFile(request.File).NewReader(ctx).ReadAt(data, request.Start)
	return data, err
}

// joinRanges returns a reader of all of f, given one of this range's bytes. A segment
// or a cached block that crosses the end of a range needs a few bytes of the next.
func (f *workFile) joinRanges(ctx context.Context, local io.ReaderAt) io.ReaderAt {
	return io.NewSectionReader(joinedReader{ctx, f, local}, 0, f.Size)
}

type joinedReader struct {
	ctx   context.Context
	file  *workFile
	local io.ReaderAt
}

func (r joinedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	requested := extent.Extent{Start: offset, End: offset + int64(len(buffer))}
	if r.file.Extents.Contains(requested) {
		return r.local.ReadAt(buffer, offset)
	}
	for index, extents := range r.file.rangeExtents {
		for _, e := range extents.Intersect(extent.Set{requested}) {
			if err := r.readExtent(buffer[e.Start-offset:e.End-offset], index, e); err != nil {
				return 0, err
			}
		}
	}
	return len(buffer), nil
}

func (r joinedReader) readExtent(buffer []byte, index int, e extent.Extent) error {
	if index == r.file.scope.layout.Index {
		_, err := r.local.ReadAt(buffer, e.Start)
		return err
	}
	data, err := readTask.runOne(r.ctx, r.file.scope, index, 0, readRequest{r.file.fileVersion, e})
	copy(buffer, data)
	return err
}
