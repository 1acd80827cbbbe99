package bulk

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/protocol"
)

var (
	// ErrRemoved reports a wait on a file whose round was removed from the store.
	ErrRemoved = errors.New("bulk: file was removed")

	errHashMismatch = errors.New("bulk: bytes do not match the content hash")
)

// Name identifies a file.
type Name struct {
	Round uint64
	Hash  protocol.Hash
	Size  int64
}

// indexPiece is the piece that lists the chunk hashes. Piece i+1 is chunk i.
const indexPiece = 0

// File is a content-addressed file that may still be arriving. Every byte that
// it returns has been checked against its name.
type File struct {
	Name
	handle   *os.File
	present  []chan struct{} // present[piece] is closed once the piece is stored.
	complete chan struct{}
	removed  chan struct{}
	syncOnce func() error
	// unwritten is the content of a file made by this process, until it is on disk.
	unwritten atomic.Pointer[[]byte]

	mutex        sync.Mutex
	index        []byte // Immutable once present[indexPiece] is closed.
	missingCount int
}

func newFile(name Name, handle *os.File) *File {
	pieceCount := 1 + contenthash.CountChunks(name.Size)
	file := &File{
		Name:         name,
		handle:       handle,
		present:      make([]chan struct{}, pieceCount),
		complete:     make(chan struct{}),
		removed:      make(chan struct{}),
		syncOnce:     sync.OnceValue(handle.Sync),
		missingCount: pieceCount,
	}
	for piece := range file.present {
		file.present[piece] = make(chan struct{})
	}
	return file
}

// Path returns the location of the file on disk. Call Sync before reading it.
func (f *File) Path() string { return f.handle.Name() }

// NewReader returns a reader whose reads block until their bytes have arrived
// or ctx is done.
func (f *File) NewReader(ctx context.Context) io.ReaderAt { return blockingReader{ctx, f} }

type blockingReader struct {
	ctx  context.Context
	file *File
}

func (r blockingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	chunkEnd := contenthash.CountChunks(min(offset+int64(len(buffer)), r.file.Size))
	for chunk := int(offset / contenthash.ChunkSize); chunk < chunkEnd; chunk++ {
		if err := r.file.waitForPiece(r.ctx, chunk+1); err != nil {
			return 0, err
		}
	}
	if content := r.file.unwritten.Load(); content != nil {
		return bytes.NewReader(*content).ReadAt(buffer, offset)
	}
	return r.file.handle.ReadAt(buffer, offset)
}

// WaitUntilComplete blocks until every byte has arrived.
func (f *File) WaitUntilComplete(ctx context.Context) error { return f.waitForSignal(ctx, f.complete) }

func (f *File) waitForPiece(ctx context.Context, piece int) error {
	return f.waitForSignal(ctx, f.present[piece])
}

func (f *File) waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-f.removed:
		return ErrRemoved
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *File) hasPiece(piece int) bool {
	select {
	case <-f.present[piece]:
		return true
	default:
		return false
	}
}

func (f *File) getPieceSize(piece int) int {
	if piece == indexPiece {
		return (len(f.present) - 1) * sha256.Size
	}
	_, length := contenthash.LocateChunk(f.Size, piece-1)
	return length
}

func (f *File) sumPieceSizes(pieces []int) (size int64) {
	for _, piece := range pieces {
		size += int64(f.getPieceSize(piece))
	}
	return size
}

// readPiece waits for a piece and returns it, using buffer for a chunk.
func (f *File) readPiece(ctx context.Context, piece int, buffer []byte) ([]byte, error) {
	if err := f.waitForPiece(ctx, piece); err != nil {
		return nil, err
	}
	if piece == indexPiece {
		return f.index, nil
	}
	offset, length := contenthash.LocateChunk(f.Size, piece-1)
	_, err := f.NewReader(ctx).ReadAt(buffer[:length], offset)
	return buffer[:length], err
}

// acceptPiece checks data from a peer and stores it. A chunk waits for the index.
func (f *File) acceptPiece(ctx context.Context, piece int, data []byte) error {
	if piece == indexPiece {
		if contenthash.CombineChunks(f.Size, data) != f.Hash {
			return errHashMismatch
		}
		return f.storePiece(piece, data)
	}
	if err := f.waitForPiece(ctx, indexPiece); err != nil || f.hasPiece(piece) {
		return err
	}
	if sha256.Sum256(data) != [sha256.Size]byte(f.index[(piece-1)*sha256.Size:]) {
		return errHashMismatch
	}
	return f.storePiece(piece, data)
}

// storageError is a failure of the local disk, which no other source can fix.
type storageError struct{ error }

func (e storageError) Unwrap() error { return e.error }

func (f *File) storePiece(piece int, data []byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.hasPiece(piece) {
		return nil
	}
	if piece == indexPiece {
		f.index = slices.Clone(data)
	} else if _, err := f.handle.WriteAt(data, int64(piece-1)*contenthash.ChunkSize); err != nil {
		return storageError{fmt.Errorf("bulk: store chunk %d: %w", piece-1, err)}
	}
	f.markPresent(piece)
	return nil
}

// markPresent requires f.mutex.
func (f *File) markPresent(piece int) {
	close(f.present[piece])
	if f.missingCount--; f.missingCount == 0 {
		close(f.complete)
		go f.Sync() // Publication calls Sync again, and reads the result.
	}
}

// Sync makes a complete file durable. A failed write is tried again by the next
// call. A failed fsync is not, because the system may have dropped the pages.
func (f *File) Sync() error {
	if err := f.writeContent(); err != nil {
		return err
	}
	return f.syncOnce()
}

func (f *File) writeContent() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if content := f.unwritten.Load(); content != nil {
		if _, err := f.handle.WriteAt(*content, 0); err != nil {
			return err
		}
		f.unwritten.Store(nil)
	}
	return nil
}

// setContent completes the file without waiting for the disk.
func (f *File) setContent(index, content []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.hasPiece(indexPiece) {
		f.index = index
	}
	for piece := range f.present {
		if !f.hasPiece(piece) {
			f.unwritten.Store(&content)
			f.markPresent(piece)
		}
	}
}

var chunkBuffers = sync.Pool{New: func() any { return new([contenthash.ChunkSize]byte) }}
