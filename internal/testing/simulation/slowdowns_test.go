package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var sweepsSlowdowns = flag.Bool("sweep-slowdowns", false, "run TestLateSlowdown at every position of the ring")

// TestLateSlowdown slows one operator down after the probes that precede the cutoff.
func TestLateSlowdown(t *testing.T) {
	const maxFromCutoff = 6 * time.Second
	for name, slowdown := range map[string]fault{
		"uplink":    {Kind: "slowLink", Subjects: []string{"outbound"}, Amount: 50},
		"downlink":  {Kind: "slowLink", Subjects: []string{"inbound"}, Amount: 50},
		"processor": {Kind: "slowCPU", Amount: 0.1 * referenceCoreCount},
		"disk":      {Kind: "slowDisk", Amount: 1},
	} {
		var plans []plan
		for startIndex, start := range []seconds{-0.4, 0.5, 1.2, 1.9} {
			for operator := 1; operator <= operatorCount; operator++ {
				if *sweepsSlowdowns || operator == 2+2*startIndex {
					slowdown.Actors, slowdown.Round, slowdown.Start = operatorDigits{newSet(operator)}, 1, start
					plans = append(plans, plan{Family: "any-slowdown", Seed: 1, RoundCount: 1, Faults: []fault{slowdown}})
				}
			}
		}
		times := make([]string, len(plans))
		runInParallel(len(plans), func(index int) {
			result := runPlan(plans[index])
			if result.err != nil || result.leftOut != 0 || result.fromCutoff > maxFromCutoff {
				t.Errorf("%v, expected at most %v\n-plan '%v'", result, maxFromCutoff, plans[index])
			}
			times[index] = fmt.Sprintf("%.1f", result.fromCutoff.Seconds())
		})
		t.Log(name, times)
	}
}
