package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/knownbug"
	"petrel.example/petrel/protocol"
)

func (n *node) restartProcess() {
	n.crash()
	n.start()
}

// scheduleRestarts restarts n after each interval that getLifetime returns.
func (n *node) scheduleRestarts(getLifetime func() time.Duration) {
	n.schedule(getLifetime(), func() {
		n.restartProcess()
		n.scheduleRestarts(getLifetime)
	})
}

func TestAlternatingRestartsDoNotBlockRelease(t *testing.T) {
	t.Parallel()
	runAlternatingRestarts(t, 25*time.Second)
}

func TestRestartsWithinReleaseDelayDoNotBlockRelease(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, lifetime := range []time.Duration{10 * time.Second, 17 * time.Second} {
		knownbug.ExpectFailure(t, "alternating-restarts-block-release", "no progress", runAlternatingRestarts(t, lifetime).takeViolation())
	}
}

func runAlternatingRestarts(t *testing.T, lifetime time.Duration) *world {
	w := startScenario(t, 1, setDefaultTimeouts)
	w.submitForReceipt(1)
	w.skipTo(w.getCutoff(1) - 5*time.Second)
	w.applyToNodes(newSet(7, 8, 9), (*node).crash)
	for _, index := range []int{5, 6} {
		w.getNode(index).scheduleRestarts(func() time.Duration { return lifetime })
		w.runFor(lifetime / 2)
	}
	w.expectPublicationWithin(newSet(1, 2, 3, 4), 1, publicationDeadline)
	return w
}

// takeViolation returns and clears the run's violation.
func (w *world) takeViolation() (violation error) {
	violation, w.err = w.err, nil
	return violation
}

// offerTwoValues makes the first leaders malicious. They offer each of sides its own decision of round 1.
func (w *world) offerTwoValues(sides ...machine.OperatorSet) {
	w.coalition.members, w.checker.isForkAllowed = firstLeaders, true
	w.coalition.strategy = strategy{isSilent: true, assistsDecryption: true, closingTactics: closingTactics{completesClosesOf: w.getAllOperators()}}
	var seals []roundrecord.Seal
	var sealers machine.OperatorSet
	honestSealCount := w.network.Quorum() - firstLeaders.Len()
	w.filterLink = func(sender, _ int, message machine.Message) bool {
		if update, _ := message.(agreement.Update); len(update.Seals) > 0 && !sealers.Contains(sender) {
			seals = append(seals, update.Seals[0])
			sealers.Add(sender)
		}
		for index, side := range sides {
			if side&sealers != 0 && len(seals) >= honestSealCount {
				w.coalition.offerValue(side, seals[len(seals)-honestSealCount:], true)
				sides[index] = 0
			}
		}
		return true
	}
}

// checkOneInputSetReleased is stricter than the checker's test of shares, because the
// coalition completes no chain for an operator that has withdrawn after a restart.
func (w *world) checkOneInputSetReleased(round uint64) {
	roots := map[protocol.Hash]bool{}
	for releaser := range (w.checker.getRound(round).releasers & w.getHonest()).All() {
		roots[w.checker.signedDigests[signerSlot{releaser, machine.GetSlot(newStatement(protocol.TypeConfirmation, round, 0, protocol.Hash{}))}]] = true
	}
	w.expect(len(roots) <= 1, "P6: honest operators have released %d input sets of round %d", len(roots), round)
}

// The two sides are up to a release delay apart, by slow links or by cuts, and restart at
// intervals that mostly allow a resumed wait and no round trip.
func TestForkWithRestartsDecryptsNoSecondInputSet(t *testing.T) {
	t.Parallel()
	forkCount := 0
	for offset := range countSeeds(40) {
		w := startScenario(t, *firstSeed+offset, setLongBatchTimeout)
		w.skipTo(w.getCutoff(1) - 2*releaseDelay)
		first := w.drawOperators(allOperators&^firstLeaders, 1+w.random.IntN(2))
		second := allOperators &^ firstLeaders &^ first
		w.offerTwoValues(first, second)
		isSlow := w.drawBool(70)
		for _, ends := range [][]machine.OperatorSet{{first, second}, {second, first}} {
			if isSlow {
				delay := releaseDelay - delta/2 - w.drawDuration(releaseDelay/4)
				w.updateLinks(ends[0], ends[1], func(l *link) { l.delay = delay })
			}
			for start := time.Duration(0); !isSlow && start < 12*releaseDelay; start += releaseDelay {
				w.schedule(start, func() { w.schedule(releaseDelay-agreement.SummaryPeriod-delta/2, w.blockLinks(ends[0], ends[1])) })
			}
		}
		w.runFor(releaseDelay + w.drawDuration(releaseDelay))
		maxExtraLifetime := drawItem(w, 0, 0, releaseDelay)
		w.applyToNodes(drawItem(w, first, second, first|second, w.drawSubset(first|second)), func(n *node) {
			// A restart loses the messages in transit, so a shorter life would deliver none.
			n.scheduleRestarts(func() time.Duration { return releaseDelay + 7*delta + w.drawDuration(maxExtraLifetime) })
		})
		w.runUntil(w.getCutoff(1)+8*releaseDelay, nil)
		w.checkOneInputSetReleased(1)
		forkCount += len(w.checker.getRound(1).decidedValues) / 2
	}
	if t.Logf("%d forks", forkCount); forkCount == 0 {
		t.Error("no seed forked")
	}
}

func TestEquivocatingLeaderWithRestartsDecryptsNoSecondInputSet(t *testing.T) {
	t.Parallel()
	attack := strategy{leaderTactics: []leaderTactic{proposeTwoValues}, revealPercent: 100, assistsDecryption: true, isSilent: true}
	for offset := range countSeeds(16) {
		w := startAttack(t, *firstSeed+offset, attack, 4*delta, 4*delta)
		w.checker.isForkAllowed = true
		w.applyToNodes(w.drawSubset(w.getHonest()), func(n *node) {
			n.scheduleRestarts(func() time.Duration { return 6*delta + w.drawDuration(2*releaseDelay) })
		})
		w.runUntil(w.getCutoff(1)+8*releaseDelay, nil)
		w.checkOneInputSetReleased(1)
	}
}

// The second side is down until the first has decrypted. Each of its processes then hears the liars first.
func TestRestartingRegionAmongLiarsDecryptsNoSecondInputSet(t *testing.T) {
	t.Parallel()
	for offset := range countSeeds(8) {
		w, first, second := startScenario(t, *firstSeed+offset, setLongBatchTimeout), newSet(1, 9), newSet(6, 7, 8)
		w.skipTo(w.getCutoff(1) - releaseDelay)
		w.applyToNodes(second, (*node).crash)
		w.offerTwoValues(first, second)
		w.waitUntil("a share", publicationDeadline, func() bool { return !w.checker.getRound(1).decryptedRoot.IsZero() })
		for _, cutDuration := range []time.Duration{2*releaseDelay - delta, w.drawDuration(releaseDelay), w.drawDuration(releaseDelay), releaseDelay} {
			w.schedule(cutDuration, w.blockLinks(first, second))
			w.schedule(cutDuration, w.blockLinks(second, first))
			w.applyToNodes(second, (*node).restartProcess)
			w.runFor(cutDuration)
		}
		w.runFor(3 * releaseDelay)
		w.expect(len(w.checker.getRound(1).decidedValues) == 2, "the round has not forked")
		w.checkHalted(second)
		w.checkOneInputSetReleased(1)
	}
}

// No process lives for the wait of the release rule. The links between the two sides carry a message
// in one direction during a process's life, but no round trip. Some seeds also lose every decision and header.
// In odd seeds, no process lives for one message delay, which is still below the release delay.
func TestForkWithShortLivedProcessesDecryptsNoSecondInputSet(t *testing.T) {
	t.Parallel()
	forkCount := 0
	for offset := range countSeeds(8) {
		w := startScenario(t, *firstSeed+offset, setLongBatchTimeout)
		w.skipTo(w.getCutoff(1) - 2*releaseDelay)
		first := w.drawOperators(allOperators&^firstLeaders, 2)
		second := allOperators &^ firstLeaders &^ first
		w.offerTwoValues(first, second)
		lifetime := 8*delta + w.drawDuration(releaseDelay)
		delay := lifetime/2 + w.drawDuration(lifetime/2-3*delta)
		if offset%2 == 1 {
			lifetime, delay = releaseDelay-2*delta, releaseDelay-delta
		}
		w.updateLinks(first, second, func(l *link) { l.delay = delay })
		w.updateLinks(second, first, func(l *link) { l.delay = delay })
		losesDecisions := w.drawBool(50)
		w.filterMessage = func(message machine.Message) bool {
			switch message.(type) {
			case agreement.Decided, publish.Headers:
				return !losesDecisions
			}
			return true
		}
		w.runUntil(w.getCutoff(1)+delta, nil)
		w.applyToNodes(first|second, func(n *node) {
			n.schedule(w.drawDuration(delta), func() { n.scheduleRestarts(func() time.Duration { return lifetime + w.drawDuration(delta) }) })
		})
		w.runUntil(w.getCutoff(1)+publicationDeadline, nil)
		w.checkOneInputSetReleased(1)
		forkCount += len(w.checker.getRound(1).decidedValues) / 2
	}
	if t.Logf("%d forks", forkCount); forkCount == 0 {
		t.Error("no seed forked")
	}
}

// runForkWithRestarts forks round 1 with the default timeouts, by splitWithRestarts.
func runForkWithRestarts(t *testing.T, sides [2]machine.OperatorSet, firstRestarts [2]time.Duration, lifetime, linkDelay time.Duration) *world {
	w := startScenario(t, 1, setDefaultTimeouts)
	w.skipTo(w.getCutoff(1) - 2*w.network.ReleaseDelay)
	w.offerTwoValues(sides[0], sides[1])
	w.splitWithRestarts(sides, firstRestarts, lifetime, linkDelay)
	if w.err == nil && len(w.checker.getRound(1).decidedValues) != 2 {
		t.Fatal("the round has not forked")
	}
	return w
}

// splitWithRestarts runs round 1 between sides that are linkDelay apart. Side i restarts firstRestarts[i]
// after the cutoff and then after each lifetime, unless that offset is 0.
func (w *world) splitWithRestarts(sides [2]machine.OperatorSet, firstRestarts [2]time.Duration, lifetime, linkDelay time.Duration) {
	for index, side := range sides {
		w.updateLinks(side, sides[1-index], func(l *link) { l.delay = linkDelay })
		if firstRestarts[index] > 0 {
			w.schedule(w.getCutoff(1)+firstRestarts[index]-w.now, func() {
				w.applyToNodes(side, func(n *node) {
					n.restartProcess()
					n.scheduleRestarts(func() time.Duration { return lifetime })
				})
			})
		}
	}
	w.runUntil(w.getCutoff(1)+publicationDeadline, nil)
	w.checkOneInputSetReleased(1)
}

// Each process outlives a message delay, but two processes of different sides never do so together.
// A release wait that adds up over restarts fails this test.
func TestSidesThatRestartInTurnDecryptNoSecondInputSet(t *testing.T) {
	t.Parallel()
	runForkWithRestarts(t, [2]machine.OperatorSet{newSet(1, 9), newSet(6, 7, 8)}, [2]time.Duration{6500 * time.Millisecond, 14 * time.Second}, 15*time.Second, 9*time.Second)
}

func TestRestartAfterSevenConfirmationsDecryptsNoSecondInputSet(t *testing.T) {
	t.Parallel()
	w := runForkWithRestarts(t, [2]machine.OperatorSet{newSet(6, 7, 8), newSet(1, 9)}, [2]time.Duration{8 * time.Second}, 8*time.Second, 9*time.Second)
	knownbug.ExpectFailure(t, "fork-decrypts-two-sets", "input set", w.takeViolation())
}
