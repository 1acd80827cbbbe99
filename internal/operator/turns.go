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
		Name: "petrel_shuffle_turn_seconds_total", Help: "Time that rounds waited for the named operator to sign its stage and its proof.",
	}, []string{"peer"})
}

// measureTurns returns how long each shuffler took: from its predecessor's stage to
// its own, and from the last stage to its proof.
func measureTurns(round *wire.Round) map[int]time.Duration {
	shuffledAt, provedAt := map[int]time.Time{}, map[int]time.Time{}
	for _, event := range round.Timeline {
		switch event.Name {
		case cascade.EventInputOpened, cascade.EventShuffled:
			shuffledAt[event.Operator] = event.Time
		case cascade.EventProved:
			provedAt[event.Operator] = event.Time
		}
	}
	durations, predecessor := map[int]time.Duration{}, 0
	addWait := func(operator int, start, end time.Time) {
		if !start.IsZero() && end.After(start) {
			durations[operator] += end.Sub(start)
		}
	}
	for _, operator := range round.Shufflers {
		addWait(operator, shuffledAt[predecessor], shuffledAt[operator])
		addWait(operator, shuffledAt[round.Shufflers[len(round.Shufflers)-1]], provedAt[operator])
		predecessor = operator
	}
	return durations
}
