package monitor

import (
	"time"

	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// EventKind names a finding.
type EventKind string

// The kinds of events. docs/auditing.md defines them.
const (
	EventVerified  EventKind = "verified"
	EventOverdue   EventKind = "overdue"
	EventAmendment EventKind = "amendment"
	EventInvalid   EventKind = "invalid"
	EventFork      EventKind = "fork"
)

// Event is one line of "petrel monitor --json".
type Event struct {
	Kind      EventKind     `json:"event"`
	Round     uint64        `json:"round"`
	NetworkID protocol.Hash `json:"network_id"`
	Time      time.Time     `json:"time,omitzero"`
	Message   string        `json:"message,omitempty"`

	// For EventVerified.
	Report        *verify.Report `json:"-"`
	HeaderHash    protocol.Hash  `json:"header_hash,omitzero"`
	InputCount    *int           `json:"input_count,omitempty"`
	VerifySeconds float64        `json:"verify_seconds,omitempty"`

	// For EventAmendment. Amendment is nil if the change is in a successor's network file.
	Amendment      *protocol.Amendment  `json:"amendment,omitempty"`
	AddedIssuers   []protocol.PublicKey `json:"added_issuers,omitempty"`
	OpensAdmission bool                 `json:"opens_admission,omitempty"`

	// For EventInvalid.
	Class    verify.Class `json:"class,omitempty"`
	Stage    verify.Stage `json:"stage,omitempty"`
	Operator int          `json:"operator,omitempty"`

	// For EventFork.
	Headers []protocol.SignedHeader `json:"headers,omitempty"`
}

// eventTimes holds the Unix time of the last event of each kind that raises an alert,
// or 0. They are saved, so that a restart does not resolve the alert.
type eventTimes struct {
	Amendment int64 `json:"amendment"`
	NewIssuer int64 `json:"new_issuer"`
	Invalid   int64 `json:"invalid"`
}

// reportEvent requires m.mutex. After an error, the caller must not record the event as reported.
func (m *Monitor) reportEvent(event Event) error {
	event.Time = time.Now().UTC().Truncate(time.Millisecond)
	switch times := &m.state.EventTimes; event.Kind {
	case EventInvalid:
		times.Invalid, m.hasInvalidTranscript = event.Time.Unix(), true
	case EventAmendment:
		if times.Amendment = event.Time.Unix(); len(event.AddedIssuers) > 0 || event.OpensAdmission {
			times.NewIssuer = times.Amendment
		}
	}
	err := m.options.HandleEvent(event)
	if err != nil {
		m.stopLoops(err)
	}
	return err
}
