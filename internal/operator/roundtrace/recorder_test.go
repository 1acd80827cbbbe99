package roundtrace

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/machineusage"
)

var cutoff = time.Unix(1_800_000_000, 0).UTC()

func TestTraceHasEachJobAndTheUsageSinceTheCutoff(t *testing.T) {
	var recorder Recorder
	recorder.StartRound(7, wire.Machine{}, wire.UsageSample{Time: cutoff, CPUSeconds: 10, BytesSent: 100})
	recorder.StartSpan(7, 1, wire.Span{Name: "Shuffle", Start: cutoff})
	recorder.StartSpan(7, 2, wire.Span{Name: "Fetch", Start: cutoff, Source: 3})
	recorder.EndSpan(7, 1, cutoff.Add(time.Second), wire.SpanDone)
	if recorder.GetTrace(7) != nil {
		t.Error("an unfinished trace is served")
	}
	end := cutoff.Add(2 * time.Second)
	if usage := recorder.AppendSample(7, wire.UsageSample{Time: end, CPUSeconds: 12, BytesSent: 150}); *usage != (wire.UsageSample{Time: end, CPUSeconds: 2, BytesSent: 50}) {
		t.Errorf("usage %+v", usage)
	}
	recorder.FinishThrough(7, end)
	recorder.StartSpan(7, 3, wire.Span{Name: "Prove"})
	expected := []wire.Span{
		{Name: "Shuffle", Start: cutoff, End: cutoff.Add(time.Second), Outcome: wire.SpanDone},
		{Name: "Fetch", Start: cutoff, End: end, Source: 3, Outcome: wire.SpanCancelled},
	}
	if spans := recorder.GetTrace(7).Spans; !slices.Equal(spans, expected) {
		t.Errorf("spans %v, expected %v", spans, expected)
	}
}

func TestMemoryIsBoundedInALongOutage(t *testing.T) {
	var recorder Recorder
	for round := range uint64(100) {
		recorder.StartRound(round+1, wire.Machine{}, wire.UsageSample{Time: cutoff})
	}
	var now time.Time
	for i := range 20_000 {
		now = cutoff.Add(time.Duration(i) * 10 * time.Millisecond)
		recorder.StartSpan(100, uint64(i), wire.Span{})
		recorder.SampleUsage(now, func() wire.UsageSample { return wire.UsageSample{Time: now} })
	}
	recorder.FinishThrough(100, now)
	trace := recorder.GetTrace(100)
	if len(recorder.rounds) != maxTraceCount || len(trace.Spans) != maxSpanCount || len(trace.Samples) > machineusage.MaxSampleCount {
		t.Errorf("%d rounds, %d spans and %d samples", len(recorder.rounds), len(trace.Spans), len(trace.Samples))
	}
	if first, last := trace.Samples[0].Time, trace.Samples[len(trace.Samples)-1].Time; first != cutoff || now.Sub(last) > time.Second {
		t.Errorf("samples cover %v to %v, expected %v to %v", first, last, cutoff, now)
	}
}

func TestEventsAreKeptUntilPublicationWithOrWithoutATrace(t *testing.T) {
	var recorder Recorder
	for range maxEventCount + 1 {
		recorder.AddEvent(1, wire.Event{Name: "sealed"})
	}
	for round := range uint64(2 * maxTraceCount) {
		recorder.StartRound(round+1, wire.Machine{}, wire.UsageSample{Time: cutoff})
	}
	if count := len(recorder.GetEvents(1)); count != maxEventCount {
		t.Errorf("unpublished round 1 has %d events, expected %d", count, maxEventCount)
	}
	recorder.FinishThrough(1, cutoff)
	if events := recorder.GetEvents(1); events == nil || len(events) > 0 || len(recorder.rounds) != maxTraceCount {
		t.Errorf("events %v and %d rounds after publication, expected an empty slice and %d", events, len(recorder.rounds), maxTraceCount)
	}
}
