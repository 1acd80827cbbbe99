package replication

import (
	"context"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/platform/resumable"
)

// partSize is the most that one request covers, and so the most that its failure loses. A source reads and
// checks whole chunks. Five of them, with their framing, fit four times link.PacedStreamWindow.
const partSize = 5 * contenthash.ChunkSize

// download fetches files from one source, within a window.
type download struct {
	source
	window *link.Window
	// waitForTurn is called before each request.
	waitForTurn func()
	remains     io.ReaderAt // A damaged local copy, or nil.
}

// completeFile downloads the missing parts of file, and passes its path to accept. If that
// rejects a file with parts from earlier sources, this source gets one try alone.
func (d download) completeFile(ctx context.Context, file *stagedFile, accept func(path string) error) error {
	if d.minRate > 0 {
		file.parts.DiscardPieces()
	}
	for {
		isResumed := file.parts.HasPieces()
		if !isResumed {
			// The name may be a link to an archived file, which must not be written.
			if err := os.RemoveAll(file.path); err != nil {
				return err
			}
		}
		if err := d.downloadParts(ctx, file); err != nil {
			return err
		}
		err := accept(file.path)
		if err == nil || durable.IsLocalFailure(err) {
			return err
		}
		file.parts.DiscardPieces()
		if !isResumed {
			return err
		}
	}
}

// downloadParts completes and syncs file.
func (d download) downloadParts(ctx context.Context, file *stagedFile) error {
	handle, err := os.OpenFile(file.path, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	defer handle.Close()
	target, startedAt := bulk.WrapFile(handle, file.Size), time.Now()
	target.DisableEarlyHashing()
	copied, err := d.copyIntactChunks(ctx, file.ManifestEntry, d.remains, target)
	if err != nil {
		return err
	}
	acquireSlot := func(ctx context.Context, next resumable.Piece) (resumable.Slot, error) {
		if next.Size > 0 && copied.Contains(extent.Extent{Start: next.Offset, End: next.Offset + next.Size}) {
			return resumable.Slot{StorePiece: func(context.Context, resumable.Piece) error { return nil }}, nil
		}
		d.waitForTurn()
		release, err := d.window.Acquire(ctx, next.Size)
		if err != nil {
			return resumable.Slot{}, err
		}
		// On a slow local link, no other source would be faster.
		requiredSize := d.minRate * (time.Since(startedAt) - d.requestTimeout).Seconds()
		if !d.window.HasFilledLink() && requiredSize > float64(next.Offset) {
			release(false)
			return resumable.Slot{}, errSlowPeer
		}
		return resumable.Slot{StorePiece: func(ctx context.Context, part resumable.Piece) error {
			var err error
			if d.former != nil {
				err = d.requestFormerPart(ctx, file.Name, handle, part)
			} else {
				err = d.requestPart(ctx, file.Name, target, part)
			}
			release(err == nil)
			return err
		}}, nil
	}
	attempt := resumable.Download{Files: []*resumable.File{file.parts}, AcquireSlot: acquireSlot}
	if err := attempt.Run(ctx); err != nil {
		return err
	}
	if err = handle.Sync(); err != nil {
		file.parts.DiscardPieces() // A second sync can succeed although the data is gone.
	}
	return err
}

func (d download) requestPart(ctx context.Context, name string, target *bulk.File, part resumable.Piece) error {
	connection := bulk.CatchUpConnections.First + rand.N(bulk.CatchUpConnections.Count)
	source := bulk.Source{Client: d.config.Client, Peer: d.peer, Path: d.formatPath(name),
		Connections: bulk.ConnectionRange{First: connection, Count: 1}}
	return d.runRequest(ctx, func(ctx context.Context) error {
		return target.Download(ctx, source, extent.NewSet(part.Offset, part.Offset+part.Size))
	})
}
