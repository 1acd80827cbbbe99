package rotation

import (
	"petrel.example/petrel/internal/crypto/dkg"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// SignedValue is an operator's share key or the hash of its dealing. Any peer can relay it.
type SignedValue struct {
	Value     protocol.Hash
	Signature protocol.SignatureBytes
}

// State is what its sender knows of one attempt. It also asks the recipient to join that attempt.
type State struct {
	ExpiryRound uint64
	Parent      protocol.Hash
	// ShareKeys and Commitments are in roster order, with nil for what the sender lacks.
	ShareKeys, Commitments []*SignedValue
	// HeldDealings are the dealers whose dealing the sender has.
	HeldDealings machine.OperatorSet
	Dispute      *Dispute
}

// Dispute says that the dealing of Dealer is invalid. It reveals its sender's private
// share key, so that everybody can check which of the two lies.
type Dispute struct {
	Dealer     int
	PrivateKey [32]byte
}

// Reveal carries a dealing, from its dealer or from a relay. The dealer's commitment authenticates it.
type Reveal struct {
	ExpiryRound uint64
	Dealer      int
	Dealing     dkg.Dealing
}

// Shortage is repeated while its sender lacks something of a key that an unpublished round has.
type Shortage struct {
	// Commitments are the keys whose commitments the sender asks for.
	Commitments []protocol.Hash
	// LostShares are the keys of which the sender has no share, if its administrator accepts a loss of data.
	LostShares []protocol.Hash
}

// KeyReply answers a Shortage. The key's ID authenticates it.
type KeyReply struct {
	Key protocol.JointKey
}

// MessageKind implements machine.Message.
func (State) MessageKind() string { return "rotation/state" }

// MessageKind implements machine.Message.
func (Reveal) MessageKind() string { return "rotation/reveal" }

// MessageKind implements machine.Message.
func (Shortage) MessageKind() string { return "rotation/shortage" }

// MessageKind implements machine.Message.
func (KeyReply) MessageKind() string { return "rotation/key" }

// Messages returns the zero value of each message type.
func Messages() []machine.Message {
	return []machine.Message{State{}, Reveal{}, Shortage{}, KeyReply{}, RosterApproval{}}
}
