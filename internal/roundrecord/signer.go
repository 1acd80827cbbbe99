package roundrecord

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	"petrel.example/petrel/protocol"
)

// SignedStatement is a statement and one signature on it.
type SignedStatement struct {
	Statement protocol.Statement `json:"statement"`
	Signature protocol.Signature `json:"signature"`
}

// Signer signs statements as one operator.
type Signer interface {
	Sign(statement protocol.Statement) protocol.Signature
}

// Keys is the Signer of one operator and the Verifier of its roster.
type Keys struct {
	protocol.Verifier
	rosterID    protocol.Hash
	operator    int
	identityKey ed25519.PrivateKey
}

// NewKeys returns the keys of the operator whose private key is identityKey.
func NewKeys(network *protocol.Network, identityKey ed25519.PrivateKey) (*Keys, error) {
	publicKey := protocol.PublicKey(identityKey.Public().(ed25519.PublicKey))
	operator, isFound := network.FindOperator(publicKey)
	if !isFound {
		return nil, fmt.Errorf("%w: identity key %s", protocol.ErrUnknownOperator, publicKey)
	}
	return &Keys{network, network.GetRosterID(), operator, identityKey}, nil
}

// Operator returns the signer's roster index.
func (k *Keys) Operator() int { return k.operator }

// Sign implements Signer.
func (k *Keys) Sign(statement protocol.Statement) protocol.Signature {
	message := statement.EncodeMessage(k.rosterID, k.operator)
	return protocol.Signature{Operator: k.operator, Bytes: protocol.SignatureBytes(ed25519.Sign(k.identityKey, message))}
}

// SortSignatures sorts signatures by operator, in place.
func SortSignatures(signatures []protocol.Signature) {
	slices.SortFunc(signatures, func(a, b protocol.Signature) int { return cmp.Compare(a.Operator, b.Operator) })
}

// Certificate is a statement that a quorum signed or, for an early commit, every operator.
type Certificate struct {
	Statement  protocol.Statement   `json:"statement"`
	Signatures []protocol.Signature `json:"signatures,omitempty"`
}

// Verify checks the signatures. The caller checks that Statement is the expected one.
func (c Certificate) Verify(verifier protocol.Verifier) error {
	if c.Statement.Type == protocol.TypeEarlyCommit && len(c.Signatures) < verifier.OperatorCount() {
		return fmt.Errorf("%w: %d early commits, expected %d", protocol.ErrNoQuorum, len(c.Signatures), verifier.OperatorCount())
	}
	return protocol.VerifyQuorum(verifier, c.Statement, c.Signatures)
}
