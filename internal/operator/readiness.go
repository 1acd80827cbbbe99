package operator

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/platform/bootclock"
	"petrel.example/petrel/internal/service/admission"
)

// maxRoundTime is the deadline for publishing a round while a quorum is up.
const maxRoundTime = 180 * time.Second

// maxStatusAge is the time in which the failure detector notices a failed peer.
const maxStatusAge = 1500 * time.Millisecond

// readiness is the one verdict behind /readyz, the status, the metrics and the log.
type readiness struct {
	state wire.State
	fault
	// failureMargin is how many of the ready operators, this one included, may fail.
	failureMargin int
}

func (n *node) isStopped() bool { return n.ctx.Err() != nil }

// isStale reports whether status no longer tells which peers are up: the event loop has
// stopped, or has not run yet after a pause.
func (n *node) isStale(status *replica.Status) bool {
	return n.isStopped() || bootclock.Since(n.startTime)-status.Monotonic > maxStatusAge
}

// getLocalFault returns what on this machine prevents finishing a round.
func (n *node) getLocalFault() fault {
	switch diskFault := n.disk.Load().fault; {
	case diskFault != fault{}:
		return diskFault
	case n.isStopped():
		return newFault(wire.UnreadyStorageFailed, "signing has stopped after a failure of the database")
	case n.isDiskHung():
		return newFault(wire.UnreadyStorageFailed, "a write to the disk does not return")
	}
	return n.jobFaults.getFault()
}

func (n *node) getReadiness() readiness {
	status, local := n.status.Load(), n.getLocalFault()
	if n.isStopped() {
		// No peer is heard. An unfinished recovery still makes the API withhold stale answers.
		status = &replica.Status{IsRecovering: status.IsRecovering}
	} else if n.isStale(status) {
		status = new(*status)
		status.Peers = nil
	}
	// This covers every cause that no other check knows.
	if n.hasExceeded(&n.progressTime, maxRoundTime) {
		local = cmp.Or(local, newFault(wire.UnreadyRoundStalled, "round %d is unpublished after %v with a quorum", status.PublishedRound+1, maxRoundTime))
	}
	result := assessReadiness(status, local, n.network.Quorum())
	// status is ahead of the disk, whereas admission learns of the open labels only after the sync.
	if (result.state == wire.StateReady || result.state == wire.StateNoQuorum) && !n.isCatchUpSynced.Load() {
		return assessReadiness(status, newFault(wire.UnreadyCatchingUp, "the operator is storing what it missed"), n.network.Quorum())
	}
	return result
}

// assessReadiness combines the replica's state with the local fault, if any.
func assessReadiness(status *replica.Status, local fault, quorum int) readiness {
	peerCount := countReadyPeers(status)
	result := readiness{state: wire.StateHalted, fault: local, failureMargin: peerCount - quorum}
	switch {
	case status.IsHalted:
		result.fault = newFault(wire.UnreadyForked, "the network has forked; see /v1/evidence")
	// The API withholds stale answers by the state, so a local fault changes only the reason here.
	case status.IsRecovering && status.IsDataLost:
		result.state = wire.StateRecovering
		result.fault = cmp.Or(local, newFault(wire.UnreadyDataLost, "the data is lost; waiting for %d peers with intact data", quorum))
	case status.IsRecovering && status.AwaitedPeers != 0:
		result.state = wire.StateRecovering
		result.fault = cmp.Or(local, newFault(wire.UnreadyCatchingUp, "the machine has rebooted; waiting for one of operators %v to confirm that its data is no snapshot", slices.Collect(status.AwaitedPeers.All())))
	case status.IsRecovering:
		result.state, result.fault = wire.StateRecovering, cmp.Or(local, newFault(wire.UnreadyCatchingUp, "the operator is catching up"))
	case local.reason == wire.UnreadyRoundStalled && status.Cause == "":
		// No peer is ahead, so the peers cannot finish the round either.
		result.failureMargin = min(result.failureMargin, -1)
	case local.reason == wire.UnreadyCatchingUp:
		result.state = wire.StateRecovering
	case local != fault{}:
	case status.Cause == liveness.CauseAbstaining:
		result.state, result.fault = wire.StateRecovering, newFault(wire.UnreadyAbstaining, "the operator may not vote yet after a loss of data")
	case status.Cause == liveness.CauseCatchingUp:
		result.state, result.fault = wire.StateRecovering, newFault(wire.UnreadyCatchingUp, "the operator has fallen behind its peers")
	case status.Cause == liveness.CauseWrongClock:
		result.fault = newFault(wire.UnreadyWrongClock, "the clock is far from those of most peers")
	case status.Cause != "": // Peers do not count an operator with any cause.
		result.fault = newFault(convertCause(status.Cause), "the operator cannot finish a round")
	case peerCount+1 < quorum:
		// Without a quorum every peer is suspected, although it lacks only the others.
		peerCount = min(max(peerCount, countIntactPeers(status)), quorum-2)
		result.state, result.fault = wire.StateNoQuorum, newFault(wire.UnreadyNoQuorum, "%d connected operators can finish a round, expected at least %d", peerCount+1, quorum)
		result.failureMargin = peerCount + 1 - quorum
	default:
		result.state = wire.StateReady
		result.failureMargin++
	}
	result.failureMargin = machine.GetFailureMargin(quorum+result.failureMargin, status.SlowOperators.Len(), quorum)
	return result
}

// countIntactPeers counts the peers that are heard and report no fault of their own.
func countIntactPeers(status *replica.Status) (count int) {
	for _, peer := range status.Peers {
		if peer.IsHeard && peer.Cause == "" {
			count++
		}
	}
	return count
}

func countReadyPeers(status *replica.Status) (count int) {
	for _, peer := range status.Peers {
		if peer.IsAvailable {
			count++
		}
	}
	return count
}

// getHealth makes an unready operator refuse submissions. The exception is one that reaches a quorum
// whose members claim not to hear each other: malicious peers could claim that to every operator.
func (n *node) getHealth() admission.Health {
	status := n.status.Load()
	isRunning := !n.isStopped() && !status.IsHalted
	health := admission.Health{IsRecovering: isRunning && status.IsRecovering, HasQuorum: isRunning && status.HasQuorum && !n.isStale(status)}
	if current := n.getReadiness(); current.state != wire.StateNoQuorum {
		health.UnreadyReason = current.reason
	}
	if isRunning {
		health.MaxRowCount = status.MaxRowCount
	}
	scheduler := n.transport.GetScheduler()
	health.IsLinkCongested, health.MayLoseReplies = scheduler.IsCongested(), scheduler.NeedsHeadroom()
	return health
}
