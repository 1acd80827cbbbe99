package bulk

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
)

// ErrRemoved reports the use of a file that has been removed.
var ErrRemoved = errors.New("bulk: file was removed")

// File is a file of known size, of which a growing prefix is available.
type File struct {
	Size         int64
	createHandle func() (*os.File, error)
	// downloadMutex makes a download wait until a cancelled one has stopped writing.
	downloadMutex sync.Mutex
	syncOnce      func() error
	uploader      Uploader

	handleMutex sync.Mutex
	handle      *checkedFile // Nil before the first write.

	mutex         sync.Mutex
	availableSize int64
	waiters       []waiter
	removed       chan struct{}
}

// waiter's signal is closed once size bytes are available.
type waiter struct {
	size   int64
	signal chan struct{}
}

func newFile(size int64, createHandle func() (*os.File, error)) *File {
	f := &File{Size: size, createHandle: createHandle, removed: make(chan struct{})}
	f.syncOnce = sync.OnceValue(func() error {
		handle, err := f.getHandle()
		if err != nil {
			return err
		}
		return handle.Sync()
	})
	return f
}

func (f *File) getHandle() (*checkedFile, error) {
	f.handleMutex.Lock()
	defer f.handleMutex.Unlock()
	select {
	case <-f.removed:
		return nil, ErrRemoved
	default:
	}
	if f.handle == nil {
		handle, err := f.createHandle()
		if err != nil {
			return nil, err
		}
		f.handle = newCheckedFile(handle, f.Size)
	}
	return f.handle, nil
}

// Remove deletes the file, and fails its readers. It must be called at most once.
func (f *File) Remove() error {
	f.handleMutex.Lock()
	defer f.handleMutex.Unlock()
	close(f.removed)
	if f.handle == nil {
		return nil
	}
	return errors.Join(os.RemoveAll(f.handle.Name()), f.handle.Close())
}

func (f *File) getAvailableSize() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.availableSize
}

func (f *File) extendAvailableSize(size int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.availableSize = max(f.availableSize, size)
	f.waiters = slices.DeleteFunc(f.waiters, func(w waiter) bool {
		if w.size <= size {
			close(w.signal)
		}
		return w.size <= size
	})
}

// WaitForSize blocks until the first size bytes are available.
func (f *File) WaitForSize(ctx context.Context, size int64) error {
	f.mutex.Lock()
	if size <= f.availableSize {
		f.mutex.Unlock()
		return nil
	}
	own := waiter{size, make(chan struct{})}
	f.waiters = append(f.waiters, own)
	f.mutex.Unlock()
	select {
	case <-own.signal:
		return nil
	case <-f.removed:
		return ErrRemoved
	case <-ctx.Done():
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.waiters = slices.DeleteFunc(f.waiters, func(w waiter) bool { return w == own })
		return ctx.Err()
	}
}

func (f *File) writeAt(data []byte, offset int64) error {
	handle, err := f.getHandle()
	if err == nil {
		_, err = handle.WriteAt(data, offset)
	}
	return err
}

// Write appends data, which becomes available piece by piece. A file has one writer.
func (f *File) Write(data []byte) (count int, err error) {
	offset := f.getAvailableSize()
	for piece := range slices.Chunk(data, pieceSize) {
		if err := f.writeAt(piece, offset+int64(count)); err != nil {
			return count, err
		}
		count += len(piece)
		f.extendAvailableSize(offset + int64(count))
	}
	return count, nil
}

// NewReader returns a reader whose reads block until their bytes are available or ctx is done.
// A read of bytes that have changed on disk fails with ErrDamaged.
func (f *File) NewReader(ctx context.Context) io.ReaderAt { return blockingReader{ctx, f} }

type blockingReader struct {
	ctx  context.Context
	file *File
}

func (r blockingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.file.WaitForSize(r.ctx, min(offset+int64(len(buffer)), r.file.Size)); err != nil {
		return 0, err
	}
	handle, err := r.file.getHandle()
	if err != nil {
		return 0, err
	}
	return io.NewSectionReader(handle, 0, r.file.Size).ReadAt(buffer, offset)
}

// Sync makes a complete file durable. A failure is permanent, because the system
// may have dropped the unwritten pages.
func (f *File) Sync() error { return f.syncOnce() }

// Export puts a synced copy of a complete file at path. The caller syncs the
// directory. The copy is a hard link, unless path is on another file system, or
// the file has been deleted or cannot be synced.
func (f *File) Export(path string) error {
	handle, err := f.getHandle()
	if err != nil {
		return err
	}
	if f.Sync() == nil && os.Link(handle.Name(), path) == nil {
		return nil
	}
	target, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	_, err = io.CopyN(target, io.NewSectionReader(handle, 0, f.Size), f.Size)
	return errors.Join(err, target.Sync(), target.Close())
}

// IsReadable reports whether the disk still returns the available prefix.
func (f *File) IsReadable() bool {
	size := f.getAvailableSize()
	_, err := io.CopyN(io.Discard, io.NewSectionReader(f.NewReader(context.Background()), 0, size), size)
	return err == nil || errors.Is(err, ErrRemoved)
}

// Preallocate fills the file with zeros, without making them available, until ctx is
// done. It takes the page faults of a later Write, which must not run concurrently.
func (f *File) Preallocate(ctx context.Context) {
	for offset := int64(0); offset < f.Size && ctx.Err() == nil; offset += pieceSize {
		if f.writeAt(zeroPiece[:min(pieceSize, f.Size-offset)], offset) != nil {
			return // Write reports the error.
		}
	}
}
