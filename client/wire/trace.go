package wire

import "time"

// Trace is the body of GET /v1/rounds/{round}/trace: one operator's unsigned record of its
// work from the round's cutoff to its publication, on its own clock.
type Trace struct {
	Spans   []Span        `json:"spans"`
	Samples []UsageSample `json:"samples"`
	Machine Machine       `json:"machine,omitzero"`
	// Workers are the further machines of the operator's pool.
	Workers []WorkerTrace `json:"workers,omitempty"`
}

// Machine gives the capacities of the machine that samples come from.
type Machine struct {
	CoreCount int `json:"core_count"` // That the process uses.
	// LinkRate is the estimated capacity of the link, in bytes a second.
	LinkRate uint64 `json:"link_rate"`
}

// WorkerTrace is what one worker consumed during a round, by its own clock.
type WorkerTrace struct {
	Index   int           `json:"index"`
	Machine Machine       `json:"machine"`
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
	// BusySeconds and StolenSeconds are means over the cores that the process may use: how long
	// they ran any program, and how long the host of a virtual machine withheld them.
	BusySeconds   float64 `json:"busy_seconds,omitempty"`
	StolenSeconds float64 `json:"stolen_seconds,omitempty"`
	// DiskSeconds is how long the disks of the data directory had requests in progress.
	DiskSeconds float64 `json:"disk_seconds,omitempty"`
}

// Subtract returns what was consumed between earlier and s.
func (s UsageSample) Subtract(earlier UsageSample) UsageSample {
	return UsageSample{
		Time:          s.Time,
		CPUSeconds:    s.CPUSeconds - earlier.CPUSeconds,
		BytesReceived: s.BytesReceived - earlier.BytesReceived,
		BytesSent:     s.BytesSent - earlier.BytesSent,
		BusySeconds:   s.BusySeconds - earlier.BusySeconds,
		StolenSeconds: s.StolenSeconds - earlier.StolenSeconds,
		DiskSeconds:   s.DiskSeconds - earlier.DiskSeconds,
	}
}
