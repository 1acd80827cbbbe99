package operator

import (
	"context"
	"reflect"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/eventloop"
	"petrel.example/petrel/internal/operator/health"
	"petrel.example/petrel/internal/operator/roundtrace"
	"petrel.example/petrel/internal/platform/machineusage"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/mixer"
)

// roundReporter turns what happens in rounds into traces, metrics and log lines.
type roundReporter struct {
	operator *Operator
	loop     *eventloop.Loop
	meter    machineusage.Meter
	traces   roundtrace.Recorder
	causes   roundtrace.Causes
	workers  workerTraces
	// sampledOpenRound belongs to the event loop. It follows the local clock, and is 0 before the first tick.
	sampledOpenRound uint64
}

func (r *roundReporter) getTime() time.Time { return r.operator.options.GetTime() }

func (r *roundReporter) measureUsage() wire.UsageSample { return r.meter.MeasureTotals(r.getTime()) }

func (r *roundReporter) recordEvents(events []machine.Event) {
	o := r.operator
	for _, event := range events {
		r.traces.AddEvent(event.Round, wire.Event{Name: event.Name, Operator: event.Operator, Time: event.Time.UTC()})
		o.logger.Debug("round event", "round", event.Round, "event", event.Name, "operator", event.Operator)
		if event.Name == timeline.EventSkipped {
			r.causes.AddSkipReason(event.Round, event.Operator, findSkipReason(r.loop.GetStatus(), event.Operator))
		} else if event.Name == timeline.EventListReceived {
			status := r.loop.GetStatus()
			o.logger.Info("round timing", "round", event.Round, "link_mbit_per_second", int(status.LinkRate*8/1e6),
				"step", status.Step.Round(time.Millisecond))
		} else if event.Name == agreement.EventSealDelayed {
			peer := o.getOperatorName(event.Operator)
			o.metrics.delayedSeals.WithLabelValues(peer).Inc()
			o.logger.Warn("the seal is delayed by a batch that a peer has named and not supplied",
				"round", event.Round, "peer", peer)
		}
	}
}

// observeTick starts a round's trace when its cutoff has just passed.
func (r *roundReporter) observeTick(reason wire.UnreadyReason) {
	now := r.getTime()
	r.causes.ObserveState(now, reason)
	openRound := r.operator.network.OpenRound(now)
	if r.sampledOpenRound != 0 && openRound == r.sampledOpenRound+1 {
		r.traces.StartRound(r.sampledOpenRound, r.meter.DescribeMachine(), r.measureUsage())
		r.workers.markCutoff(r.sampledOpenRound)
		r.workers.startRound(r.sampledOpenRound, now, r.traces.SetWorkers)
	}
	r.sampledOpenRound = openRound
}

// runSampling extends the unfinished traces until ctx is done. A sample takes too long for the event loop.
func (r *roundReporter) runSampling(ctx context.Context) error {
	for ticks := time.Tick(machineusage.MinInterval); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticks:
			r.traces.SampleUsage(r.getTime(), r.measureUsage)
		}
	}
}

// recordJob records the start or the cancellation of one of the mixer's jobs, and whom evidence accuses.
func (r *roundReporter) recordJob(spec machine.Job) {
	switch spec := spec.(type) {
	case roundrecord.Evidence:
		r.causes.AddSkipReason(spec.Round, spec.Operator, wire.SkipMisbehaved)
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

// describeRound is archive.Config.DescribeRound.
func (r *roundReporter) describeRound(round *wire.Round) {
	o, totals := r.operator, r.measureUsage()
	round.Timeline = r.traces.GetEvents(round.Round)
	if used := r.traces.AppendSample(round.Round, totals); used != nil {
		round.Usage = &wire.Usage{CPUSeconds: used.CPUSeconds, BytesReceived: used.BytesReceived, BytesSent: used.BytesSent}
		_, round.Usage.PeakRSSBytes = machineusage.MeasureProcess()
		r.workers.addUsage(round.Round, round.Usage)
	}
	round.Delays, round.Skips = r.causes.ListDelays(o.network.Cutoff(round.Round), totals.Time, round.Timeline), nil
	if slices.ContainsFunc(round.Delays, func(delay wire.Delay) bool { return delay.Cause == wire.DelayPaused }) {
		r.causes.AddSkipReason(round.Round, o.keys.Operator(), wire.SkipPaused)
	}
	for _, member := range o.network.Operators {
		if round.Round >= o.network.GetFirstLabel() && len(round.Shufflers) > 0 && !slices.Contains(round.Shufflers, member.Index) {
			// A quorum may have noticed the fault before this operator did.
			r.causes.AddSkipReason(round.Round, member.Index, findSkipReason(r.loop.GetStatus(), member.Index))
			round.Skips = append(round.Skips, wire.Skip{Operator: member.Index, Reason: r.causes.GetSkipReason(round.Round, member.Index)})
		}
	}
}

// findSkipReason returns the fault that status shows of operator, or "".
func findSkipReason(status *replica.Status, operator int) wire.SkipReason {
	cause := status.Cause
	for _, peer := range status.Peers {
		if peer.Operator == operator && !peer.IsHeard {
			return wire.SkipSilent
		} else if peer.Operator == operator {
			cause = peer.Cause
		}
	}
	if cause == "" && (status.ObservedSlow.Contains(operator) || status.SlowOperators.Contains(operator)) {
		return wire.SkipSlow
	}
	return wire.SkipReason(health.ConvertCause(cause))
}

func (r *roundReporter) reportRound(round *wire.Round) {
	o := r.operator
	r.traces.FinishThrough(round.Round, round.PublishedAt)
	r.workers.finishThrough(round.Round)
	r.causes.FinishThrough(round.Round, round.PublishedAt)
	delay := round.PublishedAt.Sub(o.network.Cutoff(round.Round))
	o.metrics.observeRound(round, delay)
	for operator, duration := range measureTurns(round) {
		o.turnSeconds.WithLabelValues(o.network.ForRound(round.Round).Operators[operator-1].Name).Add(duration.Seconds())
	}
	o.logger.Info("published", "round", round.Round, "input_count", round.InputCount, "shufflers", round.Shufflers,
		"after_cutoff", delay.Round(time.Millisecond))
}
