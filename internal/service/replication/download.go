package replication

import (
	"cmp"
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/extent"
)

// partSize is the most that one request covers, and so the most that its failure loses.
const partSize = 1 << 20

// download fetches files from one source, within a window.
type download struct {
	source
	window *link.Window
	// waitForTurn is called before each request.
	waitForTurn func()
}

// completeFile downloads the missing parts of file, and passes its path to accept. If that
// rejects a file with parts from earlier sources, this source gets one try alone.
func (d download) completeFile(ctx context.Context, file *stagedFile, accept func(path string) error) error {
	if d.minRate > 0 {
		clear(file.isPartHeld)
	}
	for {
		isResumed := slices.Contains(file.isPartHeld, true)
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
		if clear(file.isPartHeld); !isResumed {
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
	target, partCount := bulk.WrapFile(handle, file.Size), len(file.isPartHeld)
	target.DisableEarlyHashing()
	requests, ctx := errgroup.WithContext(ctx)
	startedAt := time.Now()
	for index, isHeld := range file.isPartHeld {
		if isHeld {
			continue
		}
		d.waitForTurn()
		part := bulk.LocatePart(file.Size, index, partCount)
		var release func(isComplete bool)
		if release, err = d.window.Acquire(ctx, part.GetSize()); err != nil {
			break
		}
		// On a slow local link, no other source would be faster.
		if !d.window.HasFilledLink() && d.minRate*(time.Since(startedAt)-d.requestTimeout).Seconds() > float64(part.Start) {
			release(false)
			err = errSlowPeer
			break
		}
		connection := bulk.ConnectionRange{First: bulk.CatchUpConnections.First + rand.N(bulk.CatchUpConnections.Count), Count: 1}
		requests.Go(func() error {
			err := d.runRequest(ctx, func(ctx context.Context) error {
				source := bulk.Source{Client: d.config.Client, Peer: d.peer, Path: d.formatPath(file.Name), Connections: connection}
				return target.Download(ctx, source, extent.NewSet(part.Start, part.End))
			})
			file.isPartHeld[index] = err == nil
			release(err == nil)
			return err
		})
	}
	if err := cmp.Or(requests.Wait(), err); err != nil {
		return err
	}
	if err = handle.Sync(); err != nil {
		clear(file.isPartHeld) // A second sync can succeed although the data is gone.
	}
	return err
}
