package simulation

import (
	"errors"
	"fmt"
	"testing"

	"petrel.example/petrel/internal/testing/knownbug"
	"petrel.example/petrel/internal/testing/simulator"
)

// slowPlans exceed the maxFromCutoff of their family. One that meets it belongs in testdata/plans.jsonl.
var slowPlans = []string{
	`{"Family":"one-failure","Seed":53,"RoundCount":1,"Faults":[{"Kind":"cut","Actors":"3","Peers":"1245679","Subjects":["inbound"],"Round":1,"Phase":"input_opened","Start":0.909}]}`,
	`{"Family":"one-failure","Seed":16,"RoundCount":1,"Faults":[{"Kind":"cut","Actors":"1","Peers":"2345678","Subjects":["inbound"],"Round":1,"Phase":"locked","Start":0.821}]}`,
}

func TestSlowPlansMeetTheirLimits(t *testing.T) {
	t.Parallel()
	// A larger score is a new bug: a broken promise, an excluded healthy operator or a much slower round.
	const maxKnownScore = 1.2
	var violations []error
	for index, text := range slowPlans {
		f := simulator.EvaluatePlan(parseJSON[simulator.Plan](t, text))
		if f.GetScore() > maxKnownScore {
			t.Errorf("slowPlans[%d] has score %.2f, expected at most %v: %v", index, f.GetScore(), maxKnownScore, f.Outcome)
		} else if f.GetScore() > 1 {
			violations = append(violations, fmt.Errorf("slowPlans[%d] took %v, expected at most %v", index, f.FromCutoff, simulator.FindFamily(f.Family).MaxFromCutoff))
		}
	}
	knownbug.ExpectFailure(t, "loosened-tests", "took", errors.Join(violations...))
}
