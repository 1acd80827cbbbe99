package bulk

import "sync/atomic"

// A write to fresh pages of the page cache can cost eight times as much as one to pages that were
// just freed. So a large file that is read once frees the pages that its reader has passed.

const (
	// MinEvictedSize is the owned size of the smallest file that EnableEviction affects.
	MinEvictedSize = 128 << 20
	// evictionStep is the distance between two evictions, and from each to the reader.
	evictionStep = 8 << 20
)

// ReaderKind says which reads of a file are its last ones.
type ReaderKind int32

const (
	// ContentReader is a peer's download, or a reader of NewColumnReader.
	ContentReader ReaderKind = iota + 1
	// HashReader is the hashing that follows each write.
	HashReader
	// noReader keeps the file cached.
	noReader
)

// eviction is the state of a File's evictions.
type eviction struct {
	lastReader atomic.Int32
	stepCount  atomic.Int64 // The steps that lastReader has passed.
}

// EnableEviction removes bytes from the page cache once lastReader has passed them, unless
// DisableEviction was called. Later reads get them from the disk.
func (e *eviction) EnableEviction(lastReader ReaderKind) {
	e.lastReader.CompareAndSwap(0, int32(lastReader))
}

// DisableEviction overrides every call of EnableEviction.
func (e *eviction) DisableEviction() { e.lastReader.Store(int32(noReader)) }

// observeRead records that reader has reached offset.
func (f *File) observeRead(reader ReaderKind, offset int64) {
	if f.packing.GetSize() < MinEvictedSize || ReaderKind(f.lastReader.Load()) != reader {
		return
	}
	previous, stepCount := f.stepCount.Load(), f.packing.GetPosition(offset)/evictionStep-1
	if stepCount <= previous || !f.stepCount.CompareAndSwap(previous, stepCount) {
		return
	}
	if storage, err := f.getStorage(); err == nil {
		go storage.evictPrefix(stepCount * evictionStep)
	}
}
