package operator

import (
	"reflect"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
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
func (n *node) traceJob(spec machine.Job) {
	switch spec := spec.(type) {
	case job.Cancel:
		n.traces.EndSpan(spec.Round, spec.ID, n.options.GetTime(), wire.SpanCancelled)
	case interface{ GetTask() job.Task }:
		span := wire.Span{Name: reflect.TypeOf(spec).Name(), Start: n.options.GetTime().UTC()}
		if fetch, isFetch := spec.(job.Fetch); isFetch {
			span.Name, span.Source = mixer.DescribeFile(fetch.File), fetch.Source
		}
		n.traces.StartSpan(spec.GetTask().Round, spec.GetTask().ID, span)
	}
}

// deliverMixerResult records the end of a job, and queues its result for the event loop.
func (n *node) deliverMixerResult(result machine.Result) {
	switch result := result.(type) {
	case job.Done:
		n.traces.EndSpan(result.Round, result.ID, n.options.GetTime(), wire.SpanDone)
	case job.Rejected:
		n.traces.EndSpan(result.Round, result.ID, n.options.GetTime(), wire.SpanRejected)
	case job.Failed:
		n.traces.EndSpan(result.Round, result.ID, n.options.GetTime(), wire.SpanFailed)
	}
	n.results.addResult(result)
}
