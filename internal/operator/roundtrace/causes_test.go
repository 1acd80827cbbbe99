package roundtrace

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade/timeline"
)

func getTime(second int) time.Time { return cutoff.Add(time.Duration(second) * time.Second) }

func TestEachDelayHasItsCause(t *testing.T) {
	var causes Causes
	observe := func(first, last int, reason wire.UnreadyReason) {
		for second := first; second <= last; second++ {
			causes.ObserveState(getTime(second), reason)
		}
	}
	observe(2, 37, wire.UnreadyNoQuorum)
	observe(38, 60, "")
	observe(80, 90, "")
	causes.FinishThrough(1, getTime(40))
	actual := causes.ListDelays(cutoff, getTime(90), []wire.Event{
		{Name: agreement.EventClosed, Time: getTime(38)},
		{Name: agreement.EventSealDelayed, Operator: 2, Time: getTime(39)},
		{Name: agreement.EventSealed, Time: getTime(41)},
		{Name: agreement.EventViewChanged, Operator: 5, Time: getTime(45)},
		{Name: timeline.EventInputOpened, Time: getTime(46)},
		{Name: timeline.EventListReceived, Operator: 1, Time: getTime(50)},
		{Name: timeline.EventSkipped, Operator: 3, Time: getTime(52)},
		{Name: timeline.EventSkipped, Operator: 4, Time: getTime(80)}, // This operator's pause is not charged to the peer.
	})
	expected := []wire.Delay{
		{Cause: wire.DelayEarlierRound, Seconds: 40}, {Cause: "no_quorum", Seconds: 35}, {Cause: wire.DelayPaused, Seconds: 20},
		{Cause: wire.DelayExclusion, Operator: 3, Seconds: 6}, {Cause: wire.DelayViewChange, Seconds: 4},
		{Cause: wire.DelayMissingBatch, Operator: 2, Seconds: 3}, {Cause: wire.DelayNotRunning, Seconds: 2},
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("delays %v, expected %v", actual, expected)
	}
	if later := causes.ListDelays(getTime(85), getTime(90), nil); len(later) > 0 {
		t.Errorf("a later round has the delays %v, expected none", later)
	}
}

func TestOnlyEvidenceReplacesASkipReason(t *testing.T) {
	var causes Causes
	var actual []wire.SkipReason
	for _, reason := range []wire.SkipReason{"", wire.SkipSlow, wire.SkipSilent, wire.SkipMisbehaved} {
		causes.AddSkipReason(7, 3, reason)
		actual = append(actual, causes.GetSkipReason(7, 3))
	}
	causes.FinishThrough(7, cutoff)
	expected := []wire.SkipReason{wire.SkipAccused, wire.SkipSlow, wire.SkipSlow, wire.SkipMisbehaved}
	if !slices.Equal(actual, expected) || len(causes.skipReasons) > 0 {
		t.Errorf("reasons %v with %d kept after publication, expected %v and none", actual, len(causes.skipReasons), expected)
	}
}
