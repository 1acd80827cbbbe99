package simulator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"petrel.example/petrel/internal/testing/knownbug"
)

// boot starts a crashed node after a reboot of its machine.
func (n *node) boot() {
	n.host.BootID = fmt.Sprint(n.random.Uint64())
	binary.BigEndian.PutUint64(n.host.Secret[:], n.random.Uint64())
	n.start()
}

func startScenarioOnHosts(t *testing.T, seed uint64) *world {
	w := newScenario(t, seed)
	w.applyToNodes(allOperators, (*node).crash)
	w.applyToNodes(allOperators, (*node).boot)
	w.runFor(3 * time.Second)
	return w
}

// bootUndeclaredSnapshot has the victim publish round 1 with the informed operators, and meet only the uninformed
// ones with a snapshot. It is taken snapshotOffset after the uninformed operators have crashed.
func (w *world) bootUndeclaredSnapshot(snapshotOffset time.Duration) {
	victim := w.getNode(victimIndex)
	snapshot := victim.disk.clone()
	w.runFor(max(0, -snapshotOffset))
	w.applyToNodes(uninformed, (*node).crash)
	if snapshotOffset > 0 {
		w.runFor(snapshotOffset)
		snapshot = victim.disk.clone()
	}
	w.submitForReceipt(1)
	w.waitForPublication(informed, 1)
	w.applyToNodes(informed|newSet(victimIndex), (*node).crash)
	victim.replaceDisk(snapshot, false)
	w.applyToNodes(uninformed|newSet(victimIndex), (*node).boot)
	w.runFor(2 * time.Minute)
}

func TestBootedSnapshotWaitsForTheInformedOperators(t *testing.T) {
	t.Parallel()
	for _, snapshotOffset := range []time.Duration{-5 * time.Second, 10 * time.Second} {
		w := startScenarioOnHosts(t, 1)
		w.bootUndeclaredSnapshot(snapshotOffset)
		w.expect(w.getNode(victimIndex).getStatus().IsRecovering, "the victim has resumed with a snapshot of offset %v", snapshotOffset)
		w.applyToNodes(informed, (*node).boot)
		w.waitForPublication(allOperators, w.getOpenRound())
	}
}

// Each seed starts the outage in another phase of the checkpoint interval.
func TestOnlySnapshotsWithinSecondsOfAnOutagePass(t *testing.T) {
	t.Parallel()
	for _, snapshotOffset := range []time.Duration{-2500 * time.Millisecond, 3500 * time.Millisecond} {
		for seed := range countSeeds(8) {
			w := startScenarioOnHosts(t, seed)
			w.runFor(time.Duration(seed) * 250 * time.Millisecond)
			w.bootUndeclaredSnapshot(snapshotOffset)
			w.expect(w.getNode(victimIndex).getStatus().IsRecovering, "the victim has resumed with a snapshot of offset %v", snapshotOffset)
		}
	}
}

func TestSnapshotFromBeforeARecoveryIsExposed(t *testing.T) {
	t.Parallel()
	w := startScenarioOnHosts(t, 1)
	victim := w.getNode(victimIndex)
	snapshot := victim.disk.clone()
	victim.crash()
	victim.wipeDisk()
	victim.boot()
	w.waitUntilReady(victim)
	w.runFor(3 * time.Second)
	w.applyToNodes(allOperators, (*node).crash)
	w.expect(w.getOpenRound() == 1, "the peers have seen signatures of the victim")
	victim.replaceDisk(snapshot, false)
	w.applyToNodes(uninformed|newSet(victimIndex), (*node).boot)
	w.runFor(time.Minute)
	w.expect(victim.getStatus().IsDataLost, "the victim takes the snapshot for current")
	w.applyToNodes(informed, (*node).boot)
	w.waitForPublication(allOperators, w.getOpenRound())
}

// The other signers stop before they have stored any sign of the victim's ack.
func TestBootedSnapshotFetchesTheBatchesThatItHadAcked(t *testing.T) {
	t.Parallel()
	for seed := range countSeeds(5) {
		w := startScenarioOnHosts(t, seed)
		w.applyToNodes(uninformed, (*node).crash)
		w.runFor(10 * time.Second)
		victim := w.getNode(victimIndex)
		snapshot := victim.disk.clone()
		w.submitForReceipt(1)
		w.applyToNodes(informed|newSet(victimIndex), (*node).crash)
		victim.replaceDisk(snapshot, false)
		w.applyToNodes(uninformed|newSet(victimIndex), (*node).boot)
		w.runFor(2 * time.Minute)
		w.getNode(2).boot()
		w.waitForPublication(newSet(victimIndex), 2)
		w.expect(w.err != nil || victim.disk.headers[0].InputCount+victim.disk.headers[1].InputCount == 1, "the submission with a receipt has expired")
	}
}

func TestSnapshotFromTheMomentOfAnOutageForksNoRound(t *testing.T) {
	t.Parallel()
	w := startScenarioOnHosts(t, 1)
	w.checker.isForkAllowed, w.checker.isSecondHeaderAllowed = true, true
	w.bootUndeclaredSnapshot(0)
	var violation error
	if headers := w.getNode(victimIndex).disk.headers; len(headers) > 0 && headers[0].Header != w.getNode(1).disk.headers[0].Header {
		violation = errors.New("round 1 has two headers")
	}
	knownbug.ExpectFailure(t, "undeclared-snapshot", "two headers", violation)
}

func TestRebootsOfFourOperatorsDelayNoRoundAndShowNoLoss(t *testing.T) {
	t.Parallel()
	for seed := range countSeeds(20) {
		w := startScenarioOnHosts(t, seed)
		for range 4 {
			stopped := w.drawOperators(allOperators, 4)
			w.applyToNodes(stopped, (*node).crash)
			w.waitForPublication(allOperators&^stopped, w.getOpenRound())
			w.applyToNodes(stopped, (*node).boot)
			w.runFor(time.Second + w.drawDuration(3*time.Second))
		}
		w.applyToNodes(allOperators, (*node).crash)
		w.applyToNodes(allOperators, (*node).boot)
		w.waitForPublication(allOperators, w.getOpenRound())
		w.expect(w.checker.lossFinders == 0, "operators %09b found a loss", w.checker.lossFinders)
	}
}

func TestRebootedOperatorFormsAQuorumWithThePeersThatItHadLacked(t *testing.T) {
	t.Parallel()
	w := startScenarioOnHosts(t, 1)
	w.applyToNodes(uninformed, (*node).crash)
	w.waitForPublication(informed|newSet(victimIndex), 1)
	w.applyToNodes(informed|newSet(victimIndex), (*node).crash)
	w.applyToNodes(uninformed|newSet(victimIndex), (*node).boot)
	round := w.getOpenRound()
	w.runFor(roundDuration + publicationDeadline)
	var violation error
	if w.getNode(victimIndex).getPublishedRound() < round {
		violation = fmt.Errorf("round %d is not published although five operators run with intact disks", round)
	}
	w.getNode(victimIndex).crash()
	w.getNode(victimIndex).host.IsDataTrusted = true
	w.getNode(victimIndex).start()
	w.waitForPublication(uninformed|newSet(victimIndex), w.getOpenRound())
	knownbug.ExpectFailure(t, "reboot-blocks-bare-quorum", "is not published", violation)
}

// Four operators are down at all times: one crashes at the moment at which another is ready again.
func TestRebootsAtABareQuorumWaitForNoAbsentPeer(t *testing.T) {
	t.Parallel()
	const maxStartTime = 15 * time.Second
	for seed := range countSeeds(20) {
		w := startScenarioOnHosts(t, seed)
		stopped := w.drawOperators(allOperators, 4)
		w.applyToNodes(stopped, (*node).crash)
		for range 12 {
			booted, crashed := w.drawOperators(stopped, 1), w.drawOperators(allOperators&^stopped, 1)
			start := w.now
			w.applyToNodes(booted, (*node).boot)
			w.applyToNodes(booted, w.waitUntilReady)
			w.expect(w.now-start <= maxStartTime, "operators %09b were ready after %v, expected at most %v", booted, w.now-start, maxStartTime)
			w.applyToNodes(crashed, (*node).crash)
			if stopped = stopped&^booted | crashed; w.random.IntN(3) == 0 {
				w.waitForPublication(allOperators&^stopped, w.getOpenRound())
			}
		}
		w.waitForPublication(allOperators&^stopped, w.getOpenRound())
		w.expect(w.checker.lossFinders == 0, "operators %09b found a loss", w.checker.lossFinders)
	}
}

// loseDisks obtains a receipt from all operators, stops absentCount of them for good, and wipes so many that four are intact.
func (w *world) loseDisks(absentCount int) {
	w.waitForPublication(allOperators, 1)
	w.submitForReceipt(9)
	w.runFor(time.Second)
	for index := 1; index <= 5; index++ {
		n := w.getNode(index)
		if n.crash(); index > absentCount {
			n.wipeDisk()
			n.boot()
		}
	}
	w.runFor(publicationDeadline + roundDuration)
}

func TestAcceptedLossResumesTheNetwork(t *testing.T) {
	t.Parallel()
	for absentCount := range 4 {
		w := startScenarioOnHosts(t, 1)
		w.loseDisks(absentCount)
		victim := w.getNode(victimIndex)
		victim.crash()
		victim.host.IsLossAccepted = true
		victim.boot()
		w.waitForPublication(uninformed|newSet(4, victimIndex), w.getOpenRound())
		w.waitUntilReady(w.getNode(4))
		w.expect(w.err != nil || victim.disk.headers[1].InputCount == 1, "round 2 lacks the submission with a receipt")
	}
}

func TestRoundsStopAfterFiveLostDisks(t *testing.T) {
	t.Parallel()
	w := startScenarioOnHosts(t, 1)
	w.loseDisks(0)
	// This is the accepted limit of journal/bugs/five-lost-disks.md.
	published := w.getNode(9).getPublishedRound()
	w.expect(published < 2, "round %d is published, although no administrator has accepted the loss", published)
}
