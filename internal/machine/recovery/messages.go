package recovery

import (
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Query asks a peer what it knows that the sender's disk should hold.
type Query struct {
	// Nonce identifies the process, so that a reply to an earlier one is not counted.
	Nonce  uint64
	SentAt time.Duration // The sender's Env.Monotonic.
}

// Reply answers a Query.
type Reply struct {
	Nonce       uint64
	QuerySentAt time.Duration // Query.SentAt.
	// IsIntact is false from a loss of the sender's data until the end of its abstention.
	IsIntact   bool
	OpenRound  uint64                        // By the sender's clock.
	Signatures []roundrecord.SignedStatement // By the recipient.
	Tips       []roundrecord.Tip             // Of all labels that can still be published.
	Agreement  agreement.Report
	Checkpoint Checkpoint // The recipient's latest. Zero if there is none.
}

// Checkpoint proves that its sender's disk has reached Sequence. Only the sender can verify it.
type Checkpoint struct {
	Nonce    uint64 // As in Query.
	Sequence uint64
	MAC      protocol.Hash
	// TouchedRound dates the sender's latest recovery from a loss, which has replaced the key of MAC.
	TouchedRound    uint64
	TouchedRoundMAC protocol.Hash // Under Host.LastingSecret.
}

// MessageKind implements machine.Message.
func (Checkpoint) MessageKind() string { return "recovery/checkpoint" }

// MessageKind implements machine.Message.
func (Query) MessageKind() string { return "recovery/query" }

// MessageKind implements machine.Message.
func (Reply) MessageKind() string { return "recovery/reply" }

// Messages returns a zero value of each message type.
func Messages() []machine.Message { return []machine.Message{Query{}, Reply{}, Checkpoint{}} }
