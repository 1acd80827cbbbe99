// Package roundtrace keeps the events, the jobs and the resource usage of an operator's recent rounds
// in memory, and explains their delays.
package roundtrace

import (
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/machineusage"
)

const (
	maxTraceCount = 32
	maxEventCount = 1024
	maxSpanCount  = 2048
	// minPauseDuration is the shortest interval between two calls of SampleUsage that counts as a pause.
	minPauseDuration = 5 * time.Second
)

// EventResumed marks a round during which the process did not run for a while. Later times
// of that timeline show when the operator caught up, not when the steps happened.
const EventResumed = "resumed"

// Recorder is safe for concurrent use. The zero value is ready.
type Recorder struct {
	mutex  sync.Mutex
	rounds map[uint64]roundRecord
	// sampledAt is the time of the last call of SampleUsage.
	sampledAt time.Time
}

// roundRecord has events, a trace, or both.
type roundRecord struct {
	events []wire.Event // Kept until publication, when the archive stores them.
	trace  *roundTrace  // Nil unless the round's cutoff is recent, and passed while this process ran.
}

type roundTrace struct {
	wire.Trace
	runningSpans map[uint64]int // Indexes into Spans, by job ID.
	series       *machineusage.Series
	isFinished   bool // Only Workers can change then.
}

// setRecord replaces the record of round, or deletes it if record is empty. The caller holds the mutex.
func (r *Recorder) setRecord(round uint64, record roundRecord) {
	if record.events == nil && record.trace == nil {
		delete(r.rounds, round)
		return
	}
	if r.rounds == nil {
		r.rounds = map[uint64]roundRecord{}
	}
	r.rounds[round] = record
}

// AddEvent appends event to the timeline of round, which needs no trace.
func (r *Recorder) AddEvent(round uint64, event wire.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record := r.rounds[round]; len(record.events) < maxEventCount {
		record.events = append(record.events, event)
		r.setRecord(round, record)
	}
}

// GetEvents returns the timeline of an unpublished round. The result is not nil, and must not be modified.
func (r *Recorder) GetEvents(round uint64) []wire.Event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if events := r.rounds[round].events; events != nil {
		return slices.Clip(events)
	}
	return []wire.Event{}
}

// StartRound begins the trace of a round at its cutoff, and deletes the oldest trace at the limit.
func (r *Recorder) StartRound(round uint64, machine wire.Machine, totals wire.UsageSample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for other, record := range r.rounds {
		// Later rounds have a trace only if the clock was set back.
		if other > round || other+maxTraceCount <= round {
			r.setRecord(other, roundRecord{events: record.events})
		}
	}
	r.setRecord(round, roundRecord{events: r.rounds[round].events, trace: &roundTrace{
		Trace:        wire.Trace{Spans: []wire.Span{}, Machine: machine},
		runningSpans: map[uint64]int{},
		series:       machineusage.NewSeries(totals),
	}})
}

// updateTrace calls update if round has an unfinished trace.
func (r *Recorder) updateTrace(round uint64, update func(*roundTrace)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if trace := r.rounds[round].trace; trace != nil && !trace.isFinished {
		update(trace)
	}
}

// StartSpan records the start of a job.
func (r *Recorder) StartSpan(round, jobID uint64, span wire.Span) {
	r.updateTrace(round, func(trace *roundTrace) {
		if _, isRunning := trace.runningSpans[jobID]; !isRunning && len(trace.Spans) < maxSpanCount {
			trace.runningSpans[jobID], trace.Spans = len(trace.Spans), append(trace.Spans, span)
		}
	})
}

// EndSpan records the end of a job.
func (r *Recorder) EndSpan(round, jobID uint64, now time.Time, outcome wire.SpanOutcome) {
	r.updateTrace(round, func(trace *roundTrace) { trace.endSpan(jobID, now, outcome) })
}

func (t *roundTrace) endSpan(jobID uint64, now time.Time, outcome wire.SpanOutcome) {
	if index, isRunning := t.runningSpans[jobID]; isRunning {
		t.Spans[index].End, t.Spans[index].Outcome = now.UTC(), outcome
		delete(t.runningSpans, jobID)
	}
}

// SampleUsage adds a sample to each unfinished round whose sample interval has passed.
// After a pause, it also adds EventResumed to those rounds.
func (r *Recorder) SampleUsage(now time.Time, measureUsage func() wire.UsageSample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	measureUsage = sync.OnceValue(measureUsage)
	wasPaused := !r.sampledAt.IsZero() && now.Sub(r.sampledAt) >= minPauseDuration
	r.sampledAt = now
	for round, record := range r.rounds {
		if trace := record.trace; trace != nil && !trace.isFinished && trace.series.IsDue(now) {
			trace.series.AddSample(measureUsage())
			if wasPaused && len(record.events) < maxEventCount {
				record.events = append(record.events, wire.Event{Name: EventResumed, Time: now.UTC()})
				r.setRecord(round, record)
			}
		}
	}
}

// AppendSample adds a sample to the trace of round, regardless of the sample interval. It returns the
// part of totals that followed the cutoff, or nil if round has no unfinished trace.
func (r *Recorder) AppendSample(round uint64, totals wire.UsageSample) (sample *wire.UsageSample) {
	r.updateTrace(round, func(trace *roundTrace) { sample = new(trace.series.AddSample(totals)) })
	return sample
}

// FinishThrough ends the traces of all rounds up to lastRound, and deletes their events.
func (r *Recorder) FinishThrough(lastRound uint64, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for round, record := range r.rounds {
		if round > lastRound {
			continue
		}
		if trace := record.trace; trace != nil && !trace.isFinished {
			for jobID := range trace.runningSpans {
				trace.endSpan(jobID, now, wire.SpanCancelled)
			}
			trace.Samples, trace.isFinished = trace.series.Samples, true
		}
		r.setRecord(round, roundRecord{trace: record.trace})
	}
}

// SetWorkers adds the traces of the pool's workers, which end after that of round.
func (r *Recorder) SetWorkers(round uint64, workers []wire.WorkerTrace) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if trace := r.rounds[round].trace; trace != nil {
		trace.Workers = workers
	}
}

// GetTrace returns the finished trace of round, or nil. The result must not be modified.
func (r *Recorder) GetTrace(round uint64) *wire.Trace {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if trace := r.rounds[round].trace; trace != nil && trace.isFinished {
		return new(trace.Trace)
	}
	return nil
}
