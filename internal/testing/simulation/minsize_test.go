package simulation

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/protocol"
)

const testMinRoundSize = 5

// drawMinRoundSize draws minimums around the size of a label. Some networks are from
// release 0.1.0, and adopt the upgrade amendment during the run.
func (w *world) drawMinRoundSize() {
	w.network.MinRoundSize = drawItem(w, 1, 1, 2, 3, 8)
	if w.drawBool(20) {
		w.network.CeremonyID = protocol.Hash{}
	}
}

// isBelowMinimum reports whether decrypting ids would expose a submission whose label enforces the minimum.
func (c *checker) isBelowMinimum(n *node, round uint64, ids []protocol.SubmissionID) bool {
	getSettings := n.getStatus().Configuration.Settings
	return len(ids) < min(getSettings(round-1).MinRoundSize, getSettings(round).MinRoundSize) &&
		slices.ContainsFunc(ids, func(id protocol.SubmissionID) bool { return getSettings(id.Label).IsMinSizeEnforced })
}

func setMinRoundSize(network *protocol.Network) { network.MinRoundSize = testMinRoundSize }

func (w *world) newSubmissionIDs(label uint64, count int) (ids []protocol.SubmissionID) {
	for range count {
		ids = append(ids, w.newSubmissionID(label))
	}
	return ids
}

// submitAt sends count new submissions of label to operator 1, at offset from the label's cutoff.
func (w *world) submitAt(label uint64, offset time.Duration, count int) {
	w.runUntil(w.getCutoff(label)+offset, nil)
	w.getNode(1).submit(w.newSubmissionIDs(label, count)...)
}

func (w *world) expectInputCounts(operators machine.OperatorSet, expected ...int) {
	w.waitForPublication(operators, uint64(len(expected)))
	var counts []int
	for _, header := range w.checker.headers[:min(len(expected), len(w.checker.headers))] {
		counts = append(counts, header.InputCount)
	}
	w.expect(slices.Equal(counts, expected), "the rounds have %v inputs, expected %v", counts, expected)
}

func (w *world) expectReceiptCount(expected int) {
	w.expect(len(w.checker.receipts) == expected, "%d receipts, expected %d", len(w.checker.receipts), expected)
}

func TestReserveHidesLateSubmissions(t *testing.T) {
	w := startScenario(t, 1, setMinRoundSize)
	w.submitAt(1, -time.Second, 20)
	w.submitAt(1, 2*time.Second, 2)
	w.expectInputCounts(allOperators, 20-testMinRoundSize, testMinRoundSize+2, 0)
	w.expectReceiptCount(22)
}

func TestSmallLabelHasNoReceiptsAndExpiresOrJoinsNeighbour(t *testing.T) {
	w := startScenario(t, 1, setMinRoundSize)
	w.submitAt(1, -time.Second, 1)
	w.submitAt(2, -time.Second, testMinRoundSize-1)
	w.submitAt(3, -time.Second, testMinRoundSize+1)
	w.expectInputCounts(allOperators, 0, 0, testMinRoundSize, testMinRoundSize)
	w.expectReceiptCount(testMinRoundSize + 1)
}

// The four that return lack the previous decision and its batches, and each is needed for the quorum.
func TestOperatorsThatCaughtUpByHeadersPublishReserve(t *testing.T) {
	w := startScenario(t, 1, setMinRoundSize)
	w.usesCodec = true
	returning := newSet(6, 7, 8, 9)
	w.applyToNodes(returning, (*node).crash)
	w.submitAt(1, -time.Second, 20)
	w.waitForPublication(allOperators&^returning, 1)
	w.applyToNodes(newSet(2, 3, 4, 5), (*node).crash)
	w.expect(len(w.checker.headers) == 1, "%d rounds are published before the return, expected 1", len(w.checker.headers))
	w.applyToNodes(returning, (*node).start)
	w.expectInputCounts(returning|newSet(1), 20-testMinRoundSize, testMinRoundSize)
}

// One honest operator acks each label just before its window closes, and malicious leaders omit what they can.
func TestSingleHonestAckIsHonouredAtMinimum(t *testing.T) {
	const finalRound = 4
	for seed := range uint64(9) {
		w := startScenario(t, seed, setMinRoundSize)
		w.approveAmendment(allOperators, protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: 1, FinalRound: finalRound})
		w.coalition.members, w.coalition.leaderTactics = firstLeaders, []leaderTactic{proposeFewestBatches}
		for _, label := range []uint64{1, finalRound} {
			w.runUntil(min(w.getCutoff(label)+roundDuration/2, w.getCutoff(finalRound))-100*time.Millisecond, nil)
			source := w.coalition.drawMember()
			sent := w.appendBatch(intake.NewLane(label, source.index, seed), source.index, w.newSubmissionIDs(label, testMinRoundSize))
			source.process.sendBatch(drawItem(w, w.listNodes(w.getHonest())...), sent)
		}
		w.expectInputCounts(w.getHonest(), 0, testMinRoundSize, 0, testMinRoundSize, 0)
		w.expectReceiptCount(2 * testMinRoundSize)
	}
}

func TestUpgradeStartsThreeLabelsAfterAdoption(t *testing.T) {
	w := startScenario(t, 1, setMinRoundSize, func(network *protocol.Network) { network.CeremonyID = protocol.Hash{} })
	w.coalition.members, w.coalition.leaderTactics = firstLeaders, []leaderTactic{proposeFewestBatches}
	w.submitAt(3, -time.Second, 1)
	w.submitAt(4, -time.Second, 1)
	w.expectInputCounts(w.getHonest(), 0, 0, 0, 1, 0)
	w.expectReceiptCount(1)
	status := w.getNode(1).getStatus()
	amendments := status.Configuration.Amendments(protocol.MaxRound)
	w.expect(len(amendments) == 1 && amendments[0].Round == 1 && amendments[0].Amendment.Marker() == protocol.MinSizeMarker && len(status.PendingAmendments) == 0,
		"adopted %+v and pending %+v, expected the upgrade in round 1", amendments, status.PendingAmendments)
}
