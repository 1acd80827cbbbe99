package wire

import (
	"time"

	"petrel.example/petrel/protocol"
)

// MaxWait is the longest long poll. A larger wait parameter is reduced to it.
// It is below the 60 s after which common reverse proxies answer 504 by default.
const MaxWait = 50 * time.Second

// Round is a published round, the body of GET /v1/rounds/{n}. Only the
// embedded header is signed; the other fields are the serving operator's own.
type Round struct {
	protocol.SignedHeader
	// Shufflers are the operators in this operator's chain, in cascade order.
	Shufflers []int `json:"shufflers"`
	// Skipped are the operators that did not shuffle a round that has inputs.
	Skipped     []int     `json:"skipped"`
	Cutoff      time.Time `json:"cutoff"`
	PublishedAt time.Time `json:"published_at"`
	Timeline    []Event   `json:"timeline"`
	// Usage is nil if the operator did not run from cutoff to publication.
	Usage *Usage `json:"usage,omitempty"`
	// Delays say why the round was late, the longest first.
	Delays []Delay `json:"delays,omitempty"`
	// Skips has a reason for each of Skipped, unless the operator did not mix the round itself.
	Skips []Skip `json:"skips,omitempty"`
}

// Usage is what an operator, with its workers, consumed from a round's cutoff to its publication.
type Usage struct {
	CPUSeconds    float64 `json:"cpu_seconds"`
	BytesReceived uint64  `json:"bytes_received"`
	BytesSent     uint64  `json:"bytes_sent"`
	// PeakRSSBytes is the peak resident set size of the operator's own process since it started.
	PeakRSSBytes uint64 `json:"peak_rss_bytes"`
}

// Amendments is the body of GET /v1/amendments.
type Amendments struct {
	Amendments []protocol.AdoptedAmendment `json:"amendments"`
	// Header is the latest published header, whose configuration hash
	// authenticates the list. It is nil before round 1 is published.
	Header *protocol.SignedHeader `json:"header,omitempty"`
	// Keys holds the commitments of the keys that Header names, except for the network's first key.
	Keys []protocol.JointKey `json:"keys,omitempty"`
	// Rosters holds every roster change that Header or an earlier header has adopted.
	Rosters []protocol.RosterChange `json:"rosters,omitempty"`
}

// EvidenceList is the body of GET /v1/evidence.
type EvidenceList struct {
	Evidence []protocol.Evidence `json:"evidence"`
}
