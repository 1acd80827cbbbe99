package operator

import (
	"context"
	"fmt"
	"strings"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/health"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/replication"
	"petrel.example/petrel/protocol"
)

const mirrorTimeout = 20 * time.Second

// openArchive completes config with what a node and a pruning process have in common.
func (o *Operator) openArchive(
	getStatus func() *replica.Status, closers *closers, config archive.Config,
) (*archive.Archive, error) {
	config.Directory, config.Network, config.Signer, config.Logger = o.getDataPath(), o.network, o.keys, o.logger
	config.FindEarlierSigner = o.findEarlierSigner
	config.PublishedRound = getStatus().PublishedRound
	config.IsForked = func() bool { return getStatus().IsHalted }
	config.Retention = o.options.Directory.Config.Retention.Duration
	config.ShouldPruneLastCopy = o.options.Directory.Config.ShouldPruneLastCopy
	config.CheckMirror, config.Bucket = o.newMirrorCheck(closers), o.bucket.Load()
	opened, err := archive.Open(config)
	if err == nil {
		closers.add(opened.Close)
	}
	return opened, err
}

// startReplication completes config likewise, and serves the archive to peers.
func (o *Operator) startReplication(
	getStatus func() *replica.Status, peers *transport.Transport, disks *health.Disks, closers *closers,
	config replication.Config,
) *replication.Service {
	config.Network, config.Client, config.Logger = o.network, peers, o.logger
	config.ListFormerOperators = o.listFormerOperators
	config.GetConfiguration = func() (*protocol.Configuration, uint64) {
		status := getStatus()
		return status.Configuration, status.DecidedRound
	}
	config.IsBusy = func() bool { return len(getStatus().Rounds) > 0 && getStatus().HasQuorum }
	config.GetFreeBytes, config.GetFreeEvidenceBytes = disks.GetBackfillBytes, disks.GetEvidenceBytes
	config.GetQueueDelay, config.Niceness = peers.GetScheduler().GetIncomingDelay, parallel.BackgroundNiceness
	service := replication.Start(config)
	closers.add(service.Close)
	peers.Handle(replication.PeerPattern, service)
	return service
}

// newMirrorCheck returns archive.Config.CheckMirror.
func (o *Operator) newMirrorCheck(closers *closers) func(context.Context, uint64) error {
	location := strings.TrimSpace(o.options.Directory.Config.Mirror)
	if location == "" {
		return nil
	} else if !wire.IsURL(location) {
		location = o.options.Directory.GetPath(location)
	}
	mirror := client.New(o.network, client.Options{Mirror: location})
	closers.add(mirror.Close)
	return func(ctx context.Context, round uint64) error {
		ctx, cancel := context.WithTimeout(ctx, mirrorTimeout)
		defer cancel()
		if err := mirror.CheckMirroredRound(ctx, round); err != nil {
			return fmt.Errorf("the mirror does not show the transcript: %w", err)
		}
		return nil
	}
}
