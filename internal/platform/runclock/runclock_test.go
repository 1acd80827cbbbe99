package runclock

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestStopwatchCountsOnlyRunningTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := New()
		runFor := func(duration time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			clock.Run(ctx)
		}
		stopwatch := clock.NewStopwatch()
		checkElapsed := func(step string, expected time.Duration) {
			if actual := stopwatch.GetElapsed(); actual != expected {
				t.Errorf("%s: elapsed %v, expected %v", step, actual, expected)
			}
		}
		runFor(time.Minute)
		checkElapsed("before the start", 0)
		stopwatch.Restart()
		runFor(time.Minute + checkInterval/2)
		checkElapsed("before the pause", time.Minute+checkInterval/2)
		time.Sleep(time.Hour)
		checkElapsed("after the pause, before the next check", time.Minute+maxCheckGap)
		runFor(time.Second)
		checkElapsed("after the pause", time.Minute+maxCheckGap+time.Second)
		stopwatch.Stop()
		checkElapsed("after the stop", 0)
	})
}
