package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/cascade"
)

var sweepsSlowdowns = flag.Bool("sweep-slowdowns", false, "run the tests of the diagnosis at every position of the ring, and at more times")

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

// forgeDiagnosis starts a diagnosis, and reports that the liar is fast and that no peer has answered it.
func (l *liarTactics) forgeDiagnosis(_ fault, actor *node) {
	l.deliver(actor, allOperators, 0, cascade.Diagnosis{Round: l.getTargetRound(), DecodeTime: 1, BusyPercent: 1000,
		ProbeRate: 1 << 40, IsComplete: true, Unanswered: allOperators, SendRate: 1 << 40, ReceiveRate: 1 << 40})
}

// The liars choose the moment of the diagnosis, and keep the honest operators' links busy meanwhile.
func TestForgedDiagnosisLeavesNoHonestOperatorOut(t *testing.T) {
	liars, honest := operatorDigits{newSet(3, 5, 7, 9)}, operatorDigits{newSet(1, 2, 4, 6, 8)}
	starts := []seconds{2.1, 2.5}
	if *sweepsSlowdowns {
		starts = append(starts, 0.1, 0.4, 0.8, 1.1, 1.5, 1.8, 3, 3.5, 4, 5)
	}
	runInParallel(len(starts)*len(combinations), func(index int) {
		p := plan{Family: "framing-liars", Seed: uint64(index), RoundCount: 1, Liars: liars}
		tactics := []fault{{Kind: "accusePeers", Amount: 10}, {Kind: "floodDownloads", Amount: 1}, {Kind: "claimOffers", Amount: 0.5}}
		for _, f := range append(tactics, combinations[index%len(combinations)]...) {
			f.Actors, f.Peers, f.Round = liars, honest, 1
			p.Faults = append(p.Faults, f)
		}
		p.Faults = append(p.Faults, fault{Kind: "forgeDiagnosis", Actors: liars, Amount: 0.1, Round: 1, Start: starts[index/len(combinations)]})
		if f := evaluatePlan(p); f.getScore() > 1 {
			t.Errorf("%v\n-plan '%v'", f.outcome, p)
		}
	})
}

// The liars withhold their shares, so the round needs those of operator 4, whose disk was slow during the diagnosis.
func TestRoundUsesSharesOfDiagnosedOperator(t *testing.T) {
	liars, honest := operatorDigits{newSet(3, 5, 7, 9)}, operatorDigits{newSet(1, 2, 4, 6, 8)}
	expectPlanMeetsGoals(t, plan{Family: "mixing-liars", Seed: 1, RoundCount: 1, Liars: liars, Faults: []fault{
		{Kind: "delayUploads", Actors: liars, Peers: honest, Subjects: []string{"share", "plaintexts"}, Amount: maxDelaySeconds, Round: 1},
		{Kind: "delayRecords", Actors: liars, Peers: honest, Subjects: []string{"checkShare"}, Amount: maxDelaySeconds, Round: 1},
		{Kind: "slowDisk", Actors: operatorDigits{newSet(4)}, Amount: 0.8, Round: 1, Start: -3, Duration: 4},
		{Kind: "forgeDiagnosis", Actors: liars, Amount: maxDelaySeconds, Round: 1, Start: 0.5},
	}})
}
