package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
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
	t.Parallel()
	for name, test := range map[string]struct {
		victims         machine.OperatorSet // Of a missing batch that operator 5 names.
		minDelayerCount int
		maxLatency      time.Duration // Unlike the bound, it does not grow with the timeouts of the code.
	}{
		"failed views":       {0, 2, 51 * time.Second},
		"batch named to one": {newSet(9), 1, 79 * time.Second},
		"batch named to all": {allOperators, 3, 98 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w, excluded := startDelayedRound(t, firstLeaders, func(n *node, event machine.Event) {
				if event.Name == "sealed" && !n.isMalicious() {
					n.coalition.leaderTactics = []leaderTactic{conflictBeforeCommit}
				}
			})
			w.filterLink = w.coalition.confirmViews
			w.coalition.closingTactics = closingTactics{namesMissingBatchTo: test.victims, truthfulClosers: allOperators &^ newSet(5)}
			latency := w.measureDecision(1, 1)
			w.expectPublicationWithin(w.timely, 1, publicationDeadline)
			sealDelayerCount := min(test.victims.Len(), 1)
			bound := min(replica.GetDecisionBound(w.network.Parameters, sealDelayerCount > 0, excluded.Len()-sealDelayerCount), test.maxLatency)
			t.Logf("decided %v after cutoff, bound %v, excluded %09b", latency, bound, *excluded)
			w.expect(latency <= bound && excluded.Len() >= test.minDelayerCount && *excluded&^firstLeaders == 0,
				"expected a decision within the bound, and only liars excluded, at least %d", test.minDelayerCount)
		})
	}
}

// startDelayedRound runs until shortly before cutoff 1. excluded collects the operators that operator 1 excludes.
func startDelayedRound(t *testing.T, liars machine.OperatorSet, onEvent func(*node, machine.Event)) (w *world, excluded *machine.OperatorSet) {
	w, excluded = startScenario(t, 1, setDefaultTimeouts), new(machine.OperatorSet)
	w.skipTo(w.getCutoff(1) - 5*time.Second)
	w.runFor(2 * time.Second)
	w.getNode(1).submit(w.newSubmissionID(1))
	w.coalition.members, w.timely = liars, allOperators&^liars
	w.observeEvent = func(n *node, event machine.Event) {
		if onEvent(n, event); event.Name == timeline.EventSkipped && n.index == 1 {
			excluded.Add(event.Operator)
		}
	}
	return w, excluded
}

func (c *coalition) sendClosingTip(member int, recipients machine.OperatorSet, delay time.Duration, tip roundrecord.Tip) {
	signed := agreement.SignedTips{Tips: []roundrecord.Tip{tip}}
	c.deliver(c.getNode(member), recipients, delay,
		agreement.Close{Round: tip.Label, Tips: signed.Tips, TipsSignature: machinetest.Sign(member, signed.Statement(tip.Label))})
}

// Operator 1 gets the named batch just before it looks for delayers. The other honest operators then get new
// closing tips, and seal a minute later. The liars follow each view request of operator 1, and accuse everybody.
func TestReplacedClosingTipsExcludeNoHonestLeader(t *testing.T) {
	t.Parallel()
	const tipsTimeout = 6 * time.Second
	liars := newSet(6, 7, 8, 9)
	w, excluded := startDelayedRound(t, liars, func(*node, machine.Event) {})
	c := w.coalition
	w.filterLink = func(sender, recipient int, message machine.Message) bool {
		update, isUpdate := message.(agreement.Update)
		if request := update.State.Request; request != nil && sender == 1 && liars.Contains(recipient) {
			signature := machinetest.Sign(recipient, newStatement(protocol.TypeViewRequest, 1, request.View, protocol.Hash{}))
			c.deliver(w.getNode(recipient), w.timely, 0, agreement.Update{State: agreement.State{Round: 1, Request: &agreement.Request{View: request.View, Signature: signature}}})
		}
		_, isClose := message.(agreement.Close)
		return !liars.Contains(sender) || !isUpdate && !isClose
	}
	w.runUntil(w.getCutoff(1), nil)
	named := c.appendBatch(intake.NewLane(1, 9, 1), 9, w.newSubmissionIDs(1, 1))
	c.sendClosingTip(9, w.timely, 0, roundrecord.NewTip(named.Header))
	w.getNode(1).process.scheduleResult(tipsTimeout, named.newResult(9))
	c.sendClosingTip(9, newSet(2, 3, 4, 5), tipsTimeout+150*time.Millisecond, roundrecord.Tip{Label: 1, Hash: w.newHash()})
	w.applyToNodes(liars, func(n *node) { (&liarTactics{coalition: c}).accusePeers(Fault{}, n) })
	t.Logf("decided %v after cutoff", w.measureDecision(1, 1))
	w.expectPublicationWithin(w.timely, 1, publicationDeadline)
	w.expect(*excluded&^liars == 0 && excluded.Contains(9), "excluded %09b, expected operator 9 and no honest operator", *excluded)
}

// Views 0 and 1 fail before leaders are named. The leader of view 2 lets it decide as late as it can.
func TestSlowestDecidingViewMeetsDecisionBound(t *testing.T) {
	t.Parallel()
	w, excluded := startDelayedRound(t, firstLeaders, func(n *node, event machine.Event) {
		if event.Name == "sealed" && !n.isMalicious() {
			n.coalition.leaderTactics = []leaderTactic{conflictBeforeCommit}
		} else if event.Name == "view_changed" && event.Operator == 4 {
			n.coalition.leaderTactics = []leaderTactic{proposeBeforeTimeout}
		}
	})
	c := w.coalition
	w.filterLink, c.withholdsClosesFrom = c.confirmViews, allOperators
	w.runUntil(w.getCutoff(1), nil)
	named := c.appendBatch(intake.NewLane(1, 5, 1), 5, w.newSubmissionIDs(1, 1))
	c.sendClosingTip(5, w.timely, 0, roundrecord.NewTip(named.Header))
	w.applyToNodes(w.timely, func(n *node) { n.process.scheduleResult(3*time.Second, named.newResult(5)) })
	latency, bound := w.measureDecision(1, 1), replica.GetDecisionBound(w.network.Parameters, false, 0)
	w.expectPublicationWithin(w.timely, 1, publicationDeadline)
	t.Logf("decided %v after cutoff, bound %v, excluded %09b", latency, bound, *excluded)
	// The bound lets one honest operator hold the named batch fetchTime before the others. Here all hold it in time.
	const fetchTime = 4 * time.Second
	w.expect(*excluded == 0 && latency <= bound-fetchTime, "expected no exclusion, and a decision %v before the bound", fetchTime)
}
