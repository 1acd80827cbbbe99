package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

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

// Operator 1 tries six sources of one input before the round is late, and then finds that its first bytes were wrong.
func TestLiarsExcludeNoHonestShufflerBeforeTheRoundIsLate(t *testing.T) {
	t.Parallel()
	outcome := simulator.RunPlan(parseJSON[simulator.Plan](t, `{"Seed":1,"RoundCount":1,"Liars":"2345","Faults":[
		{"Kind":"accusePeers","Actors":"2345","Amount":200,"Round":1,"Start":0.8},
		{"Kind":"delayJobs","Actors":"2345","Peers":"16789","Subjects":["Shuffle"],"Amount":0.09,"Round":1},
		{"Kind":"floodDownloads","Actors":"3","Peers":"16789","Amount":0.88,"InTurn":true,"Round":1},
		{"Kind":"trickleUploads","Actors":"2345","Peers":"6","Subjects":["list"],"Amount":1.97,"Round":1},
		{"Kind":"accuseSelf","Actors":"4","Peers":"123456789","Amount":128.34,"Round":1,"Start":3.47},
		{"Kind":"floodDownloads","Actors":"2345","Peers":"6","Amount":1,"Round":1},
		{"Kind":"cheat","Actors":"3","Peers":"16789","Subjects":["tagColumn"],"Round":1},
		{"Kind":"alterUploads","Actors":"2345","Peers":"6","Subjects":["list"],"Round":1},
		{"Kind":"floodDownloads","Actors":"234","Peers":"1789","Amount":1,"Round":1},
		{"Kind":"delayUploads","Actors":"2345","Peers":"69","Subjects":["list"],"Amount":0.18,"Round":1},
		{"Kind":"delayUploads","Actors":"2345","Peers":"16789","Subjects":["list"],"Amount":5.84,"Round":1}]}`))
	err := outcome.Err
	if err == nil && outcome.LeftOut != 0 {
		err = fmt.Errorf("an honest shuffler is excluded: %v", outcome)
	}
	knownbug.ExpectFailure(t, "honest-shuffler-excluded", "an honest shuffler is excluded", err)
}
