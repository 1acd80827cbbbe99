package mixer

import (
	"context"
	"io"

	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
)

// This file reads and writes bytes that another member of the pool stores.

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

type writeRequest struct {
	File   fileVersion
	Offset int64
	Data   []byte
}

const writeTask task[writeRequest, pool.Empty] = "mixer.write"

func (t rangeTask) writeFile(_ context.Context, request writeRequest) (pool.Empty, error) {
	_, err := t.openFile(request.File).WriteAt(request.Data, request.Offset)
	return pool.Empty{}, err
}

// scatterWriter sends each byte of a file to the range that stores it.
type scatterWriter struct {
	ctx          context.Context
	file         *poolFile
	rangeExtents []extent.Set
	offset       int64
}

func (f *poolFile) newWriter(ctx context.Context) io.Writer {
	return &scatterWriter{ctx: ctx, file: f, rangeExtents: LocateFile(f.Name, f.scope.getPartition())}
}

func (w *scatterWriter) Write(data []byte) (int, error) {
	written := extent.NewSet(w.offset, w.offset+int64(len(data)))
	_, err := pool.RunTasks(w.ctx, len(w.rangeExtents), func(ctx context.Context, index int) (_ pool.Empty, err error) {
		for _, e := range w.rangeExtents[index].Intersect(written) {
			request := writeRequest{w.file.fileVersion, e.Start, data[e.Start-w.offset : e.End-w.offset]}
			if _, err = writeTask.runOne(ctx, w.file.scope, index, 0, request); err != nil {
				break
			}
		}
		return pool.Empty{}, err
	})
	if err != nil {
		return 0, err
	}
	w.offset += int64(len(data))
	return len(data), nil
}
