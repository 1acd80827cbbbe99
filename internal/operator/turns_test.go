package operator

import (
	"maps"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/cascade"
)

func TestTurnsChargeEachWaitToItsOperator(t *testing.T) {
	newEvent := func(name string, operator int, second int64) wire.Event {
		return wire.Event{Name: name, Operator: operator, Time: time.Unix(second, 0)}
	}
	actual := measureTurns(&wire.Round{Shufflers: []int{3, 1, 2}, Timeline: []wire.Event{
		newEvent(cascade.EventInputOpened, 0, 100),
		newEvent(cascade.EventShuffled, 3, 101), newEvent(cascade.EventShuffled, 1, 111), newEvent(cascade.EventShuffled, 2, 112),
		newEvent(cascade.EventProved, 3, 113), newEvent(cascade.EventProved, 1, 113), newEvent(cascade.EventProved, 2, 132),
	}})
	if expected := map[int]time.Duration{3: 2 * time.Second, 1: 11 * time.Second, 2: 21 * time.Second}; !maps.Equal(actual, expected) {
		t.Errorf("turns %v, expected %v", actual, expected)
	}
}
