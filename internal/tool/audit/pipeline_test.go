package audit

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/verify"
)

// runTimedJobs verifies each round in a second, but the first in three. The round at failingIndex fails.
func runTimedJobs(inputCounts []int, failingIndex int) (handled []int, peakInputCount int64, err error) {
	var activeInputCount, peak atomic.Int64
	err = RunPipeline(context.Background(), func(_ context.Context, pipeline *Pipeline) (err error) {
		for index := 0; index < len(inputCounts) && err == nil; index++ {
			err = pipeline.AddJob(Job{
				FetchInputCount: func(context.Context) (int, error) { return inputCounts[index], nil },
				Verify: func(context.Context) (*verify.Report, error) {
					active := activeInputCount.Add(int64(inputCounts[index]))
					defer activeInputCount.Add(-int64(inputCounts[index]))
					peak.Store(max(peak.Load(), active))
					if index == failingIndex {
						return nil, ErrWrongRound
					}
					time.Sleep(time.Duration(3-2*min(index, 1)) * time.Second)
					return nil, nil
				},
				HandleOutcome: func(outcome Outcome) error {
					handled = append(handled, index)
					return outcome.Err
				},
			})
		}
		return err
	})
	return handled, peak.Load(), err
}

func TestPipelineOverlapsSmallRoundsAndReportsInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		handled, _, err := runTimedJobs(make([]int, 78), -1)
		if elapsed := time.Since(start); err != nil || len(handled) != 78 || !slices.IsSorted(handled) ||
			elapsed != 10*time.Second {
			t.Errorf("handled %v in %v with error %v, expected 78 rounds in order in 10s", handled, elapsed, err)
		}
	})
}

func TestPipelineVerifiesLargeRoundsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, peak, err := runTimedJobs([]int{5, 60000, 60000, 5, 60000}, -1); err != nil || peak != 60000 {
			t.Errorf("%d inputs were verified at once with error %v, expected 60000", peak, err)
		}
	})
}

func TestPipelineReportsEarlierRoundsBeforeAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handled, _, err := runTimedJobs(make([]int, 1000), 2)
		if !errors.Is(err, ErrWrongRound) || !slices.Equal(handled, []int{0, 1, 2}) {
			t.Errorf("handled %v with error %v, expected the rounds up to the failed one", handled, err)
		}
	})
}
