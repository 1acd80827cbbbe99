package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
)

func TestOverdueRoundsShareOneReleaseWait(t *testing.T) {
	t.Parallel()
	const roundCount = 144
	// Five operators recover for 30 s and wait 20 s. The empty rounds then publish one after another.
	const maxCatchUpTime = 80 * time.Second
	w := startScenario(t, 1, setDefaultTimeouts)
	id, returning := w.submitForReceipt(1), newSet(1, 3, 5, 7, 9)
	w.applyToNodes(allOperators, (*node).crash)
	w.runUntil(w.getCutoff(roundCount), nil)
	w.applyToNodes(returning, (*node).start)
	w.expectPublicationWithin(returning, roundCount, maxCatchUpTime)
	t.Logf("caught up after %v", w.now-w.getCutoff(roundCount))
	w.expect(w.checker.publishedIn[id] == 1, "the submission is in round %d, expected 1", w.checker.publishedIn[id])
	w.submitForReceipt(1)
}

func TestRestartWithManyUnpublishedDecisions(t *testing.T) {
	t.Parallel()
	const roundCount = 2 * agreement.TrackedRoundCount
	w, returning := startScenario(t, 1), newSet(1, 2, 3, 4, 5, 6)
	w.applyToNodes(allOperators, (*node).crash)
	w.runUntil(w.getCutoff(roundCount), nil)
	w.applyToNodes(returning, (*node).start)
	w.waitUntil("a late seal", time.Minute, func() bool { return w.checker.sealedRounds[1] > roundCount-10 })
	w.expect(len(w.checker.headers) == 0, "%d rounds are published before the restart", len(w.checker.headers))
	w.applyToNodes(returning, (*node).crash)
	w.applyToNodes(returning, (*node).start)
	w.waitForPublication(returning, roundCount)
}

// Two honest operators and the liars publish round 1 after the wait. The other three then
// return, hear only the liars, and get seven confirmations of another input set.
func TestRegionThatReturnsAmongLiarsDecryptsNoSecondInputSet(t *testing.T) {
	t.Parallel()
	first, second := newSet(1, 9), newSet(6, 7, 8)
	w := startScenario(t, 1, setLongBatchTimeout)
	w.applyToNodes(second, (*node).crash)
	w.coalition.members, w.checker.isForkAllowed = firstLeaders, true
	w.coalition.strategy = strategy{isSilent: true, assistsDecryption: true, closingTactics: closingTactics{completesClosesOf: allOperators}}
	groups := []machine.OperatorSet{first, second}
	w.filterLink = func(sender, _ int, message machine.Message) bool {
		if update, _ := message.(agreement.Update); len(update.Seals) > 0 && len(groups) > 0 && groups[0].Contains(sender) {
			w.coalition.offerValue(groups[0], update.Seals[:1], true)
			groups = groups[1:]
		}
		return true
	}
	w.waitUntil("a share", publicationDeadline, func() bool { return !w.checker.getRound(1).decryptedRoot.IsZero() })
	const cutDuration = 2*releaseDelay - delta
	w.schedule(cutDuration, w.blockLinks(first, second))
	w.schedule(cutDuration, w.blockLinks(second, first))
	w.applyToNodes(second, (*node).start)
	w.runFor(4 * releaseDelay)
	w.expect(len(w.checker.getRound(1).decidedValues) == 2, "the round has not forked")
	w.checkHalted(second)
}
