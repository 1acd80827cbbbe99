package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/store"
)

const (
	mirrorTimeout = 20 * time.Second
	// fullDiskPruneTimeout is how long a start on a full disk waits for pruning to make progress.
	fullDiskPruneTimeout = 40 * time.Second
)

// newMirrorCheck returns archive.Config.CheckMirror.
func (n *node) newMirrorCheck() func(context.Context, uint64) error {
	location := strings.TrimSpace(n.options.Directory.Config.Mirror)
	if location == "" {
		return nil
	} else if !wire.IsURL(location) {
		location = n.options.Directory.GetPath(location)
	}
	mirror := client.New(n.network, client.Options{Mirror: location})
	n.closers = append(n.closers, mirror.Close)
	return func(ctx context.Context, round uint64) error {
		ctx, cancel := context.WithTimeout(ctx, mirrorTimeout)
		defer cancel()
		if err := mirror.CheckMirroredRound(ctx, round); err != nil {
			return fmt.Errorf("the mirror does not show the transcript: %w", err)
		}
		return nil
	}
}

// startPruning runs only the archive. It signs no statement of a round, and connects to the
// peers only to learn which transcripts they hold.
func (n *node) startPruning() error {
	if err := n.listenForFrames(func(int, transport.Stream, []byte) {}); err != nil {
		return err
	}
	var peers []int
	for _, peer := range n.network.Operators {
		if peer.Index != n.keys.Operator() {
			peers = append(peers, peer.Index)
		}
	}
	if err := n.startArchive(func() []int { return peers }, true); err != nil {
		return err
	}
	n.transport.Start()
	return nil
}

// resumePruning prunes in place of the stopped node n until stop is called, since nothing else may free its disk.
func (n *node) resumePruning() (stop func()) {
	status, pruner := *n.status.Load(), n.newNode()
	status.PublishedRound, status.Rounds = n.archive.GetLatestRound(), nil
	pruner.status.Store(&status)
	if err := pruner.startPruning(); err != nil {
		n.logger.Warn("cannot prune until the restart", "error", err)
	} else {
		n.pruningArchive.Store(pruner.archive)
	}
	return pruner.closeServices
}

// getTranscriptArchive returns the archive that has the current first retained round.
func (n *node) getTranscriptArchive() *archive.Archive {
	return cmp.Or(n.pruningArchive.Load(), n.archive)
}

// pruneFullDisk prunes until the store has room to open, or pruning stops.
func (o *Operator) pruneFullDisk(ctx context.Context) (err error) {
	o.logger.Warn("the disk is too full to open the database: pruning first")
	n := o.newNode()
	if n.store, err = store.OpenReadOnly(o.getDataPath()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.close()) }()
	if err := n.restoreReplica(); err != nil {
		return err
	}
	if err := n.startPruning(); err != nil {
		return err
	}

	contents, progressTime := n.archive.GetContents(), time.Now()
	for time.Since(progressTime) < fullDiskPruneTimeout {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(housekeepingInterval):
		}
		if store.CheckFreeSpace(o.getDataPath()) == nil {
			break
		}
		if current := n.archive.GetContents(); current.UnscannedRound != contents.UnscannedRound || current.FirstRetainedRound != contents.FirstRetainedRound {
			contents, progressTime = current, time.Now()
		}
	}
	return nil
}
