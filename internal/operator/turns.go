package operator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/cascade"
)

// newTurnCounter returns the metric that names operators that are slow, but not slow enough to be skipped.
func newTurnCounter(registry prometheus.Registerer) *prometheus.CounterVec {
	return promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "petrel_shuffle_turn_seconds_total", Help: "Time from the arrival of a list here until the named operator announced its shuffle of it.",
	}, []string{"peer"})
}

// measureTurns returns the duration of each shuffler's turn. A turn starts when
// its input has arrived here, so that a slow predecessor does not count.
func measureTurns(round *wire.Round) map[int]time.Duration {
	arrivedAt, shuffledAt := map[int]time.Time{}, map[int]time.Time{}
	for _, event := range round.Timeline {
		switch event.Name {
		case cascade.EventShuffled:
			// This operator's own list has no later event of arrival.
			arrivedAt[event.Operator], shuffledAt[event.Operator] = event.Time, event.Time
		case cascade.EventInputOpened, cascade.EventListReceived:
			arrivedAt[event.Operator] = event.Time
		}
	}
	durations, predecessor := map[int]time.Duration{}, 0
	for _, operator := range round.Shufflers {
		if start := arrivedAt[predecessor]; !start.IsZero() {
			durations[operator] = max(0, shuffledAt[operator].Sub(start))
		}
		predecessor = operator
	}
	return durations
}
