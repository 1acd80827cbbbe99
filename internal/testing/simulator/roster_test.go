package simulator

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/protocol"
)

// startRosterScenario proposes a roster in which a newcomer replaces operator 1, and which it leads in index order.
func startRosterScenario(t *testing.T) (w, next *world, change *rosterChange) {
	t.Parallel()
	w = newRosterWorld(Majority, 1)
	setKeyEpochs(w.network)
	change = w.newRosterChange([]int{2, 3, 4, 5, 6, 7, 8, 9, 0}, quorum)
	for _, each := range []*world{w, change.next} {
		each.updateLinks(allOperators, allOperators, func(l *link) { l.delay = 30 * time.Millisecond })
	}
	t.Cleanup(func() {
		if w.err != nil {
			t.Error(w.err)
		}
	})
	w.startNodes()
	return w, change.next, change
}

func TestRostersNeverOverlap(t *testing.T) {
	w, next, change := startRosterScenario(t)
	change.propose(newSet(2, 3, 4, 5, 6))
	firstLabel := change.waitForAdoption(2)
	w.runUntil(w.getCutoff(firstLabel-2), nil)
	id := w.submitForReceipt(1)

	// The last round is decided, and cannot be certified while three more rounds close.
	w.filterMessage = func(message machine.Message) bool { return message.MessageKind() != "publish/endorsement" }
	for round := firstLabel; round < firstLabel+3; round++ {
		w.runUntil(w.getCutoff(round-1)+time.Second, nil)
		for _, n := range w.nodes {
			w.expect(!n.process.acceptsLabel(round), "operator %d of the previous roster takes label %d", n.index, round)
		}
	}
	w.expect(w.getNode(1).getStatus().DecidedRound == firstLabel-1 && change.configuration == nil,
		"round %d is decided, expected %d and no member of the next roster", w.getNode(1).getStatus().DecidedRound, firstLabel-1)

	w.filterMessage = nil
	next.waitForPublication(allOperators, firstLabel+2)
	next.expectReceiptPublished(9)
	change.checkBoundary()
	w.expect(w.checker.publishedIn[id] == firstLabel-1, "the last receipt is in round %d", w.checker.publishedIn[id])
	w.checkErasure(newSet(1))
	w.expect(len(w.getNode(1).disk.shares) == 0, "the operator that has left keeps a share")
}

// All operators are down from the adoption until more rounds of the next roster are overdue than an operator seals at once.
func TestOverdueRoundsUseTheirOwnRoster(t *testing.T) {
	w, next, change := startRosterScenario(t)
	change.propose(allOperators)
	firstLabel := change.waitForAdoption(2)
	id, lastRound := w.submitForReceipt(1), firstLabel+protocol.MinEpochRoundCount
	w.applyToNodes(allOperators, (*node).crash)
	w.runUntil(w.getCutoff(lastRound), nil)
	w.applyToNodes(allOperators, (*node).start)
	next.waitForPublication(allOperators, lastRound)
	w.expect(w.checker.publishedIn[id] == id.Label, "the submission is in round %d, expected %d", w.checker.publishedIn[id], id.Label)
	change.checkBoundary()
	w.runFor(roundDuration)
	next.expectReceiptPublished(9)
}

func TestLostStoreAfterRosterChangeAbstains(t *testing.T) {
	w, next, change := startRosterScenario(t)
	change.propose(allOperators)
	firstLabel := change.waitForAdoption(2)
	// This member has recovered in the previous roster, but nothing shows that its lost store had not gone further.
	recovered := w.getNode(2)
	recovered.crash()
	shares := recovered.disk.shares
	recovered.wipeDisk()
	recovered.disk.shares = shares
	recovered.start()
	w.waitUntil("a recovery", 5*roundDuration, recovered.isReady)
	next.waitForPublication(allOperators, firstLabel)
	w.expect(next.checker.lossFinders == newSet(1), "members %09b count their data as lost, expected the first", next.checker.lossFinders)

	// A store from before the approval is as good as none, whatever the shell finds.
	newcomer := next.getNode(9)
	newcomer.crash()
	newcomer.replaceDisk(newEmptyDisk(), false)
	repair := next.partition(newSet(9, 2, 3, 4, 5))
	newcomer.start()
	w.runFor(time.Minute)
	w.expect(newcomer.getStatus().IsDataLost && !newcomer.process.replica.IsRunning(), "the newcomer resumes with four peers")
	repair()
	w.waitUntil("an abstention", roundDuration, func() bool { return newcomer.getStatus().AbstainThroughRound > 0 })
	next.waitForPublication(allOperators, w.getOpenRound())
}

// The operator that leaves asks for a rotation whenever one is possible, and the first attempts lack the newcomer.
func TestLeavingOperatorCannotPutOffItsReplacement(t *testing.T) {
	w, _, change := startRosterScenario(t)
	w.coalition.members = newSet(1)
	var requestRotation func()
	requestRotation = func() {
		for expiryRound := w.getOpenRound(); expiryRound < w.getOpenRound()+rotation.AttemptRoundCount; expiryRound++ {
			parent := w.getNode(1).getStatus().Configuration.Keys().GetLatest().ID
			w.coalition.deliver(w.getNode(1), allOperators, 0, rotation.State{ExpiryRound: expiryRound, Parent: parent})
		}
		w.schedule(tickInterval, requestRotation)
	}
	w.schedule(roundDuration+3*time.Second, requestRotation)
	w.filterMessage = func(message machine.Message) bool { // No rotation precedes the proposal.
		_, isState := message.(rotation.State)
		return !isState || w.now > roundDuration+3*time.Second
	}
	change.members[8].isDown = true
	change.propose(newSet(2, 3, 4, 5, 6))
	w.runUntil(w.getCutoff(5), nil)
	failure := change.members[0].candidate.GetFailure()
	w.expect(failure != nil && failure.Reason == rotation.ReasonAbsent && failure.Blockers == newSet(9), "failure %+v, expected the newcomer", failure)
	change.members[8].isDown = false
	firstLabel := change.waitForAdoption(2)
	w.expect(firstLabel <= 9+protocol.KeyDelay, "the next roster starts at label %d, after another key", firstLabel)
}

// The first honest operator to return has no peer of its roster left.
func TestMembersThatMissTheEndOfTheirRosterJoinTheNext(t *testing.T) {
	w, next, change := startRosterScenario(t)
	change.propose(allOperators)
	firstLabel := change.waitForAdoption(2)
	absent := newSet(2, 3, 4, 5)
	w.applyToNodes(absent, (*node).crash)
	next.waitForPublication(newSet(5, 6, 7, 8, 9), firstLabel+1)
	w.applyToNodes(absent, (*node).start)
	next.waitForPublication(allOperators, w.getOpenRound())
	next.expectReceiptPublished(1)
	w.expect(next.checker.lossFinders == 0, "members %09b count their data as lost", next.checker.lossFinders)
	change.checkBoundary()
}

func TestMemberAnswersForItsPublishedRoundBeforeItHasTheLastHeaderOfItsRoster(t *testing.T) {
	w, next, change := startRosterScenario(t)
	change.propose(allOperators)
	firstLabel, behind := change.waitForAdoption(2), next.getNode(1)
	w.waitForPublication(newSet(2), firstLabel-4)
	repair := w.partition(newSet(2))
	next.waitForPublication(newSet(2), firstLabel-1)
	behind.catchUpDelay, w.filterMessage = time.Minute, func(message machine.Message) bool { return message.MessageKind() != "publish/headers" }
	repair()
	w.waitUntil("the start of the member", time.Minute, behind.isResponsive)
	publishedRound := behind.getPublishedRound()
	w.expect(publishedRound < firstLabel-2, "round %d is published, expected a gap before round %d", publishedRound, firstLabel-1)
	next.coalition.deliver(next.getNode(2), newSet(1), timeStep, publish.Status{Round: publishedRound - 1})
	w.runFor(time.Second)
	behind.catchUpDelay, w.filterMessage = 0, nil
	next.waitForPublication(allOperators, w.getOpenRound())
}

// The member is paused while its roster ends. Its honest peers then run in the next roster and send it no header,
// while four liars stay in the previous one and offer it other input sets.
func TestPausedMemberReleasesNoSecondInputSetOfItsEndedRoster(t *testing.T) {
	w, next, change := startRosterScenario(t)
	w.coalition.members = firstLeaders
	change.propose(allOperators)
	lastRound, victim := change.waitForAdoption(2)-1, w.getNode(9)
	round := lastRound
	for !firstLeaders.Contains(agreement.GetLeader(round, 0, operatorCount)) {
		round--
	}
	w.waitForPublication(allOperators, round-1)
	w.submitFullLabel(newSet(1))
	w.runFor(time.Second)
	victim.pause()
	for _, m := range change.members {
		m.isDown = m.host.isMalicious()
	}
	w.waitUntil("the next roster at the honest members", publicationDeadline, func() bool {
		return next.getNode(5).isResponsive() && next.getNode(6).isResponsive() && next.getNode(7).isResponsive()
	})
	w.getNode(1).crash() // A retired operator has no peers.
	w.runFor(roundDuration)

	w.checker.isForkAllowed = true
	w.coalition.rewritesHistoryFor, w.coalition.assistsDecryption = newSet(victim.index), true
	// Its connections have timed out.
	victim.process.backlog = slices.DeleteFunc(victim.process.backlog, func(e event) bool { return e.sender != nil })
	victim.resume()
	w.waitUntil("the next roster at the paused member", 2*maxRosterEndDelay, next.getNode(8).isResponsive)
	w.expect(!w.checker.getRound(round).releasers.Contains(victim.index), "the member has released round %d", round)
}
