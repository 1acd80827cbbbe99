package roundtrace

import (
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
)

func TestPauseMarksOnlyUnfinishedRounds(t *testing.T) {
	var recorder Recorder
	now := time.Unix(1000, 0)
	advanceTime := func(interval time.Duration) {
		now = now.Add(interval)
		recorder.SampleUsage(now, func() wire.UsageSample { return wire.UsageSample{Time: now} })
	}
	recorder.StartRound(1, wire.Machine{}, wire.UsageSample{Time: now})
	recorder.StartRound(2, wire.Machine{}, wire.UsageSample{Time: now})
	for range 60 {
		advanceTime(time.Second)
	}
	recorder.FinishThrough(1, now)
	advanceTime(45 * time.Second)
	advanceTime(time.Second)
	if finished, running := recorder.GetEvents(1), recorder.GetEvents(2); len(finished) != 0 || len(running) != 1 || running[0].Name != EventResumed {
		t.Fatalf("rounds 1 and 2 have the events %v and %v, expected none and one %q", finished, running, EventResumed)
	}
}
