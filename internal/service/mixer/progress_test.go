package mixer

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/pool"
)

func TestSourceThatStarvesOneRangeShowsNoProgress(t *testing.T) {
	var heldSizes []int64
	m := New(Config{
		Deliver:       func(result machine.Result) { heldSizes = append(heldSizes, result.(job.Progress).HeldSize) },
		ReportTraffic: func(int) {},
	})
	m.fetches.Store(pool.JobID(1), newFetchProgress(job.Fetch{File: job.File{Kind: job.ColumnAFile, RowCount: 100}}, 2))
	for _, report := range []struct {
		index       int
		fraction    float64
		hasProgress bool
	}{{0, 0.25, true}, {1, 0.5, true}, {0, 0.25, false}, {1, 0.75, true}, {1, 0.875, true}, {0, 0.5, true}} {
		m.receiveProgress(t.Context(), progressReport{report.index, []fetchReport{{1, report.fraction, report.hasProgress}}})
	}
	if expected := []int64{0, 800, 1600}; !slices.Equal(heldSizes, expected) {
		t.Errorf("the held sizes are %v, expected %v", heldSizes, expected)
	}
}
