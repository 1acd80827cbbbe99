package api

import (
	"testing"
	"time"
)

func TestRequestsArePreferredOnlyUnderLoadAndBetweenRounds(t *testing.T) {
	var load requestLoad
	startTime := time.Now()
	for _, step := range []struct {
		elapsed                    time.Duration
		requestCount               int
		isRoundRunning, isExpected bool
	}{
		{0, busyRequestCount - 1, false, false},
		{0, busyRequestCount, false, true},
		{0, busyRequestCount, true, false},
		{busyHoldTime / 2, 0, false, true},
		{busyHoldTime, 0, false, false},
	} {
		isRoundRunning := func() bool { return step.isRoundRunning }
		if load.shouldPreferRequests(startTime.Add(step.elapsed), step.requestCount, isRoundRunning) != step.isExpected {
			t.Errorf("wrong result at step %+v", step)
		}
	}
}
