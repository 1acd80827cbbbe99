package health

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/service/admission"
)

// maxRoundTime is the deadline for publishing a round while a quorum is up.
const maxRoundTime = 180 * time.Second

// Readiness is the one verdict behind /readyz, the status, the metrics and the log.
type Readiness struct {
	State wire.State
	Fault
	// FailureMargin is how many of the ready operators, this one included, may fail.
	FailureMargin int
}

// GetLocalFault returns what on this machine prevents finishing a round.
func (m *Monitor) GetLocalFault() Fault {
	switch diskFault := m.disks.GetStatus().fault; {
	case diskFault != Fault{}:
		return diskFault
	case m.loop.IsStopped():
		return newFault(wire.UnreadyStorageFailed, "signing has stopped after a failure of the database")
	case m.isDiskHung():
		return newFault(wire.UnreadyStorageFailed, "a write to the disk does not return")
	case !m.hasLayout():
		return newFault(wire.UnreadyNoWorkers, "none of the pool's workers is active")
	}
	return m.jobFaults.getFault()
}

// GetReadiness returns the current verdict.
func (m *Monitor) GetReadiness() Readiness {
	if m.isRetired {
		fault := newFault(wire.UnreadyRetired, "the operator has left the roster, and serves only its archive")
		return Readiness{State: wire.StateHalted, Fault: fault, FailureMargin: -m.quorum}
	}
	status, local := m.loop.GetStatus(), m.GetLocalFault()
	if m.loop.IsStopped() {
		// No peer is heard. An unfinished recovery still makes the API withhold stale answers.
		status = &replica.Status{IsRecovering: status.IsRecovering}
	} else if m.loop.IsStale(status) {
		status = new(*status)
		status.Peers = nil
	}
	// This covers every cause that no other check knows.
	if m.stallTime.GetElapsed() > maxRoundTime {
		local = cmp.Or(local, newFault(wire.UnreadyRoundStalled, "round %d is unpublished after %v with a quorum", status.PublishedRound+1, maxRoundTime))
	}
	result := assessReadiness(status, local, m.quorum)
	// status is ahead of the disk, whereas admission learns of the open labels only after the sync.
	if (result.State == wire.StateReady || result.State == wire.StateNoQuorum) && !m.loop.IsCatchUpSynced() {
		return assessReadiness(status, newFault(wire.UnreadyCatchingUp, "the operator is storing what it missed"), m.quorum)
	}
	return result
}

// assessReadiness combines the replica's state with the local fault, if any.
func assessReadiness(status *replica.Status, local Fault, quorum int) Readiness {
	peerCount := countReadyPeers(status)
	result := Readiness{State: wire.StateHalted, Fault: local, FailureMargin: peerCount - quorum}
	switch {
	case status.IsHalted:
		result.Fault = newFault(wire.UnreadyForked, "the network has forked; see /v1/evidence")
	// The API withholds stale answers by the state, so a local fault changes only the reason here.
	case status.IsRecovering && status.IsDataLost:
		result.State = wire.StateRecovering
		result.Fault = cmp.Or(local, newFault(wire.UnreadyDataLost, "the data is lost; waiting for %d peers with intact data", quorum))
	case status.IsRecovering && status.AwaitedPeers != 0:
		result.State = wire.StateRecovering
		result.Fault = cmp.Or(local, newFault(wire.UnreadyCatchingUp, "the machine has rebooted; waiting for one of operators %v to confirm that its data is no snapshot", slices.Collect(status.AwaitedPeers.All())))
	case status.IsRecovering:
		result.State, result.Fault = wire.StateRecovering, cmp.Or(local, newFault(wire.UnreadyCatchingUp, "the operator is catching up"))
	case local.Reason == wire.UnreadyRoundStalled && status.Cause == "":
		// No peer is ahead, so the peers cannot finish the round either.
		result.FailureMargin = min(result.FailureMargin, -1)
	case local.Reason == wire.UnreadyCatchingUp:
		result.State = wire.StateRecovering
	case local != Fault{}:
	case status.Cause == liveness.CauseAbstaining:
		result.State, result.Fault = wire.StateRecovering, newFault(wire.UnreadyAbstaining, "the operator may not vote yet after a loss of data")
	case status.Cause == liveness.CauseCatchingUp:
		result.State, result.Fault = wire.StateRecovering, newFault(wire.UnreadyCatchingUp, "the operator has fallen behind its peers")
	case status.Cause == liveness.CauseWrongClock:
		result.Fault = newFault(wire.UnreadyWrongClock, "the clock is far from those of most peers")
	case status.Cause == liveness.CauseNoKeyShare:
		result.Fault = newFault(wire.UnreadyNoKeyShare, "the operator has lost its key share, and counts as down until the next key")
	case status.Cause != "": // Peers do not count an operator with any cause.
		result.Fault = newFault(ConvertCause(status.Cause), "the operator cannot finish a round")
	case peerCount+1 < quorum:
		// Without a quorum every peer is suspected, although it lacks only the others.
		peerCount = min(max(peerCount, countIntactPeers(status)), quorum-2)
		result.State, result.Fault = wire.StateNoQuorum, newFault(wire.UnreadyNoQuorum, "%d connected operators can finish a round, expected at least %d", peerCount+1, quorum)
		result.FailureMargin = peerCount + 1 - quorum
	default:
		result.State = wire.StateReady
		result.FailureMargin++
	}
	result.FailureMargin = machine.GetFailureMargin(quorum+result.FailureMargin, status.SlowOperators.Len(), quorum)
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

// GetAdmissionHealth makes an unready operator refuse submissions. The exception is one that reaches a quorum
// whose members claim not to hear each other: malicious peers could claim that to every operator.
// An entry needs no key share.
func (m *Monitor) GetAdmissionHealth() admission.Health {
	status := m.loop.GetStatus()
	isRunning := !m.loop.IsStopped() && !status.IsHalted
	health := admission.Health{IsRecovering: isRunning && status.IsRecovering, HasQuorum: isRunning && status.HasQuorum && !m.loop.IsStale(status)}
	if current := m.GetReadiness(); current.State != wire.StateNoQuorum && current.Reason != wire.UnreadyNoKeyShare {
		health.UnreadyReason = current.Reason
	}
	if isRunning {
		health.MaxRowCount, health.RowTime = status.MaxRowCount, status.RowTime
	}
	return health
}

// ConvertCause returns the public form of the cause that an operator reports to its peers.
func ConvertCause(cause liveness.Cause) wire.UnreadyReason {
	switch cause {
	case liveness.CauseRecovering:
		return wire.UnreadyCatchingUp
	case liveness.CauseHalted:
		return wire.UnreadyForked
	}
	return wire.UnreadyReason(cause)
}
