package simulator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/protocol"
)

// startScenario returns a healthy network in which every operator has recovered.
// The test fails if the run violates an invariant.
func startScenario(t testing.TB, seed uint64, options ...func(*protocol.Network)) *world {
	w := newScenario(t, seed, options...)
	w.runFor(time.Second)
	return w
}

// newScenario is startScenario before the operators' first step.
func newScenario(t testing.TB, seed uint64, options ...func(*protocol.Network)) *world {
	return newRosterScenario(t, Majority, seed, options...)
}

func newRosterScenario(t testing.TB, roster Roster, seed uint64, options ...func(*protocol.Network)) *world {
	w := newRosterWorld(roster, seed)
	for _, applyOption := range options {
		applyOption(w.network)
	}
	t.Cleanup(func() {
		if w.err != nil {
			t.Errorf("seed %d: %v", seed, w.err)
		}
	})
	w.updateLinks(w.getAllOperators(), w.getAllOperators(), func(l *link) { l.delay = 30 * time.Millisecond })
	w.startNodes()
	return w
}

func (w *world) expectShufflers(round uint64, expected machine.OperatorSet) {
	shufflers := w.checker.getRound(round).shufflers
	w.expect(shufflers == expected, "round %d was shuffled by %09b, expected %09b", round, shufflers, expected)
}

func (w *world) expectPublicationWithin(operators machine.OperatorSet, round uint64, limit time.Duration) {
	w.waitForPublication(operators, round)
	latency := w.now - w.getCutoff(round)
	w.expect(latency <= limit, "round %d was published %v after cutoff, expected at most %v", round, latency, limit)
}

func TestHealthyRoundsUseOneViewAndNineShuffles(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.usesCodec = true
	for round := uint64(1); round <= 3; round++ {
		id := w.submitForReceipt(int(round))
		w.expectPublicationWithin(allOperators, round, 2*delta+1500*time.Millisecond)
		w.expectShufflers(round, allOperators)
		w.expect(w.checker.publishedIn[id] == round, "the submission is in round %d, expected %d", w.checker.publishedIn[id], round)
		w.expect(w.checker.getRound(round).lastView == 0, "round %d changed its view", round)
	}
}

func TestReleaseLatencyWithOperatorsDown(t *testing.T) {
	t.Parallel()
	// One step of the protocol takes a sync and a message.
	const linkDelay = 40 * time.Millisecond
	const step = linkDelay + maxJitter + maxSyncDuration
	for name, test := range map[string]struct {
		down     machine.OperatorSet
		expected time.Duration
	}{
		"none":        {0, 5 * step},
		"two":         {newSet(8, 9), 6 * step},
		"two leaders": {newSet(2, 3), 7 * step},
		"three":       {newSet(7, 8, 9), 2*releaseDelay + tickInterval + 6*step},
	} {
		w := startScenario(t, 1)
		w.updateLinks(allOperators, allOperators, func(l *link) { l.delay = linkDelay })
		w.submitForReceipt(1)
		w.applyToNodes(test.down, (*node).crash)
		w.waitUntil("the release", time.Minute, func() bool { return w.checker.getRound(1).releasers == allOperators&^test.down })
		latency := w.now - w.getCutoff(1)
		t.Logf("%s down: released everywhere %v after cutoff", name, latency)
		w.expect(latency <= tickInterval+test.expected, "%s down: released %v after cutoff, expected at most %v", name, latency, tickInterval+test.expected)
	}
}

func TestFourDeadLeadersCostNoViewTimeout(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.submitForReceipt(2)
	w.applyToNodes(firstLeaders, (*node).crash)
	w.expectPublicationWithin(allOperators&^firstLeaders, 1, 2*delta+2*releaseDelay+1500*time.Millisecond)
	w.expectShufflers(1, allOperators&^firstLeaders)
}

func TestRoundWaitsForFifthOperator(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	id := w.submitForReceipt(1)
	w.applyToNodes(newSet(1, 2, 3, 4, 5), (*node).crash)
	w.runFor(time.Minute)
	status := w.getNode(9).getStatus()
	w.expect(!status.HasQuorum && status.DecidedRound == 0, "status of four operators: %+v", status)
	w.getNode(1).start()
	w.waitForPublication(newSet(1, 6, 7, 8, 9), 6)
	w.expect(w.checker.publishedIn[id] == 1, "the submission is not in round 1")
}

func TestBacklogDrainsWithBoundedState(t *testing.T) {
	t.Parallel()
	const roundCount = agreement.TrackedRoundCount + 2*agreement.RetainedRoundCount
	w := startScenario(t, 1)
	w.submitForReceipt(1)
	w.applyToNodes(allOperators, (*node).crash)
	w.runUntil(w.getCutoff(roundCount), nil)
	late := newSet(9)
	w.applyToNodes(allOperators&^late, (*node).start)
	w.expectPublicationWithin(allOperators&^late, roundCount, time.Minute)
	w.applyToNodes(late, (*node).start)
	w.waitUntil("the late operator to catch up", 5*time.Second, func() bool {
		return w.getNode(9).getPublishedRound() >= roundCount && w.getNode(9).process.acceptsLabel(w.getOpenRound())
	})

	round := w.submitForReceipt(9).Label
	w.waitForPublication(allOperators, round)
	w.expectShufflers(round, allOperators)
	const maxRecordsPerRound = 20
	for _, n := range w.nodes {
		w.expect(len(n.disk.store) < maxRecordsPerRound*agreement.RetainedRoundCount, "operator %d stores %d records", n.index, len(n.disk.store))
	}
}

func TestPowerLossAtEachStepOfRound(t *testing.T) {
	t.Parallel()
	for name, victims := range map[string]machine.OperatorSet{"leader": newSet(2), "all": allOperators} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for stepCount, isPublished := 1, false; !isPublished; stepCount++ {
				w := startScenario(t, 1)
				w.runUntil(w.getCutoff(1)-100*time.Millisecond, nil)
				w.getNode(2).submit(w.newSubmissionID(1))
				leader := w.getNode(2).process
				for range stepCount {
					w.waitUntil("the end of a sync", time.Minute, func() bool { return !leader.isSyncing })
					w.waitUntil("a write", time.Minute, func() bool { return leader.isSyncing })
				}
				isPublished = w.getNode(2).getPublishedRound() > 0 || w.err != nil
				w.applyToNodes(victims, (*node).crash)
				w.applyToNodes(victims, (*node).start)
				w.runFor(time.Second)
				w.getNode(2).submit(w.newSubmissionID(1))
				w.waitForPublication(allOperators, 2)
			}
		})
	}
}

// A restarted operator can fetch its own share from a peer before it has verified the chain again.
func TestRestartDuringDecryption(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 5*maxJobDuration; delay += 4 * timeStep {
		w := startScenario(t, 1)
		w.submitForReceipt(1)
		w.applyToNodes(firstLeaders, (*node).crash)
		w.waitUntil("a share", time.Minute, func() bool { return !w.checker.getRound(1).decryptedRoot.IsZero() })
		w.runFor(delay)
		w.getNode(1).crash()
		w.getNode(1).start()
		w.waitForPublication(allOperators&^firstLeaders, 1)
	}
}

func TestCopiesAcrossCutoffWithSkewArePublishedOnce(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	for _, n := range w.nodes {
		n.clockOffset = time.Duration(n.index-quorum) * 400 * time.Millisecond
	}
	original := w.submitForReceipt(1)
	w.runUntil(w.getCutoff(1)-2*time.Second, nil)
	for step := range 50 {
		w.nodes[step%operatorCount].submit(original, w.newSubmissionID(1))
		w.runFor(100 * time.Millisecond)
	}
	w.waitForPublication(allOperators, 2)
	w.expect(len(w.checker.publishedIn) == 51, "%d submissions were published, expected 51", len(w.checker.publishedIn))
}

func TestClocksThatJumpAheadInTurnCloseNoRound(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	for _, n := range w.nodes {
		n.clockOffset = 24 * time.Hour
		w.runFor(800 * time.Millisecond)
		n.clockOffset = 0
	}
	w.expect(len(w.checker.signers) == 0, "%d statements were signed before the first cutoff", len(w.checker.signers))
	w.submitForReceipt(1)
	w.waitForPublication(allOperators, 1)
	w.expectShufflers(1, allOperators)
}

func TestClocksThatJumpBackReopenNoSealedLabel(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.runUntil(w.getCutoff(2)+delta, nil)
	w.applyToNodes(allOperators, func(n *node) { n.clockOffset = -roundDuration })
	w.getNode(1).submit(w.newSubmissionID(1))
	w.waitForPublication(allOperators, 2)
	w.expect(len(w.checker.receipts) == 0, "label 1 got a receipt after round 2 was sealed")
}

func TestPartialConnectivity(t *testing.T) {
	t.Parallel()
	others := allOperators &^ firstLeaders
	for name, injectFault := range map[string]func(*world){
		"four cannot send":    func(w *world) { w.blockLinks(firstLeaders, allOperators) },
		"four cannot receive": func(w *world) { w.blockLinks(allOperators, firstLeaders) },
		"four reach only one of the others": func(w *world) {
			w.blockLinks(firstLeaders, newSet(6, 7, 8, 9))
			w.blockLinks(newSet(6, 7, 8, 9), firstLeaders)
		},
		"four lose most messages": func(w *world) { w.degradeLinks(firstLeaders, 70, 0) },
		"four are slow": func(w *world) {
			w.applyToNodes(firstLeaders, func(n *node) { n.slowdown, n.extraSyncDelay = 1000, 10*delta })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startScenario(t, 1)
			w.submitForReceipt(2)
			injectFault(w)
			w.expectPublicationWithin(others, 1, 30*time.Second)
		})
	}
}

func TestThreeWaySplitDecidesNothingUntilHealed(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.submitForReceipt(1)
	w.runUntil(w.getCutoff(1)+delta/5, nil)
	repairFirst, repairSecond := w.partition(newSet(1, 2, 3)), w.partition(newSet(4, 5, 6))
	w.runFor(3 * roundDuration)
	for _, n := range w.nodes {
		status := n.getStatus()
		w.expect(!status.HasQuorum && status.DecidedRound == 0, "status of operator %d: %+v", n.index, status)
	}
	repairFirst()
	repairSecond()
	w.waitForPublication(allOperators, 4)
}

func (w *world) approveAmendment(approvers machine.OperatorSet, amendment protocol.Amendment) {
	for _, n := range w.listNodes(approvers) {
		n.process.scheduleStep(0, func() {
			if err := n.process.replica.ApproveAmendment(amendment); err != nil {
				w.failf("operator %d: %w", n.index, err)
			}
		})
	}
	w.runFor(delta)
}

func TestAmendmentNeedsFiveApprovalsAndReachesAbsentOperator(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.usesCodec = true
	amendment := protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: 10, MinRoundSize: 7}
	w.approveAmendment(newSet(1, 2, 3, 4), amendment)
	absent := w.getNode(1)
	absent.crash()
	w.waitForPublication(newSet(9), 1)
	w.approveAmendment(newSet(5), amendment)
	w.waitForPublication(newSet(9), 4)
	absent.wipeDisk()
	absent.start()
	w.waitForPublication(allOperators, 5)
	for _, n := range w.nodes {
		status := n.getStatus()
		sizes := fmt.Sprint(status.Configuration.Settings(4).MinRoundSize, status.Configuration.Settings(5).MinRoundSize)
		w.expect(sizes == "1 7", "operator %d: min_round_size at labels 4 and 5 is %s, expected 1 7", n.index, sizes)
		w.expect(len(status.PendingAmendments) == 0, "operator %d keeps an adopted amendment pending", n.index)
		err := n.process.replica.ApproveAmendment(amendment)
		w.expect(errors.Is(err, protocol.ErrAmendmentAdopted), "operator %d: error %v, expected ErrAmendmentAdopted", n.index, err)
	}
}

func TestFinalRoundHonoursLastReceiptsAndEndsNetwork(t *testing.T) {
	t.Parallel()
	const finalRound = 4
	w := startScenario(t, 1)
	w.approveAmendment(allOperators, protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: 1, FinalRound: finalRound})
	w.runUntil(w.getCutoff(finalRound)-100*time.Millisecond, nil)
	// Each honest operator acks its own batch just before cutoff, and the leader
	// proposes only one honest seal.
	w.coalition.members, w.coalition.leaderTactics = newSet(5, 6, 7, 8), []leaderTactic{proposeFewestBatches}
	for _, n := range w.listNodes(w.getHonest()) {
		w.coalition.submitPrivately(n, finalRound)
	}
	w.runUntil(w.getCutoff(finalRound)+time.Second, nil)
	w.getNode(1).submit(w.newSubmissionID(finalRound))
	w.getNode(1).submit(w.newSubmissionID(finalRound + 1))
	w.runUntil(w.getCutoff(finalRound+5), nil)

	w.expect(len(w.checker.receipts) == quorum, "%d receipts, expected the %d from before cutoff", len(w.checker.receipts), quorum)
	headers := w.checker.headers
	w.expect(len(headers) == finalRound+1 && headers[finalRound].InputCount == 0, "headers %+v, expected an empty round %d last", headers, finalRound+1)
}

// startReferenceScenario is startScenario for the reference cluster.
func startReferenceScenario(t testing.TB, seed uint64, options ...func(*protocol.Network)) *world {
	w := newReferenceWorld(seed, options...)
	t.Cleanup(func() {
		if w.err != nil {
			t.Errorf("seed %d: %v", seed, w.err)
		}
	})
	w.startNodes()
	w.runFor(time.Second)
	return w
}
