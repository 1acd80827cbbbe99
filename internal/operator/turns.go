package operator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/cascade/timeline"
)

// newTurnCounter returns the metric that names slow operators, whether or not they are skipped.
func newTurnCounter(registry prometheus.Registerer) *prometheus.CounterVec {
	return promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "petrel_shuffle_turn_seconds_total", Help: "Time that rounds waited for the named operator to sign its stage and its proof, or to be skipped.",
	}, []string{"peer"})
}

// measureTurns returns how long the round waited for each operator: from the latest
// stage or exclusion until that operator's stage, its proof or its own exclusion.
func measureTurns(round *wire.Round) map[int]time.Duration {
	durations := map[int]time.Duration{}
	var turnStart time.Time
	for _, event := range round.Timeline {
		endsTurn := event.Name == timeline.EventShuffled || event.Name == timeline.EventSkipped
		if (endsTurn || event.Name == timeline.EventProved) && !turnStart.IsZero() && event.Time.After(turnStart) {
			durations[event.Operator] += event.Time.Sub(turnStart)
		}
		if endsTurn || event.Name == timeline.EventInputOpened {
			turnStart = event.Time
		}
	}
	return durations
}
