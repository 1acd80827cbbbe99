package ceremony

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"github.com/hdevalence/ed25519consensus"

	"petrel.example/petrel/internal/crypto/dkg"
	"petrel.example/petrel/protocol"
)

// message is an operator's whole public state. Each one supersedes the previous,
// so a lost message needs no acknowledgement. Slices have one element for each
// operator, in roster order.
type message struct {
	UnixMilliseconds int64
	// Nonces holds the nonce of each operator's current process, or zero if unknown.
	Nonces []protocol.Hash
	// Commitments holds what each dealer sent to this operator, or nil.
	Commitments []*commitment
	// Dealing is revealed once Commitments is complete.
	Dealing *dkg.Dealing
	// Signature is on the network ID, once all dealings are verified.
	Signature *protocol.SignatureBytes

	// NetworkFile or AbortReason is the outcome.
	NetworkFile []byte
	AbortReason string
	// SeenOutcomes says which operators' outcomes have arrived, so that they can exit.
	SeenOutcomes []bool
}

func (m *message) hasOutcome() bool { return len(m.NetworkFile) > 0 || m.AbortReason != "" }

// messageDecoder refuses arrays that are longer than any roster before it allocates them.
var messageDecoder, _ = cbor.DecOptions{MaxArrayElements: protocol.MaxOperatorCount}.DecMode()

func decodeMessage(frame []byte, operatorCount int) (*message, error) {
	var m message
	if err := messageDecoder.Unmarshal(frame, &m); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformedMessage, err)
	}
	if len(m.Nonces) != operatorCount || len(m.Commitments) != operatorCount || len(m.SeenOutcomes) != operatorCount {
		return nil, fmt.Errorf("%w: expected %d elements in each list", ErrMalformedMessage, operatorCount)
	}
	return &m, nil
}

// commitment is the hash of a dealing. The dealer signs it, so that two different
// ones identify the dealer as faulty, and not the operator that reports them.
type commitment struct {
	Hash      protocol.Hash
	Signature protocol.SignatureBytes
}

func encodeCommitment(ceremonyID, hash protocol.Hash) []byte {
	return slices.Concat([]byte("petrel/v1/dkg/commitment"), ceremonyID[:], hash[:])
}

func signCommitment(identityKey ed25519.PrivateKey, ceremonyID, hash protocol.Hash) *commitment {
	return &commitment{hash, protocol.SignatureBytes(ed25519.Sign(identityKey, encodeCommitment(ceremonyID, hash)))}
}

func (c *commitment) isSignedBy(dealer protocol.Operator, ceremonyID protocol.Hash) bool {
	return ed25519consensus.Verify(dealer.IdentityKey[:], encodeCommitment(ceremonyID, c.Hash), c.Signature[:])
}
