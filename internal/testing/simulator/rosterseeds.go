package simulator

import (
	"fmt"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/protocol"
)

// RunRosterSeed runs a network of roster through a roster change, and often through a rotation before or after it. Both
// rosters have up to four faulty operators: during the new one's key generation, and around its first label.
func RunRosterSeed(roster Roster, seed uint64) SeedResult {
	w, model := newRosterWorld(roster, seed), rotationFaultModels[seed%uint64(len(rotationFaultModels))]
	coverage := Coverage{}
	w.runGuarded(func() { w.runRosterChange(model, coverage) })
	result := SeedResult{Checksum: w.checksum, Duration: w.now, Coverage: coverage}
	if w.err != nil {
		result.Err = fmt.Errorf("seed %d (roster change, %s): %w", seed, model, w.err)
	}
	return result
}

// drawRosterChange replaces one to four operators, most often faulty ones, and sometimes changes the size of the roster.
func (w *world) drawRosterChange(minority machine.OperatorSet) *rosterChange {
	size := Roster{w.network.OperatorCount(), w.network.Quorum()}
	size = drawItem(w, size, size, size, size, size, size, Majority, Roster{10, 6}, Roster{10, 6}, Supermajority)
	leavingCount := max(drawItem(w, 1, 1, 2, maxFaultCount), len(w.nodes)-size.OperatorCount)
	leaving := w.drawOperators(drawItem(w, minority, w.getAllOperators()), leavingCount)
	hosts := slices.Collect((w.getAllOperators() &^ leaving).All())
	for len(hosts) < size.OperatorCount {
		hosts = slices.Insert(hosts, w.random.IntN(len(hosts)+1), 0)
	}
	return w.newRosterChange(hosts, size.Quorum)
}

// mapMinority returns the members whose hosts are in minority, with others up to maxFaultCount.
func (c *rosterChange) mapMinority(minority machine.OperatorSet) (mapped machine.OperatorSet) {
	for _, m := range c.members {
		if !m.isNewcomer() && minority.Contains(m.host.index) {
			mapped.Add(m.node.index)
		}
	}
	return mapped | c.next.drawOperators(c.next.getAllOperators()&^mapped, maxFaultCount-mapped.Len())
}

// scheduleNewcomerFaults stops each newcomer that may fail up to twice, in the rounds up to lastRound.
func (c *rosterChange) scheduleNewcomerFaults(targets machine.OperatorSet, lastRound uint64) {
	w := c.next
	for _, m := range c.members {
		for range w.random.IntN(3) {
			w.schedule(w.drawDuration(w.getCutoff(lastRound)-w.now), func() {
				if !m.isNewcomer() || m.isStarted || m.isDown || !targets.Contains(m.node.index) {
					return
				}
				if m.isDown, m.candidate = true, nil; w.faults.diskTargets.Contains(m.node.index) && w.drawBool(50) {
					m.node.wipeDisk()
				}
				w.schedule(w.drawDuration(2*roundDuration), func() { m.isDown = false })
			})
		}
	}
}

func (w *world) runRosterChange(model faultModel, coverage Coverage) {
	setKeyEpochs(w.network)
	w.network.MinRoundSize = drawItem(w, 1, 2, 3, 8)
	minority := w.configureFaults(model)
	change := w.drawRosterChange(minority)
	next := change.next
	next.configureMinority(model, change.mapMinority(minority), w.drawMaxDelay())
	var resumptions []func()
	for _, each := range []*world{w, next} {
		resumptions = append(resumptions, each.disturbRotation())
	}
	nextTargets := next.faults.targets
	next.faults.targets = 0
	w.startNodes()
	// A late proposal races with the first scheduled rotation, which starts in round 3.
	w.schedule(drawItem(w, 0, 0, 0, 0, 0, 0, 0, w.drawDuration(4*roundDuration)), func() {
		change.propose(w.getHonest())
	})
	const lastFaultRound = 5
	w.faults.scheduleFaults(w.random.IntN(12), lastFaultRound)
	change.scheduleNewcomerFaults(nextTargets, lastFaultRound)
	w.runUntil(w.getCutoff(lastFaultRound), nil)
	w.faults.stop()
	w.coalition.strategy = strategy{}
	w.runFor(roundDuration + delta)
	for _, m := range change.members {
		if m.candidate != nil && m.candidate.GetFailure() != nil {
			coverage["failed attempts"]++
		}
	}
	next.coalition.strategy = strategy{}
	firstLabel := change.waitForAdoption(protocol.KeyDelay + 6*rotation.AttemptRoundCount)

	w.runUntil(w.getCutoff(firstLabel-3), nil)
	for _, resume := range resumptions {
		resume()
	}
	w.scheduleBoundaryLoad()
	change.scheduleNewcomerFaults(nextTargets, firstLabel)
	hasStarted := func() bool { return change.configuration != nil }
	if !w.runUntil(w.getCutoff(firstLabel+1), hasStarted) && w.timely == 0 {
		w.faults.stop() // Lasting faults can leave no quorum.
	}
	w.waitUntil("the start of the next roster", publicationDeadline, hasStarted)
	next.scheduleBoundaryLoad()
	lastRound := w.getOpenRound() + lastLabel
	w.runUntil(w.getCutoff(lastRound), nil)
	next.waitForPublication(next.timely, lastRound)
	w.faults.stop()
	next.faults.stop()
	next.waitForPublication(next.getHonest(), lastRound)
	if w.err != nil {
		return
	}
	next.checkErasure(next.getHonest())
	change.checkBoundary()
	change.measureCoverage(coverage)
	if next.replaceLostShares(firstLabel, coverage); w.drawBool(25) {
		next.coalition.strategy = strategy{}
		next.waitForNextKey(4 * rotation.AttemptRoundCount)
	}
}

func (c *rosterChange) measureCoverage(coverage Coverage) {
	count := func(name string, isSeen bool) {
		if coverage[name] += 0; isSeen {
			coverage[name]++
		}
	}
	for _, id := range slices.Concat(c.previous.checker.receipts, c.next.checker.receipts) {
		count("receipts for a roster's last label", id.Label == c.lastHeader.Round)
		count("receipts for a roster's first label", id.Label == c.lastHeader.Round+1)
	}
	count("rotations before the change", c.lastHeader.KeyFirstLabel > 1)
	count("changes of size", len(c.previous.nodes) != len(c.next.nodes))
	count("four liars in both rosters", min(c.previous.coalition.members.Len(), c.next.coalition.members.Len()) == maxFaultCount)
	coverage["recoveries in the next roster"] += c.next.checker.lossFinders.Len()
}
