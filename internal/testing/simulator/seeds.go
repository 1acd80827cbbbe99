package simulator

import (
	"fmt"
	"runtime/debug"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// lastLabel is the last label that clients use, and the last round with faults.
const lastLabel = 4

// faultModel is the class of faults in one seed.
type faultModel string

const (
	// crashFaults is any number of crashes, pauses, partitions and clock jumps.
	crashFaults faultModel = "crash faults"
	// lostDisks adds up to four operators that come back with old or empty disks.
	lostDisks faultModel = "lost disks"
	// faultyMinority is any fault, undeclared rollbacks included, at four operators.
	// The others must publish before the faults end.
	faultyMinority faultModel = "faulty minority"
	// maliciousMinority makes some or all of those four malicious.
	maliciousMinority faultModel = "malicious minority"
	// maliciousWithDelays is beyond the fault model: four malicious operators, and honest
	// messages that take several times Δ. A fork must end in a halt, not in a leak.
	maliciousWithDelays faultModel = "malicious minority with delays"
	// maliciousAtAnyTiming replaces maliciousWithDelays if the quorum is a supermajority. It adds crashFaults at
	// every honest operator, and allows no fork.
	maliciousAtAnyTiming faultModel = "malicious minority at any timing"
	// longAbsence brings operators back after 1 to 1,000 rounds, with slow or hostile catch-up.
	longAbsence faultModel = "long absence"
	// successiveLosses removes operators for good, and then replaces disks one at a time.
	successiveLosses faultModel = "successive losses"
)

var faultModels = []faultModel{
	crashFaults, maliciousMinority, lostDisks, maliciousMinority, crashFaults,
	maliciousMinority, faultyMinority, maliciousMinority, lostDisks, maliciousWithDelays,
	longAbsence, successiveLosses,
}

func (w *world) getFaultModel(seed uint64) faultModel {
	model := faultModels[seed%uint64(len(faultModels))]
	if model == maliciousWithDelays && protocol.IsSupermajority(w.network) {
		return maliciousAtAnyTiming
	}
	return model
}

// FaultModelCount consecutive seeds cover all classes of faults.
var FaultModelCount = len(faultModels)

// SeedResult is the outcome of RunSeed.
type SeedResult struct {
	Err      error  // The first violation.
	Checksum uint32 // Of all writes and their times.
	Duration time.Duration
	Coverage Coverage
}

// RunSeed runs the whole simulation of seed in a network of roster.
func RunSeed(roster Roster, seed uint64) SeedResult {
	w := newRosterWorld(roster, seed)
	return w.runSeed(seed, w.getFaultModel(seed))
}

// RunSeedAtAnyTiming is RunSeed with four malicious operators, and any crashes, partitions and delays of the others.
func RunSeedAtAnyTiming(roster Roster, seed uint64) SeedResult {
	result := newRosterWorld(roster, seed).runSeed(seed, maliciousAtAnyTiming)
	delete(result.Coverage, "lost disks") // One would be a fifth malicious operator.
	delete(result.Coverage, "margin checks")
	return result
}

func (w *world) runSeed(seed uint64, model faultModel) SeedResult {
	w.runGuarded(func() { w.runFaultModel(model) })
	result := SeedResult{Checksum: w.checksum, Duration: w.now, Coverage: w.measureCoverage()}
	if w.err != nil {
		result.Err = fmt.Errorf("seed %d (%s): %w", seed, model, w.err)
	}
	return result
}

// runGuarded turns a panic in run into a violation.
func (w *world) runGuarded(run func()) {
	defer func() {
		if cause := recover(); cause != nil {
			w.failf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	run()
}

func (w *world) runFaultModel(model faultModel) {
	w.drawMinRoundSize()
	w.configureFaults(model)
	w.logf("malicious %09b, timely %09b, %+v", w.coalition.members, w.timely, w.coalition.strategy)
	w.startNodes()
	w.scheduleSubmissions(1 + w.random.IntN(28))
	switch model {
	case longAbsence:
		w.runLongAbsence(w.drawAbsence())
	case successiveLosses:
		w.runSuccessiveLosses()
	case maliciousAtAnyTiming:
		w.injectRandomFaults()
		// No honest quorum was timely, so all rounds can be overdue, and the liars delay each in turn.
		for round := uint64(1); round <= lastLabel+1; round++ {
			w.waitForPublication(w.getHonest(), round)
		}
	default:
		w.runRandomFaults()
	}
}

func (w *world) runRandomFaults() {
	w.injectRandomFaults()
	w.waitForPublication(w.getHonest(), lastLabel+1)
	if w.checker.hasForkEvidence {
		w.runUntil(w.now+3*releaseDelay, nil)
		w.checkHalted(w.getHonest())
	}
}

// injectRandomFaults runs the rounds up to lastLabel with faults, and then repairs those.
func (w *world) injectRandomFaults() {
	if w.timely != 0 && w.coalition.members != 0 && w.drawBool(30) {
		w.scheduleClockStep()
	}
	if w.timely != 0 && w.drawBool(15) {
		// Every timely operator is then needed for each step.
		w.faults.repairs = append(w.faults.repairs, w.partition(w.faults.targets))
	}
	if w.coalition.members != 0 {
		w.coalition.schedulePrivateBatches()
	}
	isAmended := w.drawBool(30)
	if isAmended {
		w.scheduleApprovals(drawItem(w, protocol.Amendment{FinalRound: lastLabel}, protocol.Amendment{MinRoundSize: drawItem(w, 1, 3, 8)}))
	}
	w.faults.scheduleFaults(w.random.IntN(12), lastLabel)
	w.runUntil(w.getCutoff(lastLabel)+roundDuration/2, nil)
	w.waitForPublication(w.timely, lastLabel+1)
	// Status cannot know of liars or undetected rollbacks, and an amendment may end the network.
	if w.coalition.members == 0 && !w.faults.hidesRollbacks && !isAmended && w.faults.permanentPercent > 0 {
		w.faults.targets = 0
		w.runFor(statusSettleTime)
		w.checkMargin()
	}
	w.faults.stop()
}

func (w *world) checkHalted(operators machine.OperatorSet) {
	for _, n := range w.listNodes(operators) {
		if !n.getStatus().IsHalted {
			w.failf("operator %d has not halted after a fork", n.index)
		}
	}
}

// configureFaults returns the operators that may lie or lose their disks.
func (w *world) configureFaults(model faultModel) (minority machine.OperatorSet) {
	maxDelay := w.drawMaxDelay()
	minority = w.drawOperators(w.getAllOperators(), maxFaultCount)
	if w.drawBool(50) {
		// Consecutive operators lead consecutive views.
		minority = (1<<maxFaultCount - 1) << w.random.IntN(w.network.Quorum()+1)
	}
	w.configureMinority(model, minority, maxDelay)
	return minority
}

func (w *world) drawMaxDelay() time.Duration {
	return drawItem(w, 10*time.Millisecond, 50*time.Millisecond, maxTimelyDelay)
}

func (w *world) configureMinority(model faultModel, minority machine.OperatorSet, maxDelay time.Duration) {
	all := w.getAllOperators()
	w.faults.stepPercent = drawItem(w, 0, 2, 10)
	switch model {
	case crashFaults:
		w.faults.targets = all
		w.faults.permanentPercent = drawItem(w, 0, 0, 30)
	case lostDisks:
		w.faults.targets, w.faults.diskTargets = all, minority
		w.faults.permanentPercent, w.checker.ignoresUnusedAcks = drawItem(w, 0, 0, 30), true
	case longAbsence:
		w.coalition.members = drawItem(w, 0, minority, minority)
	case successiveLosses:
		w.network.RoundDuration, w.checker.ignoresUnusedAcks = drawItem(w, roundDuration, roundDuration, 4*roundDuration), true
	case maliciousMinority:
		w.coalition.members = drawItem(w, minority, w.drawSubset(minority))
		w.coalition.drawStrategy()
		fallthrough
	case faultyMinority:
		w.timely = all &^ minority
		w.faults.targets = minority &^ w.coalition.members
		w.faults.diskTargets, w.faults.hidesRollbacks = w.faults.targets, w.drawBool(70)
		w.faults.permanentPercent = drawItem(w, 0, 30)
	case maliciousWithDelays:
		w.coalition.members, w.checker.isForkAllowed = minority, true
		w.coalition.strategy = strategy{leaderTactics: []leaderTactic{proposeTwoValues}, revealPercent: 100, assistsDecryption: true}
		maxDelay = drawItem(w, 2*delta, 4*delta)
	case maliciousAtAnyTiming:
		w.coalition.members = drawItem(w, firstLeaders, minority)
		w.coalition.drawStrategy()
		w.coalition.leaderTactics = append(w.coalition.leaderTactics, proposeTwoValues)
		w.coalition.omittedSealers = drawItem(w, 0, w.drawOperators(w.getHonest(), maxFaultCount))
		w.faults.targets, maxDelay = w.getHonest(), drawItem(w, 50*time.Millisecond, delta, 4*delta)
		w.faults.repairs = append(w.faults.repairs, func() { // Progress needs timely links in the end.
			w.updateLinks(all, all, func(l *link) { l.delay = min(l.delay, maxTimelyDelay) })
		})
	}
	minDelay := drawItem(w, 0, maxDelay*3/4)
	w.updateLinks(all, all, func(l *link) { l.delay = minDelay + w.drawDuration(maxDelay-minDelay) })
	maxSkew := drawItem(w, 0, delta/5, delta)
	for _, n := range w.nodes {
		n.clockOffset = w.drawDuration(maxSkew) - maxSkew/2
	}
}

// scheduleSubmissions sends count batches, many of them at the edges of their
// label's window, and some of them twice. Some labels get few or none.
func (w *world) scheduleSubmissions(count int) {
	labels := make([]uint64, 2*lastLabel)
	for index := range labels {
		labels[index] = w.getOpenRound() + w.random.Uint64N(lastLabel)
	}
	for range count {
		label := drawItem(w, labels...)
		if w.coalition.members != 0 && w.drawBool(25) {
			w.schedule(w.drawSubmissionTime(label), func() { w.coalition.submitForkedLane(label) })
			continue
		}
		id := w.newSubmissionID(label)
		for range drawItem(w, 1, 1, 2) {
			w.schedule(w.drawSubmissionTime(label), func() { drawItem(w, w.nodes...).submit(id, w.newSubmissionID(label)) })
		}
	}
}

// drawSubmissionTime returns a delay from now.
func (w *world) drawSubmissionTime(label uint64) time.Duration {
	edge := drawItem(w, -w.drawDuration(roundDuration), 0, 0, roundDuration/2, roundDuration)
	return w.getCutoff(label) - w.now + edge - delta + w.drawDuration(3*delta/2)
}

// scheduleApprovals has a quorum and two more operators approve amendment in the first half of round 1.
func (w *world) scheduleApprovals(amendment protocol.Amendment) {
	amendment.Version, amendment.ExpiryRound = protocol.FormatVersion, lastLabel
	for _, n := range w.listNodes(w.drawOperators(w.getAllOperators(), w.network.Quorum()+2)) {
		p := n.process
		p.scheduleStep(w.drawDuration(roundDuration/2), func() {
			w.logf("operator %d approves an amendment: error %v", n.index, p.replica.ApproveAmendment(amendment))
		})
	}
}

// Coverage counts by name what a seed has exercised, so that a change which makes the seeds vacuous is noticed.
type Coverage map[string]int

func (w *world) measureCoverage() Coverage {
	c := Coverage{"receipts": len(w.checker.receipts), "late receipts": 0, "rounds": len(w.checker.headers),
		"view changes": 0, "accusations": w.checker.accused.Len(), "forks": 0,
		"lost disks": w.checker.rolledBack.Len(), "margin checks": w.checker.marginCheckCount}
	if protocol.IsSupermajority(w.network) {
		delete(c, "forks") // Each is a violation.
	}
	for _, id := range w.checker.receipts {
		if w.checker.publishedIn[id] > id.Label {
			c["late receipts"]++
		}
	}
	for _, history := range w.checker.rounds {
		c["view changes"] += int(min(history.lastView, 1))
		if len(history.decidedValues) > 1 {
			c["forks"] += len(history.decidedValues) - 1
		}
	}
	return c
}

// drawMinRoundSize draws minimums around the size of a label. Some networks are from
// release 0.1.0 or 0.2.0, and adopt the missing markers during the run.
func (w *world) drawMinRoundSize() {
	w.network.MinRoundSize = drawItem(w, 1, 1, 2, 3, 8)
	if w.drawBool(20) {
		w.network.CeremonyID = protocol.NewCeremonyID(protocol.Hash{}, drawItem(w, 0, protocol.MinSizeMarker))
	}
}

// setGenesisMarker returns the option for a network that an earlier release has created.
func setGenesisMarker(marker protocol.Marker) func(*protocol.Network) {
	return func(network *protocol.Network) { network.CeremonyID = protocol.NewCeremonyID(protocol.Hash{}, marker) }
}
