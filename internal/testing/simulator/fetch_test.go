package simulator

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
)

// startFetchScenario returns a network with default timeouts, shortly before the first cutoff.
// firstLeaders are malicious, omit the seal of operator 9, and exchange no batch with a peer.
func startFetchScenario(t *testing.T) *world {
	w := startScenario(t, 1, setDefaultTimeouts)
	w.skipTo(w.getCutoff(1) - 5*time.Second)
	w.runUntil(w.getCutoff(1)-delta, nil)
	w.omitSeals(1, newSet(9))
	w.timely = w.getHonest()
	w.filterBatch = func(sender, recipient int, _ *batch) bool { return newSet(sender, recipient)&firstLeaders == 0 }
	return w
}

// repeatDuplicates sends each honest operator a megabyte of stored batches every second.
func (c *coalition) repeatDuplicates() {
	c.applyToNodes(c.getHonest(), func(n *node) { n.process.scheduleResult(0, intake.DuplicatesReceived{}) })
	c.schedule(time.Second, c.repeatDuplicates)
}

// deliverLanes gives only recipient laneCount lanes of each member, with one submission each.
func (c *coalition) deliverLanes(recipient *node, laneCount int) (tips []roundrecord.Tip) {
	for _, member := range c.listNodes(c.members) {
		for range laneCount {
			sent := c.appendBatch(intake.NewLane(1, member.index, c.random.Uint64()), member.index, c.newSubmissionIDs(1, 1))
			recipient.process.scheduleResult(0, sent.newResult(member.index))
			tips = append(tips, roundrecord.NewTip(sent.Header))
		}
	}
	return tips
}

const maxAckedLaneCount = 32

func TestReceiptsOfManySmallLanesAreInTheirOwnRound(t *testing.T) {
	t.Parallel()
	w := startFetchScenario(t)
	w.updateLinks(allOperators, allOperators, func(l *link) { l.delay = 300 * time.Millisecond })
	w.coalition.repeatDuplicates()
	tips := w.coalition.deliverLanes(w.getNode(9), maxAckedLaneCount)
	w.waitForPublication(w.timely, 1)
	w.expectReceiptCount(len(tips))
	w.expectInputCounts(w.timely, len(tips))
}

// The liars put batches into the seal of operator 9 that are under no honest closing tip. They
// sign no seal themselves, so every value needs that one.
func TestLiarsDoNotStallFetchOfHonestSeal(t *testing.T) {
	t.Parallel()
	for name, deliverBatches := range map[string]func(*world) []roundrecord.Tip{
		"small lanes and duplicates": func(w *world) []roundrecord.Tip {
			w.coalition.repeatDuplicates()
			return w.coalition.deliverLanes(w.getNode(9), maxAckedLaneCount)
		},
		"every other batch of a lane": func(w *world) (tips []roundrecord.Tip) {
			lane, copies := intake.NewLane(1, 2, 1), w.newSubmissionIDs(1, 1)
			for index := range 1001 {
				sent := w.appendBatch(lane, 2, copies)
				w.applyToNodes(newSet(9)|w.timely*machine.OperatorSet(index%2), func(n *node) { n.process.scheduleResult(0, sent.newResult(3)) })
				tips = []roundrecord.Tip{roundrecord.NewTip(sent.Header)}
			}
			return tips
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startFetchScenario(t)
			w.updateLinks(allOperators, allOperators, func(l *link) { l.delay = 100 * time.Millisecond })
			w.coalition.strategy = strategy{isSilent: true}
			w.coalition.deliverLanes(w.getNode(9), maxAckedLaneCount)
			w.coalition.deliver(w.getNode(2), newSet(9), 2*timeStep, intake.TipGossip{Tips: deliverBatches(w)})
			latency := w.measureDecision(1, 1)
			t.Logf("decided %v after cutoff", latency)
			w.expect(latency < 30*time.Second, "decided %v after cutoff", latency)
			w.waitForPublication(w.timely, 1)
		})
	}
}

// The first leader is honest, and alone holds the thousands of lanes of one malicious seal.
func TestSealWithThousandsOfTipsCostsNoView(t *testing.T) {
	t.Parallel()
	w := startFetchScenario(t)
	w.coalition.members, w.coalition.strategy, w.timely, w.filterBatch = newSet(9), strategy{}, newSet(1, 2, 3, 4, 5), nil
	w.updateLinks(allOperators, allOperators, func(l *link) { l.delay = 100 * time.Millisecond })
	seal := roundrecord.NewSeal(machinetest.Keys{Self: 9}, 1, w.coalition.deliverLanes(w.getNode(2), 5000), nil)
	w.coalition.deliver(w.getNode(9), newSet(2), 2*timeStep, agreement.Update{State: agreement.State{Round: 1}, Seals: []roundrecord.Seal{seal}})
	latency := w.measureDecision(1, 1)
	t.Logf("decided %v after cutoff", latency)
	w.expect(w.checker.getRound(1).lastView == 0, "decided in view %d, %v after cutoff", w.checker.getRound(1).lastView, latency)
}
