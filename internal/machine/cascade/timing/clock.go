package timing

import "time"

// ProgressTime is a reading of the clock that runs only while peers can be expected to make progress.
type ProgressTime time.Duration

// Since returns the time from start to t.
func (t ProgressTime) Since(start ProgressTime) time.Duration { return time.Duration(t - start) }

// Stopwatch measures a wait that leads to no accusation.
type Stopwatch struct {
	isStarted bool
	startedAt ProgressTime
}

// GetElapsed returns the time since its first call.
func (s *Stopwatch) GetElapsed(now ProgressTime) time.Duration {
	if !s.isStarted {
		s.isStarted, s.startedAt = true, now
	}
	return now.Since(s.startedAt)
}
