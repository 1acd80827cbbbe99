package intake

import (
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Ack is the sender's signed statement that it holds a batch.
type Ack struct {
	Tip       roundrecord.Tip
	Signature protocol.Signature
	// Nonce echoes the collection that the ack answers, which shows that it was sent
	// after the collection started.
	Nonce uint64
	// Target is the round that the sender can fill to its minimum: the batch's label, the next
	// round, or AnyTarget. Only a supermajority network signs it.
	Target uint64 `cbor:",omitempty"`
}

// Statement returns what a.Signature signs in a network with the quorums of system.
func (a Ack) Statement(system protocol.QuorumSystem) protocol.Statement {
	statement := a.Tip.AckStatement()
	if protocol.IsSupermajority(system) {
		statement.Slot = a.Target - a.Tip.Label
	}
	return statement
}

// AnyTarget is the target of an ack that counts for both rounds: its batch is all in a
// decided input set, or has a label without IsOnTimeEnforced. A supermajority network never uses it.
const AnyTarget = 0

// CollectionID names one attempt of an entry to collect the acks of a batch.
type CollectionID struct {
	Tip   roundrecord.Tip
	Nonce uint64
}

// AckRequest asks for the acks of batches, again or for the receipt of a copy.
type AckRequest struct {
	Collections []CollectionID
}

// TipGossip lists the tips of the batches that the sender is willing to ack.
type TipGossip struct {
	Tips []roundrecord.Tip
	// IsUrgent says that the sender's acks wait for more holders of Tips.
	IsUrgent bool `cbor:",omitempty"`
}

// HeldTips lists closing tips of the sender for whose labels it has cover. It causes
// no fetch.
type HeldTips struct {
	Tips []roundrecord.Tip
	// IsCatchingUp says that no ack should wait for the sender, as during its outage.
	IsCatchingUp bool `cbor:",omitempty"`
}

// FetchRequest asks for the batch Tip and its ancestors, newest first. The reply
// ends before a batch in Stored, or when it has reached the size of one range.
type FetchRequest struct {
	Tip    roundrecord.Tip
	Stored []protocol.Hash
	// AllowsAnyOrder lets a pool's workers send the reply. A batch beyond its source's quota is
	// stored only after its child, so a label with such batches needs the order.
	AllowsAnyOrder bool `cbor:",omitempty"`
}

// MessageKind implements machine.Message.
func (Ack) MessageKind() string { return "intake/ack" }

// MessageKind implements machine.Message.
func (AckRequest) MessageKind() string { return "intake/ack_request" }

// MessageKind implements machine.Message.
func (TipGossip) MessageKind() string { return "intake/tip_gossip" }

// MessageKind implements machine.Message.
func (HeldTips) MessageKind() string { return "intake/held_tips" }

// MessageKind implements machine.Message.
func (FetchRequest) MessageKind() string { return "intake/fetch_request" }

// Messages returns the zero value of each message type.
func Messages() []machine.Message {
	return []machine.Message{Ack{}, AckRequest{}, TipGossip{}, HeldTips{}, FetchRequest{}}
}
