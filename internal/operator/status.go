package operator

import (
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/health"
	"petrel.example/petrel/internal/platform/buildinfo"
)

func (o *Operator) getPublicStatus(n *node) wire.Status {
	status, disk, readiness := n.loop.GetStatus(), n.disks.GetStatus(), n.health.GetReadiness()
	public := wire.Status{
		Operator:      o.keys.Operator(),
		Version:       buildinfo.GetVersion(),
		Kernel:        group.GetKernelName(),
		State:         readiness.State,
		Reason:        readiness.Reason,
		Detail:        readiness.Detail,
		FailureMargin: readiness.FailureMargin,
		ObservedSlow:  slices.Collect(status.ObservedSlow.All()),
		OpenRoundSize: n.admission.CountSubmissions(o.getOpenRound()),
		LatestRound:   n.archive.GetLatestRound(),
		Rounds:        []wire.RoundProgress{},
		Peers:         make([]wire.PeerStatus, len(status.Peers)),
		EvidenceCount: len(n.archive.GetEvidence()),
		Workers:       n.listPublicWorkers(),
		Key:           n.describeKey(status),
		DiskFreeBytes: disk.FreeBytes,
		DiskDaysLeft:  disk.DaysLeft,
		Transcripts:   new(n.replication.GetTranscriptStatus()),
	}
	_, public.RosterID = o.network.SelectRoster(o.network.GetFirstLabel())
	public.Transcripts.FirstRetainedRound = max(public.Transcripts.FirstRetainedRound, n.getTranscriptArchive().GetContents().FirstRetainedRound)
	for _, round := range status.Rounds {
		if round.Round > public.LatestRound {
			timeline := n.reporter.traces.GetEvents(round.Round)
			public.Rounds = append(public.Rounds, wire.RoundProgress{
				Round: round.Round, Phase: getPhase(round, timeline), InputCount: round.InputCount, Timeline: timeline,
			})
		}
	}
	for i, peer := range status.Peers {
		public.Peers[i] = wire.PeerStatus{
			Operator:           peer.Operator,
			IsHeard:            peer.IsHeard && !n.loop.IsStale(status),
			IsSuspected:        peer.IsSuspected,
			IsRecovering:       peer.IsRecovering,
			IsReady:            peer.IsAvailable && !n.loop.IsStale(status),
			Reason:             health.ConvertCause(peer.Cause),
			ClockOffsetSeconds: peer.ClockOffset.Seconds(),
		}
	}
	return public
}

// getPhase returns the latest phase that has begun: shuffling starts before agreement ends.
func getPhase(round replica.RoundStatus, events []wire.Event) wire.Phase {
	hasEvent := func(name string) bool {
		return slices.ContainsFunc(events, func(event wire.Event) bool { return event.Name == name })
	}
	switch {
	case round.Phase == replica.PhasePublishing:
		return wire.PhaseSigning
	case hasEvent(timeline.EventGateOpened):
		return wire.PhaseDecrypting
	case hasEvent(timeline.EventInputOpened):
		return wire.PhaseShuffling
	}
	return wire.PhaseAgreeing
}
