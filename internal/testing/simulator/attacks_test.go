package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/protocol"
)

// startAttack returns a network in which the first four leaders of round 1 follow
// attack, and honest messages take from minDelay to maxDelay.
func startAttack(t *testing.T, seed uint64, attack strategy, minDelay, maxDelay time.Duration) *world {
	w := startScenario(t, seed)
	w.submitForReceipt(1)
	w.coalition.members, w.coalition.strategy = firstLeaders, attack
	w.updateLinks(w.getHonest(), w.getHonest(), func(l *link) { l.delay = minDelay + w.drawDuration(maxDelay-minDelay) })
	w.runUntil(w.getCutoff(1)-100*time.Millisecond, nil)
	return w
}

func TestRoundFinishesAgainstFourMaliciousLeaders(t *testing.T) {
	t.Parallel()
	for name, tactics := range map[string][]leaderTactic{
		"no proposal":                         {proposeNothing},
		"two values":                          {proposeTwoValues},
		"votes at timer edges":                {proposeAtTimerEdges},
		"certificate at the view change":      {certifyAtViewChange, proposeFewestBatches},
		"certificate after the next proposal": {certifyAfterNextProposal},
		"certificate for a second value":      {certifySecondValue},
		"seals that omit batches":             {proposeFewestBatches},
		"stale and unavailable batches":       {proposeBadSeals},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range countSeeds(16) {
				w := startAttack(t, seed, strategy{leaderTactics: tactics}, time.Duration(seed%4)*maxTimelyDelay/3, maxTimelyDelay)
				// One more input reaches only operator 1, so that the closing tips differ.
				w.coalition.submitPrivately(w.getNode(1), 1)
				w.timely = w.getHonest()
				w.waitForPublication(w.timely, 2)
				lastView := w.checker.getRound(1).lastView
				w.expect(lastView <= maxFaultCount, "round 1 reached view %d, although the leader of view %d is honest", lastView, maxFaultCount)
			}
		})
	}
}

func TestEquivocationBecomesEvidence(t *testing.T) {
	t.Parallel()
	w := startAttack(t, 1, strategy{leaderTactics: []leaderTactic{proposeTwoValues}}, delta/2, delta/2)
	w.waitForPublication(w.getHonest(), 1)
	w.expect(w.checker.accused == firstLeaders, "operators %09b are accused, expected %09b", w.checker.accused, firstLeaders)
}

func TestForkWithSlowMessagesHaltsBeforeSecondDecryption(t *testing.T) {
	t.Parallel()
	attack := strategy{leaderTactics: []leaderTactic{proposeTwoValues}, revealPercent: 100, assistsDecryption: true, isSilent: true}
	forkCount := 0
	for seed := range countSeeds(16) {
		w := startAttack(t, seed, attack, 4*delta, 4*delta)
		w.checker.isForkAllowed = true
		w.runUntil(w.getCutoff(1)+6*releaseDelay, nil)
		// The attack fails if a group is shown a value whose batches it lacks.
		if history := w.checker.getRound(1); len(history.decidedValues) > 1 {
			w.expect(w.checker.hasForkEvidence, "no operator has evidence of two decisions")
			w.checkHalted(w.getHonest())
			// The checker fails the run if a second input set is decrypted.
			confirmers := w.checker.getPossibleSigners(newStatement(protocol.TypeConfirmation, 1, 0, history.decryptedRoot))
			w.expect(history.decryptedRoot.IsZero() || confirmers.Len() >= 7, "an input set of the forked round was decrypted with confirmations by %09b", confirmers)
			forkCount += len(history.inputValues) - 1
		}
	}
	if forkCount == 0 {
		t.Error("no seed made honest operators decide two different input sets")
	}
}
