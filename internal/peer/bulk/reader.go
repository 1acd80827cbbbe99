package bulk

import (
	"context"
	"io"
)

// NewReader returns a reader whose reads block until all bytes up to their end are held, or ctx
// is done. A read of bytes that have changed on disk fails with ErrDamaged.
func (f *File) NewReader(ctx context.Context) io.ReaderAt {
	return io.NewSectionReader(prefixReader{ctx, f}, 0, f.Size)
}

type prefixReader struct {
	ctx  context.Context
	file *File
}

func (r prefixReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.file.WaitForSize(r.ctx, offset+int64(len(buffer))); err != nil {
		return 0, err
	}
	return heldReader{r.file}.ReadAt(buffer, offset)
}

// maxLookahead limits the bytes after its own range for which a read of NewColumnReader waits.
const maxLookahead = 1 << 20

// NewColumnReader is NewReader for a file that is produced and consumed in whole columns of
// columnSize bytes. A read that blocks also waits for up to half of the rest of its column,
// because waking a worker for each block costs almost as much as its arithmetic.
func (f *File) NewColumnReader(ctx context.Context, columnSize int64) io.ReaderAt {
	return io.NewSectionReader(columnReader{prefixReader{ctx, f}, columnSize}, 0, f.Size)
}

type columnReader struct {
	prefixReader
	columnSize int64
}

func (r columnReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if end := offset + int64(len(buffer)); end > r.file.getPrefixSize() {
		restSize := r.columnSize - 1 - (end-1)%r.columnSize
		if err := r.file.WaitForSize(r.ctx, end+min(restSize/2, maxLookahead)); err != nil {
			return 0, err
		}
	}
	r.file.observeRead(ContentReader, offset)
	return heldReader{r.file}.ReadAt(buffer, offset)
}

// heldReader reads ranges that its caller knows to be held.
type heldReader struct{ file *File }

func (r heldReader) ReadAt(buffer []byte, offset int64) (int, error) {
	storage, err := r.file.getStorage()
	if err != nil {
		return 0, err
	}
	return storage.ReadAt(buffer, offset)
}
