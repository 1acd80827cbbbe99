package wire

import "petrel.example/petrel/protocol"

// KeyStatus is one operator's view of the encryption keys of a network with key epochs.
type KeyStatus struct {
	// ID is the key of the open round. It applies from FirstLabel, which opened AgeSeconds ago.
	ID         protocol.Hash `json:"id"`
	FirstLabel uint64        `json:"first_label"`
	AgeSeconds float64       `json:"age_seconds"`
	// NextID is the key that is adopted and not in force yet, or zero. NextFirstLabel is
	// the label from which it applies, or else that from which the schedule would apply one.
	NextID         protocol.Hash `json:"next_id,omitzero"`
	NextFirstLabel uint64        `json:"next_first_label"`
	// LacksShare says that this operator has no share of a key that an unpublished round has.
	LacksShare bool `json:"lacks_share"`
	// Failure is the last attempt to replace the latest key, if that has failed.
	Failure *RotationFailure `json:"failure,omitempty"`
	// RosterFailure is the same for the key of the proposed roster, to which its blockers' indexes refer.
	RosterFailure *RotationFailure `json:"roster_failure,omitempty"`
}

// RotationFailure says why an attempt to rotate the key has failed.
type RotationFailure struct {
	// ExpiryRound is the last round of the attempt.
	ExpiryRound uint64 `json:"expiry_round"`
	// Reason is absent, no_dealing, invalid_message, no_approval, not_adopted or local_failure.
	Reason string `json:"reason"`
	// Blockers are the operators that have caused it.
	Blockers []int `json:"blockers"`
}
