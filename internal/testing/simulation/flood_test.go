package simulation

import (
	"flag"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/testing/knownbug"
)

var floodMegabits = flag.Float64("flood-megabits", 100, "link rate of TestFloodOfBatchesMeetsDeadline, in Mbit/s")

// Just before the cutoff, each liar fills its default quota at each honest operator with another lane of copies.
func TestFloodOfBatchesMeetsDeadline(t *testing.T) {
	t.Parallel()
	const idsPerBatch = 8
	w := startReferenceScenario(t, 1, setDefaultTimeouts)
	w.applyToNodes(allOperators, func(n *node) { n.setLinkRate(*floodMegabits) })
	w.skipTo(w.getCutoff(1) - 2*time.Second)
	w.coalition.members = firstLeaders
	w.filterBatch = func(sender, _ int, _ *batch) bool { return !firstLeaders.Contains(sender) }
	copies := w.newSubmissionIDs(1, idsPerBatch)
	for source := range firstLeaders.All() {
		w.applyToNodes(w.getHonest(), func(n *node) {
			lane := intake.NewLane(1, source, uint64(n.index))
			for range w.network.MaxRoundSize / (idsPerBatch * w.rowsPerID) {
				n.process.scheduleResult(0, w.appendBatch(lane, source, copies).newResult(source))
			}
		})
	}
	t.Logf("the wait for publication ended %v after cutoff", w.measurePublication(1))
	knownbug.ExpectFailure(t, "operator-flood", w.takeViolation("publication by a quorum"))
}
