package operator

import (
	"context"
	"time"

	"petrel.example/petrel/internal/operator/health"
	"petrel.example/petrel/internal/worker"
)

const housekeepingInterval = time.Second

// runHousekeeping watches the disk, applies adopted amendments to the process,
// and returns transport.ErrDuplicateInstance if peers refuse it.
func (n *node) runHousekeeping(ctx context.Context) error {
	o := n.operator
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case err := <-n.transport.GetFailure():
			return err
		case <-time.After(housekeepingInterval):
		}
		n.checkDisks()
		n.store.UpdateLastUsed()
		if n.store.IsReadableAgain() {
			o.logger.Info("the data directory is readable again")
			return ErrNeedsRestart
		} else if n.store.IsReplaced() {
			o.logger.Warn("another data directory has taken the place of the open one")
			return ErrNeedsRestart
		}
		status := n.loop.GetStatus()
		worker.SetPeerAddresses(n.transport, listPeerAddresses(o.getOpenRound(), status))
		if hasNetworkEnded(status) {
			o.shareKey.destroyFile(o.logger, "the network has ended")
		} else if status.Configuration.Keys().Find(status.PublishedRound+1).FirstLabel > 1 || len(o.network.ListRosterChanges()) > 0 {
			o.shareKey.destroyFile(o.logger, "the first key has been replaced")
		}
	}
}

func (n *node) checkDisks() *health.DiskStatus {
	nextRound := n.archive.GetLatestRound() + 1
	var poolFreeBytes *uint64
	if freeBytes, isKnown := n.storage.GetFreeBytes(); isKnown {
		poolFreeBytes = &freeBytes
	}
	return n.health.CheckDisks(health.Workload{
		PoolFreeBytes:    poolFreeBytes,
		NextRound:        nextRound,
		NextCount:        n.admission.CountSubmissions(nextRound),
		OpenCount:        n.admission.CountSubmissions(n.operator.getOpenRound()),
		EstimateDaysLeft: n.archive.EstimateDaysLeft,
		CreateWorkFile:   n.workFiles.CreateFile,
	})
}
