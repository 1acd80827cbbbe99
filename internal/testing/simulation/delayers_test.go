package simulation

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/replica"
)

// confirmViews is a world.filterLink. A leader that does not confirm its view is replaced sooner.
func (c *coalition) confirmViews(sender, recipient int, message machine.Message) bool {
	if update, isUpdate := message.(agreement.Update); isUpdate && c.members.Contains(recipient) {
		c.deliver(c.getNode(recipient), newSet(sender), 0, agreement.Update{State: agreement.State{Round: update.State.Round, View: update.State.View}})
	}
	return true
}

// The liars shuffle honestly, so only their part in the decision can exclude them.
func TestDelayersOfDecisionDoNotShuffle(t *testing.T) {
	for name, test := range map[string]struct {
		victims         machine.OperatorSet // Of a missing batch that operator 5 names.
		minDelayerCount int
	}{"failed views": {0, 2}, "batch named to one": {newSet(9), 1}, "batch named to all": {allOperators, 3}} {
		t.Run(name, func(t *testing.T) {
			w := startScenario(t, 1, setDefaultTimeouts)
			w.skipTo(w.getCutoff(1) - 5*time.Second)
			w.runFor(2 * time.Second)
			w.getNode(1).submit(w.newSubmissionID(1))
			w.coalition.members, w.timely, w.filterLink = firstLeaders, allOperators&^firstLeaders, w.coalition.confirmViews
			w.coalition.closingTactics = closingTactics{namesMissingBatchTo: test.victims, truthfulClosers: allOperators &^ newSet(5)}
			var excluded machine.OperatorSet
			w.observeEvent = func(n *node, event machine.Event) {
				if event.Name == "sealed" && !n.isMalicious() {
					w.coalition.leaderTactics = []leaderTactic{conflictBeforeCommit}
				} else if event.Name == cascade.EventSkipped && n.index == 1 {
					excluded.Add(event.Operator)
				}
			}
			latency := w.measureDecision(1, 1)
			w.expectPublicationWithin(w.timely, 1, publicationDeadline)
			sealDelayerCount := min(test.victims.Len(), 1)
			bound := replica.GetDecisionBound(w.network.Parameters, sealDelayerCount > 0, excluded.Len()-sealDelayerCount)
			t.Logf("decided %v after cutoff, bound %v, excluded %09b", latency, bound, excluded)
			w.expect(latency <= bound && excluded.Len() >= test.minDelayerCount && excluded&^firstLeaders == 0,
				"expected a decision within the bound, and only liars excluded, at least %d", test.minDelayerCount)
		})
	}
}
