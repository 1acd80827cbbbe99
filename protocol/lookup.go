package protocol

import (
	"errors"
	"fmt"
)

// ErrInvalidLookup marks a lookup proof that does not prove what it claims.
var ErrInvalidLookup = errors.New("invalid lookup proof")

// RoundProof proves that an ID is, or is not, an input of one published round.
type RoundProof struct {
	Header SignedHeader `json:"header"`
	Leaves []InputLeaf  `json:"leaves,omitempty"`
}

// Verify checks the proof and reports which of the two it proves for id.
func (p RoundProof) Verify(verifier Verifier, id SubmissionID) (isIncluded bool, err error) {
	if len(p.Leaves) > 2 {
		return false, fmt.Errorf("%w: %d leaves, expected at most 2", ErrInvalidLookup, len(p.Leaves))
	}
	if err := p.Header.Verify(verifier); err != nil {
		return false, err
	}
	// id is absent if the highest index below it and the lowest above it are
	// adjacent. Indexes -1 and InputCount stand for the ends of the list.
	below, above := -1, p.Header.InputCount
	for _, leaf := range p.Leaves {
		if err := leaf.VerifyPath(p.Header.InputCount, p.Header.InputRoot); err != nil {
			return false, err
		}
		switch order := leaf.SubmissionID.Compare(id); {
		case order < 0:
			below = max(below, leaf.Index)
		case order > 0:
			above = min(above, leaf.Index)
		default:
			isIncluded = true
		}
	}
	if !isIncluded && above != below+1 {
		return false, fmt.Errorf("%w: the leaves of round %d are not adjacent to the ID", ErrInvalidLookup, p.Header.Round)
	}
	return isIncluded, nil
}

// LookupProof proves the final state of a submission with label L. It takes one
// of three forms:
//
//   - published: one proof of inclusion, in round L or L+1;
//   - expired: proofs of absence from round L and from round L+1;
//   - expired because L is after the final round: one proof of absence from any
//     round, with Amendments that match its header and set that final round.
type LookupProof struct {
	Rounds     []RoundProof       `json:"rounds"`
	Amendments []AdoptedAmendment `json:"amendments,omitempty"`
}

// Verify returns the round that published id, or 0 if id has expired and can
// never be published. verifier is network or a caching wrapper of it.
func (p LookupProof) Verify(network *Network, verifier Verifier, id SubmissionID) (publishedRound uint64, err error) {
	if len(p.Rounds) != 1 && len(p.Rounds) != 2 {
		return 0, fmt.Errorf("%w: %d rounds, expected 1 or 2", ErrInvalidLookup, len(p.Rounds))
	}
	for _, proof := range p.Rounds {
		isIncluded, err := proof.Verify(verifier, id)
		if err != nil {
			return 0, err
		}
		if isIncluded {
			publishedRound = proof.Header.Round
		}
	}
	first := p.Rounds[0].Header
	switch {
	case publishedRound != 0:
		if len(p.Rounds) == 1 && (publishedRound == id.Label || publishedRound == id.Label+1) {
			return publishedRound, nil
		}
	case len(p.Rounds) == 2:
		if first.Round == id.Label && p.Rounds[1].Header.Round == id.Label+1 && p.Rounds[1].Header.Previous == first.HeaderHash {
			return 0, nil
		}
	case len(p.Amendments) > 0:
		configuration, err := VerifyConfiguration(network, p.Amendments, first.Header)
		if err != nil {
			return 0, err
		}
		if configuration.LatestSettings().IsAfterFinalRound(id.Label) {
			return 0, nil
		}
	}
	return 0, fmt.Errorf("%w: it shows neither publication nor expiry for label %d", ErrInvalidLookup, id.Label)
}
