package simulator

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/protocol"
)

var printPredictions = flag.Bool("print-predictions", false, "run TestPredictions, which prints the round times of the resource model")

// TestPredictions prints the model's times for cases that have been measured on real machines.
func TestPredictions(t *testing.T) {
	t.Parallel()
	if !*printPredictions {
		t.Skip("needs -print-predictions")
	}
	applyToAll := func(action func(*node)) func(*world) {
		return func(w *world) { w.applyToNodes(allOperators, action) }
	}
	predictRounds(t, "usual", referenceRowCount, 3, func(*world) {})
	for _, rowCount := range []int{10_000, 200_000, 600_000, 2_000_000} {
		predictRounds(t, fmt.Sprint(rowCount, " rows"), rowCount, 1, func(*world) {})
	}
	predictRounds(t, "4 cores", referenceRowCount, 2, applyToAll(func(n *node) { n.setCoreCount(4) }))
	predictRounds(t, "2 cores", referenceRowCount, 2, applyToAll(func(n *node) { n.setCoreCount(2) }))
	predictRounds(t, "100 Mbit/s", referenceRowCount, 3, applyToAll(func(n *node) { n.setLinkRate(100) }))
	for index := 3; index <= operatorCount; index++ {
		predictRounds(t, fmt.Sprintf("operator %d at 50 Mbit/s", index), referenceRowCount, 4, func(w *world) { w.getNode(index).setLinkRate(50) })
	}
	for index := 3; index <= operatorCount; index++ {
		predictRounds(t, fmt.Sprintf("operator %d cut from two peers", index), referenceRowCount, 1, func(w *world) {
			peers := newSet(index%operatorCount+1, (index+1)%operatorCount+1)
			w.schedule(w.getCutoff(1)+500*time.Millisecond-w.now, func() { w.blockLinks(newSet(index), peers) })
		})
	}
}

// predictRounds logs the time of each round, and the phases of the first at the median operator.
func predictRounds(t *testing.T, name string, rowCount int, roundCount uint64, configure func(*world)) {
	w := startReferenceScenario(t, 1, func(network *protocol.Network) {
		network.MaxRoundSize = max(network.MaxRoundSize, rowCount)
		network.RoundDuration = time.Duration(60+rowCount/30_000) * time.Second
	})
	configure(w)
	phases := []string{timeline.EventInputOpened, timeline.EventShuffled, timeline.EventProofReceived, timeline.EventChainVerified, timeline.EventSliceReceived}
	phaseTimes := map[string]map[int]time.Duration{}
	for _, phase := range phases {
		phaseTimes[phase] = map[int]time.Duration{}
	}
	w.observeEvent = func(n *node, event machine.Event) {
		if times := phaseTimes[event.Name]; times != nil && event.Round == 1 {
			times[n.index] = w.now - w.getCutoff(1)
		}
	}
	for round := uint64(1); round <= roundCount; round++ {
		w.scheduleBurst(round, rowCount, allOperators)
	}
	report := name + ":"
	for round := uint64(1); round <= roundCount; round++ {
		report += fmt.Sprintf(" %.1f s (%d shuffles)", w.measurePublication(round).Seconds(), w.checker.getRound(round).shufflers.Len())
	}
	for _, phase := range phases {
		if times := slices.Sorted(maps.Values(phaseTimes[phase])); len(times) > 0 {
			report += fmt.Sprintf(", %s %.2f", phase, times[len(times)/2].Seconds())
		}
	}
	t.Log(report)
}
