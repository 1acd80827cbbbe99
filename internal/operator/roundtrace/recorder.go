// Package roundtrace keeps the jobs and the resource usage of an operator's recent rounds in memory.
package roundtrace

import (
	"maps"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
)

const (
	maxRoundCount = 32
	maxSpanCount  = 2048
	// At maxSampleCount, a round keeps every second sample and doubles its sample interval.
	maxSampleCount    = 512
	minSampleInterval = 25 * time.Millisecond
)

// OutcomeCancelled is the outcome of a job that was stopped, or was still running at publication.
const OutcomeCancelled = "cancelled"

// Recorder is safe for concurrent use. The zero value is ready.
type Recorder struct {
	mutex  sync.Mutex
	rounds map[uint64]*roundTrace
}

type roundTrace struct {
	wire.Trace
	runningSpans   map[uint64]int // Indexes into Spans, by job ID.
	usageAtCutoff  wire.Usage
	sampleInterval time.Duration
	isFinished     bool // Trace is then immutable.
}

// StartRound begins the trace of a round at its cutoff, and deletes the oldest one at the limit.
func (r *Recorder) StartRound(round uint64, now time.Time, usage wire.Usage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.rounds == nil {
		r.rounds = map[uint64]*roundTrace{}
	}
	// Later rounds exist only if the clock was set back.
	maps.DeleteFunc(r.rounds, func(other uint64, _ *roundTrace) bool { return other >= round || other+maxRoundCount <= round })
	r.rounds[round] = &roundTrace{
		Trace:        wire.Trace{Spans: []wire.Span{}, Samples: []wire.UsageSample{{Time: now.UTC()}}},
		runningSpans: map[uint64]int{}, usageAtCutoff: usage, sampleInterval: minSampleInterval,
	}
}

// updateRound calls update if round is being recorded.
func (r *Recorder) updateRound(round uint64, update func(*roundTrace)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if trace := r.rounds[round]; trace != nil && !trace.isFinished {
		update(trace)
	}
}

// StartSpan records the start of a job.
func (r *Recorder) StartSpan(round, jobID uint64, span wire.Span) {
	r.updateRound(round, func(trace *roundTrace) {
		if _, isRunning := trace.runningSpans[jobID]; !isRunning && len(trace.Spans) < maxSpanCount {
			trace.runningSpans[jobID], trace.Spans = len(trace.Spans), append(trace.Spans, span)
		}
	})
}

// EndSpan records the end of a job.
func (r *Recorder) EndSpan(round, jobID uint64, now time.Time, outcome string) {
	r.updateRound(round, func(trace *roundTrace) { trace.endSpan(jobID, now, outcome) })
}

func (t *roundTrace) endSpan(jobID uint64, now time.Time, outcome string) {
	if index, isRunning := t.runningSpans[jobID]; isRunning {
		t.Spans[index].End, t.Spans[index].Outcome = now.UTC(), outcome
		delete(t.runningSpans, jobID)
	}
}

// SampleUsage adds a sample to each unfinished round whose sample interval has passed.
func (r *Recorder) SampleUsage(now time.Time, measureUsage func() wire.Usage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	measureUsage = sync.OnceValue(measureUsage)
	for _, trace := range r.rounds {
		if !trace.isFinished && now.Sub(trace.Samples[len(trace.Samples)-1].Time) >= trace.sampleInterval {
			trace.addSample(now, measureUsage())
		}
	}
}

func (t *roundTrace) addSample(now time.Time, total wire.Usage) wire.UsageSample {
	if len(t.Samples) == maxSampleCount {
		for i := range maxSampleCount / 2 {
			t.Samples[i] = t.Samples[2*i]
		}
		t.Samples, t.sampleInterval = t.Samples[:maxSampleCount/2], 2*t.sampleInterval
	}
	sample := wire.UsageSample{
		Time:          now.UTC(),
		CPUSeconds:    total.CPUSeconds - t.usageAtCutoff.CPUSeconds,
		BytesReceived: total.BytesReceived - t.usageAtCutoff.BytesReceived,
		BytesSent:     total.BytesSent - t.usageAtCutoff.BytesSent,
	}
	t.Samples = append(t.Samples, sample)
	return sample
}

// MeasureRound returns the part of total that followed the cutoff of round, or nil if
// that round is not being recorded.
func (r *Recorder) MeasureRound(round uint64, now time.Time, total wire.Usage) (usage *wire.Usage) {
	r.updateRound(round, func(trace *roundTrace) {
		sample := trace.addSample(now, total)
		usage = &wire.Usage{CPUSeconds: sample.CPUSeconds, BytesReceived: sample.BytesReceived, BytesSent: sample.BytesSent, PeakRSSBytes: total.PeakRSSBytes}
	})
	return usage
}

// FinishThrough ends the traces of all rounds up to lastRound.
func (r *Recorder) FinishThrough(lastRound uint64, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for round, trace := range r.rounds {
		if round <= lastRound {
			for jobID := range trace.runningSpans {
				trace.endSpan(jobID, now, OutcomeCancelled)
			}
			trace.isFinished = true
		}
	}
}

// GetTrace returns the finished trace of round, or nil. The result must not be modified.
func (r *Recorder) GetTrace(round uint64) *wire.Trace {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if trace := r.rounds[round]; trace != nil && trace.isFinished {
		return &trace.Trace
	}
	return nil
}
