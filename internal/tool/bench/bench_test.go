package bench

import (
	"context"
	"errors"
	"slices"
	"testing"
)

func TestRunReportsEveryStage(t *testing.T) {
	var names []string
	report, err := Run(t.Context(), 37, func(name string, _ Timing) { names = append(names, name) })
	if err != nil {
		t.Fatal(err)
	}
	expected := []string{"encrypt", "verify_encryption", "shuffle", "verify_shuffle", "share", "verify_share", "combine"}
	if !slices.Equal(names, expected) || len(report.Stages) != len(expected) || report.RowCount != 37 {
		t.Fatalf("got stages %v and report %+v, expected stages %v for 37 rows", names, report, expected)
	}
	for _, name := range expected {
		if report.Stages[name].WallSeconds <= 0 {
			t.Errorf("stage %s has timing %+v", name, report.Stages[name])
		}
	}
}

func TestRunStopsWhenCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := Run(ctx, 3, func(string, Timing) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v, expected context.Canceled", err)
	}
}
