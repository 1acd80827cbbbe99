package simulator

import (
	"testing"
	"time"
)

// The snapshot has the approval of the roster key, and precedes the change. As in
// TestBootedSnapshotWaitsForTheInformedOperators, the victim then meets only peers that saw none of its signatures.
func TestBootedSnapshotFromBeforeARosterChangeWaitsForTheInformedOperators(t *testing.T) {
	w, next, change := startRosterScenario(t)
	w.applyToNodes(allOperators, (*node).crash)
	w.applyToNodes(allOperators, (*node).boot)
	for _, m := range change.members[:8] {
		m.node.host = m.host.host
	}
	change.propose(allOperators)
	firstLabel := change.waitForAdoption(2)
	w.runUntil(w.getCutoff(firstLabel-2), nil)
	victim, informed, uninformed := next.getNode(1), newSet(6, 7, 8, 9), newSet(2, 3, 4, 5)
	snapshot := w.getNode(2).disk.clone()
	repair := next.partition(uninformed)
	next.waitForPublication(informed|newSet(victim.index), firstLabel-1)
	next.waitForPublication(informed, w.getOpenRound()+1)

	next.applyToNodes(allOperators, (*node).crash)
	repair()
	victim.replaceDisk(snapshot, false)
	next.applyToNodes(uninformed|newSet(victim.index), (*node).boot)
	w.runFor(2 * time.Minute)
	w.expect(victim.getStatus().IsRecovering, "the victim has resumed with a snapshot")
	next.applyToNodes(informed, (*node).boot)
	next.waitForPublication(allOperators, w.getOpenRound())
}
