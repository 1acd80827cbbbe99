// Package testnet builds fixtures for tests: a network with all of its private
// keys, and submissions, receipts and transcripts in it. Only tests may import it.
// A fixture that cannot be built is a bug in the test, so its functions panic.
package testnet

import (
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/dkg"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Network is a valid network file and its private keys. Operator i's keys are at index i-1.
type Network struct {
	*protocol.Network
	IssuerKey    ed25519.PrivateKey
	IdentityKeys []ed25519.PrivateKey
	ShareKeys    []*ecdh.PrivateKey
	ShareValues  []dkg.Share // The values of the key polynomials.
	KeyShares    []*decrypt.KeyShare
	Committee    *decrypt.Committee
	Encryptor    *protocol.Encryptor
	// KeyID and JointKey name the key to which the four fields above belong.
	KeyID    protocol.Hash
	JointKey protocol.JointKey
}

// GenerateSigningKey returns a fresh Ed25519 key pair.
func GenerateSigningKey() (protocol.PublicKey, ed25519.PrivateKey) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	return protocol.PublicKey(cryptotest.Must(publicKey, err)), privateKey
}

// New returns a network of operatorCount operators with one issuer, genesis now,
// rounds of 30 seconds and min_round_size 1. Each option can change the proposal
// before key generation. The default addresses do not resolve.
func New(operatorCount int, options ...func(*protocol.NetworkProposal)) *Network {
	return NewWithMarker(protocol.OnTimeMarker, operatorCount, options...)
}

// SetThreshold returns the option of New that sets the size of a quorum.
func SetThreshold(threshold int) func(*protocol.NetworkProposal) {
	return func(proposal *protocol.NetworkProposal) { proposal.Threshold = threshold }
}

// NewSupermajority is New with the lowest threshold above two thirds of operatorCount.
func NewSupermajority(operatorCount int, options ...func(*protocol.NetworkProposal)) *Network {
	return New(operatorCount, append(options, SetThreshold(2*operatorCount/3+1))...)
}

// NewWithMarker is New for a network that starts with the markers up to lastMarker:
// 0 for a network of release 0.1.0, and protocol.MinSizeMarker for one of 0.2.0.
func NewWithMarker(lastMarker protocol.Marker, operatorCount int, options ...func(*protocol.NetworkProposal)) *Network {
	var seed protocol.Hash
	rand.Read(seed[:])
	n := &Network{Network: &protocol.Network{CeremonyID: protocol.NewCeremonyID(seed, lastMarker)}}
	issuer, issuerKey := GenerateSigningKey()
	n.Parameters = protocol.NewDefaultParameters()
	n.GenesisTime, n.RoundDuration, n.MinRoundSize = time.Now().UTC().Truncate(time.Millisecond), 30*time.Second, 1
	n.Issuers, n.IssuerKey = []protocol.PublicKey{issuer}, issuerKey
	for index := 1; index <= operatorCount; index++ {
		operator, identityKey, shareKey := generateOperator(fmt.Sprintf("operator-%d", index))
		operator.Index = index
		n.IdentityKeys, n.ShareKeys = append(n.IdentityKeys, identityKey), append(n.ShareKeys, shareKey)
		n.Operators = append(n.Operators, operator)
	}
	for _, applyOption := range options {
		applyOption(&n.NetworkProposal)
	}
	if lastMarker == protocol.OnTimeMarker {
		n.CeremonyID = protocol.NewCeremonyID(seed, n.GetLastMarker())
	}
	n.generateJointKey()
	return n
}

// generateJointKey runs every operator's part of key generation.
func (n *Network) generateJointKey() {
	dealings := n.createDealings()
	for _, dealing := range dealings {
		n.Dealings = append(n.Dealings, roundrecord.NewDealing(dealing.Commitments, dealing.EncryptedShares))
	}
	n.ID = n.ComputeID()
	n.Signatures = n.SignAs(ListOperators(n.OperatorCount()), n.Statement())
	n.KeyID, n.Encryptor = n.ID, cryptotest.Must(protocol.NewEncryptor(n.Network))
	n.setKey(dealings)
}

func (n *Network) newCeremony() dkg.Ceremony {
	ceremony := dkg.Ceremony{ID: n.CeremonyID, Roster: n.RosterHash(), Threshold: n.Quorum()}
	for _, operator := range n.Operators {
		ceremony.ShareKeys = append(ceremony.ShareKeys, operator.ShareKey)
	}
	return ceremony
}

func (n *Network) createDealings() (dealings []dkg.Dealing) {
	for _, dealer := range n.Operators {
		dealings = append(dealings, cryptotest.Must(n.newCeremony().CreateDealing(dealer.Index)))
	}
	return dealings
}

// setKey replaces the commitments and the shares by those of dealings.
func (n *Network) setKey(dealings []dkg.Dealing) {
	n.JointKey = cryptotest.Must(roundrecord.SumDealings(n.Quorum(), dealings))
	n.Committee = cryptotest.Must(decrypt.DecodeCommittee(n.OperatorCount(), n.Quorum(), n.JointKey.Commitments))
	n.ShareValues, n.KeyShares = nil, nil
	for i, shareKey := range n.ShareKeys {
		secrets := cryptotest.Must(n.newCeremony().RecoverShare(dealings, i+1, shareKey))
		n.ShareValues = append(n.ShareValues, secrets)
		n.KeyShares = append(n.KeyShares, cryptotest.Must(n.Committee.NewKeyShare(i+1, secrets)))
	}
}

// ListOperators returns the indexes 1 to count.
func ListOperators(count int) []int {
	operators := make([]int, count)
	for i := range operators {
		operators[i] = i + 1
	}
	return operators
}

// GetKeys returns the signer and verifier of operator.
func (n *Network) GetKeys(operator int) *roundrecord.Keys {
	return cryptotest.Must(roundrecord.NewKeys(n.Network, n.IdentityKeys[operator-1]))
}

// SignAs returns the signature of each of operators on statement.
func (n *Network) SignAs(operators []int, statement protocol.Statement) []protocol.Signature {
	signatures := make([]protocol.Signature, len(operators))
	for i, operator := range operators {
		signatures[i] = n.GetKeys(operator).Sign(statement)
	}
	return signatures
}

// SignQuorum returns the signatures of the first Quorum operators on statement.
func (n *Network) SignQuorum(statement protocol.Statement) []protocol.Signature {
	return n.SignAs(ListOperators(n.Quorum()), statement)
}

// SignHeader returns header signed by a quorum.
func (n *Network) SignHeader(header protocol.Header) protocol.SignedHeader {
	return roundrecord.NewSignedHeader(header, n.SignQuorum(header.Statement()))
}

// ApproveAmendment returns amendment with its version and the approvals that it needs.
// ExpiryRound defaults to 1000.
func (n *Network) ApproveAmendment(amendment protocol.Amendment) protocol.Amendment {
	amendment.Version, amendment.ExpiryRound = protocol.FormatVersion, cmp.Or(amendment.ExpiryRound, 1000)
	amendment.Approvals = n.SignAs(ListOperators(amendment.CountRequiredApprovals(n)), amendment.Statement())
	return amendment
}

// NewDecision returns a decision whose seals all list tips and amendments.
func (n *Network) NewDecision(round uint64, tips []roundrecord.Tip, amendments ...protocol.Amendment) roundrecord.Decision {
	var seals []roundrecord.Seal
	for _, operator := range ListOperators(n.Quorum()) {
		seals = append(seals, roundrecord.NewSeal(n.GetKeys(operator), round, tips, amendments))
	}
	decision := roundrecord.Decision{Round: round, Value: roundrecord.NewValue(seals)}
	decision.Commits = n.SignQuorum(decision.Statement())
	return decision
}
