package simulation

import (
	"cmp"
	"flag"
	"slices"
	"testing"

	"petrel.example/petrel/internal/testing/simulator"
)

const (
	defaultSearchSeedCount, shortSearchSeedCount = 4, 1
	maxReportedPlans                             = 8
)

var (
	searchSeedCount = flag.Int("search-seeds", 0,
		"number of plans that TestSearch draws for each family, from -first-seed on (default 4, or 1 with -short)")
	searchStepCount      = flag.Int("search-steps", 1, "number of variations of each plan in TestSearch")
	startsFromFoundPlans = flag.Bool("from-found-plans", false,
		"start TestSearch from the plans of testdata/plans.jsonl, in each family that has one")
)

// TestSearch looks for the slowest round of each family.
func TestSearch(t *testing.T) {
	starts := []simulator.Plan{parseJSON[simulator.Plan](t, cmp.Or(*replayedPlan, "{}"))}
	if *startsFromFoundPlans {
		starts = append(starts, readJSONLines[simulator.Plan](t, foundPlansPath)...)
	}
	planCount := cmp.Or(*searchSeedCount, defaultSearchSeedCount)
	if testing.Short() {
		planCount = cmp.Or(*searchSeedCount, shortSearchSeedCount)
	}
	for _, family := range simulator.Families {
		t.Run(family.Name, func(t *testing.T) {
			if *searchSeedCount == 0 && family.IsExpensive {
				t.Skip("needs -search-seeds")
			}
			t.Parallel()
			starts := slices.DeleteFunc(slices.Clone(starts), func(p simulator.Plan) bool { return p.Family != family.Name })
			findings := make([]simulator.Finding, planCount)
			simulator.RunInParallel(planCount, func(index int) {
				findings[index] = family.Search(*firstSeed+uint64(index), *searchStepCount, starts)
			})
			recordFindings(t, findings)
			reportFindings(t, findings)
		})
	}
}

func reportFindings(t *testing.T, findings []simulator.Finding) {
	slices.SortStableFunc(findings, func(a, b simulator.Finding) int { return cmp.Compare(b.GetScore(), a.GetScore()) })
	var worst simulator.Outcome
	var missCount, leftOutCount int
	for _, f := range findings {
		worst.FromCutoff, worst.FromDecision = max(worst.FromCutoff, f.FromCutoff), max(worst.FromDecision, f.FromDecision)
		leftOutCount += min(f.LeftOut.Len(), 1)
		if f.GetScore() > 1 {
			missCount++
		}
	}
	t.Logf("%d of %d seeds miss a goal, and %d leave out a healthy operator; "+
		"at most %v from cutoff (median %v) and %v from decision",
		missCount, len(findings), leftOutCount, worst.FromCutoff, findings[len(findings)/2].FromCutoff, worst.FromDecision)
	t.Logf("slowest: %v\n-plan '%v'", findings[0].Outcome, findings[0].Plan)
	// The reported plans are spread over all misses, because the worst ones tend to have one cause.
	reported := make([]simulator.Finding, min(missCount, maxReportedPlans))
	simulator.RunInParallel(len(reported), func(index int) {
		reported[index] = findings[index*missCount/len(reported)].Shrink()
	})
	for _, f := range reported {
		t.Errorf("%v\n-plan '%v'", f.Outcome, f.Plan)
	}
}
