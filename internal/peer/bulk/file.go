package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"petrel.example/petrel/internal/crypto/contenthash"
)

// ErrRemoved reports the use of a file that has been removed.
var ErrRemoved = errors.New("bulk: file was removed")

// storage holds the bytes of a File. A write stays inside one piece, and continues the last
// write to it. Reads cover only bytes that have been written.
type storage interface {
	io.ReaderAt
	io.WriterAt
	Sync() error
	// link makes path another name of the bytes.
	link(path string) error
	// evictPrefix removes the first size bytes from the page cache.
	evictPrefix(size int64)
	remove() error
}

// File is a file of known size that can be read while it is written or downloaded. No byte is
// written twice, so what a reader has consumed is what is hashed.
type File struct {
	Size int64
	coverage
	eviction
	chunks           []chunk
	isHashedOnDemand bool
	syncOnce         func() error
	uploader         Uploader
	// pieceMutexes, by piece index modulo their number, serialize the writers of a piece.
	pieceMutexes [16]sync.Mutex

	storageMutex  sync.Mutex
	createStorage func(isEvicted bool) (storage, error)
	storage       storage // Nil before the first write.
}

func newFile(size int64, createStorage func(isEvicted bool) (storage, error)) *File {
	f := &File{
		Size:          size,
		coverage:      coverage{removed: make(chan struct{}), heldSizes: make([]int32, size/pieceSize+1)},
		chunks:        make([]chunk, contenthash.CountChunks(size)),
		createStorage: createStorage,
	}
	f.syncOnce = sync.OnceValue(func() error {
		storage, err := f.getStorage()
		if err != nil {
			return err
		}
		return storage.Sync()
	})
	return f
}

// DisableEarlyHashing leaves all hashing to ComputeHash. It must precede the first write.
func (f *File) DisableEarlyHashing() { f.isHashedOnDemand = true }

func (f *File) getStorage() (storage, error) {
	f.storageMutex.Lock()
	defer f.storageMutex.Unlock()
	select {
	case <-f.removed:
		return nil, ErrRemoved
	default:
	}
	if f.storage == nil {
		storage, err := f.createStorage(ReaderKind(f.lastReader.Load()) == ContentReader)
		if err != nil {
			return nil, err
		}
		f.storage = storage
	}
	return f.storage, nil
}

// Remove deletes the file, and fails its readers. It must be called at most once.
func (f *File) Remove() error {
	f.storageMutex.Lock()
	defer f.storageMutex.Unlock()
	close(f.removed)
	if f.storage == nil {
		return nil
	}
	return f.storage.remove()
}

func (f *File) getPrefixSize() int64 { return f.getMissingRange(Range{End: f.Size}).Start }

// WaitForSize blocks until the first size bytes are held.
func (f *File) WaitForSize(ctx context.Context, size int64) error {
	return f.waitForRange(ctx, Range{End: size})
}

// storeBytes writes what is not yet held of data, which lies inside one piece. The earlier
// bytes of that piece must be held.
func (f *File) storeBytes(data []byte, offset int64) (newSize int, err error) {
	mutex := &f.pieceMutexes[offset/pieceSize%int64(len(f.pieceMutexes))]
	mutex.Lock()
	defer mutex.Unlock()
	missing := f.getMissingRange(Range{offset, offset + int64(len(data))})
	if data = data[missing.Start-offset:]; len(data) == 0 {
		return 0, nil
	}
	storage, err := f.getStorage()
	if err != nil {
		return 0, err
	}
	if _, err := storage.WriteAt(data, missing.Start); err != nil {
		return 0, err
	}
	f.addBytes(missing.Start, len(data))
	if !f.isHashedOnDemand {
		f.startHashing(missing)
	}
	return len(data), nil
}

// Write appends data, which becomes readable piece by piece. A file has one writer.
func (f *File) Write(data []byte) (count int, err error) {
	offset := f.getPrefixSize()
	written := Range{offset, offset + int64(len(data))}
	if written.End > f.Size {
		return 0, fmt.Errorf("bulk: a write up to offset %d exceeds the file size %d", written.End, f.Size)
	}
	for index := range written.countPieces() {
		start, end := written.locatePiece(index)
		if _, err := f.storeBytes(data[start-offset:end-offset], start); err != nil {
			return int(start - offset), err
		}
	}
	return len(data), nil
}

// Sync makes a complete file on disk durable. A failure is permanent, because the system
// may have dropped the unwritten pages.
func (f *File) Sync() error { return f.syncOnce() }

// Export puts a synced copy of a complete file at path. The caller syncs the
// directory. The copy is a hard link, unless the file is in memory or on another
// file system, has been deleted, or cannot be synced.
func (f *File) Export(path string) error {
	if heldSize := f.getPrefixSize(); heldSize < f.Size {
		return fmt.Errorf("bulk: export %s: %d bytes are held, expected %d", path, heldSize, f.Size)
	}
	storage, err := f.getStorage()
	if err != nil {
		return err
	}
	if f.Sync() == nil && storage.link(path) == nil {
		return nil
	}
	target, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	_, err = io.CopyN(target, io.NewSectionReader(storage, 0, f.Size), f.Size)
	return errors.Join(err, target.Sync(), target.Close())
}

// IsReadable reports whether the storage still returns the held bytes.
func (f *File) IsReadable() bool {
	buffer := pieceBuffers.Get().(*pieceBuffer)
	defer pieceBuffers.Put(buffer)
	whole, reader := Range{End: f.Size}, heldReader{f}
	for index := range whole.countPieces() {
		start, end := whole.locatePiece(index)
		if size := f.CountHeldBytes(Range{start, end}); size > 0 {
			if _, err := reader.ReadAt(buffer[:size], start); err != nil {
				return errors.Is(err, ErrRemoved)
			}
		}
	}
	return true
}

// Preallocate fills the file with zeros, without making them readable, until ctx is
// done. It takes the page faults of a later Write, which must not run concurrently.
func (f *File) Preallocate(ctx context.Context) {
	storage, err := f.getStorage() // Write reports errors.
	for offset := int64(0); err == nil && offset < f.Size && ctx.Err() == nil; offset += pieceSize {
		_, err = storage.WriteAt(zeroPiece[:min(pieceSize, f.Size-offset)], offset)
	}
}
