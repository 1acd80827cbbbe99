package testnet

import (
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

// NewRotating is New for a network with key epochs of the least duration.
func NewRotating(operatorCount int, options ...func(*protocol.NetworkProposal)) *Network {
	options = append(options, func(proposal *protocol.NetworkProposal) {
		proposal.KeyEpochDuration = time.Duration(protocol.MinEpochRoundCount) * proposal.RoundDuration
	})
	return New(operatorCount, options...)
}

// RotateKey returns n with a fresh key, and the approved amendment by which that replaces the key of n.
func (n *Network) RotateKey(expiryRound uint64) (*Network, protocol.Amendment) {
	rotated := new(*n)
	rotated.setKey(rotated.createDealings())
	rotated.KeyID = rotated.JointKey.ComputeID(n.ID)
	rotated.Encryptor = cryptotest.Must(protocol.NewEpochEncryptor(n.Network, rotated.JointKey))
	change := protocol.KeyChange{ID: rotated.KeyID, Parent: n.KeyID, Roster: n.GetRosterID()}
	return rotated, n.ApproveAmendment(protocol.Amendment{ExpiryRound: expiryRound, Key: change})
}

// RunEmptyRounds returns the empty round lastRound, after as many as follow previous.
func (n *Network) RunEmptyRounds(previous *Transcript, lastRound uint64) *Transcript {
	for previous == nil || previous.Header.Round < lastRound {
		previous = n.NewTranscript(RoundPlan{Previous: previous})
	}
	return previous
}
