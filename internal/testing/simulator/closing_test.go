package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/recovery"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// setLongBatchTimeout makes the batch timeout 10 s, which is far above every other wait.
func setLongBatchTimeout(network *protocol.Network) { network.RoundDuration = 40 * time.Second }

// setDefaultTimeouts selects the default Δ, release delay and batch timeout.
func setDefaultTimeouts(network *protocol.Network) {
	defaults := protocol.NewDefaultParameters()
	network.RoundDuration, network.MaxMessageDelay, network.ReleaseDelay = 4*defaults.BatchTimeout(), defaults.MaxMessageDelay, defaults.ReleaseDelay
}

// omitSeals makes the first four leaders of round malicious. They propose no seal of omitted.
func (w *world) omitSeals(round uint64, omitted machine.OperatorSet) {
	for view := range uint64(maxFaultCount) {
		w.coalition.members.Add(agreement.GetLeader(round, view, len(w.nodes)))
	}
	w.coalition.leaderTactics, w.coalition.omittedSealers = []leaderTactic{proposeFewestBatches}, omitted
}

// withholdBatch drops every transfer of withheld for duration.
func (w *world) withholdBatch(withheld *batch, duration time.Duration) {
	endTime := w.now + duration
	w.filterBatch = func(_, _ int, sent *batch) bool { return sent != withheld || w.now >= endTime }
}

func (w *world) expectRound(id protocol.SubmissionID, expected uint64) {
	w.waitForPublication(w.getHonest(), expected)
	w.expect(w.checker.publishedIn[id] == expected, "the submission is in round %d, expected %d", w.checker.publishedIn[id], expected)
}

func (w *world) measureDecision(operator int, round uint64) time.Duration {
	w.runUntil(w.getCutoff(round), nil)
	w.waitUntil("a decision", publicationDeadline, func() bool { return w.getNode(operator).getStatus().DecidedRound >= round })
	return w.now - w.getCutoff(round)
}

func TestReceiptWithOneHonestAckIsInItsOwnRound(t *testing.T) {
	t.Parallel()
	for _, transferTime := range []time.Duration{0, 6 * time.Second} {
		for _, isRestarted := range []bool{false, true} {
			w := startScenario(t, 1, setLongBatchTimeout, setMinRoundSize)
			w.submitAt(1, -2*time.Second, testMinRoundSize)
			w.omitSeals(1, newSet(9))
			w.runFor(time.Second)
			private := w.coalition.deliverBatch(w.getNode(9), w.newSubmissionIDs(1, 1))
			w.withholdBatch(private, time.Second+transferTime)
			if w.runFor(delta / 5); isRestarted {
				w.getNode(9).crash()
				w.getNode(9).start()
			}
			w.expect(private.hasReceipts, "operator 9 has not acked the batch")
			w.expectRound(private.ids[0], 1)
		}
	}
}

// Operator 9 never acks its own batch, which is the only cover of the batch that it does ack.
func TestCountedBatchIsInEveryHonestSeal(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setLongBatchTimeout, setMinRoundSize)
	w.runUntil(w.getCutoff(1)-delta, nil)
	w.omitSeals(1, newSet(9))
	w.filterBatch = func(_, _ int, sent *batch) bool {
		return sent.Header.Source != 9 || w.now > w.getCutoff(1)+4*time.Second
	}
	w.getNode(9).submit(w.newSubmissionIDs(1, testMinRoundSize-1)...)
	w.expectRound(w.coalition.deliverBatch(w.getNode(9), w.newSubmissionIDs(1, 1)).ids[0], 1)
}

// The clock of operator 1 is ahead, and the liars confirm it only to that operator. Its
// seal must not precede the last ack of operator 9, whether or not it gets the liars' closes.
func TestOperatorThatClosesEarlyDoesNotSealEarly(t *testing.T) {
	t.Parallel()
	for _, recipients := range []machine.OperatorSet{0, newSet(1)} {
		w := startScenario(t, 1, setLongBatchTimeout)
		w.getNode(1).crash()
		w.getNode(1).clockOffset = 3 * time.Second
		w.getNode(1).start()
		w.runFor(3 * time.Second)
		w.omitSeals(1, newSet(6, 7, 8, 9))
		w.coalition.steppedOperator, w.coalition.confirmsClockTo = 1, newSet(1)
		w.coalition.closingTactics = closingTactics{withholdsClosesFrom: allOperators, completesClosesOf: recipients}
		w.runUntil(w.getCutoff(1)-delta/5, nil)
		target := w.watchAckTarget(9)
		private := w.coalition.deliverBatch(w.getNode(9), w.newSubmissionIDs(1, 1))
		w.waitUntil("an ack", delta, func() bool { return *target != 0 })
		w.expectRound(private.ids[0], *target)
	}
}

// watchAckTarget returns a pointer to the target of the latest ack that signer has sent.
func (w *world) watchAckTarget(signer int) *uint64 {
	var target uint64
	w.filterLink = func(sender, _ int, message machine.Message) bool {
		if ack, isAck := message.(intake.Ack); isAck && sender == signer {
			target = ack.Target
		}
		return true
	}
	return &target
}

func TestOperatorGivesNoAckWhileItAbstains(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.applyToNodes(newSet(8, 9), (*node).crash)
	w.getNode(9).wipeDisk()
	w.getNode(9).start()
	w.waitUntil("the abstention", roundDuration/2, func() bool { return w.getNode(9).getStatus().AbstainThroughRound > 0 })
	target := w.watchAckTarget(9)
	w.submitForReceipt(1)
	w.runFor(2 * delta)
	w.expect(*target == 0, "operator 9 acked for round %d", *target)
}

// Operator 9 gets no message about round 1 but its decision.
func TestDecisionClosesRound(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.filterLink = func(_, recipient int, message machine.Message) bool {
		_, isDecided := message.(agreement.Decided)
		return recipient != 9 || isDecided
	}
	w.measureDecision(9, 1)
	w.blockLinks(allOperators, newSet(9))
	target := w.watchAckTarget(9)
	w.getNode(9).process.scheduleResult(0, w.appendBatch(intake.NewLane(1, 1, 1), 1, w.newSubmissionIDs(1, 1)).newResult(1))
	w.runFor(delta)
	w.expect(*target == 2, "operator 9 acked for round %d, expected 2", *target)
}

// The liars claim to hold a long lane that ends in a receipt, and answer no request for it.
// They also push every other batch of it, and may send duplicates, which suggest congestion.
func TestLiarsDoNotStallFetchBeyondBatchTimeout(t *testing.T) {
	t.Parallel()
	runStalledFetch(t, false)
	runStalledFetch(t, true)
}

func runStalledFetch(t *testing.T, sendsDuplicates bool) {
	w, victims := startScenario(t, 1, setLongBatchTimeout), newSet(1, 6, 7, 8)
	w.runUntil(w.getCutoff(1)-delta/5, nil)
	w.omitSeals(1, newSet(9))
	w.filterBatch = func(sender, recipient int, _ *batch) bool { return newSet(sender, recipient)&firstLeaders == 0 }
	deliverResult := func(recipients machine.OperatorSet, delay time.Duration, result machine.Result) {
		w.applyToNodes(recipients, func(n *node) { n.process.scheduleResult(delay, result) })
	}
	lane, copies := intake.NewLane(1, 2, 1), w.newSubmissionIDs(1, 512)
	for index := range w.network.MaxRoundSize / len(copies) {
		deliverResult(newSet(9)|victims*machine.OperatorSet(index%2), 0, w.appendBatch(lane, 2, copies).newResult(2))
		if sendsDuplicates {
			deliverResult(victims, time.Duration(index)*delta, intake.DuplicatesReceived{})
		}
	}
	last := w.appendBatch(lane, 2, w.newSubmissionIDs(1, 1))
	deliverResult(newSet(9), 0, last.newResult(2))
	w.applyToNodes(firstLeaders, func(member *node) {
		w.coalition.deliver(member, w.getHonest(), 0, intake.TipGossip{Tips: []roundrecord.Tip{roundrecord.NewTip(last.Header)}})
	})
	w.measureDecision(1, 1)
	w.runFor(delta)
	for root := range w.checker.getRound(1).inputValues {
		w.expect(len(w.inputSets[root]) == len(copies)+1, "the input set has %d IDs, expected %d", len(w.inputSets[root]), len(copies)+1)
	}
}

// Only operator 9 holds a batch that it has acked, and it fails as soon as it has sent its close.
func TestNoCrashOrCutCostsBatchTimeout(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*node){
		"crash":          (*node).crash,
		"pause":          (*node).pause,
		"cannot send":    func(n *node) { n.blockLinks(newSet(9), allOperators) },
		"cannot receive": func(n *node) { n.blockLinks(allOperators, newSet(9)) },
		"empty disk": func(n *node) {
			n.crash()
			n.wipeDisk()
			n.start()
		},
	} {
		w := startScenario(t, 1, setLongBatchTimeout)
		w.observeEvent = func(n *node, event machine.Event) {
			w.expect(event.Name != agreement.EventSealDelayed, "%s: operator %d names operator %d", name, n.index, event.Operator)
		}
		w.runUntil(w.getCutoff(1)-delta/5, nil)
		orphan := w.appendBatch(intake.NewLane(1, 8, 1), 8, w.newSubmissionIDs(1, 1))
		w.getNode(9).process.scheduleResult(0, orphan.newResult(8))
		w.withholdBatch(orphan, time.Hour)
		w.waitUntil("the close", time.Second, func() bool { return w.checker.closedRounds[9] == 1 })
		w.runFor(delta / 5)
		injectFault(w.getNode(9))
		latency := w.measureDecision(1, 1)
		w.expect(latency < 7*delta, "%s: decided %v after cutoff", name, latency)
	}
}

func TestQueueOfSlowEntryDelaysNoSeal(t *testing.T) {
	t.Parallel()
	for _, entry := range []int{agreement.GetLeader(1, 0, operatorCount), 9} {
		w := startScenario(t, 1, setMinRoundSize)
		w.submitAt(1, -2*time.Second, testMinRoundSize)
		w.runFor(time.Second)
		w.filterBatch = func(sender, _ int, _ *batch) bool { return sender != entry }
		w.getNode(entry).submit(w.newSubmissionID(1))
		latency := w.measureDecision(1, 1)
		w.expect(latency < 2*delta, "entry %d: decided %v after cutoff", entry, latency)
	}
}

func TestLiarsThatNameMissingBatchAreReportedAndMeetDeadline(t *testing.T) {
	t.Parallel()
	const maxReleaseTime = 120 * time.Second
	for tactic := range leaderTacticCount {
		w := startScenario(t, uint64(tactic), setDefaultTimeouts)
		w.submitForReceipt(1)
		w.skipTo(w.getCutoff(1) - 5*time.Second)
		w.coalition.members, w.timely = firstLeaders, allOperators&^firstLeaders
		w.coalition.strategy = strategy{leaderTactics: []leaderTactic{tactic}, isSilent: true}
		w.coalition.closingTactics = closingTactics{namesMissingBatchTo: allOperators, completesClosesOf: allOperators}
		var reported machine.OperatorSet
		w.observeEvent = func(n *node, event machine.Event) {
			if event.Name == agreement.EventSealDelayed && !n.isMalicious() {
				reported.Add(event.Operator)
			}
		}
		w.runUntil(w.getCutoff(1), nil)
		w.waitUntil("the release", maxReleaseTime, func() bool { return w.checker.getRound(1).releasers&w.timely == w.timely })
		t.Logf("tactic %d: released %v after cutoff", tactic, w.now-w.getCutoff(1))
		w.waitForPublication(w.timely, 1)
		w.expect(reported == firstLeaders, "operators %09b are reported, expected %09b", reported, firstLeaders)
	}
}

// skipTo stops all operators until shortly before deadline, which saves the events of an idle network.
func (w *world) skipTo(deadline time.Duration) {
	w.applyToNodes(w.getAllOperators(), (*node).crash)
	w.runUntil(deadline-time.Second, nil)
	w.startNodes()
	w.runUntil(deadline, nil)
}

// Operator 9 is recovering when it answers the queries of its restarted peers, and a liar has
// made it track round 2. The update that it sends on resuming is lost, long before that round opens.
func TestEarlierAbstentionDoesNotEndWaitForClosingTips(t *testing.T) {
	t.Parallel()
	w, peers := startScenario(t, 1, setLongBatchTimeout), newSet(1, 2, 7, 8)
	w.filterLink = func(_, recipient int, message machine.Message) bool {
		_, isReply := message.(recovery.Reply)
		return !isReply || recipient != 9
	}
	w.applyToNodes(peers|newSet(9), (*node).crash)
	w.applyToNodes(peers|newSet(9), (*node).start)
	w.coalition.deliver(w.getNode(3), newSet(9), 0, w.coalition.falsifyClosingTips(3, w.getNode(9), agreement.Close{Round: 2}))
	w.runFor(time.Second)
	w.filterLink = func(sender, _ int, message machine.Message) bool {
		_, isUpdate := message.(agreement.Update)
		return !isUpdate || sender != 9
	}
	w.runFor(time.Second)
	w.filterLink = nil

	w.runUntil(w.getCutoff(2)-delta, nil)
	w.omitSeals(2, newSet(9))
	w.updateLinks(newSet(9), peers, func(l *link) { l.delay = delta / 2 })
	private := w.coalition.deliverBatch(w.getNode(9), w.newSubmissionIDs(2, 1))
	w.withholdBatch(private, 3*time.Second)
	w.expectRound(private.ids[0], 2)
}

func TestLongestMaliciousViewsMeetDecisionBound(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setDefaultTimeouts)
	w.skipTo(w.getCutoff(1) - 5*time.Second)
	w.coalition.members, w.timely = firstLeaders, allOperators&^firstLeaders
	w.coalition.strategy = strategy{isSilent: true, closingTactics: closingTactics{namesMissingBatchTo: allOperators, completesClosesOf: allOperators}}
	w.observeEvent = func(n *node, event machine.Event) {
		if event.Name == "sealed" && !n.isMalicious() {
			w.coalition.leaderTactics = []leaderTactic{conflictBeforeCommit}
		}
	}
	w.filterLink = w.coalition.confirmViews
	latency := w.measureDecision(1, 1)
	t.Logf("decided %v after cutoff", latency)
	bound := min(replica.GetDecisionBound(w.network.Parameters, true, 0), 79*time.Second)
	w.expect(latency <= bound, "decided %v after cutoff, expected at most %v", latency, bound)
	w.expectPublicationWithin(w.timely, 1, publicationDeadline)
}
