package wire

import "time"

// Trace is the body of GET /v1/rounds/{round}/trace: one operator's unsigned record of its
// work from the round's cutoff to its publication, on its own clock.
type Trace struct {
	Spans   []Span        `json:"spans"`
	Samples []UsageSample `json:"samples"`
}

// Span is one job, from its start to its result. A job can start before its input has
// arrived, so the span includes waiting.
type Span struct {
	Name  string    `json:"name"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// Source is the peer of a download, and otherwise 0.
	Source  int         `json:"source,omitempty"`
	Outcome SpanOutcome `json:"outcome"`
}

// SpanOutcome says how a job ended.
type SpanOutcome string

// The outcomes of a job.
const (
	SpanDone      SpanOutcome = "done"      // The job succeeded.
	SpanRejected  SpanOutcome = "rejected"  // A peer's data was invalid or did not arrive.
	SpanFailed    SpanOutcome = "failed"    // The job had a local error.
	SpanCancelled SpanOutcome = "cancelled" // The job was stopped, or was still running at publication.
)

// UsageSample is what an operator's process consumed from a round's cutoff until Time.
type UsageSample struct {
	Time          time.Time `json:"time"`
	CPUSeconds    float64   `json:"cpu_seconds"`
	BytesReceived uint64    `json:"bytes_received"`
	BytesSent     uint64    `json:"bytes_sent"`
}
