package operator

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/pool/membership"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/internal/worker"
	"petrel.example/petrel/protocol"
)

const (
	// maxResizeMargin is the time before a cutoff in which a working layout is not replaced.
	maxResizeMargin = 5 * time.Second
	maxLayoutGap    = time.Second
)

// startPool runs after the coordinator's services have started, because each layout attaches to them.
func (n *node) startPool() (err error) {
	o, directory := n.operator, n.operator.options.Directory
	localWorker := worker.Services{
		Network: o.network, Operator: o.keys.Operator(), Files: n.workFiles, Server: &n.fileServer, Client: n.transport, Logger: o.logger,
		Parts:      parts.Store{DataPath: o.getDataPath()},
		WrapOutput: o.options.WrapOutput, WrapFileServer: o.options.WrapFileServer, MaxCachedRowCount: o.options.MaxCachedRowCount,
	}
	var listener net.Listener
	if address := directory.Config.PoolListen; address != "" {
		if listener, err = operatordir.Listen("pool_listen", address); err != nil {
			return err
		}
	}
	n.pool, err = membership.StartCoordinator(membership.CoordinatorConfig{
		Key:               directory.IdentityKey,
		NetworkID:         o.network.ID,
		Listener:          listener,
		Members:           membership.MemberList(directory.GetPath(operatordir.WorkersName)),
		AttachCoordinator: n.attachCoordinator,
		AttachLocalWorker: localWorker.Attach,
		LocalCapacity:     worker.GetCapacity(),
		CreateSetup:       o.createWorkerSetup,
		ListPeerAddresses: func() []membership.PeerAddress { return listPeerAddresses(o.getOpenRound(), n.loop.GetStatus()) },
		HandOver:          n.handOverWorker,
		CanResize:         n.canResizePool,
		Logger:            o.logger,
	})
	if err == nil {
		n.closers.add(n.pool.Close)
		n.closers.add(n.mixer.CancelJobs)
		n.reporter.workers.pool.Store(n.pool)
	}
	return err
}

// attachCoordinator is the membership.Attach of the coordinator's services.
func (n *node) attachCoordinator(layout *pool.Layout) (detach func(), err error) {
	n.admission.SetLayout(layout)
	n.inputSets.SetLayout(layout)
	n.mixer.SetLayout(layout)
	n.storage.SetLayout(layout)
	n.replication.SetLayout(layout)
	parts.Catalog{Archive: n.archive, GetTranscriptArchive: n.getTranscriptArchive, IsMixing: n.isMixing}.Register(layout)
	api.ServeWorkerLookups(layout, n.operator.apiServer.Load)
	n.fileServer.AnnounceLayout(layout)
	n.reporter.workers.setLayout(layout)
	n.layouts.isAttached.Store(true)
	return func() {
		n.layouts.endTime.Store(new(n.operator.options.GetTime()))
		n.layouts.isAttached.Store(false)
	}, nil
}

// isMixing reports whether a round is between its cutoff and its publication.
func (n *node) isMixing() bool {
	latestRound := n.archive.GetLatestRound()
	return slices.ContainsFunc(n.loop.GetStatus().Rounds, func(r replica.RoundStatus) bool { return r.Round > latestRound })
}

// layoutHistory is what an operator's readiness needs to know of its layouts.
type layoutHistory struct {
	isAttached atomic.Bool
	endTime    atomic.Pointer[time.Time] // Of the last layout that has ended, or nil.
}

// hasLayout also holds for maxLayoutGap after a layout, so that a change of workers refuses no submission.
func (n *node) hasLayout() bool {
	if n.layouts.isAttached.Load() {
		return true
	}
	endTime := n.layouts.endTime.Load()
	return endTime != nil && n.operator.options.GetTime().Sub(*endTime) < maxLayoutGap
}

// forgetLayoutLoss clears the failure of the jobs that the end of a layout has interrupted, once their round is
// published. A failed job otherwise counts until another succeeds, and peers would skip the next shuffle too.
func (n *node) forgetLayoutLoss(previous, status *replica.Status) {
	endTime := n.layouts.endTime.Load()
	hasPublished := status.PublishedRound > previous.PublishedRound
	if hasPublished && endTime != nil && previous.PublishedRound < n.operator.network.OpenRound(*endTime) {
		n.health.ReportJobResult(mixingJob, nil)
	}
}

// handOverWorker moves what a leaving worker stores to the remaining machines.
func (n *node) handOverWorker(ctx context.Context, id pool.WorkerID, leaving pool.Member) error {
	if err := n.admission.HandOver(ctx, leaving); err != nil {
		return err
	}
	warnings := rate.Sometimes{Interval: time.Minute}
	return n.storage.HandOver(ctx, id, leaving, func(err error) {
		warnings.Do(func() { n.operator.logger.Warn("a leaving worker cannot hand over its parts yet", "error", err) })
	})
}

// newStorage returns the archive's storage, which reaches no worker until it is given a layout.
func (o *Operator) newStorage() *parts.Storage {
	return parts.NewStorage(o.getDataPath(), func() (workers []pool.WorkerID, err error) {
		members, err := membership.MemberList(o.options.Directory.GetPath(operatordir.WorkersName)).Read()
		for _, member := range members {
			if member.HasJoined() {
				workers = append(workers, pool.WorkerID(member.Key))
			}
		}
		return workers, err
	})
}

func (o *Operator) createWorkerSetup(workerKey protocol.PublicKey) (membership.Setup, error) {
	directory := o.options.Directory
	certificate, err := transport.IssueWorkerCertificate(directory.IdentityKey, o.network.GetRosterID(), workerKey[:])
	return membership.Setup{
		Network: o.network.Encode(), Rosters: o.network.ListRosterChangesUpTo(o.network.GetFirstLabel()),
		Operator: o.keys.Operator(), Certificate: certificate,
		PeerOverrides: o.options.PeerOverrides, EndpointRanges: operatordir.ListPrefixes(directory.Config.EndpointRanges),
	}, err
}

// canResizePool reports whether no round runs or is about to, or this operator has no part in it.
func (n *node) canResizePool() bool {
	status, network := n.loop.GetStatus(), n.operator.network
	if status.IsRecovering || !status.HasQuorum || hasNetworkEnded(status) {
		return true
	}
	timeToCutoff := network.Cutoff(status.PublishedRound + 1).Sub(n.operator.options.GetTime())
	return len(status.Rounds) == 0 && timeToCutoff > min(maxResizeMargin, network.RoundDuration/8)
}
