package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/knownbug"
	"petrel.example/petrel/protocol"
)

// Each of these tests breaks one assumption of the fault model, and asserts the promise regardless.

func TestIsolatedOperatorAmongLiarsDecryptsNoSecondInputSet(t *testing.T) {
	t.Parallel()
	w, first, second := startScenario(t, 1, setLongBatchTimeout), newSet(9), newSet(1, 6, 7, 8)
	w.offerTwoValues(first, second)
	w.checker.isSecondHeaderAllowed = true
	w.blockLinks(first, second)
	w.blockLinks(second, first)
	w.runUntil(w.getCutoff(1)+publicationDeadline, nil)
	knownbug.ExpectFailure(t, "fork-decrypts-two-sets", "second input set", w.takeViolation())
}

// runAbsentSigner crashes the first honest signer of a receipt, until lastMissedRound is published.
// If isCutOff is set, that signer reaches only the liars while it has the batch.
func runAbsentSigner(t *testing.T, lastMissedRound uint64, isCutOff bool) *world {
	w := startScenario(t, 1)
	w.runUntil(w.getCutoff(1)-4*delta, nil)
	w.coalition.members = firstLeaders
	if isCutOff {
		w.filterLink = func(sender, recipient int, _ machine.Message) bool {
			return sender != 9 || firstLeaders.Contains(recipient) || w.now > w.getCutoff(1)
		}
	}
	w.filterBatch = func(sender, recipient int, _ *batch) bool { return sender != 9 || !firstLeaders.Contains(recipient) }
	source := w.coalition.drawMember().index
	private := w.appendBatch(intake.NewLane(1, source, 1), source, w.newSubmissionIDs(1, 1))
	w.getNode(9).process.scheduleResult(0, private.newResult(source))
	for liar := range firstLeaders.All() {
		w.coalition.deliver(w.getNode(liar), newSet(9), 0, intake.HeldTips{Tips: []roundrecord.Tip{roundrecord.NewTip(private.Header)}})
	}
	w.waitUntil("an ack", 2*delta, func() bool { return private.hasReceipts })
	w.getNode(9).crash()
	if isCutOff {
		clear(w.checker.isOnTime) // Either round honours the receipt.
	}
	w.waitForPublication(newSet(1), lastMissedRound)
	w.getNode(9).start()
	w.waitForPublication(newSet(1), 2)
	return w
}

func TestReceiptIsHonouredIfOnlyHonestSignerMissesOneClose(t *testing.T) { runAbsentSigner(t, 1, true) }

func TestReceiptIsHonouredIfOnlyHonestSignerMissesBothCloses(t *testing.T) {
	t.Parallel()
	runAbsentSigner(t, 2, false)
}

func TestReceiptIsHonouredIfOnlyHonestSignerIsCutOffAndMissesBothCloses(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "receipt-with-one-honest-ack", "P1: ", runAbsentSigner(t, 2, true).takeViolation())
}

func TestLiarsCannotEnlargeRoundBeyondTwiceMaximum(t *testing.T) {
	t.Parallel()
	const maxRoundSize = 100
	w := startScenario(t, 1, func(network *protocol.Network) { network.MaxRoundSize = maxRoundSize })
	w.coalition.members = firstLeaders
	for source := range firstLeaders.All() {
		w.applyToNodes(w.getHonest(), func(n *node) {
			lane := intake.NewLane(1, source, uint64(n.index))
			n.process.scheduleResult(0, w.appendBatch(lane, source, w.newSubmissionIDs(1, maxRoundSize)).newResult(source))
		})
	}
	w.waitForPublication(w.getHonest(), 1)
	// Each honest operator acks one quota of each liar.
	if count, bound := len(w.checker.publishedIn), firstLeaders.Len()*w.getHonest().Len()*maxRoundSize; count > bound {
		t.Errorf("label 1 has %d inputs, expected at most %d", count, bound)
	}
	w.expect(len(w.checker.publishedIn) <= 2*maxRoundSize, "label 1 has %d inputs, expected at most twice max_round_size", len(w.checker.publishedIn))
	knownbug.ExpectFailure(t, "round-too-large", "max_round_size", w.takeViolation())
}

func TestWrongClockAtStartClosesNoRoundEarly(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.coalition.members, w.timely = firstLeaders, allOperators&^firstLeaders
	w.stepClock(w.getNode(9), time.Hour, roundDuration, newSet(9))
	w.getNode(9).restartProcess()
	w.runFor(roundDuration / 2)
	knownbug.ExpectFailure(t, "wrong-clock-at-start", "before its cutoff", w.takeViolation())
}
