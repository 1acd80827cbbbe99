package simulation

import (
	"encoding/json"
	"flag"
	"os"
	"testing"
	"time"

	"petrel.example/petrel/internal/testing/simulator"
)

// maxSlowdown is the factor by which a plan may exceed its time in the baseline.
const maxSlowdown = 1.1

var (
	recordPath   = flag.String("record", "", "file to which TestSearch and TestBaseline append their plans and times")
	baselinePath = flag.String("baseline", "", "file from -record, whose times TestBaseline compares with this commit's")
)

// timedPlan is a line of a file from -record.
type timedPlan struct {
	Plan       simulator.Plan
	FromCutoff time.Duration
	Score      float64
}

func recordFindings(t *testing.T, findings []simulator.Finding) {
	if *recordPath == "" {
		return
	}
	file, err := os.OpenFile(*recordPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for _, f := range findings {
		if err := json.NewEncoder(file).Encode(timedPlan{f.Plan, f.FromCutoff, f.GetScore()}); err != nil {
			t.Fatal(err)
		}
	}
}

// TestBaseline runs the plans that another commit has recorded, and reports those that have become slower.
func TestBaseline(t *testing.T) {
	if *baselinePath == "" {
		t.Skip("needs -baseline")
	}
	baseline := readJSONLines[timedPlan](t, *baselinePath)
	findings := make([]simulator.Finding, len(baseline))
	simulator.RunInParallel(len(baseline), func(index int) {
		findings[index] = simulator.EvaluatePlan(baseline[index].Plan)
	})
	recordFindings(t, findings)
	for index, f := range findings {
		if previous := baseline[index].FromCutoff; f.Err != nil || f.FromCutoff.Seconds() > maxSlowdown*previous.Seconds() {
			t.Errorf("%v, after %v in the baseline\n-plan '%v'", f.Outcome, previous, f.Plan)
		}
	}
}
