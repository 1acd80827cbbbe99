package operator

import (
	"reflect"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/service/mixer"
)

// sampleUsage starts a round's trace when its cutoff has just passed, and extends the unfinished ones.
func (n *node) sampleUsage() {
	now := n.options.GetTime()
	openRound := n.network.OpenRound(now)
	if n.sampledOpenRound != 0 && openRound == n.sampledOpenRound+1 {
		n.traces.StartRound(n.sampledOpenRound, now, n.measureUsage())
	}
	n.sampledOpenRound = openRound
	n.traces.SampleUsage(now, n.measureUsage)
}

// traceJob records the start or the cancellation of one of the mixer's jobs.
func (n *node) traceJob(job machine.Job) {
	switch job := job.(type) {
	case cascade.Cancel:
		n.traces.EndSpan(job.Round, job.ID, n.options.GetTime(), wire.SpanCancelled)
	case interface{ GetTask() cascade.Task }:
		span := wire.Span{Name: reflect.TypeOf(job).Name(), Start: n.options.GetTime().UTC()}
		if fetch, isFetch := job.(cascade.Fetch); isFetch {
			span.Name, span.Source = mixer.DescribeFile(fetch.File), fetch.Source
		}
		n.traces.StartSpan(job.GetTask().Round, job.GetTask().ID, span)
	}
}

// deliverMixerResult records the end of a job, and queues its result for the event loop.
func (n *node) deliverMixerResult(result machine.Result) {
	switch result := result.(type) {
	case cascade.Done:
		n.traces.EndSpan(result.Round, result.ID, n.options.GetTime(), wire.SpanDone)
	case cascade.Rejected:
		n.traces.EndSpan(result.Round, result.ID, n.options.GetTime(), wire.SpanRejected)
	case cascade.Failed:
		n.traces.EndSpan(result.Round, result.ID, n.options.GetTime(), wire.SpanFailed)
	}
	n.results.addResult(result)
}
