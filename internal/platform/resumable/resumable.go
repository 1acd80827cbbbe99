// Package resumable downloads files in pieces, concurrently and from any mix of sources. It remembers which
// pieces are stored, so that a later download resumes and a reader can start before the end.
//
// The caller supplies the protocol and the storage, and verifies the content.
package resumable

import (
	"cmp"
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// File records which pieces of one file are stored. It takes part in one Download at a time.
type File struct {
	size, pieceSize int64
	arrivals        []chan struct{} // By piece. Each is closed once its piece is stored.
	missingCount    atomic.Int64
}

// NewFile returns a file without stored pieces. An empty file has one empty piece.
func NewFile(size, pieceSize int64) *File {
	f := &File{size: size, pieceSize: pieceSize, arrivals: make([]chan struct{}, max((size+pieceSize-1)/pieceSize, 1))}
	f.DiscardPieces()
	return f
}

// DiscardPieces marks every piece as missing. It must not be concurrent with any other use of f.
func (f *File) DiscardPieces() {
	for index := range f.arrivals {
		f.arrivals[index] = make(chan struct{})
	}
	f.missingCount.Store(int64(len(f.arrivals)))
}

// HasPieces reports whether any piece is stored.
func (f *File) HasPieces() bool { return f.missingCount.Load() < int64(len(f.arrivals)) }

func (f *File) isStored(index int) bool {
	select {
	case <-f.arrivals[index]:
		return true
	default:
		return false
	}
}

// WaitForRange blocks until size bytes from offset on are stored. It returns nil for those also if ctx is done.
func (f *File) WaitForRange(ctx context.Context, offset, size int64) error {
	for index := int(offset / f.pieceSize); int64(index)*f.pieceSize < min(offset+size, f.size); index++ {
		select {
		case <-f.arrivals[index]:
		case <-ctx.Done():
		}
		if !f.isStored(index) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// Piece is a range of the file at FileIndex in Download.Files.
type Piece struct {
	FileIndex    int
	Offset, Size int64
}

// Slot is the permission to request one piece.
type Slot struct {
	// StorePiece fetches and writes the piece, and then releases the slot.
	StorePiece func(context.Context, Piece) error
	// TakesLastPiece is for a distant source, so that a sequential reader does not wait for it.
	TakesLastPiece bool
}

// Download is one attempt to complete Files.
type Download struct {
	Files []*File // In the order of their first use.
	// AcquireSlot waits until another request may start. next is the first piece that has not been requested.
	// Its error lets the running requests finish.
	AcquireSlot func(ctx context.Context, next Piece) (Slot, error)
	// FinishFile, if set, is called concurrently for each file that this attempt completes.
	FinishFile func(fileIndex int) error
}

// Run requests each missing piece once. The first failed request cancels the others. Stored pieces stay stored.
func (d Download) Run(ctx context.Context) error {
	requests, ctx := errgroup.WithContext(ctx)
	var slotErr error
	for queue := d.listMissingPieces(); len(queue) > 0; {
		var slot Slot
		if slot, slotErr = d.AcquireSlot(ctx, queue[0]); slotErr != nil {
			break
		}
		var piece Piece
		if last := len(queue) - 1; slot.TakesLastPiece {
			piece, queue = queue[last], queue[:last]
		} else {
			piece, queue = queue[0], queue[1:]
		}
		requests.Go(func() error { return d.storePiece(ctx, slot, piece) })
	}
	return cmp.Or(requests.Wait(), slotErr)
}

func (d Download) listMissingPieces() (pieces []Piece) {
	for fileIndex, file := range d.Files {
		for index := range file.arrivals {
			if offset := int64(index) * file.pieceSize; !file.isStored(index) {
				pieces = append(pieces, Piece{fileIndex, offset, min(file.pieceSize, file.size-offset)})
			}
		}
	}
	return pieces
}

func (d Download) storePiece(ctx context.Context, slot Slot, piece Piece) error {
	if err := slot.StorePiece(ctx, piece); err != nil {
		return err
	}
	file := d.Files[piece.FileIndex]
	close(file.arrivals[piece.Offset/file.pieceSize])
	missingCount := file.missingCount.Add(-1)
	if missingCount > 0 || d.FinishFile == nil {
		return nil
	}
	return d.FinishFile(piece.FileIndex)
}
