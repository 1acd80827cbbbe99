package publish

import (
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// Endorsement is the sender's signature on a header that is not yet certified.
type Endorsement struct {
	Header    protocol.Header
	Signature protocol.Signature
}

// Status names the sender's latest certified header. A peer that has later
// headers, or another header for that round, answers with Headers.
type Status struct {
	Round      uint64
	HeaderHash protocol.Hash
	// NeedsReply asks for the recipient's Status, because the sender is catching up.
	NeedsReply bool
}

// Headers carries consecutive certified headers.
type Headers struct {
	Headers []protocol.SignedHeader
	// Amendments holds all amendments adopted through the last header.
	Amendments []protocol.AdoptedAmendment
}

// MessageKind implements machine.Message.
func (Endorsement) MessageKind() string { return "publish/endorsement" }

// MessageKind implements machine.Message.
func (Status) MessageKind() string { return "publish/status" }

// MessageKind implements machine.Message.
func (Headers) MessageKind() string { return "publish/headers" }

// Messages returns the zero value of each message type.
func Messages() []machine.Message { return []machine.Message{Endorsement{}, Status{}, Headers{}} }
