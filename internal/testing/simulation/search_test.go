package simulation

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/protocol"
)

var (
	searchSeedCount      = flag.Uint64("search-seeds", 0, "number of plans that TestSearch draws for each family, from -first-seed on (default 4)")
	searchStepCount      = flag.Int("search-steps", 1, "number of variations of each plan in TestSearch")
	startsFromFoundPlans = flag.Bool("from-found-plans", false, "start TestSearch from the plans of testdata/plans.jsonl, in each family that has one")
	replayedPlan         = flag.String("plan", "", "JSON text of the plan that TestReplayPlan runs, and from which TestSearch starts in its family")
)

const (
	quickSeedCount   = 4
	maxReportedPlans = 8
)

// finding is a plan with its outcome.
type finding struct {
	plan
	outcome
}

func evaluatePlan(p plan) finding { return finding{p, runPlan(p)} }

// getScore exceeds 1 if the outcome misses a goal of the plan's family.
func (f finding) getScore() float64 {
	family := findFamily(f.Family)
	score := max(float64(f.fromCutoff)/float64(cmp.Or(family.maxFromCutoff, replica.GetRoundBound(protocol.NewDefaultParameters()))),
		float64(f.fromDecision)/float64(cmp.Or(family.maxFromDecision, publicationDeadline)))
	if family.seeksExclusion && score <= 1 {
		score = min(float64(f.healthyCharge)/float64(maxLiarDelay), 1)
	}
	if f.leftOut != 0 || f.Liars.Len() > 0 && f.lateStep > replica.BoundAssumptions.Step {
		score++
	}
	if f.err != nil {
		score += 100
	}
	return score
}

// searchSeed starts from a drawn plan or, if there are any, from one of starts. It keeps each of stepCount variations that is not better.
func searchSeed(family family, seed uint64, stepCount int, starts []plan) finding {
	p := planner{&world{random: rand.New(rand.NewPCG(seed, 1)), nodes: newWorld(seed).nodes}, plan{Family: family.name, Seed: seed, RoundCount: 1}}
	if family.draw(&p); len(starts) > 0 {
		p.plan = starts[seed%uint64(len(starts))]
	}
	worst := evaluatePlan(p.plan)
	for step := 0; step < stepCount && worst.err == nil; step++ {
		p.plan = worst.plan
		for range drawItem(p.world, 1, 1, 2, 3) {
			p.varyPlan()
		}
		if varied := evaluatePlan(p.plan); varied.getScore() >= worst.getScore() {
			worst = varied
		}
	}
	return worst
}

// shrinkFinding removes the faults without which f is nearly as bad.
func shrinkFinding(f finding) finding {
	minScore := 0.95 * f.getScore()
	if f.getScore() > 1 {
		minScore = max(minScore, 1)
	}
	for index := len(f.Faults) - 1; index >= 0; index-- {
		smaller := f.plan
		smaller.Faults = slices.Delete(slices.Clone(f.Faults), index, index+1)
		if candidate := evaluatePlan(smaller); candidate.getScore() > minScore {
			f = candidate
		}
	}
	return f
}

func runInParallel(count int, run func(index int)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		workers.Go(func() error {
			run(index)
			return nil
		})
	}
	workers.Wait()
}

// TestSearch looks for the slowest round of each family.
func TestSearch(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	starts := []plan{parsePlan(t, cmp.Or(*replayedPlan, "{}"))}
	if *startsFromFoundPlans {
		starts = append(starts, readFoundPlans(t)...)
	}
	for _, family := range families {
		t.Run(family.name, func(t *testing.T) {
			if *searchSeedCount == 0 && (family.isExpensive || testing.Short()) {
				t.Skip("needs -search-seeds")
			}
			starts := slices.DeleteFunc(slices.Clone(starts), func(p plan) bool { return p.Family != family.name })
			findings := make([]finding, cmp.Or(*searchSeedCount, quickSeedCount))
			runInParallel(len(findings), func(index int) {
				findings[index] = searchSeed(family, *firstSeed+uint64(index), *searchStepCount, starts)
			})
			slices.SortStableFunc(findings, func(a, b finding) int { return cmp.Compare(b.getScore(), a.getScore()) })
			var worst outcome
			var missCount, leftOutCount int
			for _, f := range findings {
				worst.fromCutoff, worst.fromDecision = max(worst.fromCutoff, f.fromCutoff), max(worst.fromDecision, f.fromDecision)
				if leftOutCount += min(f.leftOut.Len(), 1); f.getScore() > 1 {
					missCount++
				}
			}
			t.Logf("%d of %d seeds miss a goal, and %d leave out a healthy operator; at most %v from cutoff (median %v) and %v from decision",
				missCount, len(findings), leftOutCount, worst.fromCutoff, findings[len(findings)/2].fromCutoff, worst.fromDecision)
			t.Logf("slowest: %v\n-plan '%v'", findings[0].outcome, findings[0].plan)
			// The reported plans are spread over all misses, because the worst ones tend to have one cause.
			reported := make([]finding, min(missCount, maxReportedPlans))
			runInParallel(len(reported), func(index int) { reported[index] = shrinkFinding(findings[index*missCount/len(reported)]) })
			for _, f := range reported {
				t.Errorf("%v\n-plan '%v'", f.outcome, f.plan)
			}
		})
	}
}

func parsePlan(t *testing.T, text string) (p plan) {
	if err := json.Unmarshal([]byte(text), &p); err != nil {
		t.Fatal(err)
	}
	return p
}

func expectPlanMeetsGoals(t *testing.T, p plan) {
	t.Helper()
	f := evaluatePlan(p)
	if t.Log(f.outcome); f.getScore() > 1 {
		t.Errorf("the plan misses a goal of family %s", f.Family)
	}
}

func readFoundPlans(t *testing.T) (plans []plan) {
	text, err := os.ReadFile("testdata/plans.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		plans = append(plans, parsePlan(t, line))
	}
	return plans
}

func TestFoundPlans(t *testing.T) {
	for index, found := range readFoundPlans(t) {
		t.Run(fmt.Sprint("line ", index+1), func(t *testing.T) {
			t.Parallel()
			expectPlanMeetsGoals(t, found)
		})
	}
}

func TestReplayPlan(t *testing.T) {
	if *replayedPlan == "" {
		t.Skip("needs -plan")
	}
	expectPlanMeetsGoals(t, parsePlan(t, *replayedPlan))
}
