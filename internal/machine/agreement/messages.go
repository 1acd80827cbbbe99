package agreement

import (
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Proposal is a leader's signature on the digest of a value.
type Proposal struct {
	Digest    protocol.Hash
	Signature protocol.Signature
}

// Certificate is a quorum of votes. It includes the proposal, so that every
// conflict within a view takes the form of two proposals.
type Certificate struct {
	View     uint64
	Proposal Proposal
	Votes    []protocol.Signature
}

// Commit is one operator's commit or early commit.
type Commit struct {
	View      uint64
	Digest    protocol.Hash
	Signature protocol.Signature
}

// Request asks for a change to View, and counts for every lower view too.
type Request struct {
	View      uint64
	Signature protocol.Signature
}

// State is everything that an operator has signed or must forward in its current
// view of an undecided round. It is self-contained: a receiver needs no earlier
// message, so loss and reordering cannot hide a conflict or a lock.
type State struct {
	Round     uint64
	View      uint64
	ViewProof []Request // A quorum of requests for View. Empty in view 0.
	// Proposals holds the proposals seen in View: none, one, or two that conflict.
	Proposals []Proposal
	// Justification is the highest certificate seen for the value of Proposals[0].
	Justification *Certificate
	Vote          *protocol.Signature // The sender's vote for Proposals[0].
	Lock          *Certificate        // The highest certificate seen.
	Commit        *Commit             // The sender's latest commit, from any view.
	EarlyCommit   *Commit             // The sender's latest early commit, from any view.
	Request       *Request            // The sender's highest request.
}

// Update carries a State, and optionally the larger items that it refers to.
type Update struct {
	State State
	Seals []roundrecord.Seal // The sender's seal; in a Report, the recipient's too.
	Value *roundrecord.Value // A proposed value.
	// MissingValue is the digest of a value that the sender asks for.
	MissingValue *protocol.Hash
	// IsAbstaining tells peers not to wait for the sender's seal or proposal.
	IsAbstaining bool
}

// Close says that the sender has closed Round.
type Close struct {
	Round uint64
	// Tips cover the batches with label Round-1 or Round that the sender may have acked or counted.
	Tips []roundrecord.Tip
	// Signatures holds the closes that the sender has gathered, up to a quorum.
	Signatures []protocol.Signature
	// TipsSignature is the sender's signature of Tips, as SignedTips.
	TipsSignature protocol.Signature
	// RelayedTips holds closing tips of other operators, if the round is slow to be decided.
	RelayedTips []SignedTips `cbor:",omitempty"`
}

// Decided forwards a decision.
type Decided struct {
	Decision roundrecord.Decision
}

// Fork is two valid decisions for different values in one round.
type Fork struct {
	First, Second roundrecord.Decision
}

// Summary lists the sender's recent decisions in round order. A peer answers with each decision
// that the sender lacks or that differs from the sender's.
type Summary struct {
	FinishedRound uint64
	Decisions     []DecidedDigest
	IsForked      bool
}

// DecidedDigest names the value decided for Round.
type DecidedDigest struct {
	Round  uint64
	Digest protocol.Hash
}

// MessageKind implements machine.Message.
func (Update) MessageKind() string { return "agreement/update" }

// MessageKind implements machine.Message.
func (Decided) MessageKind() string { return "agreement/decided" }

// MessageKind implements machine.Message.
func (Summary) MessageKind() string { return "agreement/summary" }

// MessageKind implements machine.Message.
func (Fork) MessageKind() string { return "agreement/fork" }

// MessageKind implements machine.Message.
func (Close) MessageKind() string { return "agreement/close" }

// Messages returns a zero value of each message type.
func Messages() []machine.Message {
	return []machine.Message{Close{}, Update{}, Decided{}, Summary{}, Fork{}}
}
