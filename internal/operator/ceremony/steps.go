package ceremony

import (
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/crypto/dkg"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// step is a stage of the protocol. Each needs one contribution from every operator.
type step int

const (
	stepConnect step = iota + 1 // A nonce for the ceremony ID.
	stepCommit                  // The hash of a dealing.
	stepReveal                  // The dealing, and the commitments that its dealer received.
	stepSign                    // A signature on the network ID.
)

// attempt is the state that belongs to one ceremony ID. Its slices are in roster
// order, and an element never changes once it is set.
type attempt struct {
	ceremony    dkg.Ceremony
	step        step
	commitments []*commitment
	dealings    []*dkg.Dealing
	network     *protocol.Network // Set in stepSign.
	signatures  []*protocol.SignatureBytes
}

func (p *participant) getStep() step {
	if p.attempt == nil {
		return stepConnect
	}
	return p.attempt.step
}

// findMissingOperators returns the operators whose contribution the current step lacks.
func (p *participant) findMissingOperators() (missing []int) {
	for offset, peer := range p.peers {
		var isMissing bool
		switch p.getStep() {
		case stepConnect:
			isMissing = peer.nonce.IsZero()
		case stepCommit:
			isMissing = p.attempt.commitments[offset] == nil
		case stepReveal:
			isMissing = p.attempt.dealings[offset] == nil
		case stepSign:
			isMissing = p.attempt.signatures[offset] == nil
		}
		if isMissing {
			missing = append(missing, offset+1)
		}
	}
	return missing
}

// advanceSteps completes as many steps as the peers' latest messages allow.
func (p *participant) advanceSteps() error {
	for {
		for _, sender := range p.findMissingOperators() {
			// Equal nonces mean that the message belongs to the current ceremony ID.
			if m := p.peers[sender-1].latest; m != nil && slices.Equal(m.Nonces, p.getNonces()) {
				if err := p.acceptContribution(sender, m); err != nil {
					return err
				}
			}
		}
		if len(p.findMissingOperators()) > 0 {
			return nil
		}
		if err := p.finishStep(); err != nil || p.network != nil {
			return err
		}
		p.reportStep()
	}
}

// acceptContribution checks and records sender's part of the current step, if m has it.
func (p *participant) acceptContribution(sender int, m *message) error {
	switch a, offset := p.attempt, sender-1; {
	case a.step == stepCommit && m.Commitments[offset] != nil:
		if !m.Commitments[offset].isSignedBy(p.proposal.Operators[offset], a.ceremony.ID) {
			return p.newFault(sender, ErrForgedCommitment)
		}
		a.commitments[offset] = m.Commitments[offset]
	case a.step == stepReveal && m.Dealing != nil:
		if err := p.compareCommitments(sender, m.Commitments); err != nil {
			return err
		}
		if err := p.verifyDealing(sender, *m.Dealing); err != nil {
			return p.newFault(sender, err)
		}
		a.dealings[offset] = m.Dealing
	case a.step == stepSign && m.Signature != nil:
		if err := a.network.Verify(a.network.Statement(), protocol.Signature{Operator: sender, Bytes: *m.Signature}); err != nil {
			return p.newFault(sender, err)
		}
		a.signatures[offset] = m.Signature
	}
	return nil
}

// compareCommitments checks that every dealer sent the same commitment to sender
// and to this operator.
func (p *participant) compareCommitments(sender int, reported []*commitment) error {
	for offset, other := range reported {
		switch {
		case other != nil && other.Hash == p.attempt.commitments[offset].Hash:
		case other != nil && other.isSignedBy(p.proposal.Operators[offset], p.attempt.ceremony.ID):
			return p.newFault(offset+1, ErrEquivocation)
		default:
			return p.newFault(sender, ErrForgedCommitment)
		}
	}
	return nil
}

func (p *participant) verifyDealing(dealer int, dealing dkg.Dealing) error {
	a := p.attempt
	if a.ceremony.HashDealing(dealer, dealing) != a.commitments[dealer-1].Hash {
		return ErrDealingMismatch
	}
	err := a.ceremony.VerifyDealing(dealer, dealing, p.self, p.shareKey)
	if errors.Is(err, dkg.ErrInvalidShare) {
		// Nobody else can decrypt the share, so the message names both parties.
		return fmt.Errorf("disputed by %s: %w", describeOperator(p.proposal.Operators[p.self-1]), err)
	}
	return err
}

// finishStep makes this operator's contribution to the next step.
func (p *participant) finishStep() error {
	switch p.getStep() {
	case stepConnect:
		return p.startAttempt()
	case stepCommit:
		p.attempt.step = stepReveal
	case stepReveal:
		return p.signNetwork()
	case stepSign:
		p.network = p.attempt.network
		for offset, signature := range p.attempt.signatures {
			p.network.Signatures = append(p.network.Signatures, protocol.Signature{Operator: offset + 1, Bytes: *signature})
		}
	}
	return nil
}

// startAttempt deals fresh secrets under the ceremony ID of the current nonces.
func (p *participant) startAttempt() error {
	ceremony := newCeremony(p.proposal, deriveCeremonyID(p.proposal, p.getNonces()))
	dealing, err := ceremony.CreateDealing(p.self)
	if err != nil {
		return err
	}
	p.attempt = &attempt{
		ceremony:    ceremony,
		step:        stepCommit,
		commitments: make([]*commitment, len(p.peers)),
		dealings:    make([]*dkg.Dealing, len(p.peers)),
		signatures:  make([]*protocol.SignatureBytes, len(p.peers)),
	}
	p.attempt.dealings[p.self-1] = &dealing
	p.attempt.commitments[p.self-1] = signCommitment(p.identityKey, ceremony.ID, ceremony.HashDealing(p.self, dealing))
	return nil
}

// signNetwork signs the network that the verified dealings define.
func (p *participant) signNetwork() error {
	a := p.attempt
	a.network = assembleNetwork(p.proposal, a.ceremony.ID, a.dealings)
	keys, err := roundrecord.NewKeys(a.network, p.identityKey)
	if err != nil {
		return err
	}
	if err := p.saveSignedID(a.network.ID); err != nil {
		return err
	}
	signature := keys.Sign(a.network.Statement())
	p.signedID, a.step, a.signatures[p.self-1] = a.network.ID, stepSign, &signature.Bytes
	return nil
}
