package simulator

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

const testMinRoundSize = 5

func setMinRoundSize(network *protocol.Network) { network.MinRoundSize = testMinRoundSize }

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
	t.Parallel()
	w := startScenario(t, 1, setMinRoundSize, setGenesisMarker(protocol.MinSizeMarker))
	w.submitAt(1, -time.Second, 20)
	w.submitAt(1, 2*time.Second, 2)
	w.expectInputCounts(allOperators, 20-testMinRoundSize, testMinRoundSize+2, 0)
	w.expectReceiptCount(22)
}

func TestSmallLabelHasNoReceiptsAndExpiresOrJoinsNeighbour(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setMinRoundSize)
	w.submitAt(1, -time.Second, 1)
	w.submitAt(2, -time.Second, testMinRoundSize-2)
	w.submitAt(3, -time.Second, 2)
	w.expectInputCounts(allOperators, 0, 0, testMinRoundSize, 0)
	w.expectReceiptCount(2)
}

// The four that return lack the previous decision and its batches, and each is needed for the quorum.
func TestOperatorsThatCaughtUpByHeadersPublishReserve(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setMinRoundSize, setGenesisMarker(protocol.MinSizeMarker))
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
	t.Parallel()
	const finalRound = 4
	for seed := range uint64(9) {
		w := startScenario(t, seed, setMinRoundSize)
		w.approveAmendment(allOperators, protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: 1, FinalRound: finalRound})
		w.coalition.members, w.coalition.leaderTactics = firstLeaders, []leaderTactic{proposeFewestBatches}
		for _, label := range []uint64{1, finalRound} {
			w.runUntil(min(w.getCutoff(label)+roundDuration/2, w.getCutoff(finalRound))-100*time.Millisecond, nil)
			w.coalition.deliverBatch(drawItem(w, w.listNodes(w.getHonest())...), w.newSubmissionIDs(label, testMinRoundSize))
		}
		w.expectInputCounts(w.getHonest(), 0, testMinRoundSize, 0, testMinRoundSize, 0)
		w.expectReceiptCount(2 * testMinRoundSize)
	}
}

func TestUpgradeStartsThreeLabelsAfterAdoption(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setMinRoundSize, setGenesisMarker(0))
	w.coalition.members, w.coalition.leaderTactics = firstLeaders, []leaderTactic{proposeFewestBatches}
	w.submitAt(3, -time.Second, 1)
	w.submitAt(4, -time.Second, 1)
	w.expectInputCounts(w.getHonest(), 0, 0, 0, 1, 0)
	w.expectReceiptCount(1)
	status := w.getNode(1).getStatus()
	amendments := status.Configuration.Amendments(protocol.MaxRound)
	w.expect(len(amendments) == 2 && amendments[1].Round == 1 && status.Configuration.Settings(4).IsOnTimeEnforced && len(status.PendingAmendments) == 0,
		"adopted %+v and pending %+v, expected both markers in round 1", amendments, status.PendingAmendments)
}

func TestLateSubmissionWaitsForCover(t *testing.T) {
	t.Parallel()
	for _, nextCount := range []int{0, testMinRoundSize - 2, testMinRoundSize - 1} {
		w := startScenario(t, 1, setMinRoundSize)
		w.submitAt(1, -time.Second, 20)
		w.submitAt(1, 2*time.Second, 1)
		w.runFor(time.Second)
		w.expectReceiptCount(20)
		for range nextCount {
			w.getNode(5).submit(w.newSubmissionID(2))
		}
		expected := 0
		if 1+nextCount == testMinRoundSize {
			expected = testMinRoundSize
		}
		w.expectInputCounts(allOperators, 20, expected, 0)
		w.expectReceiptCount(20 + expected)
	}
}

func TestLateCopiesGetReceiptsAndAreNoCover(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setMinRoundSize)
	ids := w.newSubmissionIDs(1, testMinRoundSize)
	w.getNode(1).submit(ids...)
	w.waitForPublication(allOperators, 1)
	w.getNode(2).submit(ids...)
	w.getNode(3).submit(append(w.newSubmissionIDs(1, 1), ids...)...)
	w.expectInputCounts(allOperators, testMinRoundSize, 0)
	w.expectReceiptCount(2 * testMinRoundSize)
}

// The checker fails the run if a list is below the minimum of one of its labels, or a receipt is lost.
func TestListReachesMinimumOfItsLabelAcrossChange(t *testing.T) {
	t.Parallel()
	const changedLabel, highMinimum = 1 + protocol.AmendmentDelay, 100
	for _, minimums := range [][2]int{{1, highMinimum}, {highMinimum, 1}} {
		// The counts are on time and late for the label before the change, and on time for the next.
		for _, counts := range [][3]int{{0, 0, 1}, {1, 0, 0}, {0, 1, 1}, {highMinimum, 1, 0}, {0, 1, highMinimum + 1}} {
			w := startScenario(t, 1, func(network *protocol.Network) { network.MinRoundSize = minimums[0] })
			w.approveAmendment(allOperators, protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: 1, MinRoundSize: minimums[1]})
			for index, count := range counts {
				if count > 0 {
					w.submitAt(changedLabel-1+uint64(index/2), time.Duration(index%2*2-1)*time.Second, count)
				}
			}
			w.waitForPublication(allOperators, changedLabel+1)
			w.expect(len(w.checker.receipts) >= highMinimum || slices.Max(counts[:]) < highMinimum, "minimums %v, counts %v: %d receipts", minimums, counts, len(w.checker.receipts))
		}
	}
}
