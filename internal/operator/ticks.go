package operator

import (
	"math"
	"time"

	"petrel.example/petrel/internal/machine/cascade/measurement"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/platform/machineusage"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/internal/store"
)

// lossRollback is the loss that a peer proves with a signature that the disk lacks.
const lossRollback store.Loss = "rollback"

// workerBytesPerIndexByte is how much more memory a row takes on its worker than on the coordinator, at least.
const workerBytesPerIndexByte = 4

// tickHandler passes measurements to the replica at each tick, and its status back. Only the event loop calls it.
type tickHandler struct{ node *node }

// reportUsage gives the replica the counters that a diagnosis needs. A coordinator alone would seem idle.
func (h *tickHandler) reportUsage(r *replica.Replica) {
	cpuTime, _ := machineusage.MeasureProcess()
	receivedSize, sentSize := h.node.reporter.meter.GetTraffic()
	workers := h.node.pool.GetWorkerUsage()
	r.ObserveUsage(measurement.Usage{
		SentSize:     workers.BytesSent + sentSize,
		ReceivedSize: workers.BytesReceived + receivedSize,
		BusyTime:     workers.BusyTime + cpuTime/time.Duration(parallel.CountWorkers(math.MaxInt)),
		SyncTime:     h.node.loop.GetSyncTime(),
	})
}

// reportFaults tells the replica of a local fault, of the pool's capacity, and of the peers that cannot be dialled.
func (h *tickHandler) reportFaults(r *replica.Replica) {
	r.SetImpairment(liveness.Cause(h.node.health.GetLocalFault().Reason))
	r.SetLacksBodies(!h.node.bodies.HasAllBodies())
	if capacity := h.node.pool.GetCapacity(); capacity.MaxRowCount > 0 {
		r.SetWorkerCount(h.node.pool.CountWorkers())
		r.SetCoreCount(capacity.CoreCount)
		r.SetMaxRowCount(min(capacity.MaxRowCount, workerBytesPerIndexByte*mixer.GetMaxRowCount()))
	}
	h.node.pool.SetRoundDiskBytes(h.node.health.EstimateRoundBytes(h.node.countDistinctRows()))
	undialable := h.node.peerWorkers.GetUnreachablePeers()
	for _, peer := range h.node.transport.GetPeerStatuses() {
		if peer.HasFailedDial {
			undialable.Add(peer.Index)
		}
	}
	r.SetUndialablePeers(undialable)
	h.node.operator.logDroppedAmendments(r)
}

// observeStatus logs changes of state, and passes the status to the parts that follow it.
func (h *tickHandler) observeStatus(previous, status *replica.Status) {
	n, o := h.node, h.node.operator
	n.forgetLayoutLoss(previous, status)
	o.logRotation(previous, status)
	readiness := n.health.ObserveStatus(previous, status)
	if hasLoss(status) && !hasLoss(previous) {
		o.logLoss(lossRollback)
	}
	for i, peer := range status.Peers {
		if peer.IsSuspected != previous.Peers[i].IsSuspected && !status.IsRecovering {
			o.logger.Info("peer state changed", "peer", o.getOperatorName(peer.Operator),
				"is_suspected", peer.IsSuspected, "is_heard", peer.IsHeard)
		}
	}
	n.reporter.observeTick(readiness.Reason)
}

func hasLoss(status *replica.Status) bool { return status.IsDataLost || status.AbstainThroughRound > 0 }
