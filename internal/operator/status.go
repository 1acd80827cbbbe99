package operator

import (
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/platform/buildinfo"
	"petrel.example/petrel/internal/service/admission"
	"petrel.example/petrel/internal/store"
)

type diskStatus struct {
	freeBytes uint64
	daysLeft  *float64 // Nil without an estimate.
}

// measureDisk updates the disk status and returns the free bytes, which are 0
// if the file system does not answer.
func (n *node) measureDisk() uint64 {
	freeBytes, _ := n.store.GetFreeBytes()
	disk := diskStatus{freeBytes: freeBytes}
	if days, isKnown := n.archive.EstimateDaysLeft(freeBytes); isKnown {
		disk.daysLeft = &days
	}
	n.disk.Store(&disk)
	return freeBytes
}

// updateStatus takes a snapshot of the replica for other goroutines, and logs changes of state.
func (n *node) updateStatus() *replica.Status {
	previousState := n.getState()
	status := new(n.replica.GetStatus())
	previous := n.status.Swap(status)
	if state := n.getState(); state == wire.StateHalted && previousState != state {
		n.logger.Error("halted: the network has forked, see /v1/evidence")
	} else if state != previousState {
		n.logger.Info("state changed", "state", state, "published_round", status.PublishedRound, "abstain_through_round", status.AbstainThroughRound)
	}
	if hasLoss(status) && !hasLoss(previous) {
		n.logLoss(lossRollback)
	}
	for i, peer := range status.Peers {
		if peer.IsSuspected != previous.Peers[i].IsSuspected && !status.IsRecovering {
			n.logger.Info("peer state changed", "peer", n.getOperatorName(peer.Operator), "is_suspected", peer.IsSuspected, "is_heard", peer.IsHeard)
		}
	}
	n.timelines.observeOpenRound(n.network.OpenRound(n.options.GetTime()), n.measureUsage)
	return status
}

// lossRollback is the loss that a peer proves with a signature that the disk lacks.
const lossRollback store.Loss = "rollback"

func hasLoss(status *replica.Status) bool { return status.IsDataLost || status.AbstainThroughRound > 0 }

func (n *node) isStopped() bool { return n.ctx.Err() != nil }

func (n *node) getState() wire.State {
	switch status := n.status.Load(); {
	case status.IsHalted || n.isStopped():
		return wire.StateHalted
	case status.IsRecovering:
		return wire.StateRecovering
	case !status.HasQuorum:
		return wire.StateNoQuorum
	}
	return wire.StateReady
}

func (n *node) getHealth() admission.Health {
	state := n.getState()
	return admission.Health{IsRecovering: state == wire.StateRecovering, HasQuorum: state == wire.StateReady}
}

func (o *Operator) getOperatorName(index int) string { return o.network.Operators[index-1].Name }

func (n *node) getPublicStatus() wire.Status {
	status, disk := n.status.Load(), n.disk.Load()
	public := wire.Status{
		Operator:      n.keys.Operator(),
		Version:       buildinfo.GetVersion(),
		Kernel:        group.GetKernelName(),
		State:         n.getState(),
		OpenRoundSize: n.admission.CountSubmissions(n.network.OpenRound(n.options.GetTime())),
		LatestRound:   n.archive.GetLatestRound(),
		Rounds:        []wire.RoundProgress{},
		Peers:         make([]wire.PeerStatus, len(status.Peers)),
		EvidenceCount: len(n.archive.GetEvidence()),
		DiskFreeBytes: disk.freeBytes,
		DiskDaysLeft:  disk.daysLeft,
	}
	for _, round := range status.Rounds {
		if round.Round > public.LatestRound {
			timeline := n.timelines.getEvents(round.Round)
			public.Rounds = append(public.Rounds, wire.RoundProgress{
				Round: round.Round, Phase: getPhase(round, timeline), InputCount: round.InputCount, Timeline: timeline,
			})
		}
	}
	for i, peer := range status.Peers {
		public.Peers[i] = wire.PeerStatus{
			Operator:           peer.Operator,
			IsHeard:            peer.IsHeard && !n.isStopped(),
			IsSuspected:        peer.IsSuspected,
			IsRecovering:       peer.IsRecovering,
			ClockOffsetSeconds: peer.ClockOffset.Seconds(),
		}
	}
	return public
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
