package machineusage

import (
	"time"

	"petrel.example/petrel/client/wire"
)

const (
	// At MaxSampleCount, a Series keeps every second sample and doubles its interval.
	MaxSampleCount = 512
	// MinInterval is the time between two samples of a short Series.
	MinInterval = 50 * time.Millisecond
)

// Series holds samples that count from its start, in bounded memory.
type Series struct {
	Samples  []wire.UsageSample
	start    wire.UsageSample
	interval time.Duration
}

// NewSeries starts a series at totals.
func NewSeries(totals wire.UsageSample) *Series {
	return &Series{Samples: []wire.UsageSample{{Time: totals.Time}}, start: totals, interval: MinInterval}
}

// IsDue reports whether the interval has passed since the last sample, allowing for an early timer.
func (s *Series) IsDue(now time.Time) bool {
	return now.Sub(s.Samples[len(s.Samples)-1].Time) >= s.interval-MinInterval/2
}

// AddSample appends and returns the part of totals that followed the start.
func (s *Series) AddSample(totals wire.UsageSample) wire.UsageSample {
	if len(s.Samples) == MaxSampleCount {
		for i := range MaxSampleCount / 2 {
			s.Samples[i] = s.Samples[2*i]
		}
		s.Samples, s.interval = s.Samples[:MaxSampleCount/2], 2*s.interval
	}
	sample := totals.Subtract(s.start)
	s.Samples = append(s.Samples, sample)
	return sample
}

// Record takes samples until isDone returns true after one.
func (m Meter) Record(isDone func() bool) []wire.UsageSample {
	series := NewSeries(m.MeasureTotals(time.Now()))
	for now := range time.Tick(MinInterval) {
		isLast := isDone()
		if isLast || series.IsDue(now) {
			series.AddSample(m.MeasureTotals(time.Now()))
		}
		if isLast {
			break
		}
	}
	return series.Samples
}
