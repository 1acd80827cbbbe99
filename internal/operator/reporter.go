package operator

import (
	"reflect"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/operator/roundtrace"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/internal/worker"
)

// roundReporter turns what happens in rounds into traces, metrics and log lines.
type roundReporter struct {
	operator  *Operator
	transport *transport.Transport
	traces    roundtrace.Recorder
	// sampledOpenRound belongs to the event loop. It follows the local clock, and is 0 before the first tick.
	sampledOpenRound uint64
}

func (r *roundReporter) getTime() time.Time { return r.operator.options.GetTime() }

func (r *roundReporter) measureUsage() wire.Usage {
	return worker.MeasureUsage(r.transport.GetPeerStatuses())
}

func (r *roundReporter) recordEvents(events []machine.Event) {
	o := r.operator
	for _, event := range events {
		r.traces.AddEvent(event.Round, wire.Event{Name: event.Name, Operator: event.Operator, Time: event.Time.UTC()})
		o.logger.Debug("round event", "round", event.Round, "event", event.Name, "operator", event.Operator)
		if event.Name == agreement.EventSealDelayed {
			peer := o.getOperatorName(event.Operator)
			o.metrics.delayedSeals.WithLabelValues(peer).Inc()
			o.logger.Warn("the seal is delayed by a batch that a peer has named and not supplied",
				"round", event.Round, "peer", peer)
		}
	}
}

// sampleUsage starts a round's trace when its cutoff has just passed, and extends the unfinished ones.
func (r *roundReporter) sampleUsage() {
	now := r.getTime()
	openRound := r.operator.network.OpenRound(now)
	if r.sampledOpenRound != 0 && openRound == r.sampledOpenRound+1 {
		r.traces.StartRound(r.sampledOpenRound, now, r.measureUsage())
	}
	r.sampledOpenRound = openRound
	r.traces.SampleUsage(now, r.measureUsage)
}

// recordJob records the start or the cancellation of one of the mixer's jobs.
func (r *roundReporter) recordJob(spec machine.Job) {
	switch spec := spec.(type) {
	case job.Cancel:
		r.traces.EndSpan(spec.Round, spec.ID, r.getTime(), wire.SpanCancelled)
	case interface{ GetTask() job.Task }:
		span := wire.Span{Name: reflect.TypeOf(spec).Name(), Start: r.getTime().UTC()}
		if fetch, isFetch := spec.(job.Fetch); isFetch {
			span.Name, span.Source = mixer.DescribeFile(fetch.File), fetch.Source
		}
		r.traces.StartSpan(spec.GetTask().Round, spec.GetTask().ID, span)
	}
}

// recordResult records the end of one of the mixer's jobs.
func (r *roundReporter) recordResult(result machine.Result) {
	switch result := result.(type) {
	case job.Done:
		r.traces.EndSpan(result.Round, result.ID, r.getTime(), wire.SpanDone)
	case job.Rejected:
		r.traces.EndSpan(result.Round, result.ID, r.getTime(), wire.SpanRejected)
	case job.Failed:
		r.traces.EndSpan(result.Round, result.ID, r.getTime(), wire.SpanFailed)
	}
}

func (r *roundReporter) describeRound(round uint64) ([]wire.Event, *wire.Usage) {
	return r.traces.GetEvents(round), r.traces.AppendSample(round, r.getTime(), r.measureUsage())
}

func (r *roundReporter) reportRound(round *wire.Round) {
	o := r.operator
	r.traces.FinishThrough(round.Round, round.PublishedAt)
	delay := round.PublishedAt.Sub(o.network.Cutoff(round.Round))
	o.metrics.observeRound(round, delay)
	for operator, duration := range measureTurns(round) {
		o.turnSeconds.WithLabelValues(o.getOperatorName(operator)).Add(duration.Seconds())
	}
	o.logger.Info("published", "round", round.Round, "input_count", round.InputCount, "shufflers", round.Shufflers,
		"after_cutoff", delay.Round(time.Millisecond))
}
