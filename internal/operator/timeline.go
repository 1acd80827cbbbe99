package operator

import (
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
)

func (n *node) recordEvents(events []machine.Event) {
	for _, event := range events {
		n.traces.AddEvent(event.Round, wire.Event{Name: event.Name, Operator: event.Operator, Time: event.Time.UTC()})
		n.logger.Debug("round event", "round", event.Round, "event", event.Name, "operator", event.Operator)
		if event.Name == agreement.EventSealDelayed {
			peer := n.getOperatorName(event.Operator)
			n.metrics.delayedSeals.WithLabelValues(peer).Inc()
			n.logger.Warn("the seal is delayed by a batch that a peer has named and not supplied", "round", event.Round, "peer", peer)
		}
	}
}

func (n *node) describeRound(round uint64) ([]wire.Event, *wire.Usage) {
	return n.traces.GetEvents(round), n.traces.AppendSample(round, n.options.GetTime(), n.measureUsage())
}

func (n *node) reportRound(round *wire.Round) {
	n.traces.FinishThrough(round.Round, round.PublishedAt)
	delay := round.PublishedAt.Sub(n.network.Cutoff(round.Round))
	n.metrics.observeRound(round, delay)
	for operator, duration := range measureTurns(round) {
		n.turnSeconds.WithLabelValues(n.getOperatorName(operator)).Add(duration.Seconds())
	}
	n.logger.Info("published", "round", round.Round, "input_count", round.InputCount, "shufflers", round.Shufflers,
		"after_cutoff", delay.Round(time.Millisecond))
}
