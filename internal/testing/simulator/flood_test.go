package simulator

import (
	"flag"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/release"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/knownbug"
)

var (
	floodMegabits = flag.Float64("flood-megabits", 100, "link rate of TestFloodOfBatchesMeetsDeadline, in Mbit/s")
	floodGossips  = flag.Bool("flood-gossips", false, "let the liars of TestFloodOfBatchesMeetsDeadline also fill the quotas of their gossip")
)

// runFlood returns the time from the cutoff to publication. Just before the cutoff, each liar fills its default
// quota at each honest operator with another lane of copies. With usesGossip, each liar that is not yet known to flood
// names one more lane to each. The liars' own transfers take no time. They also delay the seals, propose and
// confirm nothing, and download each other's lanes from the honest operators.
func runFlood(w *world, megabits float64, usesGossip bool) time.Duration {
	const idsPerBatch = 8
	w.applyToNodes(allOperators, func(n *node) { n.setLinkRate(megabits) })
	w.skipTo(w.getCutoff(1) - 2*time.Second)
	w.coalition.members = firstLeaders
	w.coalition.leaderTactics, w.coalition.namesMissingBatchTo = []leaderTactic{proposeNothing}, allOperators
	w.filterBatch = func(sender, _ int, _ *batch) bool { return !firstLeaders.Contains(sender) }
	w.filterLink = func(sender, _ int, message machine.Message) bool {
		_, isConfirmation := message.(release.Confirmations)
		return !isConfirmation || !firstLeaders.Contains(sender)
	}
	copies := w.newSubmissionIDs(1, idsPerBatch)
	sendLane := func(p *process, source, sender int) {
		lane, batches := intake.NewLane(1, source, w.random.Uint64()), []*batch{}
		for range w.network.MaxRoundSize / (idsPerBatch * w.rowsPerID) {
			batches = append(batches, w.appendBatch(lane, source, copies))
		}
		gossip := intake.TipGossip{Tips: []roundrecord.Tip{roundrecord.NewTip(batches[len(batches)-1].Header)}}
		p.scheduleStep(0, func() {
			if sender == source {
				for _, sent := range batches {
					p.replica.HandleResult(sent.newResult(sender))
				}
				return
			}
			p.replica.HandleMessage(sender, gossip)
			for index := range batches {
				p.replica.HandleResult(batches[len(batches)-1-index].newResult(sender))
			}
			p.replica.HandleMessage(sender, gossip)
		})
	}
	for source := range firstLeaders.All() {
		for sender := range firstLeaders.All() {
			if sender == source || usesGossip && sender > source {
				w.applyToNodes(w.getHonest(), func(n *node) { sendLane(n.process, source, sender) })
				w.runFor(timeStep)
			}
		}
	}
	return w.measurePublication(1)
}

func TestFloodOfBatchesMeetsDeadline(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	w := startReferenceScenario(t, *firstSeed+1, setDefaultTimeouts)
	t.Logf("the wait for publication ended %v after cutoff", runFlood(w, *floodMegabits, *floodGossips))
	knownbug.ExpectFailure(t, "operator-flood", "publication by a quorum", w.takeViolation())
}

// Each honest operator needs 1.7 GB from the others, which takes 100 s at this rate if the liars get none of it.
func TestFloodingOperatorsTakeNoShareOfHonestUplinks(t *testing.T) {
	t.Parallel()
	runFlood(startReferenceScenario(t, 1, setDefaultTimeouts), 200, false)
}
