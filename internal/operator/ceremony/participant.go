package ceremony

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

const (
	// maxClockOffset is the largest accepted difference between a peer's clock and the local one.
	maxClockOffset = 10 * time.Second
	// maxRestartCount bounds how often one peer can make the others deal again, and
	// thereby the number of keys from which a malicious peer can choose.
	maxRestartCount = 16
)

// participant is one operator's side of the protocol. It does no network I/O and
// reads no clock.
type participant struct {
	proposal    *protocol.NetworkProposal
	self        int
	identityKey ed25519.PrivateKey
	shareKey    *ecdh.PrivateKey

	// signedID is the last network ID that this operator signed, in any process.
	// It accepts no other network, so all honest operators finish with the same one.
	signedID protocol.Hash
	// saveSignedID makes signedID durable before the signature is sent.
	saveSignedID func(protocol.Hash) error
	// reportStep is called on entering each step after the first.
	reportStep func()

	peers   []peerState // In roster order, including this operator's nonce.
	attempt *attempt    // Nil until every nonce is known.

	// At most one of network and failure is set, and then never changes.
	network *protocol.Network
	failure error
}

// peerState is what a participant knows about one operator.
type peerState struct {
	nonce         protocol.Hash
	retiredNonces []protocol.Hash
	latest        *message // The last accepted message.
	// problem is why the last message was not accepted.
	problem        string
	hasOutcome     bool
	hasSeenOutcome bool
}

func newParticipant(proposal *protocol.NetworkProposal, identityKey ed25519.PrivateKey, shareKey *ecdh.PrivateKey) (*participant, error) {
	publicKey := protocol.PublicKey(identityKey.Public().(ed25519.PublicKey))
	self, isFound := proposal.FindOperator(publicKey)
	if !isFound {
		return nil, fmt.Errorf("%w: identity key %s is not in the roster", ErrProposalMismatch, publicKey)
	}
	if err := checkShareKey(proposal.Operators[self-1], shareKey); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrProposalMismatch, err)
	}
	p := &participant{
		proposal: proposal, self: self, identityKey: identityKey, shareKey: shareKey,
		peers: make([]peerState, proposal.OperatorCount()), reportStep: func() {},
	}
	rand.Read(p.peers[self-1].nonce[:])
	return p, nil
}

func (p *participant) hasOutcome() bool { return p.network != nil || p.failure != nil }

func (p *participant) getNonces() []protocol.Hash {
	nonces := make([]protocol.Hash, len(p.peers))
	for offset, peer := range p.peers {
		nonces[offset] = peer.nonce
	}
	return nonces
}

func (p *participant) newFault(operator int, cause error) error {
	return &FaultError{p.proposal.Operators[operator-1], cause}
}

// encodeState returns the frame to send to every peer.
func (p *participant) encodeState(now time.Time) []byte {
	m := message{UnixMilliseconds: now.UnixMilli(), Nonces: p.getNonces(), Commitments: make([]*commitment, len(p.peers))}
	if a := p.attempt; a != nil {
		m.Commitments, m.Signature = a.commitments, a.signatures[p.self-1]
		if a.step > stepCommit {
			m.Dealing = a.dealings[p.self-1]
		}
	}
	if p.network != nil {
		m.NetworkFile = p.network.Encode()
	} else if p.failure != nil {
		m.AbortReason = p.failure.Error()
	}
	for _, peer := range p.peers {
		m.SeenOutcomes = append(m.SeenOutcomes, peer.hasOutcome)
	}
	return machine.Encode(m)
}

// handleFrame processes a frame from the authenticated, untrusted peer sender.
func (p *participant) handleFrame(sender int, frame []byte, now time.Time) {
	m, err := decodeMessage(frame, len(p.peers))
	if peer := &p.peers[sender-1]; err == nil {
		peer.hasOutcome, peer.hasSeenOutcome = m.hasOutcome(), m.SeenOutcomes[p.self-1]
	}
	switch {
	case p.hasOutcome():
	case err != nil:
		p.failure = p.newFault(sender, err)
	default:
		p.failure = p.handleMessage(sender, m, now)
	}
}

func (p *participant) handleMessage(sender int, m *message, now time.Time) error {
	peer, nonce := &p.peers[sender-1], m.Nonces[sender-1]
	clockOffset := time.UnixMilli(m.UnixMilliseconds).Sub(now)
	switch {
	case len(m.NetworkFile) > 0:
		network, err := protocol.ParseNetwork(m.NetworkFile)
		if err != nil {
			return p.newFault(sender, fmt.Errorf("%w: %w", ErrMalformedMessage, err))
		}
		if err := p.adoptNetwork(network); err != nil {
			peer.problem = "it has finished, but " + err.Error()
		}
		return nil
	case m.AbortReason != "":
		if m.Nonces[p.self-1] != p.peers[p.self-1].nonce {
			return nil // The abort belongs to a run before this process.
		}
		return p.newFault(sender, fmt.Errorf("%w and reported %.300q", ErrPeerAborted, m.AbortReason))
	case nonce.IsZero() || slices.Contains(peer.retiredNonces, nonce):
		return nil
	case nonce == peer.nonce:
	case clockOffset.Abs() > maxClockOffset:
		peer.problem = fmt.Sprintf("its clock differs from the local one by %v, and the limit is %v", clockOffset.Round(time.Second), maxClockOffset)
		return nil
	case !peer.nonce.IsZero():
		// The peer has restarted and lost its secrets, so everybody deals again.
		if peer.retiredNonces = append(peer.retiredNonces, peer.nonce); len(peer.retiredNonces) > maxRestartCount {
			return p.newFault(sender, ErrTooManyRestarts)
		}
		p.attempt = nil
	}
	peer.nonce, peer.latest, peer.problem = nonce, m, ""
	return p.advanceSteps()
}

// adoptNetwork finishes with network, whose signatures the caller has verified.
func (p *participant) adoptNetwork(network *protocol.Network) error {
	if network.Fingerprint() != p.proposal.Fingerprint() {
		return fmt.Errorf("network %s has fingerprint %s, expected %s", network.ID, network.Fingerprint(), p.proposal.Fingerprint())
	}
	if network.ID != p.signedID {
		return fmt.Errorf("network %s is not the last one signed in this operator directory", network.ID)
	}
	p.network = network
	return nil
}

// deriveCeremonyID hashes the nonces of all processes. It is fresh if any one of them is.
func deriveCeremonyID(proposal *protocol.NetworkProposal, nonces []protocol.Hash) protocol.Hash {
	fingerprint := proposal.Fingerprint()
	state := fiatshamir.New("petrel/v1/dkg/ceremony")
	state.AppendBytes(fingerprint[:])
	for _, nonce := range nonces {
		state.AppendBytes(nonce[:])
	}
	return protocol.NewCeremonyID(protocol.Hash(state.DeriveSeed("id")), proposal.GetLastMarker())
}
