package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/protocol"
)

func startSupermajorityScenario(t *testing.T, options ...func(*protocol.Network)) *world {
	w := newRosterScenario(t, Supermajority, 1, options...)
	w.runFor(time.Second)
	return w
}

// offerTwoValuesWithCloses is offerTwoValues for a side that is too small to close a round with the liars alone.
// They relay the closes of the other side, so that it seals and votes.
func (w *world) offerTwoValuesWithCloses(sides ...machine.OperatorSet) {
	w.offerTwoValues(sides...)
	w.checker.isForkAllowed = false
	observeSeals, relay := w.filterLink, w.getNode(2)
	w.filterLink = func(sender, recipient int, message machine.Message) bool {
		if sent, isClose := message.(agreement.Close); isClose && recipient == relay.index {
			relayed := agreement.Close{Round: sent.Round, Signatures: sent.Signatures}
			w.coalition.deliver(relay, w.getHonest(), 0, relayed)
		}
		return observeSeals(sender, recipient, message)
	}
}

// expectSplitVoteAndOneDecision requires that two operators voted differently in the first view of round 1.
func (w *world) expectSplitVoteAndOneDecision(first, second int) {
	slot := machine.GetSlot(newStatement(protocol.TypeVote, 1, 0, protocol.Hash{}))
	digests := w.checker.signedDigests
	votes := [2]protocol.Hash{digests[signerSlot{first, slot}], digests[signerSlot{second, slot}]}
	w.expect(!votes[0].IsZero() && !votes[1].IsZero() && votes[0] != votes[1],
		"votes %v, expected two different ones", votes)
	decisionCount := len(w.checker.getRound(1).decidedValues)
	w.expect(decisionCount == 1, "%d decisions, expected 1", decisionCount)
	w.checkOneInputSetReleased(1)
}

// This is TestIsolatedOperatorAmongLiarsDecryptsNoSecondInputSet with a supermajority quorum.
func TestIsolatedOperatorDecidesNothing(t *testing.T) {
	t.Parallel()
	const isolated = 9
	w := startSupermajorityScenario(t, setLongBatchTimeout)
	others := w.getAllOperators() &^ firstLeaders &^ newSet(isolated)
	w.offerTwoValuesWithCloses(newSet(isolated), others)
	repairOutbound, repairInbound := w.blockLinks(newSet(isolated), others), w.blockLinks(others, newSet(isolated))
	w.runUntil(w.getCutoff(1)+publicationDeadline, nil)
	w.expectSplitVoteAndOneDecision(isolated, 1)
	w.expect(w.getNode(isolated).getStatus().DecidedRound == 0, "the isolated operator has decided round 1")
	repairOutbound()
	repairInbound()
	w.waitForPublication(w.getHonest(), 1)
}

// This is TestRestartAfterSevenConfirmationsDecryptsNoSecondInputSet with a supermajority quorum.
func TestRestartAfterSupermajorityDecisionDecryptsNoSecondInputSet(t *testing.T) {
	t.Parallel()
	w := startSupermajorityScenario(t, setDefaultTimeouts)
	w.skipTo(w.getCutoff(1) - 2*w.network.ReleaseDelay)
	sides := [2]machine.OperatorSet{newSet(6, 7, 8, 10, 11), newSet(1, 9, 12, 13)}
	w.offerTwoValuesWithCloses(sides[0], sides[1])
	w.splitWithRestarts(sides, [2]time.Duration{8 * time.Second}, 8*time.Second, 9*time.Second)
	w.expectSplitVoteAndOneDecision(6, 1)
	w.expect(w.checker.getRound(1).releasers&sides[0] == sides[0], "the larger side has not released the round")
}

// Five honest operators and four liars ack a batch that nobody else gets, and four of the five crash.
// This is TestReceiptIsHonouredIfOnlyHonestSignerIsCutOffAndMissesBothCloses with a supermajority quorum.
func TestReceiptSurvivesFourLiarsAndFourCrashedSigners(t *testing.T) {
	t.Parallel()
	w, crashed := startSupermajorityScenario(t), newSet(10, 11, 12, 13)
	w.coalition.members = firstLeaders
	w.runUntil(w.getCutoff(1)-4*delta, nil)
	w.filterBatch = func(_, _ int, _ *batch) bool { return w.now > w.getCutoff(1)+4*delta }
	private := w.coalition.deliverBatch(w.getNode(9), w.newSubmissionIDs(1, 1))
	w.coalition.repeatBatch(crashed, private)
	w.waitUntil("five acks", delta/2, func() bool { return private.hasReceipts })
	w.applyToNodes(crashed, (*node).crash)
	w.waitForPublication(w.getHonest()&^crashed, 1)
	w.expect(w.checker.publishedIn[private.ids[0]] == 1, "the submission is not in round 1")
}

// Four honest operators ack with target 1 and a fifth with target 2. Each round omits the seals of its ackers.
func TestAcksWithMixedTargetsFormNoReceipt(t *testing.T) {
	t.Parallel()
	const lateAcker = 9
	w, earlyAckers := startSupermajorityScenario(t, setLongBatchTimeout, setMinRoundSize), newSet(10, 11, 12, 13)
	w.omitSeals(1, earlyAckers)
	w.getNode(1).submit(w.newSubmissionIDs(1, testMinRoundSize)...)
	w.runFor(time.Second)
	victim := w.appendBatch(intake.NewLane(1, 2, 1), 2, w.newSubmissionIDs(1, 1))
	cover := w.appendBatch(intake.NewLane(2, 2, 2), 2, w.newSubmissionIDs(2, testMinRoundSize))
	w.filterBatch = func(_, _ int, sent *batch) bool { return sent != cover && sent != victim }
	w.coalition.repeatBatch(earlyAckers, victim)
	w.waitForPublication(newSet(lateAcker), 1)
	w.applyToNodes(earlyAckers, (*node).crash)
	w.coalition.repeatBatch(newSet(lateAcker), cover)
	w.coalition.repeatBatch(newSet(lateAcker), victim)
	w.runFor(3 * time.Second)
	w.coalition.requestAcks(1)
	w.runFor(time.Second)
	w.expect(victim.ackers == [2]machine.OperatorSet{earlyAckers, newSet(lateAcker)} && !victim.hasReceipts,
		"ackers by slot %013b, expected four and one, which are no receipt", victim.ackers)
}

func TestFourCrashesAddNoReleaseWait(t *testing.T) {
	t.Parallel()
	for roster, hasWait := range map[Roster]bool{Majority: true, Supermajority: false} {
		w, crashed := newRosterScenario(t, roster, 1, setDefaultTimeouts), newSet(6, 7, 8, 9)
		w.skipTo(w.getCutoff(1) - 2*w.network.ReleaseDelay)
		w.applyToNodes(crashed, (*node).crash)
		w.runFor(w.network.ReleaseDelay)
		w.submitForReceipt(1)
		w.waitForPublication(w.getAllOperators()&^crashed, 1)
		latency := w.now - w.getCutoff(1)
		t.Logf("%+v: published %v after the cutoff", roster, latency)
		w.expect(hasWait && latency > 2*w.network.ReleaseDelay || !hasWait && latency < 2*w.network.MaxMessageDelay,
			"%+v: published %v after the cutoff, expected a release wait: %t", roster, latency, hasWait)
	}
}

// With a majority quorum, missing closing tips delay the seals by the batch timeout. A connected
// peer that sends nothing delays the seals and the commits by 2Δ each.
func TestLiarDelaysSupermajorityDecisionByDelta(t *testing.T) {
	t.Parallel()
	for name, liar := range map[string]strategy{
		"missing closing tips": {closingTactics: closingTactics{namesMissingBatchTo: 1<<maxOperatorCount - 1}},
		"only heartbeats":      {isSilent: true},
	} {
		w := startSupermajorityScenario(t, setLongBatchTimeout)
		w.coalition.members, w.coalition.strategy = newSet(9), liar
		latency := w.measureDecision(1, 1)
		t.Logf("%s: decided %v after the cutoff", name, latency)
		w.expect(delta <= latency && latency < 2*delta,
			"%s: decided after %v, expected %v to %v", name, latency, delta, 2*delta)
	}
}
