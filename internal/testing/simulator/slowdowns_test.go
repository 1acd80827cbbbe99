package simulator

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var sweepsSlowdowns = flag.Bool("sweep-slowdowns", false, "run the tests of the diagnosis at every position of the ring, and at more times")

// TestLateSlowdown slows one operator down after the probes that precede the cutoff.
func TestLateSlowdown(t *testing.T) {
	t.Parallel()
	const maxFromCutoff = 6 * time.Second
	for name, slowdown := range map[string]Fault{
		"uplink":    {Kind: "slowLink", Subjects: []string{"outbound"}, Amount: 50},
		"downlink":  {Kind: "slowLink", Subjects: []string{"inbound"}, Amount: 50},
		"processor": {Kind: "slowCPU", Amount: 0.1 * referenceCoreCount},
		"disk":      {Kind: "slowDisk", Amount: 1},
	} {
		var plans []Plan
		for startIndex, start := range []Seconds{-0.4, 0.5, 1.2, 1.9} {
			for operator := 1; operator <= operatorCount; operator++ {
				if *sweepsSlowdowns || operator == 2+2*startIndex {
					slowdown.Actors, slowdown.Round, slowdown.Start = Operators{newSet(operator)}, 1, start
					plans = append(plans, Plan{Family: "any-slowdown", Seed: 1, RoundCount: 1, Faults: []Fault{slowdown}})
				}
			}
		}
		times := make([]string, len(plans))
		RunInParallel(len(plans), func(index int) {
			result := RunPlan(plans[index])
			if result.Err != nil || result.LeftOut != 0 || result.FromCutoff > maxFromCutoff {
				t.Errorf("%v, expected at most %v\n-plan '%v'", result, maxFromCutoff, plans[index])
			}
			times[index] = fmt.Sprintf("%.1f", result.FromCutoff.Seconds())
		})
		t.Log(name, times)
	}
}

// The liars choose the moment of the diagnosis, and keep the honest operators' links busy meanwhile.
func TestForgedDiagnosisLeavesNoHonestOperatorOut(t *testing.T) {
	t.Parallel()
	liars, honest := Operators{newSet(3, 5, 7, 9)}, Operators{newSet(1, 2, 4, 6, 8)}
	starts := []Seconds{2.1, 2.5}
	if *sweepsSlowdowns {
		starts = append(starts, 0.1, 0.4, 0.8, 1.1, 1.5, 1.8, 3, 3.5, 4, 5)
	}
	RunInParallel(len(starts)*len(combinations), func(index int) {
		p := Plan{Family: "framing-liars", Seed: uint64(index), RoundCount: 1, Liars: liars}
		tactics := []Fault{{Kind: "accusePeers", Amount: 10}, {Kind: "floodDownloads", Amount: 1}, {Kind: "claimOffers", Amount: 0.5}}
		for _, f := range append(tactics, combinations[index%len(combinations)]...) {
			f.Actors, f.Peers, f.Round = liars, honest, 1
			p.Faults = append(p.Faults, f)
		}
		p.Faults = append(p.Faults, Fault{Kind: "forgeDiagnosis", Actors: liars, Amount: 0.1, Round: 1, Start: starts[index/len(combinations)]})
		if f := EvaluatePlan(p); f.GetScore() > 1 {
			t.Errorf("%v\n-plan '%v'", f.Outcome, p)
		}
	})
}
