package simulation

import (
	_ "embed"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/internal/testing/knownbug"
	"petrel.example/petrel/internal/testing/simulator"
)

const (
	foundPlansPath = "testdata/plans.jsonl"
	// With -short, one of every shortPlanStride found plans runs.
	shortPlanStride = 4
	// Larger scenarios take several seconds each, and do not run with -short.
	maxShortRowCount = 1_000_000
)

var replayedPlan = flag.String("plan", "",
	"JSON text of the plan that TestReplayPlan runs, and from which TestSearch starts in its family")

func parseJSON[Value any](t *testing.T, text string) (value Value) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&value); err != nil {
		t.Fatal(err)
	}
	return value
}

func readJSONLines[Value any](t *testing.T, path string) (values []Value) {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		values = append(values, parseJSON[Value](t, line))
	}
	return values
}

func expectPlanMeetsGoals(t *testing.T, plan simulator.Plan) {
	t.Helper()
	found := simulator.EvaluatePlan(plan)
	t.Log(found.Outcome)
	if found.GetScore() > 1 {
		t.Errorf("the plan misses a goal of family %s", plan.Family)
	}
}

func TestFoundPlans(t *testing.T) {
	for index, plan := range readJSONLines[simulator.Plan](t, foundPlansPath) {
		if testing.Short() && index%shortPlanStride != 0 {
			continue
		}
		t.Run(fmt.Sprint("line ", index+1), func(t *testing.T) {
			t.Parallel()
			expectPlanMeetsGoals(t, plan)
		})
	}
}

func TestReplayPlan(t *testing.T) {
	if *replayedPlan == "" {
		t.Skip("needs -plan")
	}
	expectPlanMeetsGoals(t, parseJSON[simulator.Plan](t, *replayedPlan))
}

// scenario is a plan with a name. It has the goals of its family or, without one, the limit MaxFromCutoff.
type scenario struct {
	Name, Description string
	MaxFromCutoff     simulator.Seconds
	Shufflers         simulator.Operators // If set, exactly these must shuffle.
	Plan              simulator.Plan
}

func TestScenarios(t *testing.T) {
	for _, s := range readJSONLines[scenario](t, "testdata/scenarios.jsonl") {
		t.Run(s.Name, func(t *testing.T) {
			if testing.Short() && s.Plan.RowCount > maxShortRowCount {
				t.Skip("runs only without -short")
			}
			t.Parallel()
			t.Log(s.Description)
			if s.Plan.Family != "" {
				expectPlanMeetsGoals(t, s.Plan)
				return
			}
			outcome, limit := simulator.RunPlan(s.Plan), s.MaxFromCutoff.ToDuration()
			t.Log(outcome)
			if outcome.Err != nil || outcome.FromCutoff > limit || outcome.LeftOut != 0 {
				t.Errorf("expected a round with every healthy operator within %v", limit)
			}
			if s.Shufflers.Len() > 0 && outcome.Shufflers != s.Shufflers.OperatorSet {
				t.Errorf("shufflers %09b, expected %09b", outcome.Shufflers, s.Shufflers.OperatorSet)
			}
		})
	}
}

func TestLargeRoundSurvivesTwoOperatorsThatServeOnlyPadding(t *testing.T) {
	if testing.Short() {
		t.Skip("runs only without -short")
	}
	t.Parallel()
	outcome := simulator.RunPlan(parseJSON[simulator.Plan](t, `{"Seed":1,"RoundCount":1,"RowCount":2000000,"Faults":[
		{"Kind":"delayUploads","Actors":"58","Peers":"123456789","Subjects":["list","honestFiles"],"Amount":400,"Round":1}]}`))
	knownbug.ExpectFailure(t, "several-withheld-lists", "expected publication by a quorum", outcome.Err)
}

// runEarlyExclusion runs a plan in which operator 1 tries six sources of one input before the round is late, and then
// finds that its first bytes were wrong. Once it is excluded, the liars delay and end as many epochs as they can.
var runEarlyExclusion = sync.OnceValue(func() simulator.Outcome {
	var plan simulator.Plan
	if err := json.Unmarshal(earlyExclusionPlan, &plan); err != nil {
		return simulator.Outcome{Err: err}
	}
	return simulator.RunPlan(plan)
})

//go:embed testdata/early-exclusion.json
var earlyExclusionPlan []byte

func TestLiarsExcludeNoHonestShufflerBeforeTheRoundIsLate(t *testing.T) {
	t.Parallel()
	outcome := runEarlyExclusion()
	err := outcome.Err
	if err == nil && outcome.LeftOut != 0 {
		err = fmt.Errorf("an honest shuffler is excluded: %v", outcome)
	}
	knownbug.ExpectFailure(t, "honest-shuffler-excluded", "an honest shuffler is excluded", err)
}

func TestLiarsThatExcludeAnHonestShufflerGetOnlyOneMoreEpoch(t *testing.T) {
	t.Parallel()
	const maxFromCutoff = time.Minute // Each further epoch takes 22 s.
	if outcome := runEarlyExclusion(); outcome.Err != nil || outcome.FromCutoff > maxFromCutoff {
		t.Errorf("%v, expected a publication within %v", outcome, maxFromCutoff)
	}
}
