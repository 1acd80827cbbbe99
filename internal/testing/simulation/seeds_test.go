package simulation

import (
	"flag"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

var (
	firstSeed   = flag.Uint64("first-seed", 0, "first seed of TestSeeds")
	seedCount   = flag.Uint64("seed-count", 0, "number of seeds of TestSeeds (default 2000, or 100 with -short)")
	printEvents = flag.Bool("print-events", false, "print faults and timeline events")
)

const (
	// lastLabel is the last label that clients use, and the last round with faults.
	lastLabel           = 4
	maxReportedFailures = 10
)

// faultModel is the class of faults in one seed.
type faultModel string

const (
	// crashFaults is any number of crashes, pauses, partitions and clock jumps.
	crashFaults faultModel = "crash faults"
	// lostDisks adds up to four operators that come back with old or empty disks.
	lostDisks faultModel = "lost disks"
	// faultyMinority is any fault, undeclared rollbacks included, at four operators.
	// The other five must publish before the faults end.
	faultyMinority faultModel = "faulty minority"
	// maliciousMinority makes some or all of those four malicious.
	maliciousMinority faultModel = "malicious minority"
	// maliciousWithDelays is beyond the fault model: four malicious operators, and honest
	// messages that take several times Δ. A fork must end in a halt, not in a leak.
	maliciousWithDelays faultModel = "malicious minority with delays"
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

func getFaultModel(seed uint64) faultModel { return faultModels[seed%uint64(len(faultModels))] }

// runSeed runs the whole simulation of seed. The result's err is the first violation.
func runSeed(seed uint64) (w *world) {
	w = newWorld(seed)
	defer func() {
		if cause := recover(); cause != nil {
			w.failf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	w.drawMinRoundSize()
	w.configureFaults(getFaultModel(seed))
	w.logf("malicious %09b, timely %09b, %+v", w.coalition.members, w.timely, w.coalition.strategy)
	w.startNodes()
	w.scheduleSubmissions(1 + w.random.IntN(28))
	switch getFaultModel(seed) {
	case longAbsence:
		w.runLongAbsence(w.drawAbsence())
	case successiveLosses:
		w.runSuccessiveLosses()
	default:
		w.runRandomFaults()
	}
	return w
}

func (w *world) runRandomFaults() {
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
	w.waitForPublication(w.getHonest(), lastLabel+1)
	if w.checker.hasForkEvidence {
		w.runUntil(w.now+3*releaseDelay, nil)
		w.checkHalted(w.getHonest())
	}
}

func (w *world) checkHalted(operators machine.OperatorSet) {
	for _, n := range w.listNodes(operators) {
		if !n.getStatus().IsHalted {
			w.failf("operator %d has not halted after a fork", n.index)
		}
	}
}

func (w *world) configureFaults(model faultModel) {
	maxDelay := drawItem(w, 10*time.Millisecond, 50*time.Millisecond, maxTimelyDelay)
	minority := w.drawOperators(allOperators, maxFaultCount)
	if w.drawBool(50) {
		// Consecutive operators lead consecutive views.
		minority = (1<<maxFaultCount - 1) << w.random.IntN(quorum+1)
	}
	w.faults.stepPercent = drawItem(w, 0, 2, 10)
	switch model {
	case crashFaults:
		w.faults.targets = allOperators
		w.faults.permanentPercent = drawItem(w, 0, 0, 30)
	case lostDisks:
		w.faults.targets, w.faults.diskTargets = allOperators, minority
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
		w.timely = allOperators &^ minority
		w.faults.targets = minority &^ w.coalition.members
		w.faults.diskTargets, w.faults.hidesRollbacks = w.faults.targets, w.drawBool(70)
		w.faults.permanentPercent = drawItem(w, 0, 30)
	case maliciousWithDelays:
		w.coalition.members, w.checker.isForkAllowed = minority, true
		w.coalition.strategy = strategy{leaderTactics: []leaderTactic{proposeTwoValues}, revealPercent: 100, assistsDecryption: true}
		maxDelay = drawItem(w, 2*delta, 4*delta)
	}
	minDelay := drawItem(w, 0, maxDelay*3/4)
	w.updateLinks(allOperators, allOperators, func(l *link) { l.delay = minDelay + w.drawDuration(maxDelay-minDelay) })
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
		labels[index] = 1 + w.random.Uint64N(lastLabel)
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

func (w *world) drawSubmissionTime(label uint64) time.Duration {
	edge := drawItem(w, -w.drawDuration(roundDuration), 0, 0, roundDuration/2, roundDuration)
	return w.getCutoff(label) + edge - delta + w.drawDuration(3*delta/2)
}

// scheduleApprovals has seven operators approve amendment in the first half of round 1.
func (w *world) scheduleApprovals(amendment protocol.Amendment) {
	amendment.Version, amendment.ExpiryRound = protocol.FormatVersion, lastLabel
	for _, n := range w.listNodes(w.drawOperators(allOperators, 7)) {
		p := n.process
		p.scheduleStep(w.drawDuration(roundDuration/2), func() {
			w.logf("operator %d approves an amendment: error %v", n.index, p.replica.ApproveAmendment(amendment))
		})
	}
}

// coverage counts what the seeds exercised, so that a change which makes them vacuous is noticed.
type coverage struct {
	seeds, receipts, lateReceipts, rounds, viewChanges, accusations, forks, lostDisks, marginChecks int
}

func (c *coverage) addRun(w *world) {
	c.seeds++
	c.marginChecks += w.checker.marginCheckCount
	c.receipts += len(w.checker.receipts)
	for _, id := range w.checker.receipts {
		if w.checker.publishedIn[id] > id.Label {
			c.lateReceipts++
		}
	}
	c.rounds += len(w.checker.headers)
	c.accusations += w.checker.accused.Len()
	c.lostDisks += w.checker.rolledBack.Len()
	for _, history := range w.checker.rounds {
		c.viewChanges += int(min(history.lastView, 1))
		c.forks += max(len(history.decidedValues)-1, 0)
	}
}

func TestSeeds(t *testing.T) {
	count := *seedCount
	if count == 0 {
		count = 2000
		if testing.Short() {
			count = 100
		}
	}
	// The live heap is a few megabytes, so the default would collect constantly.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var (
		startedCount, failureCount atomic.Uint64
		mutex                      sync.Mutex
		total                      coverage
		workers                    sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count && failureCount.Load() < maxReportedFailures; offset = startedCount.Add(1) - 1 {
				seed := *firstSeed + offset
				w := runSeed(seed)
				if w.err != nil {
					failureCount.Add(1)
					t.Errorf("seed %d (%s): %v", seed, getFaultModel(seed), w.err)
				}
				mutex.Lock()
				total.addRun(w)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%+v", total)
	if !t.Failed() && count >= 100 && min(total.receipts, total.lateReceipts, total.rounds, total.viewChanges, total.accusations, total.forks, total.lostDisks, total.marginChecks) == 0 {
		t.Errorf("a count in the coverage of the seeds is 0: %+v", total)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(len(faultModels)) {
		first, second := runSeed(seed), runSeed(seed)
		if first.checksum != second.checksum || first.now != second.now {
			t.Errorf("seed %d: checksum %08x at %v, then %08x at %v", seed, first.checksum, first.now, second.checksum, second.now)
		}
	}
}
