package gate

import (
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Verdict is the mixer's report that all proofs of a chain hold. Every hash in it is that
// of a file that the mixer has read, and is not copied from a peer's record.
//
// The mixer skips the equations of one proof: the one that this process has itself made, for
// this chain and these two lists, with the secrets that produced its signed stage.
type Verdict struct {
	Chain               protocol.Hash // The ID from which the projection's weights were derived.
	FirstList, LastList protocol.Hash
	Proofs              []roundrecord.ShuffleProof // In chain order.
}

// VerifiedChain is a linked chain whose proofs this operator has verified.
type VerifiedChain struct{ linked roundrecord.LinkedChain }

// NewVerifiedChain checks that verdict covers exactly the lists and proofs that the records of linked name.
func NewVerifiedChain(linked roundrecord.LinkedChain, verdict Verdict) (VerifiedChain, error) {
	last := linked.GetLastStage()
	if verdict.Chain != last.ID() || verdict.FirstList != linked.GetInput().List || verdict.LastList != last.OutputList ||
		!linked.HasProofs(verdict.Proofs) {
		return VerifiedChain{}, ErrUnverified
	}
	return VerifiedChain{linked}, nil
}
