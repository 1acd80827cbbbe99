package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/protocol"
)

// Outages leave backlogs at any point of the rotations and of a roster change, and up to four disks are lost meanwhile.
func TestOutagesDuringRotationsAndARosterChange(t *testing.T) {
	t.Parallel()
	RunInParallel(int(countSeeds(2)), func(offset int) {
		seed := *firstSeed + uint64(offset)
		w := newRosterWorld(Majority, seed)
		if w.runGuarded(w.runOutages); w.err != nil {
			t.Errorf("seed %d: %v", seed, w.err)
		}
	})
}

func (w *world) runOutages() {
	const lastFaultRound, maxOutageRoundCount = 45, 2 * protocol.KeyDelay
	setKeyEpochs(w.network)
	model := drawItem(w, crashFaults, lostDisks)
	minority := w.configureFaults(model)
	change := w.drawRosterChange(minority)
	next := change.next
	next.configureMinority(model, change.mapMinority(minority), w.drawMaxDelay())
	w.faults.stepPercent, next.faults.stepPercent, w.faults.permanentPercent, next.faults.permanentPercent = 0, 0, 0, 0
	nextTargets := next.faults.targets
	next.faults.targets = 0
	w.startNodes()
	w.schedule(w.drawDuration(w.getCutoff(8)), func() { change.propose(allOperators) })
	for w.getOpenRound() < lastFaultRound && w.err == nil {
		current := w
		if change.configuration != nil {
			current, next.faults.targets = next, nextTargets
		}
		current.scheduleSubmissions(4)
		current.faults.scheduleFaults(w.random.IntN(3), lastLabel)
		if w.runFor(w.drawDuration(time.Duration(lastLabel) * roundDuration)); w.drawBool(25) {
			victims := current.listNodes(current.drawOperators(current.getAllOperators(), len(current.nodes)-w.random.IntN(maxFaultCount+1)))
			var repairs []func()
			for _, n := range victims {
				repairs = append(repairs, drawItem(w, current.faults.crashNode, current.faults.crashNode, current.faults.pauseNode)(n))
			}
			w.runFor(w.drawDuration(maxOutageRoundCount * roundDuration))
			for _, repair := range repairs {
				w.schedule(w.drawDuration(drawItem(w, delta, roundDuration)), repair)
			}
		}
	}
	w.runFor(2 * roundDuration)
	w.faults.stop()
	next.faults.stop()
	firstLabel := change.waitForAdoption(2*protocol.KeyDelay + 18)
	lastRound := max(firstLabel, w.getOpenRound()) + 1
	if next.waitForPublication(next.getAllOperators(), lastRound); w.err == nil {
		next.checkErasure(next.getAllOperators())
		change.checkBoundary()
		next.replaceLostShares(lastRound, Coverage{})
	}
}
