package operator

import (
	"cmp"
	"context"
	"errors"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/health"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/platform/runclock"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/replication"
	"petrel.example/petrel/internal/store"
)

// fullDiskPruneTimeout is how long a start on a full disk waits for pruning to make progress.
const fullDiskPruneTimeout = 40 * time.Second

// startPruning runs only the archive, until the closers run. It signs no statement of a round, and
// connects to the peers only to learn which transcripts they hold.
func (o *Operator) startPruning(status *replica.Status, closers *closers) (*archive.Archive, error) {
	peers, err := o.listenForPeers(status, func(int, transport.Stream, []byte) {})
	if err != nil {
		return nil, err
	}
	closers.add(peers.Close)
	var peerIndexes []int
	for _, peer := range o.network.Operators {
		if peer.Index != o.keys.Operator() {
			peerIndexes = append(peerIndexes, peer.Index)
		}
	}
	getStatus := func() *replica.Status { return status }
	opened, err := o.openArchive(getStatus, closers, archive.Config{
		Storage:       o.newStorage(),
		IsPruningOnly: true,
		ReportResult:  func(string, error) {},
		Deliver:       func(machine.Result) {},
	})
	if err != nil {
		return nil, err
	}
	o.startReplication(getStatus, peers, health.NewDisks(o.getDataPath(), o.network.ID, runclock.New()), closers,
		replication.Config{
			Archive:       opened,
			ListPeers:     func() []int { return peerIndexes },
			HasDiskFailed: func() bool { return false },
		})
	peers.Start()
	return opened, nil
}

// resumePruning prunes in place of a stopped node until stop is called, since nothing else may free its disk.
func (o *Operator) resumePruning(stopped *node) (stop func()) {
	var closers closers
	status := *stopped.loop.GetStatus()
	status.PublishedRound, status.Rounds = stopped.archive.GetLatestRound(), nil
	if opened, err := o.startPruning(&status, &closers); err != nil {
		o.logger.Warn("cannot prune until the restart", "error", err)
	} else {
		stopped.pruningArchive.Store(opened)
	}
	return closers.closeAll
}

// getTranscriptArchive returns the archive that has the current first retained round.
func (n *node) getTranscriptArchive() *archive.Archive {
	return cmp.Or(n.pruningArchive.Load(), n.archive)
}

// pruneFullDisk prunes until the store has room to open, or pruning stops.
func (o *Operator) pruneFullDisk(ctx context.Context) (err error) {
	o.logger.Warn("the disk is too full to open the database: pruning first")
	records, err := store.OpenReadOnly(o.getDataPath())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, records.Close()) }()
	loop, err := o.restoreLoop(records, runclock.New(), true)
	if err != nil {
		return err
	}
	var closers closers
	defer closers.closeAll()
	opened, err := o.startPruning(loop.GetStatus(), &closers)
	if err != nil {
		return err
	}

	contents, progressTime := opened.GetContents(), time.Now()
	for time.Since(progressTime) < fullDiskPruneTimeout {
		if retry.Sleep(ctx, housekeepingInterval) != nil {
			return context.Cause(ctx)
		}
		if store.CheckFreeSpace(o.getDataPath()) == nil {
			break
		}
		if current := opened.GetContents(); current.UnscannedRound != contents.UnscannedRound || current.FirstRetainedRound != contents.FirstRetainedRound {
			contents, progressTime = current, time.Now()
		}
	}
	return nil
}
