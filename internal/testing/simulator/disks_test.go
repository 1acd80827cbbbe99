package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/intake"
)

// In these scenarios one operator, the victim, signs together with four informed
// operators, loses its disk, and then joins the four uninformed ones.
const victimIndex = 5

var informed, uninformed = newSet(1, 2, 3, 4), newSet(6, 7, 8, 9)

// decideWithoutUninformed has the victim and the informed operators publish round 1,
// and crashes the victim. It returns the victim's disk from before that round.
func (w *world) decideWithoutUninformed() (victim *node, snapshot disk) {
	victim = w.getNode(victimIndex)
	snapshot = victim.disk.clone()
	repair := w.partition(uninformed)
	w.submitForReceipt(1)
	w.waitForPublication(informed, 1)
	victim.crash()
	repair()
	return victim, snapshot
}

func TestDeclaredLossGivesNoSecondDecision(t *testing.T) {
	t.Parallel()
	for name, replaceDisk := range map[string]func(*node, disk){
		"wiped":              func(n *node, _ disk) { n.wipeDisk() },
		"copied or restored": func(n *node, snapshot disk) { n.replaceDisk(snapshot, true) },
	} {
		t.Run(name, func(t *testing.T) {
			w := startScenario(t, 1)
			victim, snapshot := w.decideWithoutUninformed()
			repair := w.partition(informed)
			replaceDisk(victim, snapshot)
			victim.start()
			w.runFor(time.Second)
			// The shell declares the loss only once.
			victim.crash()
			victim.start()
			w.runFor(2 * time.Minute)
			status := victim.getStatus()
			w.expect(status.IsRecovering && status.IsDataLost, "status with four peers: %+v", status)
			repair()
			w.waitForPublication(allOperators, 15)
		})
	}
}

func TestInformedPeerRevealsUndeclaredRollback(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	victim, snapshot := w.decideWithoutUninformed()
	// The only reachable witness has restarted, so it answers from its disk.
	w.applyToNodes(informed, (*node).crash)
	w.getNode(1).start()
	victim.replaceDisk(snapshot, false)
	victim.start()
	w.waitUntil("the victim to find the loss", time.Second, func() bool { return w.checker.lossFinders.Contains(victimIndex) })
	w.applyToNodes(newSet(2, 3, 4), (*node).start)
	w.waitForPublication(allOperators, 3)
}

func TestUndetectedRollbackEndsInEvidenceAndHalt(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	w.checker.isForkAllowed, w.checker.isSecondHeaderAllowed = true, true
	victim, snapshot := w.decideWithoutUninformed()
	repair := w.partition(informed)
	victim.replaceDisk(snapshot, false)
	victim.start()
	w.waitForPublication(uninformed, 1)
	repair()
	w.runFor(3 * time.Second)
	w.expect(w.checker.hasForkEvidence, "no operator has evidence of two decisions")
	w.checkHalted(allOperators)

	w.applyToNodes(allOperators, (*node).crash)
	w.getNode(1).start()
	w.runFor(time.Second)
	w.checkHalted(newSet(1))
}

func TestAbstentionSurvivesRestartAndEndsWithLastPeer(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	victim, absent := w.getNode(victimIndex), w.getNode(9)
	absent.crash()
	victim.crash()
	victim.wipeDisk()
	victim.start()
	w.runFor(time.Second)
	victim.crash()
	victim.start()
	w.submitForReceipt(1)
	w.waitForPublication(newSet(victimIndex), 1)
	w.expectShufflers(1, allOperators&^newSet(victimIndex, 9))
	abstentionRound := victim.getStatus().AbstainThroughRound
	w.expect(abstentionRound == 3 && w.checker.sealedRounds[victimIndex] == 0, "the victim sealed, or abstains through round %d, expected 3", abstentionRound)

	absent.start()
	w.waitForPublication(allOperators, 3)
	w.expect(w.checker.sealedRounds[victimIndex] == 3, "the victim did not seal round 3 although every peer had answered")
}

func TestWipedOperatorSealsOnlyWithBatchesThatItHadAcked(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	victim := w.getNode(victimIndex)
	repair := w.partition(uninformed)
	w.submitForReceipt(1)
	repair()
	// Every peer answers the victim, but no batch can be fetched.
	w.filterMessage = func(message machine.Message) bool {
		_, isFetch := message.(intake.FetchRequest)
		return !isFetch
	}
	victim.crash()
	victim.wipeDisk()
	victim.start()
	w.runFor(2 * time.Second)
	w.expect(!victim.getStatus().IsRecovering, "the victim is recovering although every peer has answered")
	repair = w.partition(informed)
	w.runUntil(w.getCutoff(4), nil)
	w.expect(len(w.checker.headers) == 0, "a round was published without the receipt's batch")
	w.filterMessage = nil
	repair()
	w.waitForPublication(allOperators, 4)
}

// The entry holds its own ack and the victim's, and is paused until the victim votes again.
// Three more acks would then complete a receipt that no seal of the other side covers.
func TestForgottenAckCompletesNoReceipt(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setLongRounds)
	w.checker.ignoresUnusedAcks = true
	entry := w.getNode(1)
	repair := w.partition(newSet(entry.index, victimIndex))
	entry.submit(w.newSubmissionID(1))
	w.runFor(delta / 2)
	entry.pause()
	w.getNode(victimIndex).crash()
	repair()
	w.restoreDisk(w.getNode(victimIndex), newEmptyDisk())
	w.partition(informed)
	entry.resume()
	w.waitForPublication(uninformed, 2)
	w.expectReceiptCount(0)
}

// The victim and the informed operators commit in round 1, and their commits are delayed.
// The victim then hears five intact peers, which show their seals and no decision.
func TestWipedOperatorCastsNoVoteInSealedRound(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1, setLongRounds)
	w.runUntil(w.getCutoff(1)-4*time.Second, nil)
	repair := w.partition(uninformed)
	victim := w.getNode(victimIndex)
	w.waitUntil("the victim's seal", time.Minute, func() bool { return w.checker.sealedRounds[victimIndex] == 1 })
	w.filterLink = func(sender, _ int, message machine.Message) bool {
		update, isUpdate := message.(agreement.Update)
		return !isUpdate || update.State.Commit == nil && (update.State.EarlyCommit == nil || !uninformed.Contains(sender))
	}
	w.waitUntil("five commits", time.Minute, func() bool { return len(w.checker.getRound(1).decidedValues) > 0 })
	victim.crash()
	victim.wipeDisk()
	repair()
	w.partition(newSet(2, 3, 4))
	victim.start()
	w.runFor(2 * restoreTimeout)
	status := victim.getStatus()
	w.expect(!status.IsRecovering && status.DecidedRound == 0 && status.AbstainThroughRound > 0, "status while round 1 is undecided: %+v", status)
	w.filterLink = nil
	w.waitUntilReady(victim)
}
