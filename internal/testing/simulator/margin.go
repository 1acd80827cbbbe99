package simulator

import (
	"time"

	"petrel.example/petrel/internal/machine"
)

const (
	// statusSettleTime covers the longest timeout of the failure detector, at a peer and then at the observer.
	statusSettleTime = 13 * time.Second
	// restoreTimeout is how long an operator may take to vote again while five intact peers are up.
	restoreTimeout = time.Minute
)

// submitFullLabel sends one of entries enough submissions of the open label for a round that is not empty.
func (w *world) submitFullLabel(entries machine.OperatorSet) {
	drawItem(w, w.listNodes(entries)...).submit(w.newSubmissionIDs(w.getOpenRound(), 2*w.network.MinRoundSize)...)
}

// getAvailable returns the operators that are ready and connected by the status of n.
func (n *node) getAvailable() (available machine.OperatorSet) {
	status := n.getStatus()
	if status.Cause == "" {
		available.Add(n.index)
	}
	for _, peer := range status.Peers {
		if peer.IsAvailable {
			available.Add(peer.Operator)
		}
	}
	return available
}

// checkMargin crashes as many operators as the status of a random observer allows, and
// fails the run unless the others publish the open round. It then restarts them.
func (w *world) checkMargin() {
	var reports []machine.OperatorSet
	for _, n := range w.nodes {
		available := n.getAvailable() &^ n.getStatus().SlowOperators
		if n.isResponsive() && available.Len() >= w.network.Quorum() {
			reports = append(reports, available)
		}
	}
	if len(reports) == 0 || w.err != nil {
		return
	}
	available := drawItem(w, reports...)
	victims := w.drawOperators(available, available.Len()-w.network.Quorum())
	w.logf("margin check: %09b count as available", available)
	w.timely = 0
	w.checker.marginCheckCount++
	w.applyToNodes(victims, (*node).crash)
	w.submitFullLabel(available &^ victims)
	w.waitForPublication(available&^victims, w.getOpenRound())
	w.applyToNodes(victims, (*node).start)
}

// restoreDisk replaces the disk of n as the manual says: it waits until n reports that it is ready.
func (w *world) restoreDisk(n *node, replacement disk) {
	n.crash()
	n.replaceDisk(replacement, true)
	n.start()
	w.waitUntilReady(n)
}

func (w *world) waitUntilReady(n *node) {
	w.waitUntil("a ready operator", restoreTimeout, func() bool { return w.now%tickInterval == 0 && n.getStatus().Cause == "" })
}

// runSuccessiveLosses never has more than four faults at once, and up to nine in all.
func (w *world) runSuccessiveLosses() {
	w.applyToNodes(w.getAllOperators(), w.waitUntilReady)
	w.runFor(w.drawDuration(2 * roundDuration))
	gone := w.drawOperators(w.getAllOperators(), drawItem(w, 0, 1, 1, 2, 3))
	w.applyToNodes(gone, (*node).crash)
	var snapshots [maxOperatorCount + 1]disk
	w.applyToNodes(w.getAllOperators(), func(n *node) { snapshots[n.index] = n.disk.clone() })
	for range 1 + w.random.IntN(6) {
		w.submitFullLabel(w.getAllOperators() &^ gone)
		w.runFor(w.drawDuration(drawItem(w, delta, roundDuration)))
		n := drawItem(w, w.listNodes(w.getAllOperators()&^gone)...)
		w.restoreDisk(n, drawItem(w, newEmptyDisk(), snapshots[n.index]))
	}
	w.runFor(statusSettleTime)
	w.checkMargin()
}
