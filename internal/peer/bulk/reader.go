package bulk

import (
	"context"
	"io"

	"petrel.example/petrel/internal/platform/extent"
)

// NewReader returns a reader whose reads block until their bytes are held, or ctx is done. A read
// fails if f does not own all its bytes, and with ErrDamaged if they have changed on disk.
func (f *File) NewReader(ctx context.Context) io.ReaderAt {
	return io.NewSectionReader(waitingReader{ctx, f}, 0, f.Size)
}

type waitingReader struct {
	ctx  context.Context
	file *File
}

func (r waitingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.file.WaitForExtents(r.ctx, extent.Set{{Start: offset, End: offset + int64(len(buffer))}}); err != nil {
		return 0, err
	}
	return heldReader{r.file}.ReadAt(buffer, offset)
}

// NewPrefixReader is NewReader, except that a read also waits for all owned bytes before its own.
// A source can send its pieces in any order, and withhold any of them.
func (f *File) NewPrefixReader(ctx context.Context) io.ReaderAt {
	return io.NewSectionReader(prefixReader{waitingReader{ctx, f}}, 0, f.Size)
}

type prefixReader struct{ waitingReader }

func (r prefixReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.file.WaitForSize(r.ctx, offset); err != nil {
		return 0, err
	}
	return r.waitingReader.ReadAt(buffer, offset)
}

// maxLookahead limits the bytes after its own for which a read of NewColumnReader waits.
const maxLookahead = 1 << 20

// NewColumnReader is NewReader for a file that is produced and consumed in whole columns of
// columnSize bytes. A read that blocks also waits for up to half of the rest of its column in
// its extent, because waking a goroutine for each block costs almost as much as its arithmetic.
func (f *File) NewColumnReader(ctx context.Context, columnSize int64) io.ReaderAt {
	return io.NewSectionReader(columnReader{waitingReader{ctx, f}, columnSize}, 0, f.Size)
}

type columnReader struct {
	waitingReader
	columnSize int64
}

func (r columnReader) ReadAt(buffer []byte, offset int64) (int, error) {
	f, awaited := r.file, extent.Extent{Start: offset, End: offset + int64(len(buffer))}
	if !f.isHeld(awaited) {
		if err := f.checkOwnership(awaited); err != nil {
			return 0, err
		}
		restSize := min(r.columnSize-1-(awaited.End-1)%r.columnSize, f.Extents[f.Extents.Find(offset)].End-awaited.End)
		awaited.End += min(restSize/2, maxLookahead)
		if err := f.waitForExtent(r.ctx, awaited); err != nil {
			return 0, err
		}
	}
	f.observeRead(ContentReader, offset)
	return heldReader{f}.ReadAt(buffer, offset)
}

// heldReader reads bytes that its caller knows to be held.
type heldReader struct{ file *File }

func (r heldReader) ReadAt(buffer []byte, offset int64) (int, error) {
	storage, err := r.file.getStorage()
	if err != nil {
		return 0, err
	}
	return storage.ReadAt(buffer, r.file.packing.GetPosition(offset))
}
