package operator

import (
	"maps"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/cascade/timeline"
)

func newEvent(name string, operator int, second int64) wire.Event {
	return wire.Event{Name: name, Operator: operator, Time: time.Unix(second, 0)}
}

func TestTurnsChargeEachWaitToItsOperator(t *testing.T) {
	actual := measureTurns(&wire.Round{Shufflers: []int{3, 1, 2}, Timeline: []wire.Event{
		newEvent(timeline.EventInputOpened, 0, 100),
		newEvent(timeline.EventShuffled, 3, 101), newEvent(timeline.EventShuffled, 1, 111), newEvent(timeline.EventShuffled, 2, 112),
		newEvent(timeline.EventProved, 3, 113), newEvent(timeline.EventProved, 1, 113), newEvent(timeline.EventProved, 2, 132),
	}})
	if expected := map[int]time.Duration{3: 2 * time.Second, 1: 11 * time.Second, 2: 21 * time.Second}; !maps.Equal(actual, expected) {
		t.Errorf("turns %v, expected %v", actual, expected)
	}
}

func TestWaitForSkippedOperatorIsNotChargedToItsSuccessor(t *testing.T) {
	actual := measureTurns(&wire.Round{Shufflers: []int{3, 2}, Timeline: []wire.Event{
		newEvent(timeline.EventInputOpened, 0, 100), newEvent(timeline.EventShuffled, 3, 101),
		newEvent(timeline.EventSkipped, 1, 111), newEvent(timeline.EventShuffled, 2, 112),
	}})
	if expected := map[int]time.Duration{3: time.Second, 1: 10 * time.Second, 2: time.Second}; !maps.Equal(actual, expected) {
		t.Errorf("turns %v, expected %v", actual, expected)
	}
}
