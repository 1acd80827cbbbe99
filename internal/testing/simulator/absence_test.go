package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/publish"
)

func TestReturningOperatorNeitherDecryptsNorSignsRewrittenRounds(t *testing.T) {
	t.Parallel()
	for name, a := range map[string]absence{
		"restart with a stalled download": {catchUpDelay: 3 * roundDuration},
		"liars reach it first":            {isCutOff: true, headStart: 2 * releaseDelay, catchUpDelay: 3 * roundDuration},
	} {
		t.Run(name, func(t *testing.T) {
			a.operators, a.roundCount = newSet(9), lastLabel+agreement.RetainedRoundCount
			for seed := range countSeeds(4) {
				w := startScenario(t, seed)
				w.coalition.members = firstLeaders
				w.schedule(roundDuration-2*time.Second, func() { w.submitFullLabel(newSet(1)) })
				w.runLongAbsence(a)
				w.expect(len(w.checker.receipts) > 0, "no submission got a receipt")
				isHalted := w.getNode(9).getStatus().IsHalted
				w.expect(isHalted == a.isCutOff, "halted: %t, expected %t", isHalted, a.isCutOff)
			}
		})
	}
}

// The returning operator's own requests for headers are lost, so only its agreement messages reach honest peers.
func TestMessageAboutForgottenRoundIsAnsweredWithHeader(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	repair := w.partition(newSet(9))
	w.skipRounds(allOperators&^newSet(9), 2*agreement.RetainedRoundCount)
	w.runFor(delta)
	w.filterLink = func(sender, _ int, message machine.Message) bool {
		_, isStatus := message.(publish.Status)
		return sender != 9 || !isStatus
	}
	repair()
	w.waitUntil("the header of round 1", 4*delta, func() bool { return w.getNode(9).getStatus().CertifiedRound > 0 })
}
