package operator

import (
	"log/slog"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/platform/buildinfo"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/store"
)

// updateStatus tells the replica of a local fault, takes a snapshot of it for other
// goroutines, and logs changes of state.
func (n *node) updateStatus() *replica.Status {
	n.replica.SetImpairment(liveness.Cause(n.getLocalFault().reason))
	var undialable machine.OperatorSet
	for _, peer := range n.transport.GetPeerStatuses() {
		if peer.HasFailedDial {
			undialable.Add(peer.Index)
		}
	}
	n.replica.SetUndialablePeers(undialable)
	status := new(n.replica.GetStatus())
	previous := n.status.Swap(status)
	n.refuseOutdatedPeers(status.Configuration)
	n.logDroppedAmendments()
	if len(status.Rounds) == 0 || status.PublishedRound != previous.PublishedRound || status.IsRecovering || !status.HasQuorum {
		n.progressTime.Store(new(time.Now()))
	}
	if len(status.Rounds) > 0 && status.Rounds[0].InputCount > 0 {
		n.latestInputCount.Store(int64(status.Rounds[0].InputCount))
	}
	n.logReadiness(status)
	if hasLoss(status) && !hasLoss(previous) {
		n.logLoss(lossRollback)
	}
	for i, peer := range status.Peers {
		if peer.IsSuspected != previous.Peers[i].IsSuspected && !status.IsRecovering {
			n.logger.Info("peer state changed", "peer", n.getOperatorName(peer.Operator), "is_suspected", peer.IsSuspected, "is_heard", peer.IsHeard)
		}
	}
	n.sampleUsage()
	parallel.SetServingMode(n.requestLoad.shouldPreferRequests(time.Now(), n.admission.CountRequests(), len(status.Rounds) > 0))
	return status
}

func (n *node) logReadiness(status *replica.Status) {
	current := n.getReadiness()
	if current.state == n.loggedReadiness.state && current.reason == n.loggedReadiness.reason {
		return
	}
	n.loggedReadiness = current
	level, attributes := slog.LevelInfo, []any{"state", current.state, "published_round", status.PublishedRound}
	if current.state == wire.StateHalted {
		level = slog.LevelError
	}
	if current.state != wire.StateReady {
		attributes = append(attributes, "reason", current.reason, "detail", current.detail)
	}
	n.logger.Log(n.ctx, level, "state changed", attributes...)
}

// lossRollback is the loss that a peer proves with a signature that the disk lacks.
const lossRollback store.Loss = "rollback"

func hasLoss(status *replica.Status) bool { return status.IsDataLost || status.AbstainThroughRound > 0 }

func (o *Operator) getOperatorName(index int) string { return o.network.Operators[index-1].Name }

func (n *node) getPublicStatus() wire.Status {
	status, disk, readiness := n.status.Load(), n.disk.Load(), n.getReadiness()
	public := wire.Status{
		Operator:      n.keys.Operator(),
		Version:       buildinfo.GetVersion(),
		Kernel:        group.GetKernelName(),
		State:         readiness.state,
		Reason:        readiness.reason,
		Detail:        readiness.detail,
		FailureMargin: readiness.failureMargin,
		ObservedSlow:  slices.Collect(status.ObservedSlow.All()),
		OpenRoundSize: n.admission.CountSubmissions(n.network.OpenRound(n.options.GetTime())),
		LatestRound:   n.archive.GetLatestRound(),
		Rounds:        []wire.RoundProgress{},
		Peers:         make([]wire.PeerStatus, len(status.Peers)),
		EvidenceCount: len(n.archive.GetEvidence()),
		DiskFreeBytes: disk.freeBytes,
		DiskDaysLeft:  disk.daysLeft,
		Transcripts:   new(n.replication.GetTranscriptStatus()),
	}
	public.Transcripts.FirstRetainedRound = max(public.Transcripts.FirstRetainedRound, n.getTranscriptArchive().GetContents().FirstRetainedRound)
	for _, round := range status.Rounds {
		if round.Round > public.LatestRound {
			timeline := n.traces.GetEvents(round.Round)
			public.Rounds = append(public.Rounds, wire.RoundProgress{
				Round: round.Round, Phase: getPhase(round, timeline), InputCount: round.InputCount, Timeline: timeline,
			})
		}
	}
	for i, peer := range status.Peers {
		public.Peers[i] = wire.PeerStatus{
			Operator:           peer.Operator,
			IsHeard:            peer.IsHeard && !n.isStale(status),
			IsSuspected:        peer.IsSuspected,
			IsRecovering:       peer.IsRecovering,
			IsReady:            peer.IsAvailable && !n.isStale(status),
			Reason:             convertCause(peer.Cause),
			ClockOffsetSeconds: peer.ClockOffset.Seconds(),
		}
	}
	return public
}

func convertCause(cause liveness.Cause) wire.UnreadyReason {
	switch cause {
	case liveness.CauseRecovering:
		return wire.UnreadyCatchingUp
	case liveness.CauseHalted:
		return wire.UnreadyForked
	}
	return wire.UnreadyReason(cause)
}

// getPhase returns the latest phase that has begun: shuffling starts before agreement ends.
func getPhase(round replica.RoundStatus, timeline []wire.Event) wire.Phase {
	hasEvent := func(name string) bool {
		return slices.ContainsFunc(timeline, func(event wire.Event) bool { return event.Name == name })
	}
	switch {
	case round.Phase == replica.PhasePublishing:
		return wire.PhaseSigning
	case hasEvent(cascade.EventGateOpened):
		return wire.PhaseDecrypting
	case hasEvent(cascade.EventInputOpened):
		return wire.PhaseShuffling
	}
	return wire.PhaseAgreeing
}
