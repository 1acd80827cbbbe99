package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/protocol"
)

// secondKeyLabel is the first label of the second key, if the first attempt succeeds.
const secondKeyLabel = 1 + protocol.MinEpochRoundCount

func (w *world) expectReceiptPublished(entry int) {
	id := w.submitForReceipt(entry)
	w.waitForPublication(w.getHonest()&newSet(entry), id.Label)
	w.expect(w.checker.publishedIn[id] == id.Label, "label %d is in round %d", id.Label, w.checker.publishedIn[id])
}

func TestKeysRotateOnScheduleWithoutDelayingRounds(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setKeyEpochs)
	w.usesCodec = true
	for round := uint64(1); round <= 2*protocol.MinEpochRoundCount+2 && w.err == nil; round++ {
		w.submitForReceipt(int(round%operatorCount) + 1)
		w.expectPublicationWithin(allOperators, round, 2*delta+1500*time.Millisecond)
		w.expectShufflers(round, allOperators)
		w.checkErasure(allOperators)
		firstLabel := w.checker.headers[round-1].KeyFirstLabel
		w.expect(firstLabel == round-(round-1)%protocol.MinEpochRoundCount, "round %d has the key of label %d", round,
			firstLabel)
	}
}

func TestKeysRotateAfterAllClocksHaveJumpedAheadAndBack(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setKeyEpochs)
	w.filterMessage = func(message machine.Message) bool {
		return message.MessageKind() == (liveness.Heartbeat{}).MessageKind()
	}
	w.runFor(time.Second)
	w.applyToNodes(allOperators, func(n *node) { n.clockOffset = 24 * time.Hour })
	w.waitUntil("a closed round of the next day", time.Minute, func() bool { return w.getNode(1).getStatus().ClosedRound > 1000 })
	w.applyToNodes(allOperators, func(n *node) { n.clockOffset = 0 })
	w.waitUntil("a closed round of today", time.Minute, func() bool { return w.getNode(1).getStatus().ClosedRound < 1000 })
	w.filterMessage = nil
	w.waitForNextKey(protocol.KeyDelay + 2*rotation.AttemptRoundCount)
}

// newRelayFilter returns a filterLink under which victim gets its first share key of liar from liar itself.
func newRelayFilter(liar, victim int) func(sender, recipient int, message machine.Message) bool {
	var informedRound uint64
	return func(sender, recipient int, message machine.Message) bool {
		state, isState := message.(rotation.State)
		if isState && sender == victim && state.ShareKeys[liar-1] != nil {
			informedRound = state.ExpiryRound
		}
		return !isState || recipient != victim || sender == liar || state.ExpiryRound == informedRound
	}
}

func TestBlockedRotationKeepsKeyAndNamesOperator(t *testing.T) {
	t.Parallel()
	for tactic, expected := range map[rotationTactic]rotation.Reason{
		ignoreRotation: rotation.ReasonAbsent, signTwoShareKeys: rotation.ReasonInvalidMessage,
		dealInvalidShare: rotation.ReasonInvalidMessage, disputeValidShare: rotation.ReasonInvalidMessage,
	} {
		w := startScenario(t, 1, setKeyEpochs)
		w.coalition.members, w.coalition.rotationTactics = newSet(4), rotationTactics{tactic, 7}
		if tactic == signTwoShareKeys {
			w.filterLink = newRelayFilter(4, 7)
		}
		w.runUntil(w.getCutoff(secondKeyLabel+2), nil)
		w.expectReceiptPublished(1)
		w.expect(w.getNextKeyLabel() == 0 && w.checker.headers[secondKeyLabel].KeyID == w.network.ID,
			"tactic %d: a key is adopted", tactic)
		for _, n := range w.listNodes(w.getHonest()) {
			failure := n.getStatus().RotationFailure
			w.expect(failure != nil && failure.Reason == expected && failure.Blockers == newSet(4),
				"tactic %d: operator %d reports %+v, expected %s by operator 4", tactic, n.index, failure, expected)
		}
		w.checkErasure(w.getHonest())
		w.coalition.rotationTactic = followRotation
		w.waitForNextKey(2 * rotation.AttemptRoundCount)
		w.runFor(time.Second)
		w.expect(w.getNode(1).getStatus().RotationFailure == nil, "tactic %d: the failure outlasts the next key",
			tactic)
	}
}

func TestLiarsCannotMakeAnHonestOperatorBlock(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setKeyEpochs)
	w.coalition.members, w.coalition.rotationTactics = firstLeaders, rotationTactics{hideFromVictim, 7}
	w.expect(w.waitForNextKey(5) == secondKeyLabel, "the first attempt has failed")
}

func TestWithheldApprovalFindsSharesStored(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setKeyEpochs)
	w.coalition.members = newSet(4)
	var complete protocol.Amendment
	// Operator 4 adds its approval only in the last round that can adopt the key.
	w.filterLink = func(sender, recipient int, message machine.Message) bool {
		approvals, _ := message.(replica.Approvals)
		if len(approvals.Amendment.Approvals) == operatorCount-1 {
			complete = approvals.Amendment
			complete.Approvals = machinetest.SignAll(allOperators, complete.Statement())
		}
		return sender != 4 && recipient != 4 || !approvals.Amendment.IsKeyAmendment()
	}
	w.waitUntil("eight approvals", time.Minute, func() bool { return complete.IsKeyAmendment() })
	w.waitForPublication(w.getHonest(), complete.ExpiryRound-1)
	w.applyToNodes(w.getHonest(), (*node).crash)
	w.applyToNodes(w.getHonest(), (*node).start)
	w.runFor(time.Second)
	w.expect(w.getNextKeyLabel() == 0, "the key is adopted without the withheld approval")
	w.coalition.deliver(w.getNode(4), w.getHonest(), 0, replica.Approvals{Amendment: complete})
	firstLabel := w.waitForNextKey(2)
	w.expect(firstLabel == complete.ExpiryRound+protocol.KeyDelay, "label %d, expected that of the withheld key",
		firstLabel)
	w.runUntil(w.getCutoff(firstLabel-1)+time.Second, nil)
	w.expectReceiptPublished(1)
}

func TestOverdueRoundsUseTheirOwnKeyAndRoster(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setKeyEpochs)
	firstLabel := w.waitForNextKey(5)
	id := w.submitForReceipt(1)
	w.applyToNodes(allOperators, (*node).crash)
	w.runUntil(w.getCutoff(firstLabel+protocol.MinEpochRoundCount), nil)
	w.applyToNodes(allOperators, (*node).start)
	w.waitForPublication(allOperators, firstLabel+protocol.MinEpochRoundCount)
	w.expect(w.checker.publishedIn[id] == id.Label, "the submission is in round %d", w.checker.publishedIn[id])
	for _, header := range w.checker.headers {
		w.expect((header.KeyID == w.network.ID) == (header.Round < firstLabel), "round %d has key %s", header.Round,
			header.KeyID)
	}
	w.runFor(roundDuration)
	w.expectReceiptPublished(2)
	w.waitForNextKey(2 * rotation.AttemptRoundCount)
}

func TestPreviousKeyLabelIsNeitherCoverNorInput(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setKeyEpochs, func(network *protocol.Network) { network.MinRoundSize = 3 })
	w.runUntil(w.getCutoff(secondKeyLabel-1)-2*time.Second, nil)
	leftovers := w.newSubmissionIDs(secondKeyLabel-1, 2)
	w.getNode(1).submit(leftovers...)
	w.runFor(3 * time.Second)
	w.getNode(2).submit(w.newSubmissionIDs(secondKeyLabel-1, 3)...)
	w.getNode(3).submit(w.newSubmissionIDs(secondKeyLabel, 2)...)
	w.runFor(2500 * time.Millisecond) // Any other label would still be acked for 1.5 s.
	w.expect(len(w.checker.receipts) == 0, "%d receipts with two submissions under the new key",
		len(w.checker.receipts))
	w.getNode(3).submit(w.newSubmissionID(secondKeyLabel))
	w.waitForPublication(allOperators, secondKeyLabel+1)
	w.expect(
		len(w.checker.receipts) == 3 && len(w.checker.publishedIn) == 3 && w.checker.publishedIn[leftovers[0]] == 0,
		"%d receipts and %d outputs, expected the 3 under the new key", len(w.checker.receipts),
		len(w.checker.publishedIn))
}

// startSecondEpoch returns a network whose scheduled rotation is far away, after the first round of its second key.
func startSecondEpoch(t *testing.T) *world {
	w := startScenario(t, 1, setKeyEpochs)
	w.waitForNextKey(5)
	w.network.KeyEpochDuration = protocol.DefaultKeyEpochDuration
	w.waitForPublication(allOperators, secondKeyLabel)
	return w
}

func (w *world) replaceDisks(operators machine.OperatorSet) {
	w.applyToNodes(operators, (*node).crash)
	w.applyToNodes(operators, (*node).wipeDisk)
	w.applyToNodes(operators, (*node).start)
}

func TestLostShareTriggersRotation(t *testing.T) {
	t.Parallel()
	w, lost := startSecondEpoch(t), newSet(2, 3, 4, 5)
	w.replaceDisks(lost)
	firstLabel := w.waitForNextKey(2 * rotation.AttemptRoundCount)
	w.runUntil(w.getCutoff(w.getOpenRound())+time.Second, nil)
	w.expectReceiptPublished(2)
	for _, peer := range w.getNode(1).getStatus().Peers {
		w.expect(lost.Contains(peer.Operator) == (peer.Cause == liveness.CauseNoKeyShare && !peer.IsAvailable),
			"peer %+v", peer)
	}
	w.runUntil(w.getCutoff(firstLabel-1)+roundDuration/2, nil)
	w.expectReceiptPublished(2)
	w.expectShufflers(firstLabel, allOperators)
}

func TestAcceptedLossOfFiveSharesResumesUnderANewKey(t *testing.T) {
	t.Parallel()
	w, lost := startSecondEpoch(t), newSet(1, 2, 3, 4, 5)
	id := w.submitForReceipt(6)
	acceptLoss := func(operators machine.OperatorSet) {
		w.applyToNodes(operators, (*node).crash)
		w.applyToNodes(operators, func(n *node) { n.host.IsLossAccepted = true })
		w.applyToNodes(operators, (*node).start)
	}
	w.checker.rolledBack = lost
	w.applyToNodes(lost, func(n *node) { clear(n.disk.shares) })
	w.applyToNodes(lost, (*node).crash)
	w.applyToNodes(lost, (*node).start)
	// The consent of operator 5 ends before the others give theirs.
	acceptLoss(newSet(5))
	w.runFor(roundDuration)
	w.getNode(5).crash()
	w.getNode(5).host.IsLossAccepted = false
	w.getNode(5).start()
	w.runFor(roundDuration)
	acceptLoss(newSet(1, 2, 3, 4))
	w.runFor(publicationDeadline / 2)
	w.expect(len(w.checker.headers) < int(id.Label), "round %d is published with four shares and four consents",
		id.Label)

	w.checker.isKeyLossAllowed = true
	acceptLoss(newSet(5))
	w.waitForPublication(allOperators, id.Label+1)
	w.expect(w.checker.publishedIn[id] == 0 && w.checker.headers[id.Label].IsKeyLost, "the submission has not expired")
	firstLabel := w.waitForNextKey(4 * rotation.AttemptRoundCount)
	w.waitForPublication(allOperators, firstLabel-1)
	w.runFor(2 * time.Second)
	w.expectReceiptPublished(1)
	w.expectShufflers(firstLabel, allOperators)
}

func TestMarkerStartsRotationInAnExistingNetwork(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, func(network *protocol.Network) { network.ID = protocol.Hash{1} })
	w.waitForPublication(allOperators, 8)
	w.expect(w.checker.headers[7].HeaderKeys == protocol.HeaderKeys{}, "the header has keys without the marker")
	for _, n := range w.listNodes(firstLeaders | newSet(1)) {
		n.process.scheduleStep(0, func() {
			w.expect(n.process.replica.ApproveAmendment(protocol.KeyEpochMarker.Amendment()) == nil,
				"the marker is refused")
		})
	}
	firstLabel := w.waitForNextKey(3 * rotation.AttemptRoundCount)
	w.runUntil(w.getCutoff(firstLabel-1)+time.Second, nil)
	w.expectReceiptPublished(1)
}

// The disks fail at any step of a round, also after some operators have signed its header.
func TestFiveLostDisksResumeUnderANewKey(t *testing.T) {
	t.Parallel()
	for _, eventName := range []string{"sealed", "decided", "gate_opened", "header_signed", "header_certified"} {
		w, lost := startSecondEpoch(t), newSet(1, 2, 3, 4, 5)
		w.checker.isKeyLossAllowed, w.checker.isSecondHeaderAllowed = true, true
		id, hasHappened := w.submitForReceipt(6), false
		w.observeEvent = func(n *node, event machine.Event) {
			hasHappened = hasHappened || n.index == 6 && event.Round == id.Label && event.Name == eventName
		}
		w.waitUntil(eventName, time.Minute, func() bool { return hasHappened })
		// Five lost disks can sign for another value, so only the headers are checked.
		w.checker.isForkAllowed = true
		w.applyToNodes(lost, func(n *node) { n.host.IsLossAccepted = true })
		w.replaceDisks(lost)
		last := func() protocol.Header { return w.getNode(6).disk.headers[w.getNode(6).getPublishedRound()-1].Header }
		w.waitUntil("a third key after "+eventName, 10*time.Minute,
			func() bool { return last().KeyFirstLabel > secondKeyLabel })
		w.runUntil(w.getCutoff(w.getOpenRound())+time.Second, nil)
		round := w.submitForReceipt(1).Label
		w.waitForPublication(allOperators, round)
		w.expectShufflers(round, allOperators)
		for _, n := range w.nodes {
			w.expect(
				w.err != nil || n.disk.headers[round-1].HeaderHash == w.getNode(6).disk.headers[round-1].HeaderHash,
				"%s: operator %d has another header", eventName, n.index)
		}
	}
}

// 7 of 9 tolerates four malicious operators, although three missing shares lose a key.
func TestLiarsCannotGiveUpAKeyOfASupermajority(t *testing.T) {
	t.Parallel()
	w, liars := newRosterScenario(t, Roster{operatorCount, 7}, 1, setKeyEpochs), newSet(6, 7, 8, 9)
	w.coalition.members = liars
	w.runFor(time.Second)
	id := w.submitForReceipt(1)
	claim := rotation.Shortage{LostShares: []protocol.Hash{w.network.ID}}
	for _, liar := range w.listNodes(liars) {
		w.coalition.deliver(liar, allOperators&^newSet(liar.index), 0, claim)
	}
	w.waitForPublication(w.getHonest(), id.Label)
	w.expect(w.checker.publishedIn[id] == id.Label, "the submission is in round %d", w.checker.publishedIn[id])
}

func TestSupermajorityResumesOnceAQuorumAcceptsTheLossOfItsKey(t *testing.T) {
	t.Parallel()
	w, lost := newRosterScenario(t, Roster{operatorCount, 7}, 1, setKeyEpochs), newSet(1, 2, 3)
	w.waitForNextKey(5)
	w.network.KeyEpochDuration = protocol.DefaultKeyEpochDuration
	w.waitForPublication(allOperators, secondKeyLabel)
	id, consenting := w.submitForReceipt(6), lost|newSet(4, 5, 6, 7)
	w.checker.rolledBack, w.checker.isKeyLossAllowed = lost, true
	w.applyToNodes(consenting, (*node).crash)
	w.applyToNodes(lost, func(n *node) { clear(n.disk.shares) })
	w.applyToNodes(consenting, func(n *node) { n.host.IsLossAccepted = true })
	w.applyToNodes(consenting, (*node).start)
	w.waitForPublication(allOperators, id.Label+1)
	w.expect(w.checker.publishedIn[id] == 0 && w.checker.headers[id.Label].IsKeyLost, "the submission has not expired")
	w.waitForPublication(allOperators, w.waitForNextKey(4*rotation.AttemptRoundCount)-1)
	w.runFor(2 * time.Second)
	w.expectReceiptPublished(1)
}
