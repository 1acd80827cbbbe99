package protocol

import (
	"fmt"

	"petrel.example/petrel/internal/platform/canonical"
)

// ErrUnsupportedVersion marks a format version that this package cannot read.
var ErrUnsupportedVersion = canonical.ErrUnsupportedVersion

func checkVersion(version int) error { return canonical.CheckVersion(version, FormatVersion) }

// Header is the result of a round. It is the same at every honest operator.
type Header struct {
	Version       int    `json:"version"`
	NetworkID     Hash   `json:"network_id"`
	Round         uint64 `json:"round"`
	Previous      Hash   `json:"previous_header_hash"` // Zero in round 1.
	Configuration Hash   `json:"configuration_hash"`
	InputCount    int    `json:"input_count"`
	InputRoot     Hash   `json:"input_root"`
	OutputRoot    Hash   `json:"output_root"`
	HeaderKeys
}

// Hash returns the header hash.
func (h Header) Hash() Hash {
	e := canonical.NewEncoder("petrel/v1/header").AppendInt(h.Version).Append32(h.NetworkID).AppendUint64(h.Round).
		Append32(h.Previous).Append32(h.Configuration).AppendInt(h.InputCount).
		Append32(h.InputRoot).Append32(h.OutputRoot)
	return h.HeaderKeys.appendTo(e).Sum()
}

// Statement returns what an operator signs to publish the round.
func (h Header) Statement() Statement {
	return Statement{Type: TypeHeader, Round: h.Round, Digest: h.Hash()}
}

// SignedHeader is a published header.
type SignedHeader struct {
	Header
	HeaderHash Hash        `json:"header_hash"`
	Signatures []Signature `json:"signatures,omitempty"`
}

// Verify checks the header's form and that a quorum of its round's roster signed it.
// The signatures bind the roster ID, so a header of another network fails.
func (s SignedHeader) Verify(verifier Verifier) error {
	if err := checkVersion(s.Version); err != nil {
		return err
	}
	statement := s.Statement()
	switch {
	case !IsValidRound(s.Round):
		return canonical.NewMalformedError("header: round %d is out of range", s.Round)
	case s.InputCount < 0 || s.InputCount > MaxRowCount:
		return canonical.NewMalformedError("header: input count %d, expected 0 to %d", s.InputCount, MaxRowCount)
	case s.HeaderHash != statement.Digest:
		return canonical.NewMalformedError("header: header_hash is %s, but the fields hash to %s", s.HeaderHash, statement.Digest)
	}
	if err := s.HeaderKeys.validate(s.Round); err != nil {
		return err
	}
	if selector, isSelector := verifier.(RosterSelector); isSelector {
		var rosterID Hash
		if verifier, rosterID = selector.SelectRoster(s.Round); s.RosterID != rosterID {
			return fmt.Errorf("%w: roster_id %s in round %d, expected %s", ErrWrongRoster, s.RosterID, s.Round, rosterID)
		}
	}
	return VerifyQuorum(verifier, statement, s.Signatures)
}
