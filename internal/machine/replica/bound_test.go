package replica

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/protocol"
)

func TestDocumentedBoundFollowsFromConstants(t *testing.T) {
	parameters := protocol.NewDefaultParameters()
	bound := GetRoundBound(parameters)
	if bound >= 180*time.Second {
		t.Errorf("the bound is %v, expected less than 180 s", bound)
	}
	document, err := os.ReadFile("../../../docs/design/delay-bound.md")
	if err != nil {
		t.Fatal(err)
	}
	four, three := cascade.GetMixBound(BoundAssumptions, 4), cascade.GetMixBound(BoundAssumptions, 3)
	early, late := GetDecisionBound(parameters, false, 0), GetDecisionBound(parameters, true, 0)
	if longer := max(early+four.GetTotal(), late+three.GetTotal()); longer != bound {
		t.Errorf("the documented cases give %v, but another gives %v", longer, bound)
	}
	for term, times := range map[string][2]time.Duration{
		"Decision": {early, late}, "Preparation": {four.Preparation, three.Preparation},
		"Stages": {four.Stages, three.Stages}, "Disputes": {four.Disputes, three.Disputes},
		"Proofs": {four.Proofs, three.Proofs}, "Budgets": {four.Budgets, three.Budgets}, "Sources": {four.Sources, three.Sources},
		"Ending": {four.Ending, three.Ending}, "Total": {early + four.GetTotal(), late + three.GetTotal()},
	} {
		if row := fmt.Sprintf("| %s | %.1f | %.1f |", term, times[0].Seconds(), times[1].Seconds()); !strings.Contains(string(document), row) {
			t.Errorf("docs/design/delay-bound.md lacks the row %q", row)
		}
	}
}
