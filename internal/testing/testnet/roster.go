package testnet

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

// NewOperator stands for an operator with fresh keys in the members of PlanRosterChange.
const NewOperator = 0

// RosterPlan holds the two amendments of a roster change, and the network under the new roster.
type RosterPlan struct {
	// Next has the new roster and its key. It can sign, but knows no roster change before ProveChange.
	Next *Network
	// Proposal is approved by a quorum of the previous roster, and Key by all operators of the new one.
	Proposal, Key protocol.Amendment

	previous *Network
}

// PlanRosterChange returns a change to a roster with threshold, which applies from label expiryRound+protocol.KeyDelay.
// Each of members is an index in the roster of n, or NewOperator. Each of options can change the roster.
func (n *Network) PlanRosterChange(
	members []int, threshold int, expiryRound uint64, options ...func(*protocol.Roster),
) *RosterPlan {
	next, roster := new(*n), &protocol.Roster{Parent: n.GetRosterID(), Threshold: threshold}
	next.IdentityKeys, next.ShareKeys = nil, nil
	for offset, member := range members {
		operator, identityKey, shareKey := generateOperator(fmt.Sprintf("operator-%d-from-%d", offset+1, expiryRound))
		if member != NewOperator {
			operator, identityKey, shareKey = n.Operators[member-1], n.IdentityKeys[member-1], n.ShareKeys[member-1]
		}
		operator.Index = offset + 1
		roster.Operators = append(roster.Operators, operator)
		next.IdentityKeys, next.ShareKeys = append(next.IdentityKeys, identityKey), append(next.ShareKeys, shareKey)
	}
	for _, applyOption := range options {
		applyOption(roster)
	}
	next.Network = n.WithRoster(roster, expiryRound+protocol.KeyDelay)
	next, key := next.RotateKey(expiryRound)
	key.Roster = roster
	proposal := n.ApproveAmendment(protocol.Amendment{Roster: roster})
	return &RosterPlan{next, proposal, next.ApproveAmendment(key), n}
}

// ProveChange makes p.Next know all changes up to its own, which header names, and returns it.
func (p *RosterPlan) ProveChange(header protocol.SignedHeader) *Network {
	changes := append(p.previous.ListRosterChanges(), protocol.RosterChange{Roster: *p.Key.Roster, Header: header})
	p.Next.Network = cryptotest.Must(p.previous.ExtendRosters(changes)).ForRound(header.NextKeyFirstLabel)
	return p.Next
}

// ChangeRoster runs the empty rounds after previous that adopt a change to members, and those until it applies.
// It returns the network under the new roster, and the last round of the roster of n.
func (n *Network) ChangeRoster(previous *Transcript, members []int, threshold int) (next *Network, last *Transcript) {
	keyRound := uint64(2)
	if previous != nil {
		keyRound += previous.Header.Round
	}
	plan := n.PlanRosterChange(members, threshold, keyRound)
	for _, amendment := range []protocol.Amendment{plan.Proposal, plan.Key} {
		previous = n.NewTranscript(RoundPlan{Previous: previous, Amendments: []protocol.Amendment{amendment}})
	}
	last = n.RunEmptyRounds(previous, keyRound+protocol.KeyDelay-1)
	return plan.ProveChange(last.Header), last
}

// generateOperator returns a roster entry without an index, and its private keys. Its addresses do not resolve.
func generateOperator(name string) (protocol.Operator, ed25519.PrivateKey, *ecdh.PrivateKey) {
	identity, identityKey := GenerateSigningKey()
	shareKey := cryptotest.Must(ecdh.X25519().GenerateKey(rand.Reader))
	return protocol.Operator{
		Name: name, APIURL: "https://" + name + ".invalid", PeerAddress: name + ".invalid:7101",
		IdentityKey: identity, ShareKey: protocol.PublicKey(shareKey.PublicKey().Bytes()),
	}, identityKey, shareKey
}
