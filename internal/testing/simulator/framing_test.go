package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
)

// The liars accuse the victim and stop hearing it just as its honest links stall, for under two stall timeouts.
func TestLiarsAndStalledLinksExcludeNoHonestShuffler(t *testing.T) {
	t.Parallel()
	const victim, stallStart, stallDuration = 6, 500 * time.Millisecond, 600 * time.Millisecond
	liars := newSet(2, 3, 4, 5)
	for _, stalledPeers := range []machine.OperatorSet{newSet(1), newSet(1, 7), newSet(1, 7, 8)} {
		w := startReferenceScenario(t, 1)
		w.coalition.members = liars
		w.scheduleBurst(1, referenceRowCount, w.getHonest())
		w.runUntil(w.getCutoff(1)+stallStart, nil)
		w.schedule(stallDuration, w.blockLinks(newSet(victim), liars|stalledPeers))
		w.coalition.deliver(w.getNode(2), w.getHonest(), 0,
			recordlog.Records{Round: 1, Records: w.coalition.accuseHonestOperators(1, 0)})
		w.waitForPublication(w.getHonest(), 1)
		w.expect(w.checker.getRound(1).shufflers.Contains(victim),
			"operator %d was excluded after its links to %09b stalled", victim, stalledPeers)
	}
}

// Invalid shares make the honest operators repeat a chain's decryption, and a liar then starts a new attempt beside it.
func TestDecryptionOfAnEarlierChainCostsHonestShufflersNoBudget(t *testing.T) {
	t.Parallel()
	const maxCharge = 375 * time.Millisecond // The stall timeout.
	liars := Operators{newSet(3, 4, 7, 8)}
	honest := Operators{allOperators &^ liars.OperatorSet}
	for _, withdrawalTime := range []Seconds{4, 4.9} {
		outcome := RunPlan(Plan{Seed: 3, RoundCount: 1, Liars: liars, Faults: []Fault{
			{Kind: "unequalCPUs", Actors: Operators{allOperators}, Amount: 1.5, Round: 1, Start: fromTheStart},
			{Kind: "delayUploads", Actors: liars, Peers: honest, Subjects: []string{"share", "plaintexts"},
				Amount: maxDelaySeconds, Round: 1, Start: fromTheStart},
			{Kind: "cheat", Actors: liars, Peers: honest, Subjects: []string{"invalidShare"}, Round: 1, Start: fromTheStart},
			{Kind: "accuseSelf", Actors: Operators{newSet(8)}, Peers: honest, Amount: 100, Round: 1, Start: withdrawalTime},
		}})
		if t.Log(withdrawalTime, outcome); outcome.Err != nil || outcome.HealthyCharge > maxCharge {
			t.Errorf("withdrawal at %v s: expected no error, and charges of at most %v", withdrawalTime, maxCharge)
		}
	}
}
