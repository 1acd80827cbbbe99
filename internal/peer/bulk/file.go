package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/platform/extent"
)

// ErrRemoved reports the use of a file that has been removed.
var ErrRemoved = errors.New("bulk: file was removed")

// storage holds the bytes of a File at the positions of its extent.Packing. Each is written once,
// and reads cover only bytes that have been written.
type storage interface {
	io.ReaderAt
	io.WriterAt
	Sync() error
	// preallocate takes the page faults of up to pieceSize bytes that have not been written.
	preallocate(position, size int64) error
	// link makes path another name of the bytes.
	link(path string) error
	// evictPrefix removes the first size bytes from the page cache.
	evictPrefix(size int64)
	remove() error
}

type storageCreator func(isEvicted bool) (storage, error)

// File is one worker's part of a file of known size, which can be read while it is written or downloaded.
// All offsets are those of the whole file. No byte is written twice, so what a reader has consumed is what is hashed.
type File struct {
	Size int64 // Of the whole file.
	// Extents are the bytes that this part owns. They must not be modified.
	Extents extent.Set
	packing extent.Packing
	coverage
	eviction
	chunks           []chunk
	isHashedOnDemand bool
	syncOnce         func() error
	uploader         Uploader
	// pieceMutexes, by piece index modulo their number, serialize the writers of a piece.
	pieceMutexes [16]sync.Mutex

	storageMutex  sync.Mutex
	createStorage storageCreator
	storage       storage // Nil before the first write.
}

func newFile(size int64, extents extent.Set, createStorage storageCreator) *File {
	f := &File{
		Size:          size,
		Extents:       extents,
		packing:       extent.NewPacking(extents),
		coverage:      coverage{removed: make(chan struct{})},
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

// checkOwnership returns an error unless f owns every byte of e.
func (f *File) checkOwnership(e extent.Extent) error {
	if !f.Extents.Contains(e) {
		return fmt.Errorf("bulk: the offsets from %d to %d are outside the file's extents", e.Start, e.End)
	}
	return nil
}

// WaitForExtents blocks until every byte of extents is held. It fails if f does not own one.
func (f *File) WaitForExtents(ctx context.Context, extents extent.Set) error {
	for _, e := range extents {
		if err := f.checkOwnership(e); err != nil {
			return err
		}
		if err := f.waitForExtent(ctx, e); err != nil {
			return err
		}
	}
	return nil
}

// WaitForSize blocks until the owned bytes before offset end are held.
func (f *File) WaitForSize(ctx context.Context, end int64) error {
	return f.WaitForExtents(ctx, f.Extents.Intersect(extent.NewSet(0, end)))
}

// storeBytes writes what is not yet held of data, which is owned and lies inside one piece.
func (f *File) storeBytes(data []byte, offset int64) (newSize int64, err error) {
	mutex := &f.pieceMutexes[offset/pieceSize%int64(len(f.pieceMutexes))]
	mutex.Lock()
	defer mutex.Unlock()
	for _, e := range f.listMissingExtents(extent.NewSet(offset, offset+int64(len(data)))) {
		storage, err := f.getStorage()
		if err != nil {
			return newSize, err
		}
		if _, err := storage.WriteAt(data[e.Start-offset:e.End-offset], f.packing.GetPosition(e.Start)); err != nil {
			return newSize, err
		}
		f.addExtent(e)
		if !f.isHashedOnDemand {
			f.startHashing(e)
		}
		newSize += e.GetSize()
	}
	return newSize, nil
}

// WriteAt stores data, which must be owned, and becomes readable piece by piece. Bytes that
// are already held keep their values. Calls may be concurrent.
func (f *File) WriteAt(data []byte, offset int64) (count int, err error) {
	if err := f.checkOwnership(extent.Extent{Start: offset, End: offset + int64(len(data))}); err != nil {
		return 0, err
	}
	for count < len(data) {
		start := offset + int64(count)
		size := min(len(data)-count, int(pieceSize-start%pieceSize))
		if _, err := f.storeBytes(data[count:][:size], start); err != nil {
			return count, err
		}
		count += size
	}
	return count, nil
}

// GetPrefixSize returns the number of owned bytes before the first that is not held.
func (f *File) GetPrefixSize() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var end int64
	for index, e := range f.held {
		if e.Start != f.Extents[index].Start {
			break
		} else if end = e.End; end != f.Extents[index].End {
			break
		}
	}
	return f.packing.GetPosition(end)
}

// Write is WriteAt for the owned bytes from the first missing one on. It skips the gaps between the extents.
// Calls must not be concurrent.
func (f *File) Write(data []byte) (count int, err error) {
	position := f.GetPrefixSize()
	if end := position + int64(len(data)); end > f.packing.GetSize() {
		return 0, fmt.Errorf("bulk: a write up to byte %d exceeds the file's %d bytes", end, f.packing.GetSize())
	}
	for count < len(data) && err == nil {
		target := f.packing.Locate(position + int64(count))
		var size int
		size, err = f.WriteAt(data[count:][:min(target.GetSize(), int64(len(data)-count))], target.Start)
		count += size
	}
	return count, err
}

// Sync makes a complete file on disk durable. A failure is permanent, because the system
// may have dropped the unwritten pages.
func (f *File) Sync() error { return f.syncOnce() }

// Export puts a synced copy of the extents of a complete file at path, one after another. The caller
// syncs the directory. The copy is a hard link, unless the file is in memory or on another
// file system, has been deleted, or cannot be synced.
func (f *File) Export(path string) error {
	size := f.packing.GetSize()
	if heldSize := f.GetHeldSize(); heldSize < size {
		return fmt.Errorf("bulk: export %s: %d bytes are held, expected %d", path, heldSize, size)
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
	_, err = io.CopyN(target, io.NewSectionReader(storage, 0, size), size)
	return errors.Join(err, target.Sync(), target.Close())
}

// IsReadable reports whether the storage still returns the held bytes.
func (f *File) IsReadable() bool {
	buffer := pieceBuffers.Get().(*pieceBuffer)
	defer pieceBuffers.Put(buffer)
	held := newPieceList(f.Extents.Subtract(f.listMissingExtents(f.Extents)))
	for index := range held.countPieces() {
		piece := held.locatePiece(index)
		if _, err := (heldReader{f}).ReadAt(buffer[:piece.GetSize()], piece.Start); err != nil {
			return errors.Is(err, ErrRemoved)
		}
	}
	return true
}

// Preallocate fills the file with zeros, without making them readable, until ctx is
// done. It takes the page faults of the writes, and must return before the first.
func (f *File) Preallocate(ctx context.Context) {
	storage, err := f.getStorage() // Write reports errors.
	size := f.packing.GetSize()
	for position := int64(0); err == nil && position < size && ctx.Err() == nil; position += pieceSize {
		err = storage.preallocate(position, min(pieceSize, size-position))
	}
}
