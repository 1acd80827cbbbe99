package protocol

// Hash is a SHA-256 digest or a content hash.
type Hash [32]byte

// StatementType says what an operator's signature asserts.
type StatementType uint8

// The statement types of format version 1.
const (
	TypeBatch StatementType = iota + 1
	TypeAck
	TypeSeal
	TypeProposal
	TypeVote
	TypeCommit
	TypeViewRequest
	TypeConfirmation
	TypeShuffleList
	TypeShuffle
	TypeShare
	TypeHeader
	TypeManifest
	TypeAmendment
	TypeNetwork
)

// TypeEarlyCommit is signed on a vote certificate, without the wait of a commit. It
// decides a round only if every operator signs it, and never counts as a commit.
const TypeEarlyCommit StatementType = 16

// The statement types of the mix phase of transcript format 2.
const (
	TypeAccusation StatementType = iota + 17
	TypeStage
	TypeShuffleProof
	TypeSliceShare
	TypeCheckShare
	TypeRingOrder
)

// TypeClose says that its signer gives no more acks with the statement's round as their
// target. Only peers exchange it.
const TypeClose StatementType = 32

// TypeClosingTips names the batches for which its signer's peers wait before they seal. Only peers exchange it.
const TypeClosingTips StatementType = 33

// The statement types of a key rotation. Only peers exchange them.
const (
	// TypeShareKey names the HPKE key to which its signer's shares are encrypted in one attempt.
	TypeShareKey StatementType = iota + 34
	// TypeDealing names the hash of its signer's dealing in one attempt.
	TypeDealing
	// TypeRosterMessage authenticates a message between the operators of a roster that is only proposed.
	TypeRosterMessage
)

// Statement is the message behind every operator signature in a running network.
type Statement struct {
	Type   StatementType `json:"type"`
	Round  uint64        `json:"round"` // The round, or the label of a batch.
	Slot   uint64        `json:"slot"`  // The view, the cascade position or an ack's target offset; otherwise 0.
	Digest Hash          `json:"digest"`
}

// IsExclusive reports whether an honest operator signs at most one digest of
// this type for each round and slot.
func (t StatementType) IsExclusive() bool {
	switch t {
	case TypeSeal, TypeProposal, TypeVote, TypeCommit, TypeEarlyCommit, TypeConfirmation, TypeHeader:
		return true
	}
	return false
}

// ConflictsWith reports whether no honest operator signs both s and other.
func (s Statement) ConflictsWith(other Statement) bool {
	return s.Type.IsExclusive() && s.Type == other.Type && s.Round == other.Round &&
		s.Slot == other.Slot && s.Digest != other.Digest
}

// SignatureBytes is an Ed25519 signature.
type SignatureBytes [64]byte

// Signature is one operator's signature on a Statement.
type Signature struct {
	Operator int            `json:"operator"` // Roster index, from 1.
	Bytes    SignatureBytes `json:"signature"`
}

// Verifier checks operator signatures for one network.
type Verifier interface {
	QuorumSystem
	// Verify returns nil if signature is by a roster member and valid for statement.
	Verify(statement Statement, signature Signature) error
}
